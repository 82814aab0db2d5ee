"""The burns of a vessel whose last visitor has left."""

import asyncio

import pytest

from admin_api import AdminApi, wait_until
from local_cluster import Endpoint, run_cluster
from subspace import messages as v1
from test_object_store import make_arguments, run_local_store


@pytest.mark.parametrize("detaches", [False, True])
async def test_burn_of_a_former_host_moves_to_the_object_store(tmp_path, detaches):
    state = v1.VesselState(motion=v1.Motion(body_id=4, x_mm=7 * 10**9, vy_um_s=7546 * 10**6))
    with run_local_store(tmp_path) as store, run_cluster(False, make_arguments(store)) as cluster:
        AdminApi(cluster).run_command("settings", "set", "exact_retention_ms=1000")
        async with Endpoint(cluster, "tcp").make_player() as player:
            stamp = player.time
            host_id = await player.launch(v1.NewVessel(state=state, port_count=1), stamp)
            visitor_id = await player.launch(v1.NewVessel(state=state), stamp)
            await player.dock(visitor_id, host_id)
            await (player.detach(visitor_id) if detaches else player.undock(visitor_id, host_id))
            state.motion.az_um_s2 = 1_000_000
            for _ in range(40):
                await player.update(host_id, state)
                await asyncio.sleep(0.1)
            await asyncio.to_thread(
                wait_until, lambda: any(store.bucket_directory.glob("*/shard-*/*")), 60)
