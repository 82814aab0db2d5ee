"""The same cases for every SDK, on real nodes."""

import asyncio
import contextlib
import math
import os
import random
import signal
import subprocess

import pytest

from certificates import create_localhost_certificate
from driver import wait_until
from local_cluster import PROGRAM, make_vessel, run_cluster
from orbit_cases import check_location, generate_case, locate_on_server
from player import Player, Players, run_for_each_sdk
from random_messages import fill_randomly
from scripted_node import ScriptedNode
from subspace import Client, Location, RequestError, messages as v1
from subspace.orbit import load_solar_system

HOUR_MS = 3_600_000


def make_reference_client(cluster, token):
    return Client([node["client_address"] for node in cluster.manifest["nodes"]], token)


@run_for_each_sdk
async def test_values_and_errors_survive_the_round_trip(player):
    welcome = await player.log_in()
    assert welcome.player_id == player.player_id
    assert welcome.settings.max_name_bytes == 128 and welcome.settings.chat_retention_ms == -1
    vessel = make_vessel(
        name="Восток 🚀", kind=v1.VESSEL_KIND_STATION, definition=os.urandom(300_000),
        cargo=[v1.Goods(good_id=2**32 - 1, quantity=7)],
        access=v1.AccessPolicy(lead_limit_ms=-1, docking=v1.Grant(player_ids=[1, 2**63 + 1])))
    vessel.state.attitude, vessel.state.motion.ax_um_s2 = 2**64 - 1, -2**31
    launch = v1.Launch(stamp=await player.driver.get_stamp(), vessel=vessel)
    ship = (await player.send(launch)).write.vessel_id
    version = (await player.send(v1.GetVessel(vessel_id=ship))).vessel.version
    assert version.state == vessel.state
    for name in ("name", "kind", "cargo", "access"):
        assert getattr(version.attributes, name) == getattr(vessel, name)
    reply = await player.send(v1.GetDefinition(vessel_id=ship))
    assert reply.definition.content == vessel.definition
    with pytest.raises(RequestError, match="LIMIT_EXCEEDED.*max_name_bytes"):
        await player.send(v1.Rename(vessel_id=ship, name="x" * 129))
    await player.send(v1.Logout())
    assert (await player.driver.receive_event("close")).code == v1.ERROR_CODE_UNSPECIFIED


@run_for_each_sdk
async def test_view_follows_another_player_after_a_warp_and_a_sync(player):
    driver, generator = player.driver, random.Random(1)
    await player.log_in()
    stop_time = (await driver.get_state()).time + HOUR_MS
    await player.send(v1.Warp(rate=100_000, stop_time=stop_time))

    async def has_warp_ended():
        state = await driver.get_state()
        return state.time >= stop_time and not state.is_warping
    await wait_until(has_warp_ended)
    assert await driver.get_stamp() >= stop_time

    async with make_reference_client(player.cluster, player.cluster.sign_player_token()) as other:
        await other.warp_to(max(other.time, stop_time) + HOUR_MS)
        vessel = make_vessel(name="Target")
        ships = [await other.launch(vessel) for _ in range(3)]
        await player.send(v1.Sync(player_id=other.player_id, focus=v1.Focus(vessel_id=ships[0])))
        for index in range(20):
            vessel.state.payload = generator.randbytes(index % 4) + b"constant"
            vessel.state.attitude = generator.getrandbits(64)
            await asyncio.gather(*(other.update(ship, vessel.state) for ship in ships))
            await asyncio.sleep(0.03)
        await other.send(v1.Rename(vessel_id=ships[1], name="Renamed"))
        await other.remove(ships.pop())
        versions = [(await other.get_vessel(ship)).version for ship in ships]
        await player.wait_for_view(versions)
        time = other.time + HOUR_MS
        for version, location in (await driver.get_view(time)).values():
            motion, epoch = version.state.motion, version.stamp - version.state_age_ms
            check_location(location, load_solar_system().locate(motion, epoch, time), motion)


async def test_random_requests_and_replies_pass_unchanged(drivers, cluster):
    async def send_keepalives(node):
        while True:
            await node.send_frame(v1.ServerFrame())
            await asyncio.sleep(0.2)

    async def exchange_messages(player):
        node, generator = ScriptedNode(), random.Random(1)
        requests = [fill_randomly(v1.Request(), generator) for _ in range(300)]
        # These have effects within an SDK.
        requests = [request for request in requests if request.WhichOneof("kind") not in (
            "logout", "sync", "set_focus", "track", "join_channel", "leave_channel", None)]
        replies = [fill_randomly(v1.Reply(), generator) for _ in requests]
        async with node.accept_login(player.driver):
            await node.send_frame(v1.ServerFrame(welcome=v1.Welcome(protocol_version=1)))
            keepalives = asyncio.create_task(send_keepalives(node))
            outcomes = [asyncio.ensure_future(player.send(request)) for request in requests]
            received = []
            while len(received) < len(requests):
                received += (await node.receive_frame()).requests
            for request, actual, reply in zip(requests, received, replies):
                request.request_id = reply.request_id = actual.request_id
                if request.HasField("update"):
                    request.update.update_number = actual.update.update_number
                assert actual == request
                reply.ClearField("error")
            await node.send_frame(v1.ServerFrame(replies=replies))
            for actual, reply in zip(await asyncio.gather(*outcomes), replies):
                actual.request_id = reply.request_id
                assert actual == reply
            keepalives.cancel()

    # One at a time, because making the messages blocks the keepalives of all others.
    for driver in drivers:
        async with Players([driver], cluster) as players:
            await players.run_step(exchange_messages)


async def test_kepler_vectors(drivers, cluster):
    generator = random.Random(1)
    cases = [generate_case(generator) for _ in range(500)]
    expected_locations = locate_on_server(cases)

    async def locate_motions(player):
        await player.log_in()
        locations = await asyncio.gather(*(player.driver.locate_motion(*case) for case in cases))
        for location, expected, case in zip(locations, expected_locations, cases):
            check_location(location, expected, case[0])
            assert location == expected or not player.driver.sdk.is_exact, case

    async with Players(drivers, cluster) as players:
        await players.run_step(locate_motions)


@run_for_each_sdk
async def test_flight_plan_captures_at_the_moon(player):
    earth, moon, system = 4, 5, load_solar_system()
    await player.log_in()
    stamp = await player.driver.get_stamp()
    approach = Location(moon, (7e7, 8e6, 0), (-10_000, 0, 0))
    state = system.convert_to_frame(approach, earth, stamp).to_state()
    launch = v1.Launch(stamp=stamp, vessel=v1.NewVessel(state=state))
    probe = (await player.send(launch)).write.vessel_id
    launched = (await player.send(v1.GetVessel(vessel_id=probe))).vessel.version
    plan = await player.driver.plan_capture(state, stamp)
    arrival, capture = plan.legs
    assert list(launched.attributes.flight_plan.legs) == [arrival]

    await player.send(v1.Update(vessel_id=probe, stamp=stamp, state=state, flight_plan=plan))
    await player.send(v1.SetFocus(focus=v1.Focus(vessel_id=probe)))
    _, location = (await player.driver.get_view(capture.start_time + 100 * HOUR_MS))[probe]
    assert location.body_id == moon and 7e6 < math.hypot(*location.position) < 9e6


@run_for_each_sdk
async def test_station_gains_a_module_and_sells(player):
    await player.log_in()
    stamp, vessel = await player.driver.get_stamp(), make_vessel(
        kind=v1.VESSEL_KIND_STATION, port_count=2)
    hub, module, ship = [(await player.send(v1.Launch(stamp=stamp, vessel=vessel))).write.vessel_id
                         for _ in range(3)]
    offer = v1.Offer(offer_id=1, gives=[v1.Goods(good_id=1, quantity=10)])
    address = player.cluster.manifest["nodes"][0]["client_address"]
    async with Client(address, player.cluster.sign_token("--operator")) as operator:
        await operator.send(v1.SetVendorOffers(vessel_id=hub, offers=[offer]))
    await player.send(v1.Dock(visitor_id=module, host_id=hub))
    await player.send(v1.SetDockedState(vessel_id=module, pose=v1.Pose(y_mm=-7)))
    await player.send(v1.Merge(visitor_id=module, host_id=hub))
    await player.send(v1.Purchase(vessel_id=ship, station_id=hub, offer=offer, lot_count=2))
    await player.send(v1.SetFocus(focus=v1.Focus(vessel_id=hub)))
    view = await player.driver.get_view(await player.driver.get_stamp())
    assert view.keys() == {hub, ship}
    assert view[hub][0].attributes.modules[0].pose.y_mm == -7
    assert view[ship][0].attributes.cargo[0].quantity == 20
    part = (await player.send(v1.Split(vessel_id=hub, module_id=module))).write.vessel_id
    record = (await player.send(v1.GetVessel(vessel_id=part))).vessel
    assert record.version.attributes.port_count == 2


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
async def test_failed_node_loses_and_repeats_nothing(drivers, signal_name):
    async def start_on_first_node(player):
        player.configure_link(accepts_connections=False)
        player.proxies[0].accepts_connections = True
        await player.start_flight()
        player.configure_link(accepts_connections=True)
        await player.start_rounds(10)

    async def finish_elsewhere(player):
        await player.start_rounds(10)
        await player.check_rounds()
        assert not (await player.driver.get_state()).url.endswith(f":{player.proxies[0].port}")

    with run_cluster(has_tls=False) as cluster:
        pid = cluster.manifest["nodes"][0]["pid"]
        async with Players(drivers, cluster) as players:
            await players.run_step(start_on_first_node)
            os.kill(pid, signal.Signals[signal_name])
            try:
                await players.run_step(finish_elsewhere)
            finally:
                if signal_name == "SIGSTOP":
                    os.kill(pid, signal.SIGCONT)


async def test_stream_client_finds_the_advertised_nodes(drivers, cluster):
    async def lose_given_addresses(player):
        await player.log_in(uses_only_given_urls=False)
        await player.send(v1.SendChat(channel=player.channel, text="before"))
        player.configure_link(accepts_connections=False)
        player.reset_connections()
        assert (await player.send(v1.SendChat(channel=player.channel, text="a"))).chat.sequence == 2

    selected = [item for item in drivers if not item.sdk.uses_websocket]
    async with Players(selected, cluster) as players:
        await players.run_step(lose_given_addresses)


@run_for_each_sdk
async def test_requests_with_lost_replies_take_effect_once(player):
    await player.start_flight()
    player.configure_link(drops_replies=True)
    launch = asyncio.ensure_future(
        player.send(v1.Launch(stamp=await player.driver.get_stamp(), vessel=make_vessel())))
    await player.start_rounds(5)
    async with make_reference_client(player.cluster, player.cluster.sign_player_token()) as other:
        async def has_every_round_arrived():
            return (await other.read_chat(player.channel)).sequence == 5
        await wait_until(has_every_round_arrived)
    assert not launch.done()
    player.reset_connections()
    player.configure_link(drops_replies=False)
    await player.check_rounds()
    page = (await player.send(v1.ListVessels(owner_id=player.player_id))).vessels
    assert {record.version.vessel_id for record in page.vessels} == {
        player.ship, (await launch).write.vessel_id}


@run_for_each_sdk
async def test_filters_and_searches_for_approaches(player):
    await player.log_in()
    stamp, vessel = await player.driver.get_stamp(), make_vessel()
    vessel.access.hides_cargo = vessel.access.is_unlisted = True
    ship = (await player.send(v1.Launch(stamp=stamp, vessel=vessel))).write.vessel_id
    vessel.kind = v1.VESSEL_KIND_STATION
    station = (await player.send(v1.Launch(stamp=stamp, vessel=vessel))).write.vessel_id
    kinds = [v1.VESSEL_KIND_DEBRIS, v1.VESSEL_KIND_STATION]
    for max_altitude_m, expected in ((1e12, [station]), (0.0, [])):
        reply = await player.send(v1.ListVessels(
            owner_id=player.player_id, kinds=kinds,
            apoapsis_altitude_m=v1.Bounds(max=max_altitude_m)))
        assert [record.version.vessel_id for record in reply.vessels.vessels] == expected
    reply = await player.send(
        v1.FindApproaches(vessel_id=ship, duration_ms=60_000, max_distance_m=1, kinds=kinds))
    (approach,) = reply.approaches.approaches
    assert (approach.vessel.version.vessel_id, approach.distance_m) == (station, 0)
    assert approach.vessel.version.attributes.access == vessel.access


@run_for_each_sdk
async def test_request_outlasts_ten_seconds_in_which_every_node_is_silent(player):
    await player.log_in()
    player.configure_link(drops_replies=True)
    chat = asyncio.ensure_future(player.send(v1.SendChat(channel=player.channel, text="a")))
    await asyncio.sleep(10)
    player.configure_link(drops_replies=False)
    assert (await chat).chat.sequence == 1


@run_for_each_sdk
async def test_flight_at_200_ms_with_loss(player):
    player.configure_link(round_trip_s=0.2, loss_fraction=0.02)
    await player.start_flight()
    await player.start_rounds(60, interval_s=0.05)
    await player.check_rounds()


@run_for_each_sdk
async def test_slow_download_is_no_silence(player):
    await player.log_in()
    vessel = make_vessel(definition=os.urandom(500_000))
    launch = v1.Launch(stamp=await player.driver.get_stamp(), vessel=vessel)
    ship = (await player.send(launch)).write.vessel_id
    player.configure_link(bytes_per_second=140_000)
    reply = await player.send(v1.GetDefinition(vessel_id=ship))
    assert reply.definition.content == vessel.definition


@run_for_each_sdk
async def test_token_is_refreshed_until_the_application_gives_up(player):
    command = [PROGRAM, "token", "--cluster", player.cluster.directory, "--lifetime=1",
               f"--player={player.player_id}"]
    expired_token = subprocess.check_output(command, text=True).strip()
    await asyncio.sleep(2)
    await player.start_login(expired_token)
    chat = asyncio.ensure_future(player.send(v1.SendChat(channel=player.channel, text="queued")))
    await player.driver.answer_token_request(player.token)
    assert (await chat).chat.sequence == 1

    await player.start_login(expired_token)
    await player.driver.answer_token_request("")
    assert (await player.driver.receive_event("close")).code == v1.UNAUTHENTICATED


@run_for_each_sdk
async def test_replaced_login_closes_the_client(player):
    await player.log_in()
    async with make_reference_client(player.cluster, player.token):
        assert (await player.driver.receive_event("close")).code == v1.LOGIN_REPLACED
    with pytest.raises(RequestError, match="LOGIN_REPLACED"):
        await player.send(v1.StopWarp())


async def test_authority_refuses_a_jump_except_from_a_service(drivers):
    async def jump(player):
        state = v1.VesselState()
        state.CopyFrom(player.vessel.state)
        state.motion.z_mm += 10**9
        await player.send(
            v1.Update(vessel_id=player.ship, stamp=await player.driver.get_stamp(), state=state))

    async def check_refusal(player):
        await player.start_flight()
        with pytest.raises(RequestError, match="UNREACHABLE.*max_acceleration_m_s2 30"):
            await jump(player)

    async def check_exemption(player):
        await operator.send(v1.CreateAccounts(accounts=[v1.NewAccount(player_id=player.player_id)]))
        await operator.send(v1.ChangeAccount(player_id=player.player_id, is_service=True))
        await player.start_flight()
        await jump(player)

    with run_cluster(has_tls=False) as cluster:
        async with make_reference_client(cluster, cluster.sign_token("--operator")) as operator:
            await operator.send(v1.ChangeSettings(settings=v1.Settings(max_acceleration_m_s2=30)))
            for step in check_refusal, check_exemption:
                async with Players(drivers, cluster) as players:
                    await players.run_step(step)


async def test_idle_client_keeps_its_login_under_a_lowered_timeout(drivers):
    async def stay_idle(player):
        assert (await player.driver.receive_event("settings_change")).login_timeout_ms == 4000
        await asyncio.sleep(6)
        update = v1.Update(vessel_id=player.ship, stamp=await player.driver.get_stamp(),
                           state=player.vessel.state)
        await player.send(update)

    with run_cluster(has_tls=False) as cluster:
        async with Players(drivers, cluster) as players:
            await players.run_step(Player.start_flight)
            async with make_reference_client(cluster, cluster.sign_token("--operator")) as operator:
                await operator.send(v1.ChangeSettings(settings=v1.Settings(login_timeout_ms=4000)))
            await players.run_step(stay_idle)


async def test_restore_ends_the_epoch_and_its_requests(drivers, cluster, tmp_path):
    async def lose_a_reply(player):
        await player.start_rounds(1)
        await player.check_rounds()
        player.configure_link(drops_replies=True)
        player.unanswered = asyncio.ensure_future(
            player.send(v1.SendChat(channel=player.channel, text="old epoch")))
        await player.driver.get_state()

    async def move_to_restored_cluster(player):
        await lose_a_reply(player)
        for proxy, address in zip(player.proxies, player.list_addresses(restored)):
            proxy.target_address = address
        player.reset_connections()
        player.configure_link(drops_replies=False)
        await player.driver.answer_token_request(restored.sign_player_token(player.player_id))
        await player.driver.receive_event("epoch_change")
        with pytest.raises(RequestError, match="OUTCOME_UNKNOWN"):
            await player.unanswered
        launch = (await player.send(v1.GetVessel(vessel_id=player.ship))).vessel.version
        assert launch.sequence == 1
        await player.wait_for_view([launch])
        await player.send(v1.TakeControl(vessel_id=player.ship))
        player.rounds = []
        await player.start_rounds(2)
        await player.check_rounds()

    async with Players(drivers, cluster) as players:
        await players.run_step(Player.start_flight)
        command = [PROGRAM, "backup", "create", tmp_path / "backup", "--cluster", cluster.directory]
        await asyncio.to_thread(subprocess.check_call, command)
        with contextlib.ExitStack() as stack:
            restored = await asyncio.to_thread(
                stack.enter_context, run_cluster(False, [f"--restore={tmp_path / 'backup'}"]))
            await players.run_step(move_to_restored_cluster)


async def test_tls_client_reconnects_at_a_round_trip_of_850_ms(drivers, tls_cluster):
    async def reconnect_slowly(player):
        player.configure_link(round_trip_s=0.85)
        await player.log_in()
        player.reset_connections()
        assert (await player.send(v1.SendChat(channel=player.channel, text="a"))).chat.sequence == 1

    async with Players([item for item in drivers if item.sdk.has_tls], tls_cluster) as players:
        await players.run_step(reconnect_slowly)


@pytest.mark.parametrize("fault", ["authority", "host"])
async def test_tls_client_refuses_a_wrong_certificate(drivers, tls_cluster, fault, tmp_path):
    other_authority, _ = create_localhost_certificate(tmp_path)

    async def attempt_login(player):
        if fault == "authority":
            player.authority = other_authority.read_bytes()
        else:
            player.origin = player.origin.replace("localhost", "127.0.0.1")
        await player.start_login()

        async def has_tried_twice():
            return sum(proxy.closed_count for proxy in player.proxies) >= 2
        await wait_until(has_tried_twice)
        assert player.driver.events["welcome"].empty()

    selected = [item for item in drivers if item.sdk.has_tls and item.sdk.takes_authority]
    async with Players(selected, tls_cluster) as players:
        await players.run_step(attempt_login)
