"""Installs each SDK outside the repository, and runs its example against real nodes."""

import subprocess

from sdk_installation import install_cpp_sdk, install_python_sdk


def check_example(command, cluster):
    address = cluster.manifest["nodes"][0]["client_address"]
    arguments = [address, cluster.sign_player_token(), cluster.sign_player_token()]
    for _ in range(2):
        output = subprocess.check_output(command + arguments, text=True, timeout=120)
        assert output == "Bought 10 fuel\n"


def test_cpp_example(plaintext_cluster, tmp_path):
    check_example(install_cpp_sdk(tmp_path), plaintext_cluster)


def test_python_example(plaintext_cluster, tmp_path):
    check_example(install_python_sdk(tmp_path), plaintext_cluster)
