"""Every feature of the Python SDK against real nodes, through each transport."""

import asyncio
import math
import os

import pytest

from local_cluster import make_vessel
from subspace import DefinitionCache, Listener, RequestError, messages as v1

HOUR_MS = 3_600_000
EVERYONE = v1.Grant(everyone=True)
OPEN_ACCESS = v1.AccessPolicy(piloting=EVERYONE, docking=EVERYONE, trading=EVERYONE)


async def test_vessel_writes_and_reads(endpoint):
    async with endpoint.make_player() as alice, endpoint.make_player() as bob:
        vessel = make_vessel(name="Probe")
        probe = await alice.launch(vessel)
        results = await asyncio.gather(*(alice.update(probe, vessel.state) for _ in range(50)))
        assert [result.sequence for result in results] == list(range(2, 52))
        stage = await alice.separate(probe, vessel.state, vessel)
        page = await alice.list_vessels(v1.ListVessels(owner_id=alice.player_id))
        assert {record.version.vessel_id for record in page.vessels} == {probe, stage}

        definition = os.urandom(alice.welcome.settings.max_definition_bytes)
        await alice.change_definition(probe, definition)
        assert (await alice.get_definition(probe)).content == definition
        with pytest.raises(RequestError, match="LIMIT_EXCEEDED.*max_definition_bytes"):
            await alice.change_definition(probe, definition + b"!")

        await alice.release_control(probe)
        with pytest.raises(RequestError, match="NOT_PILOT"):
            await alice.update(probe, vessel.state)
        await alice.set_access(probe, OPEN_ACCESS)
        await alice.remove(stage)
        with pytest.raises(RequestError, match="NOT_FOUND"):
            await alice.get_vessel(stage)
        await bob.take_control(probe)
        write = await alice.transfer_ownership(probe, bob.player_id)
        await bob.wait_until(lambda: bob.time >= write.stamp)
        assert (await bob.get_vessel(probe)).version.attributes.owner_id == bob.player_id


async def test_warp_sync_dock_and_trade(endpoint):
    fuel = [v1.Goods(good_id=1, quantity=10)]
    ore = [v1.Goods(good_id=2, quantity=3)]
    async with endpoint.make_player() as alice, endpoint.make_player() as bob:
        stop_time = alice.time + HOUR_MS
        await alice.warp_to(stop_time)
        assert stop_time <= alice.time <= alice.clock.estimate_time() < stop_time + HOUR_MS
        depot = await alice.launch(make_vessel(port_count=1, cargo=fuel, access=OPEN_ACCESS))
        await alice.set_offers(depot, [v1.Offer(offer_id=1, gives=fuel, takes=ore)])

        await bob.sync(v1.Sync(player_id=alice.player_id, focus=v1.Focus(vessel_id=depot)))
        assert bob.view.is_complete
        subspace_id = (await alice.get_player_clock(bob.player_id)).subspace_id
        assert subspace_id == alice.clock.subspace_id == bob.clock.subspace_id
        stamp = bob.clock.get_stamp()
        state = bob.view.locate_vessel(depot, stamp).to_state()
        tug = await bob.launch(v1.NewVessel(state=state, cargo=ore), stamp)
        await bob.dock(tug, depot)
        await bob.trade(tug, depot, bob.view.vessels[depot].attributes.offers[0])
        await bob.wait_until(lambda: bob.view.vessels.get(tug, v1.VesselVersion()).sequence == 3)
        assert list(bob.view.vessels[tug].attributes.cargo) == fuel
        assert bob.view.locate_vessel(tug, bob.time) == bob.view.locate_vessel(depot, bob.time)
        await bob.undock(tug, depot)
        await bob.dock(tug, depot)
        await bob.detach(tug)
        assert (await bob.get_vessel(tug)).version.attributes.host_id == 0

        await alice.warp_to(alice.time + HOUR_MS)
        write = await alice.set_offers(depot, [])
        with pytest.raises(RequestError, match="PARADOX") as refusal:
            await bob.dock(tug, depot)
        assert refusal.value.error.earliest_time == write.stamp


async def test_view_tracking_and_definitions(endpoint):
    async with endpoint.make_player() as alice, endpoint.make_player() as bob:
        vessel = make_vessel(name="Ship", definition=b"craft file")
        ship, distant = await alice.launch(vessel), await alice.launch(make_vessel())
        await bob.set_focus(v1.Focus(vessel_id=ship))
        assert ship in bob.view.vessels
        await bob.track([distant])
        await alice.update(ship, vessel.state)
        await bob.wait_until(lambda: bob.view.vessels[ship].sequence == 2)
        await bob.wait_until(lambda: distant in bob.view.tracked_vessels)
        assert [version.attributes.name for version in bob.view.vessels.values()] == ["Ship"]

        record = await bob.get_vessel(distant)
        expected = [value / 1000 for value in (record.motion.x_mm, record.motion.y_mm, 0)]
        assert math.dist(bob.view.locate_vessel(distant, record.time).position, expected) < 0.01
        definitions = DefinitionCache(bob)
        await definitions.fetch_missing()
        assert definitions.find_definition(ship) == b"craft file"
        await bob.track([])
        assert not bob.view.tracked_vessels

        await bob.warp(100)
        await bob.wait_until(lambda: bob.view.status == v1.VIEW_STATUS_SUSPENDED)
        assert bob.clock.is_warping and not bob.view.vessels
        await bob.stop_warp()
        await bob.wait_until(lambda: bob.view.is_complete)
        assert list(bob.view.vessels) == [ship]


async def test_chat_and_moderation(endpoint):
    redactions = []
    listener = Listener()
    listener.on_chat_redaction = redactions.append
    async with (endpoint.make_player(listener=listener) as alice, endpoint.make_player() as bob,
                endpoint.make_operator() as operator):
        inbox = v1.Channel(player_id=alice.player_id)
        await bob.send_chat(inbox, "first")
        await alice.join_channel(inbox, after_sequence=0)
        await bob.send_chat(inbox, "zweite Übertragung")
        texts = [(await alice.receive_chat()).text for _ in range(2)]
        assert texts == ["first", "zweite Übertragung"]

        await operator.call_operator(v1.RedactChat(channel=inbox, sequence=1))
        await alice.wait_until(lambda: redactions)
        await alice.leave_channel(inbox)
        history = await alice.read_chat(inbox)
        assert [message.is_redacted for message in history.messages] == [True, False]
        await alice.block_player(bob.player_id)
        with pytest.raises(RequestError, match="PERMISSION_DENIED"):
            await bob.send_chat(inbox, "third")


async def test_events_and_bans(endpoint):
    async with endpoint.make_player() as alice, endpoint.make_operator() as operator:
        name = f"regatta {alice.player_id}"
        await operator.call_operator(v1.SetEvent(name=name, time=alice.time + HOUR_MS))
        await alice.sync(v1.Sync(subspace_name=name))
        assert name in [subspace.name for subspace in (await alice.list_subspaces()).subspaces]
        await alice.set_offline_clock(stops_offline=True)
        result = await operator.call_operator(v1.GetAccount(player_id=alice.player_id))
        assert result.account.stops_offline

        await operator.call_operator(v1.ChangeAccount(player_id=alice.player_id, is_banned=True))
        with pytest.raises(RequestError):
            await alice.receive_chat()
        with pytest.raises(RequestError, match="PERMISSION_DENIED"):
            await endpoint.make_player(alice.player_id).log_in()


async def test_tokens_and_replaced_logins(endpoint):
    with pytest.raises(RequestError, match="UNAUTHENTICATED"):
        await endpoint.make_client("not a token").log_in()

    async with endpoint.make_player() as first:
        async def refresh_token():
            return endpoint.cluster.sign_player_token(first.player_id)

        async with endpoint.make_client("not a token", refresh_token=refresh_token) as second:
            assert second.player_id == first.player_id
            with pytest.raises(RequestError, match="LOGIN_REPLACED"):
                await first.receive_chat()
