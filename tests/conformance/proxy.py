"""A TCP proxy with the faults of a player's link."""

import asyncio
import contextlib
import random
import time

_SEGMENT_BYTES = 1400
_MIN_RETRANSMISSION_TIMEOUT_S = 0.2


class Proxy:
    def __init__(self, target_address):
        self.target_address = target_address
        self.accepts_connections = True
        self.drops_replies = False
        self.round_trip_s = 0.0
        # TCP repairs a lost segment, so loss shows as a stall of it and of all that follows.
        self.loss_fraction = 0.0
        self.bytes_per_second = float("inf")
        self.closed_count = 0
        self.last_replies = b""
        self._random = random.Random(1)
        self._writers = set()

    async def start(self):
        self._server = await asyncio.start_server(self._serve_connection, "127.0.0.1", 0)
        self.port = self._server.sockets[0].getsockname()[1]
        return self

    def reset_connections(self):
        for writer in self._writers:
            writer.transport.abort()

    def close(self):
        self._server.close()
        self.reset_connections()

    async def _serve_connection(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if not self.accepts_connections:
                return
            # The TCP handshake.
            await asyncio.sleep(self.round_trip_s)
            target_reader, target_writer = await asyncio.open_connection(
                *self.target_address.split(":"))
            self._writers |= {writer, target_writer}
            await asyncio.gather(self._forward_bytes(reader, target_writer, is_reply=False),
                                 self._forward_bytes(target_reader, writer, is_reply=True))
            self.closed_count += 1

    async def _forward_bytes(self, reader, writer, is_reply):
        queue = asyncio.Queue()
        delivery = asyncio.create_task(self._deliver_bytes(queue, writer))
        with contextlib.suppress(OSError):
            while data := await reader.read(10 * _SEGMENT_BYTES):
                if is_reply:
                    self.last_replies = self.last_replies[-10_000:] + data
                delay_s = self.round_trip_s / 2
                if self._random.random() < self.loss_fraction * (1 + len(data) // _SEGMENT_BYTES):
                    delay_s += self.round_trip_s + _MIN_RETRANSMISSION_TIMEOUT_S
                if not (is_reply and self.drops_replies):
                    queue.put_nowait((time.monotonic() + delay_s, data))
        queue.put_nowait(None)
        await delivery

    async def _deliver_bytes(self, queue, writer):
        with contextlib.closing(writer):
            while (item := await queue.get()) and not writer.is_closing():
                due_time, data = item
                await asyncio.sleep(max(due_time - time.monotonic(), 0)
                                    + len(data) / self.bytes_per_second)
                writer.write(data)
