"""The founder of a one-node cluster returns with a disk from before the cluster grew."""

import argparse
import shutil

import pytest

from admin_api import wait_until
from deployed_hosts import Hosts
from local_cluster import PROGRAM


class GrowingHosts(Hosts):
    def start_machines(self, numbers):
        super().start_machines(numbers if self.manifest["nodes"] else numbers[:1])

    def run_command(self, *words):
        is_placing = words[1] in ("configure", "init")
        return super().run_command(*words, *["--allow-unsafe-placement"] * is_placing)

    def is_first_node_ready(self):
        try:
            with self.opener.open(self.manifest["nodes"][0]["admin_url"] + "/readyz"):
                return True
        except OSError:
            return False

    def read_founder_log(self):
        return (self.directory / "node1.log").read_text()


@pytest.fixture
def hosts(tmp_path):
    """Only the founder runs, on its old disk. The other two disks have the account 7."""
    arguments = argparse.Namespace(
        program_directory=PROGRAM.parent, nodes_per_machine=1, first_port=7400)
    hosts = GrowingHosts(arguments, tmp_path)
    try:
        hosts.run_command("cluster", "init", "--setting=shard_count=1")
        [founder] = hosts.manifest["nodes"]
        with open(founder["config_file"], "a") as config:
            config.write("[replication]\nsole_start_delay_s = 0\n")
        hosts.kill_nodes([founder])
        shutil.copytree(founder["data_directory"], tmp_path / "copy")
        hosts.start_nodes([founder])
        wait_until(hosts.is_first_node_ready, timeout_s=60)

        hosts.start_machines([2, 3])
        hosts.run_command("cluster", "add")
        accounts = [{"player_id": 7, "time": 1}]
        hosts.fetch_json("/v1/operator/create_accounts", {"accounts": accounts})
        hosts.kill_nodes(hosts.manifest["nodes"])
        shutil.rmtree(founder["data_directory"])
        shutil.move(tmp_path / "copy", founder["data_directory"])
        hosts.start_nodes([founder])
        wait_until(hosts.is_first_node_ready, timeout_s=60)
        yield hosts
    finally:
        hosts.kill_nodes(hosts.list_running_nodes())


def has_account(hosts, player_id=7):
    try:
        return "account" in hosts.fetch_json("/v1/operator/get_account", {"player_id": player_id})
    except OSError:
        return False


@pytest.mark.xfail(
    raises=AssertionError, reason="without a peer, an old disk looks like a current one")
def test_ready_founder_has_the_acknowledged_account(hosts):
    assert has_account(hosts)


def test_founder_stops_when_its_peers_return_and_rejoins_empty(hosts):
    founder, *peers = hosts.manifest["nodes"]
    hosts.fetch_json("/v1/operator/create_accounts", {"accounts": [{"player_id": 8, "time": 1}]})
    hosts.start_nodes(peers)
    assert hosts.processes[1].wait(60) == 1
    assert "the data directory is an old copy" in hosts.read_founder_log()

    hosts.kill_nodes([founder])
    shutil.move(founder["data_directory"], hosts.directory / "fork")
    hosts.start_nodes([founder])
    wait_until(hosts.is_first_node_ready, timeout_s=60)
    assert has_account(hosts)

    # The write that the founder acknowledged alone can still be read from its old directory.
    hosts.kill_nodes(hosts.manifest["nodes"])
    shutil.rmtree(founder["data_directory"])
    (hosts.directory / "fork/forked").unlink()
    shutil.move(hosts.directory / "fork", founder["data_directory"])
    hosts.start_nodes([founder])
    wait_until(hosts.is_first_node_ready, timeout_s=60)
    assert has_account(hosts, player_id=8)
