"""Both packages, unpacked outside the checkout."""

import configparser
import os
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from local_cluster import run_cluster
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
    glibc_libraries = {"libc", "libm", "libdl", "libpthread", "libresolv", "librt"}
    assert {"libc"} <= system_libraries <= glibc_libraries


def test_packaged_configuration_lacks_only_a_token_key(prefixes, tmp_path):
    config_directory = prefixes["deb"].parent / "etc/subspace/node1"
    command = [prefixes["deb"] / "bin/subspace", "node", "--data-directory", tmp_path,
               "--config", config_directory / "node.toml"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert f"cannot read {config_directory / 'token.key'}" in result.stderr


def read_unit(root):
    """Returns the packaged unit, with its paths moved under `root`."""
    text = (root / "lib/systemd/system/subspace@.service").read_text()
    return re.sub(r"(?<=[= ])(?=/(usr|etc|var)/)", str(root), text)


def test_systemd_accepts_the_unit(prefixes, tmp_path):
    unit_file = tmp_path / "subspace@1.service"
    unit_file.write_text(read_unit(prefixes["deb"].parent))
    command = ["systemd-analyze", "verify", unit_file]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0 and "subspace" not in result.stderr, result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the user")
def test_unit_command_runs_reloads_and_stops_without_privileges(prefixes):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        root = Path(shutil.copytree(prefixes["deb"].parent, directory, dirs_exist_ok=True))
        with run_cluster(has_tls=True) as cluster:
            shutil.copytree(cluster.directory / "node1", root / "etc/subspace/node1",
                            ignore=shutil.ignore_patterns("data"), dirs_exist_ok=True)
        (root / "var/lib/subspace/node1").mkdir(mode=0o700, parents=True)
        subprocess.check_call(["chown", "-R", "nobody", root / "etc/subspace", root / "var"])
        unit = configparser.ConfigParser(interpolation=None)
        unit.read_string(read_unit(root).replace("%i", "1"))
        with subprocess.Popen(unit["Service"]["ExecStart"].split(), user="nobody", cwd="/", env={},
                              stderr=subprocess.PIPE, text=True) as node:
            try:
                assert any("waiting for `subspace cluster init`" in line for line in node.stderr)
                node.send_signal(signal.SIGHUP)
                assert any("reloaded log_level, the certificates" in line for line in node.stderr)
            finally:
                node.terminate()
            assert node.wait(timeout=60) == 0
