"""Defects that the README lists under "Known issues". Each test states the promised behavior."""

import asyncio

import pytest

from admin_api import DAY_MS, EARTH_ID, AdminApi, make_imported_vessel, wait_until
from local_cluster import Endpoint, make_vessel, run_cluster
from subspace import messages as v1

pytestmark = pytest.mark.xfail(raises=AssertionError)


@pytest.fixture
def cluster():
    config = ["storage.floor_delay_s=1", "storage.floor_interval_s=1",
              "replication.checkpoint_interval_s=1"]
    with run_cluster(False, [f"--set={value}" for value in config]) as running:
        yield running


async def wait_for_cleanup(admin, vessel_id, version_count):
    def is_cleaned_up():
        versions = admin.call_operator("list_versions", vessel_id=vessel_id)["versions"]
        return len(versions) == version_count

    await asyncio.to_thread(wait_until, is_cleaned_up)


async def test_listing_before_the_cleanup_floor_is_complete_or_refused(cluster):
    admin = AdminApi(cluster)
    async with Endpoint(cluster, "tcp").make_player() as player:
        vessel_id = await player.launch(make_vessel())
        await player.warp_to(120_000)
        await player.rename(vessel_id, "renamed")
        await wait_for_cleanup(admin, vessel_id, 1)
    status, text = admin.send_request(
        "/v1/operator/list_vessels", {"listing": {"body_id": EARTH_ID}, "time": 60_000})
    assert status != 200 or str(vessel_id) in text


async def test_tracked_vessel_ends_if_its_removal_is_cleaned_up_during_a_disconnection(cluster):
    admin = AdminApi(cluster)
    admin.call_operator("create_accounts", accounts=[{"player_id": 1, "time": DAY_MS}])
    [vessel_id] = admin.call_operator(
        "create_vessels", vessels=[make_imported_vessel()])["vessel_ids"]
    async with Endpoint(cluster, "tcp").make_player(1) as player:
        await player.track([int(vessel_id)])
        await player.wait_until(lambda: player.view.tracked_vessels)
        link, login_id = player._session.link, player.welcome.login_id
        link.on_failure(link.active, v1.Error(code=v1.UNAVAILABLE))
        # These calls block the client's loop, so it stays disconnected.
        admin.call_operator("remove_vessel", vessel_id=vessel_id)
        wait_until(
            lambda: not admin.call_operator("list_versions", vessel_id=vessel_id)["versions"])
        await player.wait_until(lambda: player.welcome.login_id != login_id)
        await asyncio.sleep(3)
        assert all(version.write_kind == v1.WRITE_KIND_REMOVE
                   for version in player.view.tracked_vessels.values())


def test_vessel_above_a_lowered_goods_limit_can_get_more_of_a_good_that_it_has(cluster):
    admin = AdminApi(cluster)
    cargo = [{"good_id": good_id, "quantity": 1} for good_id in (1, 2, 3)]
    [vessel_id] = admin.call_operator(
        "create_vessels", vessels=[make_imported_vessel(cargo=cargo)])["vessel_ids"]
    admin.run_command("settings", "set", "max_goods_per_vessel=2")
    admin.call_operator("grant_goods", vessel_id=vessel_id, goods=cargo[:1])


async def test_concurrent_changes_of_different_allowances_all_last(cluster):
    admin = AdminApi(cluster)
    await asyncio.gather(*(
        asyncio.to_thread(admin.run_command, "settings", "set", f"good_allowances.{good_id}=5")
        for good_id in range(1, 9)))
    assert len(admin.fetch_json("/v1/cluster/topology")["settings"]["good_allowances"]) == 8
