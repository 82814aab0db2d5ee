"""A node of an earlier cluster at the same addresses is still running."""

import shutil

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
        wait_until(
            lambda: read_cluster_id(hosts) or "awaits node 2 " in hosts.read_readiness(nodes[0]))
        assert read_cluster_id(hosts) != stale_id

        hosts.kill_nodes(nodes[2:])
        shutil.rmtree(nodes[2]["data_directory"])
        shutil.move(tmp_path / "live", nodes[2]["data_directory"])
        hosts.start_nodes(nodes[1:])
        wait_until(hosts.is_healthy)
        assert read_cluster_id(hosts) == live_id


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
