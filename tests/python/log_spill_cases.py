"""Nodes on a tmpfs with less free space than they reserve. test_log_spill.py runs these."""

import asyncio
import os
import subprocess
from pathlib import Path
from typing import Iterator

import pytest

from admin_api import wait_until
from deployed_hosts import Hosts, deploy_hosts
from local_cluster import make_vessel

PLAYER_COUNT = 10
WRITE_COUNT = 30
# The store holds one copy for each shard, and the log one for each write.
DEFINITION = os.urandom(300_000)


@pytest.fixture
def hosts(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Hosts]:
    monkeypatch.setenv("SUBSPACE__BUFFER_MEMORY_MIB", "128")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", tmp_path], check=True)
    with deploy_hosts(tmp_path) as hosts:
        hosts.found_cluster()
        yield hosts


async def write_definitions(hosts: Hosts, player_id: int) -> None:
    async with hosts.make_player(player_id) as player:
        vessel_id = await player.launch(make_vessel())
        for _ in range(WRITE_COUNT):
            await player.change_definition(vessel_id, DEFINITION)


async def test_entries_of_an_absent_replica_leave_the_reserved_space_free(hosts: Hosts) -> None:
    absent_nodes = hosts.manifest["nodes"][2:]
    hosts.kill_nodes(absent_nodes)
    await asyncio.gather(*(write_definitions(hosts, 1 + index) for index in range(PLAYER_COUNT)))
    for node_id in hosts.processes:
        log_file = hosts.directory / f"node{node_id}.log"
        wait_until(lambda: "1024 MiB are reserved" in log_file.read_text())
    hosts.start_nodes(absent_nodes)
    wait_until(hosts.is_healthy, timeout_s=120)
