"""One connection of a client."""

import asyncio
import time
from collections.abc import Callable
from typing import Protocol

from google.protobuf.message import DecodeError

from . import messages as v1
from .differences import DifferenceDecoder
from .options import Options
from .protocol import CLIENT_KEEPALIVE_INTERVAL_S, SERVER_KEEPALIVE_INTERVAL_S
from .transport import TRANSPORT_ERRORS, run_transport

# A node owes no answer before a request has arrived whole, which takes a while for a long frame.
LONG_FRAME_BYTES = 32 << 10
MIN_UPLOAD_BYTES_PER_SECOND = 64 << 10


class ConnectionOwner(Protocol):
    def on_frame(self, connection: "NodeConnection", frame: v1.ServerFrame) -> None:
        """Never called after close()."""

    def on_failure(self, connection: "NodeConnection", reason: v1.Error) -> None:
        """Never called after close()."""


class NodeConnection:
    """Sends `login`, parses frames, reports them to the observer and measures silence."""

    def __init__(
        self, address: str, number: int, login: v1.Login, options: Options, owner: ConnectionOwner
    ) -> None:
        self.address = address
        self.login = login
        # While a node owes an answer it sends frames more often, so its silence is noticed sooner.
        self.is_awaiting_answer = True
        # Whether the current frame arrived after most of the silence timeout.
        self.was_frame_late = False
        # From the start of the connection until the Login could be sent.
        self.handshake_s = 0.0
        self._number = number
        self._options = options
        self._owner = owner
        self._decoder = DifferenceDecoder()
        self._is_closed = False
        self._send_time = time.monotonic()
        self._keepalive_interval_s = CLIENT_KEEPALIVE_INTERVAL_S
        self._silence_s = 0.0
        self._overdue_s = 0.0
        self._upload_s = 0.0
        options.observer.on_connection_open(number, address)
        self._task = asyncio.create_task(self._run_transport())

    def send_frame(self, data: bytes) -> None:
        self._options.observer.on_frame_sent(self._number, data)
        self._send_time = time.monotonic()
        if len(data) > LONG_FRAME_BYTES:
            self._upload_s += len(data) / MIN_UPLOAD_BYTES_PER_SECOND
        self._write_frame(data)

    def send_keepalive_if_due(self) -> None:
        if time.monotonic() - self._send_time >= self._keepalive_interval_s:
            self.send_frame(b"")

    def add_silence(self, elapsed_s: float) -> float:
        """Returns for how many seconds a frame has been expected."""
        self._upload_s = max(self._upload_s - elapsed_s, 0.0) if self.is_awaiting_answer else 0.0
        is_answer_due = self.is_awaiting_answer and self._upload_s == 0.0
        if is_answer_due or self._silence_s >= SERVER_KEEPALIVE_INTERVAL_S:
            self._overdue_s += elapsed_s
        self._silence_s += elapsed_s
        return self._overdue_s

    def close(self, reason: v1.Error) -> None:
        self._is_closed = True
        self._task.cancel()
        self._options.observer.on_connection_close(self._number, reason)

    def on_open(self, send_frame: Callable[[bytes], None]) -> None:
        # The handshake of a WebSocket can swallow the cancellation from close().
        if self._is_closed:
            raise ConnectionError("the connection is closed")
        self.handshake_s = time.monotonic() - self._send_time
        self._silence_s = self._overdue_s = 0.0
        self._write_frame: Callable[[bytes], None] = send_frame
        self.send_frame(v1.ClientFrame(login=self.login).SerializeToString())

    def on_progress(self) -> None:
        self.was_frame_late |= self._overdue_s > self._options.silence_timeout_s * 2 / 3
        self._silence_s = self._overdue_s = 0.0

    def on_frame(self, data: bytes) -> None:
        if self._is_closed:
            return
        self.on_progress()
        frame = v1.ServerFrame.FromString(data)
        if frame.HasField("welcome") or frame.HasField("settings"):
            settings = frame.settings if frame.HasField("settings") else frame.welcome.settings
            timeout_s = min(settings.login_timeout_ms, settings.warp_timeout_ms) / 1000
            self._keepalive_interval_s = min(CLIENT_KEEPALIVE_INTERVAL_S, timeout_s / 3)
        if self.login.accepts_differences and frame.HasField("view"):
            self._decoder.decode_update(frame.view)
        self._options.observer.on_frame_received(self._number, frame, data)
        self._owner.on_frame(self, frame)
        self.was_frame_late = False

    async def _run_transport(self) -> None:
        try:
            await run_transport(self.address, self._options.ssl_context, self)
        except TRANSPORT_ERRORS + (DecodeError,) as error:
            if not self._is_closed:
                message = f"the connection to {self.address} failed: {error}"
                self._owner.on_failure(self, v1.Error(code=v1.UNAVAILABLE, message=message))
