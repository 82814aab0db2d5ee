"""What the Python SDK adds to the client core: transports, events, options and the view."""

import asyncio
import contextlib
import gc
import mmap
import threading
import weakref
from pathlib import Path
from unittest.mock import Mock

import pytest
import websockets

from local_cluster import Endpoint, make_vessel
from subspace import (
    Client, DefinitionCache, Listener, Location, Observer, Options, RequestError, link,
    messages as v1)
from subspace.orbit import load_solar_system
from test_recovery import CHANNEL, connect_to_script, get_error_code, ignore_request

EARTH = 4
WELCOME_FRAME = v1.ServerFrame(welcome=v1.Welcome(protocol_version=1)).SerializeToString()


def make_version(vessel_id, sequence=1, radius_m=7e6, **fields):
    return v1.VesselVersion(
        vessel_id=vessel_id, sequence=sequence, attributes=v1.VesselAttributes(**fields),
        state=Location(EARTH, (radius_m, 0, 0), (0, 7546, 0)).to_state())


async def test_refused_restorations_are_reported():
    listener = Mock()
    async with connect_to_script(listener=listener) as (cluster, client):
        await client.track([4])
        await client.join_channel(CHANNEL)
        cluster.sessions[0].send_frame(tracked_versions=[make_version(4)])
        await client.wait_until(lambda: client.view.tracked_vessels)
        cluster.handle_request = lambda session, request: session.send_reply(
            request, v1.LIMIT_EXCEEDED if request.HasField("track") else v1.PERMISSION_DENIED)
        cluster.sessions[0].disconnect()
        await client.wait_until(
            lambda: listener.on_tracking_error.called and listener.on_channel_error.called)
        assert not client.view.tracked_vessels
        listener.on_tracked_version.assert_called_once_with(make_version(4))
        listener.on_tracking_error.assert_called_once_with(v1.Error(code=v1.LIMIT_EXCEEDED))
        listener.on_channel_error.assert_called_once_with(
            CHANNEL, v1.Error(code=v1.PERMISSION_DENIED))


async def test_loss_is_reported_once_both_connections_of_a_move_have_failed():
    listener = Mock()
    async with connect_to_script(listener=listener) as (cluster, client):
        cluster.handle_login = lambda session: None
        cluster.sessions[0].send_frame(redirect_address=cluster.addresses[1])
        await client.wait_until(lambda: len(cluster.sessions) == 2)
        cluster.sessions[0].disconnect()
        await client.wait_until(lambda: client.address is None)
        listener.on_connection_lost.assert_not_called()
        cluster.sessions[1].disconnect()
        await client.wait_until(lambda: len(cluster.sessions) == 3)
        listener.on_connection_lost.assert_called_once()


async def test_state_matches_each_frame_although_several_arrive_at_once():
    snapshots = []

    class SnapshotListener(Listener):
        def on_settings_change(self, settings):
            snapshots.append(client.clock.definition.rate)

        def on_view_update(self, update):
            snapshots.append((client.view.landing_count, list(client.view.vessels)))

    async with connect_to_script(listener=SnapshotListener()) as (cluster, client):
        for vessel_id in (2, 3):
            cluster.sessions[0].send_frame(
                settings=v1.Settings(), clock=v1.Clock(rate=vessel_id),
                view=v1.ViewUpdate(is_landing=True, versions=[make_version(vessel_id)]))
        await client.wait_until(lambda: len(snapshots) == 4)
        assert snapshots == [2, (1, [2]), 3, (2, [3])]


async def test_view_has_separate_mappings_of_visible_and_tracked_versions():
    async with connect_to_script() as (cluster, client):
        view, vessels = client.view, client.view.vessels
        cluster.welcome.epoch = 1
        for body in load_solar_system().bodies.values():
            cluster.welcome.bodies.add(**vars(body))
        cluster.send_welcome(cluster.sessions[0])
        visible = {2: make_version(2, radius_m=8e6), 3: make_version(3, host_id=9),
                   (1 << 64) - 1: make_version((1 << 64) - 1)}
        tracked = {2: make_version(2, sequence=2, radius_m=9e6), 5: make_version(5)}
        cluster.sessions[0].send_frame(tracked_versions=tracked.values(), view=v1.ViewUpdate(
            is_landing=True, focus=v1.Focus(vessel_id=5), versions=visible.values(),
            cut_distance_m=7))
        await client.wait_until(lambda: vessels)
        assert (vessels, view.tracked_vessels, vessels.copy()) == (visible, tracked, visible)
        assert not any(key in vessels for key in (5, -1, 2 + (1 << 64), "2", None))
        assert (view.focus.vessel_id, view.cut_distance_m) == (5, 7)
        assert view.list_nearest_first(0) == [(1 << 64) - 1, 2, 3]
        assert view.locate_vessel(2, 60_000) == view.solar_system.locate_version(tracked[2], 60_000)
        assert view.locate_vessel(3, 0) is None
        assert view.locate_vessels(9) == {
            vessel_id: view.locate_vessel(vessel_id, 9) for vessel_id in visible.keys() - {3}}


async def test_another_thread_reads_whole_versions():
    async with connect_to_script() as (cluster, client):
        versions = [make_version(1, sequence, name="x" * sequence) for sequence in range(1, 2000)]
        is_finished = threading.Event()

        def read_versions():
            while not is_finished.is_set():
                if version := client.view.vessels.get(1):
                    assert version == versions[version.sequence - 1]

        reader = asyncio.create_task(asyncio.to_thread(read_versions))
        try:
            for version in versions:
                cluster.sessions[0].send_frame(view=v1.ViewUpdate(versions=[version]))
            await client.wait_until(lambda: client.view.vessels.get(1) == versions[-1], 120)
        finally:
            is_finished.set()
        await reader


async def test_observer_sees_the_traffic_in_order():
    observer = Mock(spec=Observer)
    async with connect_to_script(observer=observer) as (cluster, client):
        await client.track([4])
        cluster.sessions[0].disconnect()
        await client.wait_until(lambda: cluster.sessions[-1].requests and len(cluster.sessions) > 1)
        reply = await client.send(v1.StopWarp())
        # The restoration of the tracking has taken id 2.
        assert reply.request_id == cluster.sessions[1].requests[-1].request_id == 3
    opening, login, welcome, request, _, _, closing, reopening, *_, last = observer.method_calls
    assert opening == ("on_connection_open", (1, f"tcp://{cluster.addresses[0]}"), {})
    assert v1.ClientFrame.FromString(login.args[1]).login == cluster.sessions[0].login
    assert welcome.args[1] == v1.ServerFrame.FromString(welcome.args[2])
    assert welcome.args[1].welcome == cluster.welcome
    assert v1.ClientFrame.FromString(request.args[1]).requests[0].HasField("track")
    assert closing == ("on_connection_close", (1, v1.Error(code=v1.UNAVAILABLE)), {})
    assert (reopening[0], reopening.args[0]) == ("on_connection_open", 2)
    assert last == ("on_connection_close", (2, v1.Error()), {})


async def test_options_reach_the_core():
    async with connect_to_script(
        accepts_differences=False, follows_redirects=False, max_queued_requests=1,
        request_timeout_s=float("inf"), focus=v1.Focus(vessel_id=9)
    ) as (cluster, client):
        login = cluster.sessions[0].login
        assert login.declines_redirect and not login.accepts_differences
        assert login.focus.vessel_id == 9
        accepted = client.send(v1.StopWarp())
        assert await get_error_code(client.send(v1.StopWarp())) == v1.LIMIT_EXCEEDED
        await accepted


async def test_addresses_may_differ_in_their_scheme(plaintext_cluster):
    node = plaintext_cluster.manifest["nodes"][0]
    with contextlib.closing(await asyncio.start_server(
            lambda _, writer: writer.close(), "127.0.0.1", 0)) as server:
        failing_address = "%s:%d" % server.sockets[0].getsockname()
        for urls in ([f"ws://{failing_address}", f"tcp://{node['client_address']}"],
                     [f"tcp://{failing_address}", f"ws://{node['websocket_address']}"]):
            async with Client(urls, plaintext_cluster.sign_player_token()) as client:
                await client.list_subspaces()
                assert client.address == urls[1]


async def test_failure_of_a_token_refresh_is_named():
    async def refresh_token():
        raise OSError("the account service is down")

    async with connect_to_script(refresh_token=refresh_token) as (cluster, client):
        cluster.sessions[0].disconnect(v1.UNAUTHENTICATED)
        with pytest.raises(RequestError, match="UNAUTHENTICATED.*account service is down"):
            await client.receive_chat()


async def test_failed_download_of_definitions_raises():
    async with connect_to_script() as (cluster, client):
        cluster.sessions[0].send_frame(
            view=v1.ViewUpdate(versions=[make_version(2, definition_hash=b"hash")]))
        await client.wait_until(lambda: client.view.vessels)
        cluster.handle_request = lambda session, request: session.send_reply(
            request, v1.RATE_LIMITED)
        cache = DefinitionCache(client)
        assert await get_error_code(cache.fetch_missing()) == v1.RATE_LIMITED
        # One raw block of 5 bytes.
        zstd_frame = bytes.fromhex("28b52ffd 20 05 290000") + b"craft"
        definition = v1.Definition(hash=b"hash", zstd_frame=zstd_frame)
        cluster.handle_request = lambda session, request: session.send_frame(replies=[
            v1.Reply(request_id=request.request_id, definitions={"definitions": [definition]})])
        await cache.fetch_missing()
        assert cache.find_definition(2) == b"craft"


async def test_withheld_definition_raises_after_the_request_timeout():
    async with connect_to_script(request_timeout_s=2) as (cluster, client):
        cluster.sessions[0].send_frame(
            view=v1.ViewUpdate(versions=[make_version(2, definition_hash=b"hash")]))
        await client.wait_until(lambda: client.view.vessels)
        with pytest.raises(RequestError, match="within request_timeout"):
            await DefinitionCache(client).fetch_missing()


async def test_definitions_are_fetched_during_a_landing(plaintext_cluster):
    async with Endpoint(plaintext_cluster, "tcp").make_player() as player:
        vessel_id = await player.launch(make_vessel(definition=b"craft"))
        await player.set_focus(v1.Focus(vessel_id=vessel_id))
        landing = player.send(v1.SetFocus(focus=v1.Focus(vessel_id=vessel_id)))
        cache = DefinitionCache(player)
        await cache.fetch_missing()
        assert cache.find_definition(vessel_id) == b"craft"
        await landing


async def test_cancelled_error_in_a_listener_loses_no_reply():
    listener = Mock()
    listener.on_view_update.side_effect = asyncio.CancelledError
    async with connect_to_script(listener=listener) as (cluster, client):
        cluster.handle_request = lambda session, request: session.send_frame(
            view=v1.ViewUpdate(), replies=[v1.Reply(request_id=request.request_id)])
        await asyncio.wait_for(client.stop_warp(), 30)
        listener.on_view_update.assert_called_once()


async def test_cancelled_error_in_a_token_refresh_closes_the_client():
    async def refresh_token():
        raise asyncio.CancelledError

    async with connect_to_script(refresh_token=refresh_token) as (cluster, client):
        cluster.sessions[0].disconnect(v1.UNAUTHENTICATED)
        with pytest.raises(RequestError, match="UNAUTHENTICATED.*CancelledError"):
            await client.receive_chat()


async def test_landing_does_not_affect_a_running_iteration():
    async with connect_to_script() as (cluster, client):
        async def land_with(*vessel_ids):
            cluster.sessions[0].send_frame(
                view=v1.ViewUpdate(is_landing=True, versions=map(make_version, vessel_ids)))
            await client.stop_warp()

        await land_with(1, 2)
        items, values = iter(client.view.vessels.items()), iter(client.view.vessels.values())
        assert next(items) == (1, next(values))
        await land_with(3)
        assert (list(items), list(values)) == ([(2, make_version(2))], [make_version(2)])


async def test_retained_chat_messages_do_not_keep_their_frames_in_memory():
    def get_resident_bytes():
        return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE

    view = v1.ViewUpdate(versions=[make_version(1, name="x" * 500_000)])
    async with connect_to_script() as (cluster, client):
        initial_bytes = get_resident_bytes()
        for sequence in range(1, 401):
            cluster.sessions[0].send_frame(
                view=view, chat_messages=[v1.ChatMessage(sequence=sequence)])
            await client.stop_warp()
        # The frames have 200 MB.
        assert get_resident_bytes() - initial_bytes < 50e6
        assert (await client.receive_chat()).sequence == 1


async def test_on_close_is_the_last_call_if_a_listener_closes_the_client():
    listener = Mock()
    async with connect_to_script(listener=listener) as (cluster, client):
        listener.on_view_update.side_effect = lambda _: client.close()
        cluster.handle_request = lambda session, request: session.send_frame(
            view=v1.ViewUpdate(), replies=[v1.Reply(request_id=request.request_id)],
            chat_messages=[v1.ChatMessage(sequence=1)])
        await client.stop_warp()
        assert [call[0] for call in listener.method_calls[-2:]] == ["on_view_update", "on_close"]


@pytest.mark.parametrize("iteration_count", range(1, 7))
async def test_closed_client_does_not_reconnect(iteration_count):
    async with connect_to_script(idle_reconnection_delay_s=600) as (cluster, client):
        cluster.handle_request = ignore_request
        cluster.sessions[0].disconnect()
        await client.wait_until(lambda: client.address is None)
        request = client.send(v1.Logout())
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        client.close()
        assert request.exception().code == v1.UNAVAILABLE
        await asyncio.sleep(0.1)
        assert len(cluster.sessions) == 1


async def test_connection_closed_during_its_handshake_sends_no_login(monkeypatch):
    send_frame = Mock()
    handshakes = []

    async def swallow_cancellation(url, context, handler):
        handshakes.append(asyncio.current_task())
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.Future()
        handler.on_open(send_frame)
        await asyncio.Future()

    monkeypatch.setattr(link, "run_transport", swallow_cancellation)
    client = Client("ws://127.0.0.1:1", "token")
    await client.wait_until(lambda: handshakes)
    client.close()
    await handshakes[0]
    send_frame.assert_not_called()


def test_client_closes_without_an_event_loop_and_frees_its_core():
    listener = Mock()
    client = Client("127.0.0.1:1", "token", Options(listener=listener))
    client.close()
    listener.on_close.assert_called_once_with(v1.Error())
    core = weakref.ref(client._session.link.core)
    del client
    gc.collect()
    assert core() is None


@pytest.mark.parametrize("scheme", ["tcp", "ws"])
async def test_parts_of_a_frame_are_no_silence(scheme):
    message = v1.ChatMessage(text="x" * 40)
    frame = v1.ServerFrame(chat_messages=[message]).SerializeToString()

    async def send_frames(write, make_header):
        write(make_header(WELCOME_FRAME) + WELCOME_FRAME + make_header(frame))
        # The whole frame takes 4.4 s. A silent node is abandoned after 1.8 s.
        for byte in frame:
            await asyncio.sleep(0.1)
            write(bytes([byte]))

    async def serve_stream(reader, writer):
        with contextlib.closing(writer):
            await send_frames(writer.write, lambda data: len(data).to_bytes(4, "big"))
            await reader.read()

    async def serve_websocket(socket):
        await send_frames(socket.transport.write, lambda data: bytes([0x82, len(data)]))
        await socket.wait_closed()

    server = await (websockets.serve(serve_websocket, "127.0.0.1", 0) if scheme == "ws"
                    else asyncio.start_server(serve_stream, "127.0.0.1", 0))
    listener = Mock()
    client = Client(f"{scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}", "token",
                    Options(listener=listener))
    with contextlib.closing(server), contextlib.closing(client):
        assert await client.receive_chat() == message
        listener.on_connection_lost.assert_not_called()


def test_invalid_orbit_is_a_value_error():
    system = load_solar_system()
    with pytest.raises(ValueError, match="0 m from the centre of Earth"):
        system.locate(v1.Motion(body_id=EARTH), 0, 0)
    with pytest.raises(ValueError, match="body 99 is outside the range"):
        system.convert_to_frame(Location(EARTH, (7e6, 0, 0), (0, 0, 0)), 99, 0)
