"""A node of an earlier cluster at the same addresses is still running."""

import shutil

import pytest

from admin_api import wait_until
from deployed_hosts import deploy_hosts


def read_cluster_id(hosts):
    try:
        return hosts.fetch_json("/v1/cluster/status")["cluster_id"]
    except OSError:
        return None


@pytest.mark.xfail(raises=AssertionError, reason="an empty node keeps the first topology offered")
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

        hosts.kill_nodes(nodes)
        for node in nodes[::2]:
            shutil.rmtree(node["data_directory"])
        shutil.move(tmp_path / "stale", nodes[2]["data_directory"])
        hosts.start_nodes(nodes[::2])
        wait_until(lambda: read_cluster_id(hosts), timeout_s=60)
        assert read_cluster_id(hosts) != stale_id
