"""A disk from when a node was the only data node never serves in the grown cluster's epoch."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest

from admin_api import wait_until
from deployed_hosts import Hosts, deploy_hosts
from local_cluster import PROGRAM
from release_data import DAY_MS, SHIP, get_archive_path


class SingleHost(Hosts):
    def start_machines(self, numbers):
        super().start_machines(numbers if self.manifest["nodes"] else numbers[:1])

    def run_command(self, *words):
        is_placing = words[1] in ("configure", "init")
        return super().run_command(*words, *["--allow-unsafe-placement"] * is_placing)


@pytest.fixture
def hosts(tmp_path):
    with deploy_hosts(tmp_path, SingleHost) as hosts:
        yield hosts


def test_cluster_with_one_data_node_does_not_grow_in_place(hosts):
    hosts.run_command("cluster", "init", "--setting=shard_count=1")
    hosts.start_machines([2, 3])
    assert "restore it into a larger cluster" in hosts.get_error("cluster", "add")


def replace_directory(directory, replacement):
    shutil.rmtree(directory)
    shutil.move(replacement, directory)


def grow_by_restore(hosts, backup_directory):
    """Follows "A cluster with one data node" in docs/operations.md."""
    [node] = hosts.manifest["nodes"]
    hosts.run_command("backup", "create", backup_directory)
    hosts.stop_nodes([node])
    shutil.rmtree(node["data_directory"])
    hosts.start_nodes([node])
    hosts.start_machines([2, 3])
    hosts.run_command("backup", "restore", backup_directory)


@pytest.mark.parametrize("is_machine_image", [False, True])
async def test_disk_from_before_the_growth_loses_no_write(hosts, tmp_path, is_machine_image):
    hosts.run_command("cluster", "init", "--setting=shard_count=3")
    [node] = hosts.manifest["nodes"]
    data_directory, config_file = node["data_directory"], Path(node["config_file"])
    hosts.stop_nodes([node])
    shutil.copytree(data_directory, tmp_path / "old_disk")
    old_config = config_file.read_text()
    hosts.start_nodes([node])
    wait_until(lambda: hosts.read_readiness(node) == "ready")
    async with hosts.make_player(1) as player:
        vessel_ids = [await player.launch(SHIP)]
    grow_by_restore(hosts, tmp_path / "backup")
    nodes, new_config = hosts.manifest["nodes"], config_file.read_text()
    async with hosts.make_player(1) as player:
        await player.warp_to(player.time + DAY_MS // 24)
        vessel_ids.append(await player.launch(SHIP))
        stated_time, epoch = player.time, player.welcome.epoch

    hosts.stop_nodes(nodes)
    replace_directory(data_directory, tmp_path / "old_disk")
    config_file.write_text(old_config if is_machine_image else new_config)
    hosts.start_nodes([node])
    if is_machine_image:
        # The image is the whole earlier cluster, and must not pass for the grown one.
        hosts.start_nodes(nodes[1:])
        wait_until(lambda: "cluster_id" in (hosts.directory / "node1.log").read_text())
        async with hosts.make_player(1) as player:
            assert player.welcome.epoch < epoch
    else:
        assert hosts.processes[1].wait(60) == 1
        assert "cluster_name" in (hosts.directory / "node1.log").read_text()
        hosts.start_nodes(nodes[1:])

    hosts.kill_nodes([node])
    shutil.rmtree(data_directory)
    config_file.write_text(new_config)
    hosts.start_nodes([node])
    wait_until(hosts.is_healthy)
    async with hosts.make_player(1) as player:
        assert player.welcome.epoch == epoch and player.time >= stated_time
        for vessel_id in vessel_ids:
            assert (await player.get_vessel(vessel_id)).version.attributes.name == SHIP.name


def install_released_disk(hosts, directory):
    """Returns the stopped node and its configuration file, which still names another cluster."""
    [node] = hosts.manifest["nodes"]
    hosts.kill_nodes([node])
    shutil.unpack_archive(get_archive_path("303b1f4"), directory)
    replace_directory(node["data_directory"], directory / "data")
    config_file = Path(node["config_file"])
    config_file.write_text(config_file.read_text().replace(f'machine = "{node["machine"]}"', ""))
    return node, config_file


def test_released_disk_does_not_serve_under_the_name_of_a_restored_cluster(hosts, tmp_path):
    node, config_file = install_released_disk(hosts, tmp_path / "release")
    config_file.write_text("is_sole_data_node = true\n" + config_file.read_text())
    hosts.start_nodes([node])
    assert hosts.processes[1].wait(20) == 1
    assert "cluster_name" in (hosts.directory / "node1.log").read_text()


def test_released_disk_serves_only_once_the_operator_has_confirmed_it(hosts, tmp_path):
    node, config_file = install_released_disk(hosts, tmp_path / "release")
    config_file.write_text(
        config_file.read_text().replace(f'cluster_name = "{hosts.manifest["cluster_name"]}"', "")
        + "[replication]\nsole_start_delay_s = 0\n")
    hosts.start_nodes([node])
    wait_until(lambda: hosts.is_listening(node))
    time.sleep(3)
    assert "is_sole_data_node" in hosts.read_readiness(node)

    hosts.kill_nodes([node])
    subprocess.run([PROGRAM, "cluster", "upgrade", "--cluster", hosts.directory], check=True)
    hosts.start_nodes([node])
    wait_until(lambda: hosts.read_readiness(node) == "ready")
