"""Commands beside a node that is fenced, dead or alone, whose own view must not decide."""

import json
import subprocess

import pytest

from admin_api import wait_until
from deployed_hosts import deploy_hosts
from local_cluster import PROGRAM, run_cluster


@pytest.fixture
def hosts(tmp_path):
    with deploy_hosts(tmp_path) as deployed:
        deployed.found_cluster()
        yield deployed


def get_states(hosts, *options):
    status = json.loads(hosts.run_command("cluster", "status", "--json", *options))
    return [node["state"] for node in status["nodes"]]


def test_fenced_node_that_boots_again_captures_no_command(hosts):
    first, _, third = hosts.manifest["nodes"]
    hosts.kill_nodes([first])
    wait_until(lambda: get_states(hosts) == ["unreachable", "ready", "ready"])
    hosts.run_command("cluster", "recover", 1, "--accept-data-loss")
    wait_until(lambda: get_states(hosts) == ["fenced", "ready", "ready"])
    hosts.start_nodes([first])
    wait_until(lambda: hosts.is_listening(first))

    assert get_states(hosts)[0] == "fenced"
    monitor_token = hosts.run_command("token", "--monitor").strip()
    assert get_states(hosts, "--token", monitor_token)[0] == "fenced"
    hosts.run_command("admin", "settings", "set", "max_warp_rate=10")

    own_view = hosts.run_command("cluster", "status", "--url", first["admin_url"])
    assert "reaches only 1 of 3 data nodes" in own_view
    assert "empty" not in own_view and "recover" not in own_view

    # Neither of the two nodes that answer now reaches a shard or a peer.
    hosts.kill_nodes([third])
    wait_until(lambda: get_states(hosts) == ["fenced", "unready", "unreachable"])


def test_status_accepts_a_monitor_token(hosts):
    token = hosts.run_command("token", "--monitor").strip()
    assert len(get_states(hosts, "--token", token)) == 3


def test_replacement_of_a_dead_node_receives_its_replicas_at_once(hosts):
    hosts.kill_nodes(hosts.manifest["nodes"][2:])
    wait_until(lambda: get_states(hosts) == ["ready", "ready", "unreachable"])
    hosts.start_machines([4])
    # Otherwise the moves would wait for rebuild_delay_s, which is 300.
    status = json.loads(hosts.run_command("cluster", "add", "--stall-timeout", 90, "--json"))
    assert [node["replica_count"] for node in status["nodes"]] == [4, 4, 0, 4]


def test_only_host_of_a_running_cluster_is_not_removed(tmp_path):
    with run_cluster(has_tls=False, directory=tmp_path):
        manifest = (tmp_path / "cluster.json").read_text()
        result = subprocess.run(
            [PROGRAM, "cluster", "host", "remove", "127.0.0.1", "--cluster", tmp_path],
            capture_output=True, text=True)
        assert "node 1 is a member" in result.stderr
        assert (tmp_path / "cluster.json").read_text() == manifest


def test_host_of_a_stopped_cluster_is_not_called_deletable(hosts):
    hosts.kill_nodes(hosts.manifest["nodes"])
    output = hosts.run_command("cluster", "host", "remove", f"{hosts.subnet}.1")
    assert "can be deleted" not in output and "keep their directories" in output
