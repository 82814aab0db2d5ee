"""Installs each SDK outside the repository, and runs its example against real nodes."""

import shutil
import subprocess
import sys

from paths import BUILD_DIRECTORY, REPOSITORY


def check_example(command, cluster):
    address = cluster.manifest["nodes"][0]["client_address"]
    arguments = [address, cluster.sign_player_token(), cluster.sign_player_token()]
    for _ in range(2):
        output = subprocess.check_output(command + arguments, text=True, timeout=120)
        assert output == "Bought 10 fuel\n"


def test_cpp_example(plaintext_cluster, tmp_path):
    prefix, example_directory = tmp_path / "sdk", tmp_path / "example"
    for arguments in (
        ["--install", BUILD_DIRECTORY, "--component", "sdk", "--prefix", prefix],
        ["-S", REPOSITORY / "examples/cpp", "-B", example_directory,
         f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["--build", example_directory],
    ):
        subprocess.check_call(["cmake", *arguments])
    check_example([example_directory / "first_flight"], plaintext_cluster)


def test_python_example(plaintext_cluster, tmp_path):
    # Installing regenerates files that concurrent tests import, so it runs on a copy.
    for directory in ("clients/python", "proto", "src/orbit"):
        shutil.copytree(REPOSITORY / directory, tmp_path / directory)
    shutil.rmtree(tmp_path / "clients/python/subspace/v1")
    subprocess.check_call([sys.executable, "-m", "venv", "--system-site-packages", tmp_path])
    subprocess.check_call([tmp_path / "bin/pip", "install", "--no-index", "--no-build-isolation",
                           tmp_path / "clients/python"])
    check_example([tmp_path / "bin/python", REPOSITORY / "examples/python/first_flight.py"],
                  plaintext_cluster)
