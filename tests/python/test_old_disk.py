"""No disk that lists a single data node can predate a growth of its cluster."""

import argparse
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from admin_api import wait_until
from deployed_hosts import Hosts
from local_cluster import PROGRAM
from release_data import get_archive_path


class SingleHost(Hosts):
    def start_machines(self, numbers):
        super().start_machines(numbers if self.manifest["nodes"] else numbers[:1])

    def run_command(self, *words):
        is_placing = words[1] in ("configure", "init")
        return super().run_command(*words, *["--allow-unsafe-placement"] * is_placing)


@pytest.fixture
def hosts(tmp_path):
    arguments = argparse.Namespace(
        program_directory=PROGRAM.parent, nodes_per_machine=1, first_port=7400)
    hosts = SingleHost(arguments, tmp_path)
    try:
        yield hosts
    finally:
        hosts.kill_nodes(hosts.list_running_nodes())


def test_cluster_with_one_data_node_does_not_grow_in_place(hosts):
    hosts.run_command("cluster", "init", "--setting=shard_count=1")
    hosts.start_machines([2, 3])
    assert "restore it into a larger cluster" in hosts.get_error("cluster", "add")


def test_released_disk_serves_only_once_the_operator_has_confirmed_it(hosts, tmp_path):
    [node] = hosts.manifest["nodes"]
    hosts.kill_nodes([node])
    shutil.rmtree(node["data_directory"])
    shutil.unpack_archive(get_archive_path("303b1f4"), tmp_path / "release")
    shutil.move(tmp_path / "release/data", node["data_directory"])
    config_file = Path(node["config_file"])
    config_file.write_text(
        config_file.read_text().replace(f'machine = "{node["machine"]}"', "")
        + "[replication]\nsole_start_delay_s = 0\n")
    hosts.start_nodes([node])
    wait_until(lambda: hosts.is_listening(node))
    time.sleep(3)
    assert "is_sole_data_node" in hosts.read_readiness(node)

    hosts.kill_nodes([node])
    subprocess.run([PROGRAM, "cluster", "upgrade", "--cluster", hosts.directory], check=True)
    hosts.start_nodes([node])
    wait_until(lambda: hosts.read_readiness(node) == "ready")
