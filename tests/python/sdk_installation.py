"""Each function installs an SDK outside the repository, and returns the command of its example."""

import shutil
import subprocess
import sys

from paths import BUILD_DIRECTORY, REPOSITORY


def install_cpp_sdk(directory):
    prefix, example_directory = directory / "sdk", directory / "example"
    for arguments in (
        ["--install", BUILD_DIRECTORY, "--component", "sdk", "--prefix", prefix],
        ["-S", REPOSITORY / "examples/cpp", "-B", example_directory,
         f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["--build", example_directory],
    ):
        subprocess.check_call(["cmake", *arguments])
    return [example_directory / "first_flight"]


def install_python_sdk(directory):
    # Installing regenerates files that concurrent tests import, so it runs on a copy.
    for source in ("clients/python", "proto", "src/orbit"):
        shutil.copytree(REPOSITORY / source, directory / source)
    for package in ("core", "v1"):
        shutil.rmtree(directory / "clients/python/subspace" / package)
    return install_python_package(directory, directory / "clients/python")


def install_python_package(directory, package):
    subprocess.check_call([sys.executable, "-m", "venv", "--system-site-packages", directory])
    subprocess.check_call(
        [directory / "bin/pip", "install", "--no-index", "--no-build-isolation", package])
    return [directory / "bin/python", REPOSITORY / "examples/python/first_flight.py"]
