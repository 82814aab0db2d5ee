"""A copy of a cluster's directory is started with the original's object store."""

import json
import shutil
import socket
import time

import pytest

from admin_api import AdminApi, wait_until
from local_cluster import Endpoint, run_cluster
from subspace import messages as v1
from test_object_store import make_arguments, run_local_store, sum_metric

CHANNEL = v1.Channel(name="all")


def copy_with_other_ports(source, target):
    shutil.copytree(source, target)
    [node] = json.loads((target / "cluster.json").read_text())["nodes"]
    for key in ("client_address", "websocket_address", "peer_address", "admin_url"):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            new_suffix = f':{probe.getsockname()[1]}"'
        for path in (target / "cluster.json", target / "node1/node.toml"):
            path.write_text(path.read_text().replace(f':{node[key].split(":")[-1]}"', new_suffix))


@pytest.mark.parametrize("is_original_idle", [True, False])
async def test_copy_deletes_no_object_of_the_original(tmp_path, is_original_idle):
    with run_local_store(tmp_path / "store") as store:
        arguments = ["--nodes=1", *make_arguments(store, "object_store.sweep_interval_s=1")]

        def list_segments():
            return set(store.bucket_directory.glob("*/shard-*/*"))

        async def upload_message(cluster):
            segment_count = len(list_segments())
            async with Endpoint(cluster, "tcp").make_player() as player:
                await player.send_chat(CHANNEL, "text")
            wait_until(lambda: len(list_segments()) > segment_count)
            time.sleep(3)  # The object precedes its commit.

        with run_cluster(False, arguments, tmp_path / "original") as original:
            await upload_message(original)
        copy_with_other_ports(tmp_path / "original", tmp_path / "copy")

        with run_cluster(False, arguments, tmp_path / "original") as original:
            if not is_original_idle:
                await upload_message(original)
            segments = list_segments()
            with run_cluster(False, arguments, tmp_path / "copy") as copy:
                AdminApi(copy).call_operator("redact_chat", channel={"name": "all"}, sequence=1)
                time.sleep(12)
                assert segments <= list_segments()
                for cluster in (original, copy):
                    wait_until(lambda: sum_metric(cluster, "object_store_branched_shards"))

            page = AdminApi(original).call_operator("read_chat", channel={"name": "all"})
            assert page["chat"]["messages"][0]["text"] == "text"
            shutil.rmtree(next(store.bucket_directory.glob("*/revisions")))
            AdminApi(original).call_operator("redact_chat", channel={"name": "all"}, sequence=1)
            wait_until(lambda: not segments <= list_segments())
