"""Hosts that change their addresses or were mistyped, and a key that was rotated."""

import argparse
import json
import os
import ssl
import subprocess
import sys

import pytest

from local_cluster import PROGRAM, make_vessel
from paths import REPOSITORY
from subspace import Client, Options

sys.path.append(str(REPOSITORY / "tools/drills"))
from deployment import Deployment, wait_until  # noqa: E402


class Hosts(Deployment):
    # Loopback addresses that no concurrent test uses.
    subnet = f"127.{1 + os.getpid() // 256 % 255}.{os.getpid() % 256}"

    def found_cluster(self):
        self.run_command("cluster", "init", "--setting", "shard_count=3")

    def get_error(self, *words):
        command = [PROGRAM, *words, "--cluster", self.directory]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 1
        return result.stderr

    def move_hosts(self, new_numbers):
        """Restarts the node of each host number that is a key at the value's address."""
        nodes = [self.manifest["nodes"][number - 1] for number in new_numbers]
        self.kill_nodes(nodes)
        self.run_command("cluster", "host", "move", *(
            f"{self.subnet}.{old}={self.subnet}.{new}" for old, new in new_numbers.items()))
        self.manifest = json.loads((self.directory / "cluster.json").read_text())
        self.start_nodes(nodes)

    def has_recorded_addresses(self):
        records = [node["record"] for node in self.fetch_json("/v1/cluster/status")["nodes"]]
        return all(record[key] == node[key] for record, node in zip(records, self.manifest["nodes"])
                   for key in ("peer_address", "client_address", "admin_url"))

    def make_player(self, player_id):
        context = ssl.create_default_context(cafile=self.manifest["ca_certificate_file"])
        token = self.run_command("token", "--player", player_id).strip()
        url = "tls://" + self.manifest["nodes"][0]["client_address"]
        return Client([url], token, Options(ssl_context=context))


@pytest.fixture
def hosts(tmp_path):
    arguments = argparse.Namespace(
        program_directory=PROGRAM.parent, nodes_per_machine=1, first_port=7400)
    deployment = Hosts(arguments, tmp_path)
    yield deployment
    deployment.kill_nodes(deployment.list_running_nodes())


@pytest.mark.parametrize("new_numbers", [{2: 12}, {1: 11, 2: 12, 3: 13}, {1: 2, 2: 3, 3: 1}],
                         ids=["one", "all", "rotated"])
async def test_nodes_rejoin_at_new_addresses(hosts, new_numbers):
    hosts.found_cluster()
    vessel_ids = {}
    for player_id in range(1, 7):
        async with hosts.make_player(player_id) as player:
            vessel_ids[player_id] = await player.launch(make_vessel(name="Probe"))

    hosts.move_hosts(new_numbers)
    wait_until(hosts.is_healthy, timeout_s=90)
    wait_until(hosts.has_recorded_addresses, timeout_s=60)
    assert "Wrote 3 shards" in hosts.run_command("backup", "create", hosts.directory / "backup")
    for player_id, vessel_id in vessel_ids.items():
        async with hosts.make_player(player_id) as player:
            assert (await player.get_vessel(vessel_id)).version.attributes.name == "Probe"


def test_mistyped_host_is_removed_but_a_member_is_not(hosts):
    hosts.run_command("cluster", "configure", f"{hosts.subnet}.44")
    assert f"{hosts.subnet}.44" in hosts.get_error("cluster", "init")
    hosts.run_command("cluster", "host", "remove", f"{hosts.subnet}.44")
    hosts.found_cluster()

    manifest = (hosts.directory / "cluster.json").read_text()
    first, second = f"{hosts.subnet}.1", f"{hosts.subnet}.2"
    assert "node 1 is a member" in hosts.get_error("cluster", "host", "remove", first)
    assert "has no host" in hosts.get_error("cluster", "host", "remove", f"{hosts.subnet}.44")
    assert "two nodes would" in hosts.get_error("cluster", "host", "move", f"{first}={second}")
    assert (hosts.directory / "cluster.json").read_text() == manifest
    hosts.start_machines([4])
    assert [node["id"] for node in hosts.manifest["nodes"]] == [1, 2, 3, 5]


def test_stale_key_is_named_although_the_first_node_is_down(hosts):
    hosts.kill_nodes(hosts.manifest["nodes"][:1])
    (hosts.directory / "token.key").write_text(hosts.run_command("token", "--generate-secret"))
    error = hosts.get_error("cluster", "status")
    assert "stale" in error and str(hosts.directory / "token.key") in error
