"""Failures that a real cluster cannot be made to produce on demand, from scripted nodes."""

import asyncio
import contextlib
import time

import pytest

from subspace import Client, Listener, Options, RequestError, messages as v1

CHANNEL = v1.Channel(name="general")


class ScriptedSession:
    def __init__(self, writer):
        self.writer = writer
        self.login = None
        self.requests = []
        self.request_frame_count = 0

    def send_frame(self, **fields):
        data = v1.ServerFrame(**{"universe_time": 1000, **fields}).SerializeToString()
        self.writer.write(len(data).to_bytes(4, "big") + data)

    def send_reply(self, request, code=None):
        error = v1.Error(code=code) if code else None
        self.send_frame(replies=[v1.Reply(request_id=request.request_id, error=error)])

    def disconnect(self, code=v1.UNAVAILABLE):
        self.send_frame(disconnect=v1.Error(code=code))


class ScriptedCluster:
    """Two nodes that by default welcome every login and acknowledge every request."""

    def __init__(self):
        self.welcome = v1.Welcome(protocol_version=1, player_id=7, login_id=3)
        self.addresses = []
        self.sessions = []
        self.handle_login = self.send_welcome
        self.handle_request = ScriptedSession.send_reply

    def send_welcome(self, session):
        session.send_frame(welcome=self.welcome, addresses=self.addresses)

    async def serve_connection(self, reader, writer):
        session = ScriptedSession(writer)
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while True:
                size = int.from_bytes(await reader.readexactly(4), "big")
                frame = v1.ClientFrame.FromString(await reader.readexactly(size))
                if frame.HasField("login"):
                    session.login = frame.login
                    self.sessions.append(session)
                    self.handle_login(session)
                session.request_frame_count += bool(frame.requests)
                for request in frame.requests:
                    session.requests.append(request)
                    self.handle_request(session, request)


@contextlib.asynccontextmanager
async def connect_to_script(**options):
    cluster = ScriptedCluster()
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(2):
            server = await asyncio.start_server(cluster.serve_connection, "127.0.0.1", 0)
            stack.callback(server.close)
            cluster.addresses.append("%s:%d" % server.sockets[0].getsockname())
        # A slow test machine must not look like a silent node.
        options.setdefault("silence_timeout_s", 60)
        client = Client(cluster.addresses[0], "first", Options(**options))
        stack.callback(client.close)
        await client.log_in()
        yield cluster, client


async def get_error_code(outcome):
    with pytest.raises(RequestError) as failure:
        await outcome
    return failure.value.code


def ignore_request(session, request):
    pass


async def test_batch_is_resent_in_order_after_silence():
    async with connect_to_script(silence_timeout_s=0.8) as (cluster, client):
        first = cluster.sessions[-1]
        cluster.handle_request = lambda session, request: (
            session is first or session.send_reply(request))
        await asyncio.gather(*(client.send(v1.Update(vessel_id=1)) for _ in range(3)))
        assert first.request_frame_count == 1
        assert [request.update.update_number for request in first.requests] == [1, 2, 3]
        assert cluster.sessions[-1].requests == first.requests
        login = cluster.sessions[-1].login
        assert (login.client_id, login.previous_login_id) == (first.login.client_id, 3)
        assert login.declines_redirect


async def test_own_stall_is_not_silence():
    async with connect_to_script(silence_timeout_s=0.8) as (cluster, client):
        cluster.handle_request = ignore_request
        session = cluster.sessions[-1]
        outcome = client.send(v1.StopWarp())
        await client.wait_until(lambda: session.requests)
        time.sleep(1.5)
        await asyncio.sleep(0.1)
        session.send_reply(session.requests[0])
        await outcome
        assert cluster.sessions[-1] is session


async def test_unknown_outcome_is_retried_with_the_same_id():
    async with connect_to_script() as (cluster, client):
        cluster.handle_request = lambda session, request: session.send_reply(
            request, v1.OUTCOME_UNKNOWN if len(session.requests) < 3 else v1.PARADOX)
        assert await get_error_code(client.dock(1, 2)) == v1.PARADOX
        assert [request.request_id for request in cluster.sessions[0].requests] == [1, 1, 1]


async def test_terminal_error_refuses_only_unsent_requests():
    async with connect_to_script() as (cluster, client):
        cluster.handle_request = lambda session, _: session.disconnect(v1.LOGIN_REPLACED)
        assert await get_error_code(client.remove(1)) == v1.OUTCOME_UNKNOWN
        assert await get_error_code(client.remove(1)) == v1.LOGIN_REPLACED


async def test_redirect_hint_restores_subscriptions():
    async with connect_to_script() as (cluster, client):
        await client.sync(v1.Sync(latest=True, focus=v1.Focus(vessel_id=9)))
        await client.track([4])
        await client.join_channel(CHANNEL, after_sequence=5)
        cluster.sessions[0].send_frame(chat_messages=[v1.ChatMessage(channel=CHANNEL, sequence=6)],
                                       redirect_address=cluster.addresses[1])
        await client.wait_until(lambda: client.address == f"tcp://{cluster.addresses[1]}")
        await client.stop_warp()
        track, join, _ = cluster.sessions[1].requests
        assert cluster.sessions[1].login.focus.vessel_id == 9
        assert join.join_channel == v1.JoinChannel(channel=CHANNEL, after_sequence=6)
        assert track.track.vessel_ids == [4]


async def test_reconnects_to_a_node_that_was_added_after_the_login():
    async with connect_to_script() as (cluster, client):
        server = await asyncio.start_server(cluster.serve_connection, "127.0.0.1", 0)
        with contextlib.closing(server):
            address = "%s:%d" % server.sockets[0].getsockname()
            cluster.sessions[0].send_frame(addresses=[address])
            cluster.sessions[0].disconnect()
            await client.wait_until(lambda: len(cluster.sessions) == 2)
            await client.stop_warp()
            assert client.address == f"tcp://{address}"


async def test_idle_client_delays_its_reconnection_until_it_has_a_request():
    async with connect_to_script(idle_reconnection_delay_s=3600) as (cluster, client):
        cluster.sessions[0].disconnect()
        await asyncio.sleep(0.2)
        assert len(cluster.sessions) == 1
        await client.stop_warp()
        assert len(cluster.sessions) == 2


@pytest.mark.parametrize("sleep_ms, expected_request_count", [(1000, 2), (700_000, 1)])
async def test_request_is_not_resent_after_a_long_sleep(
    sleep_ms: int, expected_request_count: int
) -> None:
    """Only the server's clock shows the sleep."""
    async with connect_to_script() as (cluster, client):
        def disconnect_once(session: ScriptedSession, request: v1.Request) -> None:
            cluster.handle_request = ScriptedSession.send_reply
            session.disconnect()

        cluster.handle_request = disconnect_once
        cluster.handle_login = lambda session: session.send_frame(
            welcome=cluster.welcome, cluster_time=sleep_ms)
        with contextlib.suppress(RequestError):
            await client.trade(1, 2, v1.Offer())
        await client.stop_warp()
        assert len(cluster.sessions[1].requests) == expected_request_count


async def test_new_epoch_resends_nothing():
    async with connect_to_script() as (cluster, client):
        cluster.welcome.epoch = 2
        cluster.handle_request = lambda session, _: session.disconnect()
        assert await get_error_code(client.remove(1)) == v1.OUTCOME_UNKNOWN
        cluster.handle_request = ScriptedSession.send_reply
        await client.stop_warp()
        assert len(cluster.sessions[1].requests) == 1


async def test_write_waits_for_its_stamp_after_time_stood_still():
    async with connect_to_script() as (cluster, client):
        await client.wait_until(lambda: client.clock.get_stamp() >= 1300)
        outage_time = time.monotonic()
        cluster.sessions[0].disconnect()
        await client.update(1, v1.VesselState())
        assert time.monotonic() - outage_time >= 0.3


async def test_refused_token_is_refreshed_once():
    async def refresh_token():
        return "second"

    async with connect_to_script(refresh_token=refresh_token) as (cluster, client):
        cluster.handle_login = lambda session: session.disconnect(v1.UNAUTHENTICATED)
        cluster.sessions[0].disconnect()
        assert await get_error_code(client.receive_chat()) == v1.UNAUTHENTICATED
        assert [session.login.token for session in cluster.sessions] == ["first", "first", "second"]


async def test_listener_exception_loses_no_message():
    class FailingListener(Listener):
        def on_chat_message(self, message):
            raise ValueError("application error")

    async with connect_to_script(listener=FailingListener()) as (cluster, client):
        cluster.sessions[0].send_frame(
            chat_messages=[v1.ChatMessage(sequence=1), v1.ChatMessage(sequence=2)])
        assert [(await client.receive_chat()).sequence for _ in range(2)] == [1, 2]


@pytest.mark.parametrize("address", ["", "localhost", "http://localhost:1", "tls://localhost"])
def test_malformed_address_is_rejected(address):
    with pytest.raises(ValueError, match="address"):
        Client(address, "token")
