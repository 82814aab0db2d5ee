"""Hosts that change their addresses or were mistyped, and a key that was rotated."""

import pytest

from admin_api import wait_until
from deployed_hosts import deploy_hosts
from local_cluster import make_vessel


@pytest.fixture
def hosts(tmp_path):
    with deploy_hosts(tmp_path) as deployed:
        yield deployed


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
    (hosts.directory / "operator.key").write_text(hosts.run_command("token", "--generate-secret"))
    error = hosts.get_error("cluster", "status")
    assert "stale" in error and str(hosts.directory / "operator.key") in error
