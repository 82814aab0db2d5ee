"""Installs each package outside the repository, and runs its example while a node is killed."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
import tarfile

import google.protobuf
import pip
import pytest
import websockets

from local_cluster import run_cluster
from paths import REPOSITORY
from proxy import Proxy
from sdk_installation import install_cpp_sdk, install_python_package
from sdks import BUILD_ROOT, WITH_TOOLS

PACKAGE_DIRECTORY = BUILD_ROOT / "sdks"


def run_tool(directory, *command):
    subprocess.check_call([WITH_TOOLS, *command], cwd=directory)


def install_npm_package(directory):
    shutil.copy(REPOSITORY / "examples/typescript/first_flight.ts", directory)
    (directory / "package.json").write_text('{"type": "module"}')
    (package,) = PACKAGE_DIRECTORY.glob("subspace-client-*.tgz")
    run_tool(directory, "npm", "install", "--prefer-offline", package)
    return [WITH_TOOLS, "node", directory / "first_flight.ts"]


def install_nuget_package(directory):
    for path in (REPOSITORY / "examples/csharp").glob("FirstFlight.*"):
        shutil.copy(path, directory)
    run_tool(directory, "dotnet", "build", "--source", PACKAGE_DIRECTORY, "--output", "output",
             "-p:RestorePackagesPath=packages", "-warnaserror")
    return [WITH_TOOLS, "dotnet", directory / "output/FirstFlight.dll"]


def install_unity_package(directory):
    """As Unity does, it compiles the package's sources as C# 9 for .NET Standard 2.1, on Mono."""
    (package,) = PACKAGE_DIRECTORY.glob("org.subspace.client-*.tgz")
    with tarfile.open(package) as archive:
        archive.extractall(directory)
    paths = set((directory / "package").rglob("*"))
    assert all(path.suffix == ".meta" or path.with_name(path.name + ".meta") in paths
               for path in paths)
    shutil.copy(REPOSITORY / "examples/csharp/FirstFlight.cs", directory)
    (directory / "Game.csproj").write_text("""<Project Sdk="Microsoft.NET.Sdk"><PropertyGroup>
        <OutputType>Exe</OutputType><TargetFramework>netstandard2.1</TargetFramework>
        <LangVersion>9.0</LangVersion></PropertyGroup></Project>""")
    run_tool(directory, "dotnet", "build", "--source", ".", "--output", "output", "-warnaserror")
    shutil.copy(directory / "package/Runtime/Plugins/x86_64/libsubspace_core.so",
                directory / "output")
    return ["mono", directory / "output/Game.dll"]


def install_core_package(directory):
    (package,) = PACKAGE_DIRECTORY.glob("subspace-core-*.tar.gz")
    with tarfile.open(package) as archive:
        archive.extractall(directory)
    root = directory / "subspace-core"
    run_tool(root, "cc", "-std=c99", "-pedantic-errors", "-fsyntax-only", "subspace_core.h")
    run_tool(root, "protoc", "-I", root / "proto", "--python_out=.", *root.rglob("*.proto"))
    shutil.copy(REPOSITORY / "tests/conformance/core_flight.py", root)
    return [sys.executable, "-E", root / "core_flight.py"]


def install_wheel(directory):
    (package,) = PACKAGE_DIRECTORY.glob("subspace-*-manylinux*.whl")
    return install_python_package(directory, package)


def install_portable_wheel(directory):
    (package,) = PACKAGE_DIRECTORY.glob("subspace-*-any.whl")
    command = install_python_package(directory, package)
    assert not [*directory.glob("lib/*/site-packages/subspace/*subspace_core.*")]
    return command


def install_windows_wheel(directory):
    """For Windows' Python under Wine. Debian's copies of the dependencies are pure Python there."""
    for module in (google.protobuf, pip, websockets):
        shutil.copytree(module.__path__[0], directory / module.__name__.replace(".", "/"))
    python = ["env", f"PYTHONPATH={directory}", f"WINEPREFIX={directory}/wine", "WINEDEBUG=-all",
              "WINEDLLOVERRIDES=mscoree,mshtml=", "wine", BUILD_ROOT / "windows-python/python.exe"]
    (package,) = PACKAGE_DIRECTORY.glob("subspace-*-win_amd64.whl")
    # Python under Wine does not start with a regular file as its output.
    result = subprocess.run(
        [*python, "-m", "pip", "install", "--no-index", "--no-deps", "-t", directory, package],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, result.stdout
    return [*python, shutil.copy(REPOSITORY / "examples/python/first_flight.py", directory)]


@pytest.mark.parametrize("install, url_prefix, address_key", [
    (install_npm_package, "ws://", "websocket_address"),
    (install_nuget_package, "tcp://", "client_address"),
    (install_unity_package, "tcp://", "client_address"),
    (install_core_package, "tcp://", "client_address"),
    (install_cpp_sdk, "", "client_address"),
    (install_wheel, "", "client_address"),
    (install_portable_wheel, "", "client_address"),
    (install_windows_wheel, "", "client_address")],
    ids=["npm", "nuget", "unity", "core", "cpp", "python", "python-portable", "python-windows"])
async def test_first_flight_survives_a_kill(install, url_prefix, address_key, tmp_path):
    command = install(tmp_path)
    # Without redirects, both players stay on the first node that accepts them.
    with run_cluster(False, ["--set", "client.redirect_players=false"]) as cluster:
        first_node, second_node, _ = cluster.manifest["nodes"]
        proxy = await Proxy(first_node[address_key]).start()
        proxy.round_trip_s = 0.1
        process = await asyncio.create_subprocess_exec(
            *command, f"{url_prefix}127.0.0.1:{proxy.port}", cluster.sign_player_token(),
            cluster.sign_player_token(), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            async with asyncio.timeout(120):
                # Bob's view names the depot before he launches, docks, trades and chats.
                while b"Depot" not in proxy.last_replies and process.returncode is None:
                    await asyncio.sleep(0.01)
                assert process.returncode is None, await process.stderr.read()
                os.kill(first_node["pid"], signal.SIGKILL)
                proxy.target_address = second_node[address_key]
                output, errors = await process.communicate()
                assert (output.splitlines(), process.returncode) == ([b"Bought 10 fuel"], 0), errors
        finally:
            proxy.close()
            if process.returncode is None:
                process.kill()
