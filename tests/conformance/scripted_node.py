"""A node whose frames a test supplies."""

import asyncio
import contextlib

import websockets

from driver import TIMEOUT_S
from subspace import messages as v1


class ScriptedNode:
    def __init__(self):
        self._frames = asyncio.Queue()

    @contextlib.asynccontextmanager
    async def run_server(self, uses_websocket):
        """Yields the URL."""
        if uses_websocket:
            server = await websockets.serve(self._serve_websocket, "127.0.0.1", 0, compression=None)
        else:
            server = await asyncio.start_server(self._serve_stream, "127.0.0.1", 0)
        scheme = "ws" if uses_websocket else "tcp"
        with contextlib.closing(server):
            yield f"{scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    @contextlib.asynccontextmanager
    async def accept_login(self, driver):
        """Connects the driver's client, and closes it at the end."""
        async with self.run_server(driver.sdk.uses_websocket) as url:
            await driver.start_login([url], "token")
            assert (await self.receive_frame()).HasField("login")
            try:
                yield
            finally:
                await driver.run_command("close")

    async def receive_frame(self):
        """Skips keepalives."""
        while not (data := await asyncio.wait_for(self._frames.get(), TIMEOUT_S)):
            pass
        return v1.ClientFrame.FromString(data)

    async def send_frame(self, frame):
        await self._send_bytes(frame.SerializeToString())

    async def _serve_stream(self, reader, writer):
        async def send_bytes(data):
            writer.write(len(data).to_bytes(4, "big") + data)
        self._send_bytes = send_bytes
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, EOFError):
            while True:
                size = int.from_bytes(await reader.readexactly(4), "big")
                self._frames.put_nowait(await reader.readexactly(size))

    async def _serve_websocket(self, connection):
        self._send_bytes = connection.send
        with contextlib.suppress(websockets.ConnectionClosed):
            async for data in connection:
                self._frames.put_nowait(data)
