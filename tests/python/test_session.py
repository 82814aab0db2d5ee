"""The SDK's session against scripted connections."""

import asyncio
import contextlib
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import websockets

from subspace import Options, RequestError, clock, link, messages as v1, session, transport
from subspace.connection import NodeConnection

CHANNEL = v1.Channel(name="traffic")
START_TIME = 1_000_000
LOSS = v1.Error(code=v1.UNAVAILABLE)


async def wait_until(predicate):
    async with asyncio.timeout(30):
        while not predicate():
            await asyncio.sleep(0.001)


class ScriptedConnection:
    was_frame_late = False
    handshake_s = 0.0

    def __init__(self, address, number, login, options, owner):
        self.address, self.login, self.owner, self.requests = address, login, owner, []

    def send_frame(self, data):
        self.requests += v1.ClientFrame.FromString(data).requests

    def add_silence(self, elapsed_s):
        return 0

    def send_keepalive_if_due(self):
        pass

    def close(self, reason):
        pass

    def receive_frame(self, **fields):
        self.owner.on_frame(self, v1.ServerFrame(universe_time=START_TIME, **fields))

    async def answer_request(self, index, code=None):
        await wait_until(lambda: len(self.requests) > index)
        error = v1.Error(code=code) if code else None
        self.receive_frame(
            replies=[v1.Reply(request_id=self.requests[index].request_id, error=error)])


@pytest.fixture
def connections(monkeypatch):
    opened = []

    def open_connection(*arguments):
        opened.append(ScriptedConnection(*arguments))
        return opened[-1]

    monkeypatch.setattr(link, "NodeConnection", open_connection)
    return opened


def send_welcome(connection):
    connection.receive_frame(welcome=v1.Welcome(protocol_version=1))
    return connection


def start_session(connections, **options):
    client = session.Session(
        ["tcp://127.0.0.1:1"], "token", Options(**{"idle_reconnection_delay_s": 0, **options}))
    client.start()
    return client, send_welcome(connections[0])


async def fail_connection(connections, reason=LOSS):
    """Returns the next connection."""
    count = len(connections)
    connections[-1].owner.on_failure(connections[-1], reason)
    await wait_until(lambda: len(connections) > count)
    return connections[-1]


async def expire_sent_requests(client, connection):
    unanswered = list(client._requests.unanswered.values())
    await wait_until(lambda: len(connection.requests) == len(unanswered))
    for queued in unanswered:
        queued.submit_time -= Options().request_timeout_s
    await wait_until(unanswered[-1].outcome.done)


async def list_sent_kinds(client, connection):
    """The requests before a marker, which is sent after all that are due."""
    client.send(v1.ListSubspaces())
    await wait_until(lambda: any(sent.HasField("list_subspaces") for sent in connection.requests))
    return [request.WhichOneof("kind") for request in connection.requests[:-1]]


@pytest.mark.parametrize("is_sync_resent", [False, True])
async def test_later_focus_outlasts_an_earlier_sync(connections, is_sync_resent):
    client, connection = start_session(connections)
    client.send(v1.Sync(latest=True, focus=v1.Focus(vessel_id=8)))
    client.send(v1.SetFocus(focus=v1.Focus(vessel_id=9)))
    await connection.answer_request(1)
    if is_sync_resent:
        connection = send_welcome(await fail_connection(connections))
    await connection.answer_request(0)
    if is_sync_resent:
        assert await list_sent_kinds(client, connection) == ["sync", "set_focus"]
        assert connection.requests[1].set_focus.focus.vessel_id == 9
    assert (await fail_connection(connections)).login.focus.vessel_id == 9


async def test_refused_restoration_of_tracking_is_reported(connections):
    listener = Mock()
    client, connection = start_session(connections, listener=listener)
    client.send(v1.Track(vessel_ids=[4]))
    await connection.answer_request(0)
    connection.receive_frame(tracked_versions=[v1.VesselVersion(vessel_id=4)])
    await send_welcome(await fail_connection(connections)).answer_request(0, v1.LIMIT_EXCEEDED)
    assert not client.view.tracked_vessels
    listener.on_tracking_error.assert_called_once_with(v1.Error(code=v1.LIMIT_EXCEEDED))


@pytest.mark.parametrize("newer_code", [None, v1.LIMIT_EXCEEDED])
async def test_refused_restoration_is_reported_only_if_a_newer_track_fails(connections, newer_code):
    listener = Mock()
    client, connection = start_session(connections, listener=listener)
    client.send(v1.Track(vessel_ids=[4, 5]))
    await connection.answer_request(0)
    connection = send_welcome(await fail_connection(connections))
    outcome = client.send(v1.Track(vessel_ids=[4]))
    for index, code in enumerate([v1.LIMIT_EXCEEDED, newer_code, newer_code]):
        await connection.answer_request(index, code)
    assert bool(outcome.exception()) == bool(newer_code)
    assert listener.on_tracking_error.call_count == (1 if newer_code else 0)


@pytest.mark.parametrize("new_ids", [[], [4]])
async def test_late_refusal_of_a_track_resets_the_tracking_of_the_server(connections, new_ids):
    client, connection = start_session(connections)
    client.send(v1.Track(vessel_ids=[4]))
    await connection.answer_request(0)
    connection.requests.clear()
    outcome = client.send(v1.Track(vessel_ids=[5]))
    await expire_sent_requests(client, connection)
    assert outcome.exception().code == v1.OUTCOME_UNKNOWN
    await connection.answer_request(0, v1.LIMIT_EXCEEDED)
    if new_ids:
        client.send(v1.Track(vessel_ids=new_ids))
        await connection.answer_request(1)
    await list_sent_kinds(client, connection)
    sent_ids = [list(request.track.vessel_ids) for request in connection.requests[1:-1]]
    assert sent_ids == ([new_ids, [], new_ids] if new_ids else [[]])


async def test_late_acknowledgement_of_a_track_drops_the_former_vessels(connections):
    client, connection = start_session(connections)
    outcome = client.send(v1.Track(vessel_ids=[5]))
    await expire_sent_requests(client, connection)
    assert outcome.exception().code == v1.OUTCOME_UNKNOWN
    connection.receive_frame(tracked_versions=[v1.VesselVersion(vessel_id=4)])
    await connection.answer_request(0)
    assert not client.view.tracked_vessels


async def test_late_landing_sets_the_focus_although_a_sync_is_then_refused(connections):
    client, connection = start_session(connections)
    outcomes = [client.send(v1.SetFocus(focus=v1.Focus(vessel_id=9)))]
    await expire_sent_requests(client, connection)
    outcomes.append(client.send(v1.Sync(latest=True, focus=v1.Focus(vessel_id=5))))
    connection.receive_frame(view=v1.ViewUpdate(is_landing=True, focus=v1.Focus(vessel_id=9)))
    await connection.answer_request(1, v1.NOT_FOUND)
    assert [outcome.exception().code for outcome in outcomes] == [v1.OUTCOME_UNKNOWN, v1.NOT_FOUND]
    assert (await fail_connection(connections)).login.focus.vessel_id == 9


async def test_tracked_vessels_that_a_new_connection_does_not_send_are_looked_up(connections):
    listener = Mock()
    client, connection = start_session(connections, listener=listener)
    client.send(v1.Track(vessel_ids=[3, 4, 5, 6]))
    await connection.answer_request(0)
    versions = [v1.VesselVersion(vessel_id=vessel_id) for vessel_id in (4, 5, 6)]
    connection.receive_frame(tracked_versions=versions)
    connection = send_welcome(await fail_connection(connections))
    connection.receive_frame(tracked_versions=versions[:1])
    for index, code in enumerate([None, v1.UNAVAILABLE, v1.NOT_FOUND, None]):
        await connection.answer_request(index, code)
    assert [request.get_vessel.vessel_id for request in connection.requests[1:]] == [5, 6, 5]
    removal = v1.VesselVersion(vessel_id=6, write_kind=v1.WRITE_KIND_REMOVE, attributes={})
    assert list(client.view.tracked_vessels.values()) == [*versions[:2], removal]
    listener.on_tracked_version.assert_called_with(removal)


async def test_download_outlasts_the_request_timeout_only_while_its_connection_lasts(connections):
    client, connection = start_session(connections)
    downloads = [client.send(v1.GetDefinition()) for _ in range(2)]
    lookup = client.send(v1.GetVessel())
    await expire_sent_requests(client, connection)
    assert lookup.exception().code == v1.OUTCOME_UNKNOWN
    await connection.answer_request(0)
    assert downloads[0].exception() is None
    await fail_connection(connections)
    with pytest.raises(RequestError, match="OUTCOME_UNKNOWN"):
        await downloads[1]


async def test_upload_outlasts_the_request_timeout_only_while_its_connection_lasts(connections):
    client, connection = start_session(connections)
    uploads = [client.send(v1.ChangeDefinition(definition=bytes(100_000))) for _ in range(2)]
    lookup = client.send(v1.GetVessel())
    await expire_sent_requests(client, connection)
    assert lookup.exception().code == v1.OUTCOME_UNKNOWN
    await connection.answer_request(0)
    assert uploads[0].exception() is None
    await fail_connection(connections)
    with pytest.raises(RequestError, match="OUTCOME_UNKNOWN"):
        await uploads[1]


async def test_subscriptions_that_took_effect_after_their_timeout_are_restored(connections):
    client, connection = start_session(connections)
    focus = v1.Focus(vessel_id=3)
    outcomes = [client.send(request) for request in (
        v1.SetFocus(focus=focus), v1.Track(vessel_ids=[4]), v1.JoinChannel(channel=CHANNEL),
        v1.JoinChannel(channel=v1.Channel(group_id=3)))]
    await expire_sent_requests(client, connection)
    assert all(outcome.exception().code == v1.OUTCOME_UNKNOWN for outcome in outcomes)
    connection.receive_frame(view=v1.ViewUpdate(is_landing=True, focus=focus))
    for index, code in enumerate([None, None, None, v1.PERMISSION_DENIED]):
        await connection.answer_request(index, code)
    connection = send_welcome(await fail_connection(connections))
    assert connection.login.focus == focus
    assert sorted(await list_sent_kinds(client, connection)) == ["join_channel", "track"]


async def test_delayed_retry_is_dropped_once_it_is_superseded(connections):
    client, connection = start_session(connections)
    older = client.send(v1.SetFocus(focus=v1.Focus(vessel_id=3)))
    for index in range(2):
        await connection.answer_request(index, v1.OUTCOME_UNKNOWN)
    client.send(v1.SetFocus(focus=v1.Focus(vessel_id=4)))
    await connection.answer_request(2)
    assert older.done() and older.exception().code == v1.OUTCOME_UNKNOWN
    assert connection.requests[-1].set_focus.focus.vessel_id == 4


async def test_refused_leave_keeps_the_channel(connections):
    client, connection = start_session(connections)
    client.send(v1.JoinChannel(channel=CHANNEL))
    await connection.answer_request(0)
    leave = client.send(v1.LeaveChannel(channel=CHANNEL))
    await connection.answer_request(1, v1.RATE_LIMITED)
    assert leave.exception().code == v1.RATE_LIMITED
    connection = send_welcome(await fail_connection(connections))
    assert await list_sent_kinds(client, connection) == ["join_channel"]


async def test_join_is_not_resent_after_an_acknowledged_leave(connections):
    client, connection = start_session(connections)
    join = client.send(v1.JoinChannel(channel=CHANNEL))
    client.send(v1.LeaveChannel(channel=CHANNEL))
    await connection.answer_request(1)
    connection = send_welcome(await fail_connection(connections))
    assert await list_sent_kinds(client, connection) == []
    assert join.exception().code == v1.OUTCOME_UNKNOWN


async def test_stamp_from_a_pause_of_both_clocks_blocks_no_request(connections, monkeypatch):
    client, _ = start_session(connections)
    monkeypatch.setattr(clock, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + 600))
    client.send(v1.Update(stamp=client.clock.get_stamp()))
    connection = send_welcome(await fail_connection(connections))
    assert client.clock.get_stamp() < START_TIME + 300_000
    assert await list_sent_kinds(client, connection) == ["update"]


async def test_view_is_incomplete_once_the_old_connection_of_a_move_has_failed(connections):
    client, old = start_session(connections)
    old.receive_frame(
        view=v1.ViewUpdate(status=v1.VIEW_STATUS_COMPLETE), redirect_address="127.0.0.1:2")
    assert client.view.is_complete and len(connections) == 2
    client.link.on_failure(old, LOSS)
    assert not client.view.is_complete


async def test_token_that_expired_during_an_outage_is_refreshed_again(connections, monkeypatch):
    tokens = iter(["second", "third"])

    async def refresh_token():
        return next(tokens)

    client, _ = start_session(connections, refresh_token=refresh_token)
    refusal = v1.Error(code=v1.UNAUTHENTICATED)
    await fail_connection(connections, refusal)
    monkeypatch.setattr(link, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + 600))
    assert (await fail_connection(connections, refusal)).login.token == "third"
    client.link.on_failure(connections[-1], refusal)
    assert client.closed_error == refusal


async def test_move_is_repeated_with_a_refreshed_token(connections):
    async def refresh_token():
        return "second"

    _, old = start_session(connections, refresh_token=refresh_token)
    old.receive_frame(redirect_address="127.0.0.1:2")
    new = await fail_connection(connections, v1.Error(code=v1.UNAUTHENTICATED))
    assert (new.address, new.login.token) == ("tcp://127.0.0.1:2", "second")


@pytest.mark.parametrize("iteration_count", range(1, 7))
async def test_closed_session_does_not_reconnect(connections, iteration_count):
    client, connection = start_session(connections, idle_reconnection_delay_s=600)
    client.link.on_failure(connection, LOSS)
    await asyncio.sleep(0.1)
    request = client.send(v1.Logout())
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    client.close(v1.Error())
    connection_count = len(connections)
    await asyncio.sleep(0.1)
    assert isinstance(request.exception(), RequestError)
    assert len(connections) == connection_count


async def test_keepalives_follow_a_short_timeout(monkeypatch):
    connection = NodeConnection("ws://127.0.0.1:1", 1, v1.Login(), Options(), Mock())
    sent_frames = []
    connection.on_open(sent_frames.append)
    settings = v1.Settings(login_timeout_ms=1500)
    connection.on_frame(v1.ServerFrame(settings=settings).SerializeToString())
    monkeypatch.setattr("subspace.connection.time",
                        SimpleNamespace(monotonic=lambda: time.monotonic() + 1))
    connection.send_keepalive_if_due()
    connection.close(v1.Error())
    assert sent_frames[1:] == [b""]


async def test_connection_closed_during_its_handshake_sends_no_login():
    connection = NodeConnection("ws://127.0.0.1:1", 1, v1.Login(), Options(), Mock())
    connection.close(v1.Error())
    send_frame = Mock()
    with contextlib.suppress(ConnectionError):
        connection.on_open(send_frame)
    send_frame.assert_not_called()


@pytest.mark.parametrize("scheme", ["tcp", "ws"])
async def test_part_of_a_frame_is_reported_as_progress(scheme):
    writers = []

    async def send_stream_part(reader, writer):
        writers.append(writer)
        writer.write((100).to_bytes(4, "big") + b"part")

    async def send_websocket_part(socket):
        await socket.recv()
        socket.transport.write(b"\x82\x64part")
        await socket.wait_closed()

    server = await (websockets.serve(send_websocket_part, "127.0.0.1", 0) if scheme == "ws"
                    else asyncio.start_server(send_stream_part, "127.0.0.1", 0))
    handler = Mock(on_open=lambda send_frame: send_frame(b"login"))
    url = f"{scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    task = asyncio.create_task(transport.run_transport(url, None, handler))
    await wait_until(lambda: handler.on_progress.called)
    handler.on_frame.assert_not_called()
    task.cancel()
    server.close()
