"""Opens what each release stored; see release_data.py."""

import json
import shutil
from pathlib import Path
from typing import Any

import pytest

from local_cluster import PROGRAM
from release_data import (
    GUEST, LOG_TAIL_WRITERS, NEW_CLUSTER_ARGUMENTS, RUNNER, SHIP, SingleNode, get_archive_path,
    get_error_code, read_universe)
from subspace import messages as v1

pytestmark = pytest.mark.parametrize("release", LOG_TAIL_WRITERS)


def unpack_archive(release: str, directory: Path) -> Any:
    """Returns the contents that the release reported."""
    shutil.unpack_archive(get_archive_path(release), directory)
    return json.loads((directory / "expected.json").read_text())


async def check_universe(node: SingleNode, expected: Any) -> None:
    assert await read_universe(node) == expected
    async with node.make_client(GUEST) as guest:
        ship = (await guest.list_vessels(v1.ListVessels(owner_id=GUEST))).vessels[0]
        assert (await guest.get_definition(ship.version.vessel_id)).content == SHIP.definition
        # The log of 0.1.0 holds a sync past the same ceiling, which stays granted.
        assert await get_error_code(guest.sync(v1.Sync(player_id=RUNNER))) == v1.TOO_FAR_AHEAD


async def test_log_tail_replays_under_the_rules_of_its_release(
    release: str, tmp_path: Path
) -> None:
    expected = unpack_archive(release, tmp_path)
    node = SingleNode(PROGRAM, tmp_path / "cluster")
    with node.run_cluster(*NEW_CLUSTER_ARGUMENTS, "--setting", "shard_count=3"):
        pass
    shutil.rmtree(node.data_directory)
    shutil.move(tmp_path / "data", node.data_directory)
    # The second start reads the checkpoint that the first has converted.
    for _ in range(2):
        with node.run_cluster():
            await check_universe(node, expected)


async def test_backup_of_the_release_restores(release: str, tmp_path: Path) -> None:
    expected = unpack_archive(release, tmp_path)
    node = SingleNode(PROGRAM, tmp_path / "cluster")
    with node.run_cluster(*NEW_CLUSTER_ARGUMENTS, "--restore", tmp_path / "backup"):
        await check_universe(node, expected)
