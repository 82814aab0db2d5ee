"""Real nodes with a real MinIO server."""

import asyncio
import os
import re
import signal
import subprocess
import sys

from admin_api import AdminApi, wait_until
from local_cluster import PROGRAM, Endpoint, make_vessel, run_cluster
from paths import REPOSITORY
from subspace import messages as v1

sys.path.append(str(REPOSITORY / "tools/object_store"))
from local_store import run_local_store  # noqa: E402

# On the same shard as the vessels of player 1.
CHANNEL = v1.Channel(player_id=1)


def make_arguments(store, *overrides):
    config = [*store.node_config, "object_store.upload_interval_s=1",
              "object_store.min_chat_age_s=0", "replication.checkpoint_interval_s=1", *overrides]
    return [f"--set={value}" for value in config]


def sum_metric(cluster, name):
    admin = AdminApi(cluster)
    total = 0
    for node in cluster.manifest["nodes"]:
        admin.url = node["admin_url"]
        total += float(re.search(rf"^subspace_{name} (.*)", admin.send_request("/metrics")[1],
                                 re.MULTILINE)[1])
    return total


async def wait_for_segment(store, segment_id):
    """All earlier segments of its shard have been committed by then."""
    await asyncio.to_thread(
        wait_until, lambda: any(store.bucket_directory.glob(f"*/shard-*/{segment_id:010}-*")))


async def test_backup_restores_moved_data_without_the_original_bucket(tmp_path):
    definition = os.urandom(4 << 20)
    with (run_local_store(tmp_path / "old") as store,
          run_cluster(False, make_arguments(store)) as cluster):
        async with Endpoint(cluster, "tcp").make_player(1) as player:
            ship = await player.launch(make_vessel(definition=definition))
            await player.send_chat(CHANNEL, "old text")
            await wait_for_segment(store, 2)

            store.process.send_signal(signal.SIGSTOP)
            probe = await player.launch(make_vessel(definition=b"new"))
            await player.set_focus(v1.Focus(vessel_id=probe))
            assert (await player.get_definition(probe)).content == b"new"
            store.process.send_signal(signal.SIGCONT)
            await wait_for_segment(store, 3)
        subprocess.run([PROGRAM, "backup", "create", tmp_path / "backup", "--cluster",
                        cluster.directory], check=True, timeout=120)

    with (run_local_store(tmp_path / "new", has_tls=True) as store,
          run_cluster(False, [*make_arguments(store), f"--restore={tmp_path}/backup"]) as cluster):
        async with Endpoint(cluster, "tcp").make_player(1) as player:
            assert (await player.get_definition(ship)).content == definition
            assert (await player.read_chat(CHANNEL)).messages[0].text == "old text"
        assert sum_metric(cluster, "object_store_block_fetches_total") > 0


def test_wrong_secret_key_is_explained_and_moves_nothing(tmp_path):
    key_file = tmp_path / "wrong.key"
    key_file.write_text("wrong")
    with (run_local_store(tmp_path / "store") as store,
          run_cluster(False, make_arguments(store, f"object_store.secret_key_file={key_file}"))
          as cluster):
        wait_until(lambda: any(re.search("SignatureDoesNotMatch.*secret_key_file", log.read_text())
                               for log in cluster.directory.glob("*/*.log")))
        assert sum_metric(cluster, "object_store_can_upload") == 0
        assert list(store.bucket_directory.iterdir()) == []
