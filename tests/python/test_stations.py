"""Stations of modules and vendor offers, on real nodes."""

import asyncio
import collections
import contextlib
import json
import math
import subprocess
import sys

import pytest

from admin_api import DAY_MS, EARTH_ID, AdminApi, make_imported_vessel
from local_cluster import make_vessel, run_cluster
from paths import REPOSITORY
from subspace import Client, RequestError, messages as v1

FUEL, ORE = 1, 2
EVERYONE = v1.Grant(everyone=True)
OPEN_ACCESS = v1.AccessPolicy(
    docking=EVERYONE, trading=EVERYONE, merging=EVERYONE, lead_limit_ms=-1)
OFFER = v1.Offer(offer_id=1, is_standing=True, gives=[v1.Goods(good_id=FUEL, quantity=10)],
                 takes=[v1.Goods(good_id=ORE, quantity=3)])


def make_client(cluster, token=None):
    addresses = [node["client_address"] for node in cluster.manifest["nodes"]]
    return Client(addresses, token or cluster.sign_player_token())


@contextlib.asynccontextmanager
async def log_in_players(cluster, count):
    async with contextlib.AsyncExitStack() as stack:
        players = [await stack.enter_async_context(make_client(cluster)) for _ in range(count)]
        yield players


def make_landed_vessel(x_m=0, **fields):
    motion = v1.Motion(body_id=EARTH_ID, is_landed=True, x_mm=1000 * x_m, z_mm=6_400_000_000)
    return v1.NewVessel(state=v1.VesselState(motion=motion), **fields)


async def launch_beside(player, vessel_id, **fields):
    record = await player.get_vessel(vessel_id)
    vessel = v1.NewVessel(state=v1.VesselState(motion=record.motion), **fields)
    return await player.launch(vessel, record.time)


async def get_attributes(player, vessel_id):
    return (await player.get_vessel(vessel_id)).version.attributes


async def get_refusal(call):
    with pytest.raises(RequestError) as refusal:
        await call
    return refusal.value.code


def test_example(plaintext_cluster):
    cluster = plaintext_cluster
    arguments = [cluster.manifest["nodes"][0]["client_address"], cluster.sign_player_token(),
                 cluster.sign_player_token(), cluster.sign_token("--operator")]
    output = subprocess.check_output(
        [sys.executable, REPOSITORY / "examples/python/station.py", *arguments], text=True,
        timeout=120, env={"PYTHONPATH": REPOSITORY / "clients/python"})
    assert output == "Bought 10 fuel at the Lab of Hub\n"


async def test_player_in_the_past_watches_three_owners_assemble_30_modules(plaintext_cluster):
    async with log_in_players(plaintext_cluster, 4) as (watcher, *owners):
        leader = owners[0]
        await leader.warp_to(max(player.time for player in (watcher, *owners)) + DAY_MS)
        hub = await leader.launch(
            make_vessel(kind=v1.VESSEL_KIND_STATION, port_count=2, access=OPEN_ACCESS))
        await leader.release_control(hub)
        modules, stamps = [], []
        for index in range(30):
            owner = owners[index % 3]
            if owner is not leader:
                await owner.sync(v1.Sync(player_id=leader.player_id))
            await owner.warp_to(owner.time + 3_600_000)
            leader = owner
            module = await launch_beside(owner, hub, name=f"Module {index}", port_count=2,
                                         cargo=[v1.Goods(good_id=ORE, quantity=1)])
            await owner.dock(module, hub, pose=v1.Pose(x_mm=index))
            stamps.append((await owner.merge(module, hub, b"craft %d" % index)).stamp)
            modules.append((module, owner.player_id, index))

        await watcher.set_focus(v1.Focus(vessel_id=hub))
        for count, stamp in enumerate(stamps, start=1):
            await watcher.warp_to(stamp)
            assert watcher.view.vessels.keys() == {hub}
            station = watcher.view.vessels[hub].attributes
            assert [(module.module_id, module.owner_id, module.pose.x_mm)
                    for module in station.modules] == modules[:count]
            assert (station.port_count, station.cargo[0].quantity) == (2 + 2 * count, count)
            assert (await watcher.get_definition(hub)).content == b"craft %d" % (count - 1)

        # The lowest free ports made a binary tree, in which the third module carries six.
        part = await leader.split(hub, modules[2][0])
        attributes = await get_attributes(leader, part)
        assert (attributes.name, len(attributes.modules)) == ("Module 2", 6)
        assert len((await get_attributes(leader, hub)).modules) == 23
        await leader.set_focus(v1.Focus(vessel_id=hub))
        locations = [leader.view.locate_vessel(vessel, leader.time) for vessel in (hub, part)]
        assert math.dist(*(location.position for location in locations)) < 1


async def test_passenger_rides_a_ship_and_leaves_it_at_a_station(plaintext_cluster):
    async with log_in_players(plaintext_cluster, 2) as (captain, passenger):
        await captain.warp_to(max(captain.time, passenger.time) + 60_000)
        await passenger.sync(v1.Sync(player_id=captain.player_id))
        station = await captain.launch(make_landed_vessel(port_count=1))
        ship = await captain.launch(make_landed_vessel(port_count=1, access=OPEN_ACCESS))
        pod = await passenger.launch(make_landed_vessel(name="Pod"))
        await passenger.dock(pod, ship)
        assert await get_refusal(captain.dock(ship, station)) == v1.DOCKED
        await passenger.merge(pod, ship)
        await captain.dock(ship, station)
        await captain.set_docked_state(ship, v1.Pose(z_mm=2500), b"hatch open")
        await captain.update(station, make_landed_vessel(x_m=9000).state)

        await passenger.wait_until(lambda time=captain.time: passenger.time >= time)
        version = (await passenger.get_vessel(ship)).version
        assert (version.attributes.pose.z_mm, version.state.payload) == (2500, b"hatch open")
        pod = await passenger.split(ship, pod, definition=b"pod")
        astronaut = await captain.split(ship, name="Astronaut")
        for player, vessel in (passenger, pod), (captain, astronaut):
            assert (await player.get_vessel(vessel)).motion.x_mm == 9_000_000
            await player.update(vessel, make_landed_vessel().state)


async def test_purchase_reads_the_station_and_the_hosts_at_the_buyers_time(plaintext_cluster):
    operator = make_client(plaintext_cluster, plaintext_cluster.sign_token("--operator"))
    async with log_in_players(plaintext_cluster, 2) as (keeper, buyer), operator:
        await keeper.warp_to(max(keeper.time, buyer.time) + 60_000)
        await buyer.sync(v1.Sync(player_id=keeper.player_id))
        barge, ferry = [await keeper.launch(make_landed_vessel(port_count=1, access=OPEN_ACCESS))
                        for _ in range(2)]
        shop = await keeper.launch(make_landed_vessel(kind=v1.VESSEL_KIND_STATION))
        ship = await buyer.launch(make_landed_vessel(cargo=[v1.Goods(good_id=ORE, quantity=30)]))
        await keeper.dock(shop, barge)
        await buyer.dock(ship, ferry)
        assert await get_refusal(buyer.purchase(ship, shop, OFFER)) == v1.NOT_FOUND
        await operator.send(v1.SetVendorOffers(vessel_id=shop, offers=[OFFER]))
        await keeper.update(barge, make_landed_vessel(x_m=50_000).state)
        assert await get_refusal(buyer.purchase(ship, shop, OFFER)) == v1.OUT_OF_RANGE
        await keeper.update(ferry, make_landed_vessel(x_m=51_000).state)

        await keeper.warp_to(keeper.time + DAY_MS)
        await keeper.update(ferry, make_landed_vessel().state)
        await keeper.undock(shop, barge)
        await keeper.remove(shop)
        await asyncio.gather(*(buyer.purchase(ship, shop, OFFER) for _ in range(3)))
        for request in (v1.Purchase(vessel_id=ship, station_id=ship, offer=OFFER, lot_count=1),
                        v1.Purchase(vessel_id=ship, station_id=shop, offer=OFFER),
                        v1.Purchase(vessel_id=ship, station_id=shop, lot_count=1)):
            assert await get_refusal(buyer.send(request)) == v1.INVALID_ARGUMENT
        await buyer.sync(v1.Sync(player_id=keeper.player_id))
        assert await get_refusal(buyer.purchase(ship, shop, OFFER)) == v1.NOT_FOUND
        assert [goods.quantity for goods in (await get_attributes(buyer, ship)).cargo] == [30, 21]


def test_http_api_sets_vendor_offers(plaintext_cluster):
    admin = AdminApi(plaintext_cluster)
    station, ship = admin.call_operator("create_vessels", vessels=[
        make_imported_vessel(kind="VESSEL_KIND_STATION"), make_imported_vessel()])["vessel_ids"]
    offers = [{"offer_id": 4, "gives": [{"good_id": FUEL, "quantity": 1}]}]
    [version] = admin.call_operator(
        "set_vendor_offers", vessel_id=station, offers=offers)["versions"]
    assert version["attributes"]["vendor_offers"][0]["offer_id"] == 4
    for vessel_id, invalid, message in ((ship, offers, "only a station"),
                                        (station, 2 * offers, "offer_id 4 is listed twice")):
        status, text = admin.send_request(
            "/v1/operator/set_vendor_offers", {"vessel_id": vessel_id, "offers": invalid})
        assert status == 400 and message in text


async def test_suspension_reaches_a_buyer_behind_the_stations_newest_version(tmp_path):
    offers_path = tmp_path / "offers.jsonl"
    offers_path.write_text(json.dumps({"offer_id": 2, "gives": [{"good_id": FUEL, "quantity": 1}]}))
    other_offer = v1.Offer(offer_id=3, gives=OFFER.gives)
    station = make_landed_vessel(kind=v1.VESSEL_KIND_STATION, access=OPEN_ACCESS, port_count=1)
    with run_cluster(has_tls=False) as cluster:
        admin = AdminApi(cluster)
        async with (log_in_players(cluster, 2) as (buyer, leader),
                    make_client(cluster, admin.token) as operator):
            shop, other_shop = (await operator.call_operator(v1.CreateVessels(vessels=2 * [
                v1.ImportedVessel(vessel=station, vendor_offers=[OFFER, other_offer])]))).vessel_ids
            ore = v1.Goods(good_id=ORE, quantity=30)
            ship = await buyer.launch(make_landed_vessel(cargo=[ore]))
            await leader.warp_to(buyer.time + DAY_MS)
            await leader.dock(await leader.launch(make_landed_vessel()), shop)
            admin.run_command("vendor", "set", shop, offers_path)
            await buyer.purchase(ship, shop, OFFER)

            admin.run_command("vendor", "suspend", 1, "--station", shop)
            with pytest.raises(RequestError, match="offer_id 1 is in suspended_offers") as refusal:
                await buyer.purchase(ship, shop, OFFER)
            assert refusal.value.code == v1.PERMISSION_DENIED
            await buyer.purchase(ship, shop, other_offer)
            await buyer.purchase(ship, other_shop, OFFER)
            assert [line.split() for line in admin.run_command(
                "vendor", "show", shop, "--time", 0).splitlines()[1:]] == [
                    ["1", "1=10", "2=3", "any", "suspended"], ["3", "1=10", "-", "any", "open"]]

            admin.run_command("vendor", "suspend", 1, "--all-stations")
            admin.run_command("vendor", "suspend", 1, "--station", shop, "--undo")
            for station_id in shop, other_shop:
                assert await get_refusal(
                    buyer.purchase(ship, station_id, OFFER)) == v1.PERMISSION_DENIED
            admin.run_command("vendor", "suspend", 1, "--all-stations", "--undo")
            await buyer.purchase(ship, shop, OFFER)
            cargo = (await get_attributes(buyer, ship)).cargo
            assert [goods.quantity for goods in cargo] == [40, 21]


async def test_relaunch_omits_the_suspended_offers(plaintext_cluster):
    admin = AdminApi(plaintext_cluster)
    other_offer = v1.Offer(offer_id=3, gives=OFFER.gives)
    station = make_landed_vessel(kind=v1.VESSEL_KIND_STATION)
    async with (log_in_players(plaintext_cluster, 1) as (buyer,),
                make_client(plaintext_cluster, admin.token) as operator):
        shop, other_shop = (await operator.call_operator(v1.CreateVessels(vessels=2 * [
            v1.ImportedVessel(vessel=station, vendor_offers=[OFFER, other_offer])]))).vessel_ids
        admin.run_command("vendor", "suspend", 1, "--station", shop)
        admin.run_command("vendor", "suspend", 3, "--station", other_shop)
        (copy_id,) = (await operator.call_operator(
            v1.Relaunch(vessel_id=shop, sequence=1))).vessel_ids
        ship = await buyer.launch(make_landed_vessel(cargo=[v1.Goods(good_id=ORE, quantity=30)]))
        assert await get_refusal(buyer.purchase(ship, copy_id, OFFER)) == v1.NOT_FOUND
        await buyer.purchase(ship, copy_id, other_offer)


def test_only_an_offer_that_exists_or_existed_can_be_suspended(plaintext_cluster, tmp_path):
    admin, path = AdminApi(plaintext_cluster), tmp_path / "offers.jsonl"
    (station,) = admin.call_operator(
        "create_vessels", vessels=[make_imported_vessel(kind="VESSEL_KIND_STATION")])["vessel_ids"]
    for offer_id in 901, 902:
        offer = {"offer_id": offer_id, "gives": [{"good_id": 1, "quantity": 1}]}
        path.write_text(json.dumps(offer))
        admin.run_command("vendor", "set", station, path)
    for options in ["--station", station], ["--all-stations"]:
        assert "a vendor offer with offer_id 911" in admin.run_command(
            "vendor", "suspend", 911, *options, exit_code=1)
        for offer_id in 901, 902:
            admin.run_command("vendor", "suspend", offer_id, *options)
            admin.run_command("vendor", "suspend", offer_id, *options, "--undo")


def test_empty_entry_ends_no_suspension(plaintext_cluster):
    admin = AdminApi(plaintext_cluster)
    settings = admin.call_operator(
        "change_settings", add_suspended_offers=[{"offer_id": 0}])["settings"]
    status, text = admin.send_request(
        "/v1/operator/change_settings", {"remove_suspended_offers": [{}]})
    assert status == 400 and "lacks offer_id" in text
    assert admin.call_operator("change_settings")["settings"] == settings
    admin.call_operator("change_settings", remove_suspended_offers=[{"offer_id": 0}])


def test_vendor_commands_refuse_invalid_input(plaintext_cluster, tmp_path):
    admin, path = AdminApi(plaintext_cluster), tmp_path / "offers.jsonl"
    station, ship = admin.call_operator("create_vessels", vessels=[
        make_imported_vessel(kind="VESSEL_KIND_STATION"), make_imported_vessel()])["vessel_ids"]
    line = '{"offer_id": 4, "gives": [{"good_id": 1, "quantity": 1}]}\n'
    path.write_text(line)
    admin.run_command("vendor", "set", station, path)
    for text, message in (("", "the file has no offers"), (2 * line, "offer_id 4 is listed twice"),
                          (line + '{"price": 1}', "offers.jsonl:2: ")):
        path.write_text(text)
        assert message in admin.run_command("vendor", "set", station, path, exit_code=1)
    for options, message in (([], "exactly one of"), (["--station", ship], "is not a station"),
                             (["--station", int(ship) + 10**6], "is not a station"),
                             (["--station", station, "--undo"], "has no entry with station_id")):
        assert message in admin.run_command("vendor", "suspend", 4, *options, exit_code=1)
    for entries, message in (([{"station_id": station}], "lacks offer_id"),
                             ([{"offer_id": each} for each in range(1001)], "the limit is 1000")):
        status, text = admin.send_request(
            "/v1/operator/change_settings", {"add_suspended_offers": entries})
        assert status == 400 and message in text
    assert admin.run_command("vendor", "show", station).splitlines()[1].split() == [
        "4", "1=1", "-", "any", "open"]
    admin.run_command("vendor", "clear", station)
    assert len(admin.run_command("vendor", "show", station).splitlines()) == 1


async def test_moderator_renames_a_module(plaintext_cluster):
    admin = AdminApi(plaintext_cluster)
    moderator = make_client(plaintext_cluster, plaintext_cluster.sign_token("--moderator"))
    async with log_in_players(plaintext_cluster, 1) as (owner,), moderator:
        hub, *modules = [await owner.launch(make_landed_vessel(name=name, port_count=2))
                         for name in ("Hub", "Rude", "Ruder")]
        for module in modules:
            await owner.dock(module, hub)
            await owner.merge(module, hub)
        assert f"{modules[1]} " in admin.run_command("vessel", "show", hub).splitlines()[-1]
        await moderator.send(v1.RenameVessel(vessel_id=hub, module_id=modules[0], name="Lab"))
        admin.run_command("vessel", "rename", hub, "Tank", "--module", modules[1])
        assert f"no module has module_id {hub}" in admin.run_command(
            "vessel", "rename", hub, "Other", "--module", hub, exit_code=1)
        attributes = await get_attributes(owner, hub)
        assert [each.name for each in (attributes, *attributes.modules)] == ["Hub", "Lab", "Tank"]
        assert (await get_attributes(owner, await owner.split(hub, modules[0]))).name == "Lab"


async def sum_purchased_goods(operator, station_id):
    totals, cursor, has_more = collections.Counter(), "", True
    while has_more:
        page = (await operator.call_operator(v1.ReadEvents(cursor=cursor))).events
        cursor, has_more = page.next_cursor, page.has_more or page.unavailable_shard_count
        for event in page.events:
            if event.version.write_kind == v1.WRITE_KIND_PURCHASE:
                assert event.version.partner_id == station_id
                for change in event.cargo_changes:
                    totals[change.good_id] += change.quantity_change
    return totals


async def test_500_subspaces_buy_at_one_station_without_a_paradox():
    player_ids, purchase_count = range(1, 501), 4
    station = make_landed_vessel(kind=v1.VESSEL_KIND_STATION, access=OPEN_ACCESS, offers=[OFFER],
                                 cargo=[v1.Goods(good_id=FUEL, quantity=10**6)])
    ship = make_landed_vessel(cargo=[v1.Goods(good_id=ORE, quantity=100)])
    with run_cluster(has_tls=False) as cluster, contextlib.ExitStack() as stack:
        players = [make_client(cluster, cluster.sign_player_token(each)) for each in player_ids]
        async with make_client(cluster, cluster.sign_token("--operator")) as operator:
            await operator.send(v1.CreateAccounts(accounts=[
                v1.NewAccount(player_id=each, time=each * DAY_MS) for each in player_ids]))
            station_id, *ships = (await operator.call_operator(v1.CreateVessels(vessels=[
                v1.ImportedVessel(vessel=station, vendor_offers=[OFFER]),
                *(v1.ImportedVessel(owner_id=each, vessel=ship) for each in player_ids)
            ]))).vessel_ids
            for player in players:
                stack.callback(player.close)
                await player.log_in()
            assert len({player.time // DAY_MS for player in players}) == 500

            await players[-1].trade(ships[-1], station_id, OFFER)
            refusals = await asyncio.gather(*(get_refusal(player.trade(each, station_id, OFFER))
                                              for player, each in zip(players[:-1], ships)))
            assert set(refusals) == {v1.PARADOX}

            for _ in range(purchase_count):
                await asyncio.gather(*(player.purchase(each, station_id, OFFER)
                                       for player, each in zip(players, ships)))
            assert (await players[-1].get_vessel(station_id)).version.sequence == 2
            lot_count = len(players) * purchase_count
            assert await sum_purchased_goods(operator, station_id) == {
                FUEL: 10 * lot_count, ORE: -3 * lot_count}
