"""Redacted chat leaves a real object store."""

import os
import signal
import tomllib
from pathlib import Path

import pytest

from admin_api import AdminApi, wait_until
from local_cluster import Endpoint, run_cluster
from subspace import messages as v1
from test_object_store import make_arguments, run_local_store, sum_metric

SHARD_COUNT = 6


@pytest.mark.parametrize("failing_node_count", [0, 1])
async def test_redacted_chat_leaves_the_store(tmp_path, failing_node_count):
    names = [f"channel{index}" for index in range(20)]
    with (run_local_store(tmp_path) as store,
          run_cluster(False, make_arguments(store, "object_store.sweep_interval_s=1")) as cluster):
        admin = AdminApi(cluster)
        for name in names:
            async with Endpoint(cluster, "tcp").make_player() as player:
                await player.send_chat(v1.Channel(name=name), "text")

        def count_shards_with_objects():
            return len({path.parent for path in store.bucket_directory.glob("*/shard-*/*")})

        wait_until(lambda: count_shards_with_objects() == SHARD_COUNT)
        config = tomllib.loads("\n".join(store.node_config))
        key_path = Path(config["object_store"]["secret_key_file"])
        valid_key = key_path.read_text()

        def reload_key(key):
            key_path.write_text(key)
            for node in cluster.manifest["nodes"][:failing_node_count]:
                os.kill(node["pid"], signal.SIGHUP)

        reload_key("wrong")
        wait_until(lambda: sum_metric(cluster, "object_store_can_upload") == 3 - failing_node_count)
        for name in names:
            admin.call_operator("redact_chat", channel={"name": name}, sequence=1)
        wait_until(lambda: count_shards_with_objects() == 0)

        def are_preferred_nodes_leading():
            groups = admin.fetch_json("/v1/cluster/status")["groups"]
            return all(group.get("leader") == group["placement"]["nodes"][0] for group in groups)

        reload_key(valid_key)
        wait_until(are_preferred_nodes_leading)
