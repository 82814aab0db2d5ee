"""Frames over TCP, TLS and WebSocket."""

import asyncio
from collections.abc import Callable
from ssl import SSLContext
from typing import Any, Protocol
from urllib.parse import urlsplit

import websockets
from websockets.exceptions import WebSocketException

from .dialer import open_socket

# As proto/subspace/v1/frame.proto states.
MAX_SERVER_FRAME_BYTES = 16 << 20
TRANSPORT_ERRORS = (OSError, EOFError, WebSocketException)


class TransportHandler(Protocol):
    def on_open(self, send_frame: Callable[[bytes], None]) -> None:
        """The handshake is complete."""

    def on_progress(self) -> None:
        """Part of a frame has arrived."""

    def on_frame(self, data: bytes) -> None:
        """A whole frame has arrived."""


def normalize_address(address: str, default_scheme: str) -> str:
    """Returns `address` as a URL whose scheme is in lower case."""
    parts = urlsplit(address if "://" in address else f"{default_scheme}://{address}")
    url = parts.geturl()
    is_stream = parts.scheme in ("tcp", "tls") and parts.port is not None
    if not parts.hostname or not (is_stream or is_websocket(url)):
        raise ValueError(
            f"address {address!r} is not host:port, tls://host:port, or a ws:// or wss:// URL")
    return f"{parts.scheme}://{parts.netloc}" if is_stream else url


def is_websocket(url: str) -> bool:
    return url.startswith(("ws://", "wss://"))


async def run_transport(url: str, context: SSLContext | None, handler: TransportHandler) -> None:
    """Connects, and delivers frames until it is cancelled or raises one of TRANSPORT_ERRORS."""
    tls = None if url.startswith(("tcp://", "ws://")) else context or True
    await (_run_websocket if is_websocket(url) else _run_stream)(url, tls, handler)


async def _dial_url(url: str, tls: SSLContext | bool | None) -> dict[str, Any]:
    """Returns the arguments of create_connection() for a connected socket."""
    parts = urlsplit(url)
    connection = await open_socket(parts.hostname or "", parts.port or (443 if tls else 80))
    return {"sock": connection, "ssl": tls, "server_hostname": parts.hostname if tls else None}


async def _run_stream(url: str, tls: SSLContext | bool | None, handler: TransportHandler) -> None:
    reader, writer = await asyncio.open_connection(**await _dial_url(url, tls))
    try:
        handler.on_open(lambda data: writer.write(len(data).to_bytes(4, "big") + data))
        while True:
            size = int.from_bytes(await reader.readexactly(4), "big")
            if size > MAX_SERVER_FRAME_BYTES:
                raise ConnectionError(f"frame size {size} exceeds {MAX_SERVER_FRAME_BYTES}")
            data = bytearray()
            while len(data) < size:
                if not (part := await reader.read(size - len(data))):
                    raise EOFError(f"the stream ended after {len(data)} of {size} frame bytes")
                data += part
                handler.on_progress()
            handler.on_frame(bytes(data))
    finally:
        writer.transport.abort()


async def _run_websocket(
    url: str, tls: SSLContext | bool | None, handler: TransportHandler
) -> None:
    socket = await websockets.connect(  # type: ignore[attr-defined]
        url, max_size=MAX_SERVER_FRAME_BYTES, compression=None, ping_interval=None,
        **await _dial_url(url, tls))
    receive_data = socket.data_received

    def receive_data_and_report_progress(data: bytes) -> None:
        handler.on_progress()
        receive_data(data)

    # The library reports only whole messages.
    socket.data_received = receive_data_and_report_progress
    # Bounded by the requests in flight.
    outgoing: asyncio.Queue[bytes] = asyncio.Queue()

    async def send_frames() -> None:
        try:
            while True:
                await socket.send(await outgoing.get())
        except TRANSPORT_ERRORS:
            return  # recv() reports the same failure.

    sender = asyncio.create_task(send_frames())
    try:
        handler.on_open(outgoing.put_nowait)
        while isinstance(data := await socket.recv(), bytes):
            handler.on_frame(data)
        raise ConnectionError("the server sent a text message")
    finally:
        sender.cancel()
        socket.transport.abort()
