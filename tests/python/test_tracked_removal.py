"""Tracking across a disconnection, on a cluster that cleans up within seconds."""

import pytest

from admin_api import DAY_MS, AdminApi, make_imported_vessel, wait_until
from local_cluster import Endpoint, run_cluster
from subspace import messages as v1
from subspace.native import get_time_ms


@pytest.fixture
def cluster():
    config = ["storage.floor_delay_s=1", "storage.floor_interval_s=1",
              "replication.checkpoint_interval_s=1"]
    with run_cluster(False, [f"--set={value}" for value in config]) as running:
        yield running


async def test_tracked_vessel_ends_if_its_removal_is_cleaned_up_during_a_disconnection(cluster):
    admin = AdminApi(cluster)
    admin.call_operator("create_accounts", accounts=[{"player_id": 1, "time": DAY_MS}])
    [vessel_id] = admin.call_operator(
        "create_vessels", vessels=[make_imported_vessel()])["vessel_ids"]
    async with Endpoint(cluster, "tcp").make_player(1) as player:
        await player.track([int(vessel_id)])
        await player.wait_until(lambda: player.view.tracked_vessels)
        link, login_id = player._session.link, player.welcome.login_id
        (connection_id,) = link._connections
        link.core.call_function("report_close", connection_id, b"", 0, get_time_ms())
        link.poll()
        # These calls block the client's loop, so it stays disconnected.
        admin.call_operator("remove_vessel", vessel_id=vessel_id)
        wait_until(
            lambda: not admin.call_operator("list_versions", vessel_id=vessel_id)["versions"])
        await player.wait_until(lambda: player.welcome.login_id != login_id)
        await player.wait_until(
            lambda: player.view.tracked_vessels[int(vessel_id)].write_kind == v1.WRITE_KIND_REMOVE)
        assert player.view.locate_vessel(int(vessel_id), player.time) is None
