"""Both packages, unpacked outside the checkout."""

import re
import subprocess

import pytest

from paths import BUILD_DIRECTORY, REPOSITORY


@pytest.fixture(scope="module")
def prefixes(tmp_path_factory):
    root = tmp_path_factory.mktemp("packages")
    subprocess.check_call([REPOSITORY / "packaging/build-packages", BUILD_DIRECTORY / "bin", root])
    subprocess.check_call(["dpkg-deb", "--extract", *root.glob("*.deb"), root / "deb"])
    subprocess.check_call(["tar", "-C", root, "-xf", *root.glob("*.tar.gz")])
    [archive_bin] = root.glob("subspace-*/bin")
    return {"deb": root / "deb/usr", "archive": archive_bin.parent}


@pytest.mark.parametrize("package", ["deb", "archive"])
def test_demo_runs(prefixes, package, tmp_path):
    command = [prefixes[package] / "bin/subspace-demo", "--scale=0.05"]
    output = subprocess.check_output(command, cwd=tmp_path, text=True)
    assert "Dashboard: http://127.0.0.1:" in output
    assert re.search(r"update_ack +[1-9]", output)


def test_archive_loads_only_the_c_library_from_the_system(prefixes):
    output = subprocess.check_output(["ldd", prefixes["archive"] / "bin/subspace"], text=True)
    system_libraries = {name for name, path in re.findall(r"(\S+)\.so\S* => (\S+)", output)
                        if not path.startswith(str(prefixes["archive"]))}
    assert {"libc"} <= system_libraries <= {"libc", "libm", "libdl", "libpthread", "librt"}


def test_packaged_configuration_lacks_only_a_token_key(prefixes, tmp_path):
    config_directory = prefixes["deb"].parent / "etc/subspace/node1"
    command = [prefixes["deb"] / "bin/subspace", "node", "--data-directory", tmp_path,
               "--config", config_directory / "node.toml"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert f"cannot read {config_directory / 'token.key'}" in result.stderr
