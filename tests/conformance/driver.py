"""The suite's end of the control channel, which docs/conformance.md defines."""

import asyncio
import collections
import contextlib
import itertools
from typing import NamedTuple

import websockets

from subspace import Location, RequestError, messages as v1
from subspace.requests import make_request

# Far above what any step takes, so that a busy machine fails no case.
TIMEOUT_S = 90
_EVENT_TYPES = {"welcome": v1.Welcome, "settings_change": v1.Settings, "close": v1.Error,
                "tracked_version": v1.VesselVersion, "chat_message": v1.ChatMessage}


class State(NamedTuple):
    url: str
    time: int
    is_warping: int
    view_status: int
    located_count: int


def encode_hex(data):
    return "x" + data.hex()


def parse_location(body_id, is_crashed, *values):
    values = tuple(map(float, values))
    return Location(int(body_id), values[:3], values[3:], is_crashed == "1")


async def wait_until(predicate):
    async with asyncio.timeout(TIMEOUT_S):
        while not await predicate():
            await asyncio.sleep(0.05)


class Driver:
    """One SDK in a process of its own, with one client at a time."""

    def __init__(self, sdk):
        self.sdk = sdk
        self.pid = None
        self.events = collections.defaultdict(asyncio.Queue)
        self._send_line = asyncio.Future()
        self._answers = {}
        self._tags = itertools.count(1)

    @contextlib.asynccontextmanager
    async def run_process(self):
        if self.sdk.controls_by_websocket:
            server = await websockets.serve(self._serve_websocket, "127.0.0.1", 0, max_size=None,
                                            compression=None, ping_interval=None)
        else:
            server = await asyncio.start_server(self._serve_stream, "127.0.0.1", 0, limit=32 << 20)
        with contextlib.closing(server), contextlib.ExitStack() as stack:
            process = self.sdk.launch(server.sockets[0].getsockname()[1])
            self.pid = await asyncio.to_thread(stack.enter_context, process)
            # The first start of wine takes a while.
            await asyncio.wait_for(self._send_line, 3 * TIMEOUT_S)
            yield self

    async def _serve_stream(self, reader, writer):
        async def send_line(line):
            writer.write(line.encode())
        self._send_line.set_result(send_line)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            async for line in reader:
                self._accept_line(*line.decode().split())

    async def _serve_websocket(self, connection):
        self._send_line.set_result(connection.send)
        with contextlib.suppress(websockets.ConnectionClosed):
            async for line in connection:
                self._accept_line(*line.split())

    def _accept_line(self, tag, *words):
        if tag == "event":
            message_type = _EVENT_TYPES.get(words[0], v1.Logout)
            self.events[words[0]].put_nowait(message_type.FromString(bytes.fromhex(words[1][1:])))
            return
        command, answer = self._answers.pop(tag)
        if command == "connect":
            self.events.clear()
        if not answer.done():
            answer.set_result(words)

    async def run_command(self, command, *words):
        tag, answer = str(next(self._tags)), asyncio.Future()
        self._answers[tag] = command, answer
        await self._send_line.result()(" ".join(map(str, (tag, command, *words))) + "\n")
        return await asyncio.wait_for(answer, TIMEOUT_S)

    async def start_login(self, urls, token, authority=b"", uses_only_given_urls=True):
        await self.run_command("connect", encode_hex(token.encode()), int(uses_only_given_urls),
                               encode_hex(authority), *urls)

    async def receive_event(self, name):
        return await asyncio.wait_for(self.events[name].get(), TIMEOUT_S)

    async def answer_token_request(self, token):
        await self.receive_event("token_request")
        await self.run_command("token", encode_hex(token.encode()))

    async def send(self, message):
        data = make_request(message).SerializeToString()
        (word,) = await self.run_command("send", encode_hex(data))
        reply = v1.Reply.FromString(bytes.fromhex(word[1:]))
        if reply.HasField("error"):
            raise RequestError(reply.error)
        return reply

    async def get_stamp(self):
        return int((await self.run_command("stamp"))[0])

    async def get_state(self):
        url, *numbers = await self.run_command("state")
        return State(url, *map(int, numbers))

    async def get_view(self, time):
        """The version and the location of each vessel, by id."""
        view = {}
        for word in await self.run_command("view", time):
            encoded, sequence, payload, *location = word.split(",")
            version = v1.VesselVersion.FromString(bytes.fromhex(encoded[1:]))
            assert int(sequence) == version.sequence
            assert bytes.fromhex(payload[1:]) == version.state.payload
            view[version.vessel_id] = version, parse_location(*location)
        return view

    async def plan_capture(self, state, stamp):
        version = v1.VesselVersion(state=state, stamp=stamp)
        [plan] = await self.run_command("plan", encode_hex(version.SerializeToString()))
        return v1.FlightPlan.FromString(bytes.fromhex(plan[1:]))

    async def locate_motion(self, motion, epoch, time):
        version = v1.VesselVersion(stamp=epoch, state=v1.VesselState(motion=motion))
        (word,) = await self.run_command("locate", encode_hex(version.SerializeToString()), time)
        return parse_location(*word.split(","))
