"""A node of an earlier cluster at the same addresses is still running."""

import copy
import json
import shutil
import time

import pytest

from admin_api import wait_until
from deployed_hosts import deploy_hosts


def read_cluster_id(hosts):
    try:
        return hosts.fetch_json("/v1/cluster/status")["cluster_id"]
    except OSError:
        return None


def test_node_with_an_empty_disk_does_not_join_the_earlier_cluster(tmp_path):
    with deploy_hosts(tmp_path) as hosts:
        nodes = hosts.manifest["nodes"]
        hosts.found_cluster()
        stale_id = read_cluster_id(hosts)
        hosts.kill_nodes(nodes)
        shutil.move(nodes[2]["data_directory"], tmp_path / "stale")
        for node in nodes[:2]:
            shutil.rmtree(node["data_directory"])
        hosts.start_nodes(nodes)
        wait_until(lambda: all(map(hosts.is_listening, nodes)), timeout_s=60)
        hosts.found_cluster()
        live_id = read_cluster_id(hosts)

        hosts.kill_nodes(nodes)
        shutil.rmtree(nodes[0]["data_directory"])
        shutil.move(nodes[2]["data_directory"], tmp_path / "live")
        shutil.move(tmp_path / "stale", nodes[2]["data_directory"])
        hosts.start_nodes(nodes[::2])
        assert hosts.processes[3].wait(60) == 1
        assert "cluster_name" in (hosts.directory / "node3.log").read_text()
        hosts.kill_nodes(nodes[2:])
        assert read_cluster_id(hosts) != stale_id

        shutil.rmtree(nodes[2]["data_directory"])
        shutil.move(tmp_path / "live", nodes[2]["data_directory"])
        hosts.start_nodes(nodes[1:])
        wait_until(hosts.is_healthy)
        assert read_cluster_id(hosts) == live_id


@pytest.fixture
def two_clusters(tmp_path):
    """A running earlier cluster and a stopped live one share a CA and the emptied node 1."""
    with deploy_hosts(tmp_path / "live") as live:
        live.found_cluster()
        live.kill_nodes(live.manifest["nodes"])
        earlier = copy.copy(live)
        earlier.directory, earlier.processes = tmp_path / "earlier", {}
        shutil.copytree(live.directory, earlier.directory)
        for path in [earlier.directory / "cluster.json", *earlier.directory.glob("*/node.toml")]:
            path.write_text(path.read_text().replace(str(live.directory), str(earlier.directory)))
        earlier.manifest = json.loads((earlier.directory / "cluster.json").read_text())

        shutil.rmtree(live.directory / "data")
        live.start_nodes(live.manifest["nodes"])
        live.move_hosts({2: 4, 3: 5})
        wait_until(lambda: all(map(live.is_listening, live.manifest["nodes"])))
        live.found_cluster()
        live_id = read_cluster_id(live)
        live.kill_nodes(live.manifest["nodes"])
        shutil.rmtree(live.manifest["nodes"][0]["data_directory"])
        try:
            earlier.start_nodes(earlier.manifest["nodes"][1:])
            wait_until(lambda: all(map(earlier.is_listening, earlier.list_running_nodes())))
            yield earlier, live, live_id
        finally:
            earlier.kill_nodes(earlier.list_running_nodes())


def test_empty_node_joins_its_own_of_two_running_clusters(two_clusters):
    _, live, live_id = two_clusters
    live.start_nodes(live.manifest["nodes"])
    wait_until(live.is_healthy)
    assert read_cluster_id(live) == live_id


def test_second_founding_waits_until_the_hosts_have_the_new_name(tmp_path):
    with deploy_hosts(tmp_path / "hosts") as hosts:
        nodes = hosts.manifest["nodes"]
        hosts.found_cluster()
        hosts.kill_nodes(nodes)
        shutil.rmtree(hosts.directory / "data")
        # Node 1 runs from a copy of its directory, as it does on a host of its own.
        shutil.copytree(hosts.directory / "node1", tmp_path / "node1")
        hosts.start_nodes([dict(nodes[0], config_file=tmp_path / "node1/node.toml"), *nodes[1:]])
        wait_until(lambda: all(map(hosts.is_listening, nodes)))
        assert "copy each node's node.toml" in hosts.get_error("cluster", "init")
        shutil.copy(nodes[0]["config_file"], tmp_path / "node1")
        hosts.found_cluster()


def test_empty_node_ignores_an_earlier_cluster_while_its_own_is_down(two_clusters):
    _, live, _ = two_clusters
    node = live.manifest["nodes"][0]
    live.start_nodes([node])
    wait_until(lambda: live.is_listening(node))
    time.sleep(6)
    assert not live.fetch_json("/v1/node")["is_member"]


def test_recover_ends_the_wait_of_an_empty_node_for_a_lost_one(tmp_path):
    with deploy_hosts(tmp_path) as hosts:
        nodes = hosts.manifest["nodes"]
        hosts.found_cluster()
        hosts.kill_nodes(nodes[:2])
        shutil.rmtree(nodes[0]["data_directory"])
        hosts.start_nodes(nodes[:1])
        wait_until(lambda: "awaits node 2 " in hosts.read_readiness(nodes[0]))
        assert "awaits node 2 " in hosts.run_command("cluster", "status")
        hosts.run_command("cluster", "recover", 2, "--accept-data-loss")
        wait_until(lambda: hosts.read_readiness(nodes[0]) == "ready")


def test_two_empty_nodes_join_the_third_only_with_a_copy_of_its_topology(tmp_path):
    with deploy_hosts(tmp_path) as hosts:
        nodes = hosts.manifest["nodes"]
        hosts.found_cluster()
        hosts.kill_nodes(nodes)
        for node in nodes[:2]:
            shutil.rmtree(node["data_directory"])
        hosts.start_nodes(nodes)
        for _ in range(2):
            wait_until(lambda: "have none either" in hosts.read_readiness(nodes[0]))
            hosts.kill_nodes(nodes[2:])
            hosts.start_nodes(nodes[2:])

        hosts.kill_nodes(nodes[:1])
        shutil.copy(nodes[2]["data_directory"] + "/topology", nodes[0]["data_directory"])
        hosts.start_nodes(nodes[:1])
        wait_until(hosts.is_healthy)
