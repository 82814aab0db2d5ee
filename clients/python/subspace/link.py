"""Keeps a client logged in at some node: logins, redirects, keepalives and reconnection."""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import Coroutine
from typing import Any, Protocol
from urllib.parse import urlsplit

from . import messages as v1
from .connection import NodeConnection
from .failover import FailoverPolicy
from .options import Options
from .protocol import PROTOCOL_VERSION
from .transport import is_websocket

_TRANSIENT_CODES = (
    v1.UNAVAILABLE, v1.OUTCOME_UNKNOWN, v1.OVERLOADED, v1.SLOW_READER, v1.LOGIN_TIMED_OUT)
# A connection that lasts this long ends a series of failures.
_STABLE_CONNECTION_AGE_S = 5.0
# An older token may have expired while no node was reachable, so it is refreshed again.
_MAX_FRESH_TOKEN_AGE_S = 10.0
_MAX_HANDSHAKE_ALLOWANCE_S = 8.0


class LinkOwner(Protocol):
    def prepare_login_focus(self) -> v1.Focus:
        """The focus for a Login that is about to be sent."""

    def has_unanswered_request(self) -> bool:
        """Whether a reconnection is urgent."""

    def on_frame(self, frame: v1.ServerFrame) -> None:
        """A Welcome starts a new connection; no frame of an earlier one follows it."""

    def on_frames_interrupted(self) -> None:
        """The active connection has ended, even if a move is about to replace it."""

    def on_connection_lost(self, reason: v1.Error) -> None:
        """The link is reconnecting."""

    def close(self, reason: v1.Error) -> None:
        """The link has given up."""


class ClusterLink:
    def __init__(self, urls: list[str], token: str, options: Options, owner: LinkOwner) -> None:
        # `active` has its Welcome and `_candidate` is waiting for one. Both exist during a move.
        self.active: NodeConnection | None = None
        self._candidate: NodeConnection | None = None
        self.last_error = v1.Error(code=v1.UNAVAILABLE, message="no node has sent a Welcome")
        self._token = token
        # No Welcome has followed the last refresh, so a refusal of the fresh token is final.
        self._is_token_unproven = False
        self._token_refresh_time = -math.inf
        self._is_closed = False
        # The owner has had a Welcome, and no on_connection_lost() or close() since.
        self._is_reported_connected = False
        self._options = options
        self._owner = owner
        self._policy = FailoverPolicy(urls)
        self._client_id = secrets.randbits(64) | 1
        self._login_id = 0
        self._routing_hint = b""
        self._connection_count = 0
        self._welcome_time: float | None = None
        # Of the last connection that was welcomed.
        self._handshake_s = 0.0
        self._recovery: asyncio.Task[None] | None = None
        self._request_waiting = asyncio.Event()

    def start(self) -> None:
        address = self._policy.choose_address()
        self._start_login(address, declines_redirect=not self._follows_redirects(address))

    def close(self) -> None:
        self._is_closed = True
        for connection in (self.active, self._candidate):
            if connection:
                connection.close(v1.Error())
        self.active = self._candidate = None
        self._is_reported_connected = False
        if self._recovery:
            self._recovery.cancel()

    def end_idle_delay(self) -> None:
        """Call when a request is waiting for a connection."""
        self._request_waiting.set()

    def check_liveness(self, elapsed_s: float) -> None:
        timeout_s = self._options.silence_timeout_s * self._policy.get_timeout_factor()
        if self._welcome_time is None:
            # The first login interrupts no play, and may be one of thousands that arrive together.
            timeout_s *= 2
        elif self.active and time.monotonic() - self._welcome_time >= _STABLE_CONNECTION_AGE_S:
            self._policy.forget_failures()
        # asyncio reports no progress within a handshake, which takes up to four round trips.
        handshake_allowance_s = min(1.5 * self._handshake_s, _MAX_HANDSHAKE_ALLOWANCE_S)
        for connection in (self._candidate, self.active):
            limit_s = timeout_s + (handshake_allowance_s if connection is self._candidate else 0)
            if connection and connection.add_silence(elapsed_s) >= limit_s:
                self._policy.record_timeout()
                message = f"a frame from {connection.address} is overdue by {limit_s:.1f} s"
                self.on_failure(connection, v1.Error(code=v1.UNAVAILABLE, message=message))
        if self.active:
            self.active.send_keepalive_if_due()

    def on_frame(self, connection: NodeConnection, frame: v1.ServerFrame) -> None:
        if connection.was_frame_late:
            self._policy.record_late_frame()
        if connection is self._candidate and frame.HasField("welcome"):
            self._accept_welcome(connection, frame.welcome)
        if frame.routing_hint:
            self._routing_hint = frame.routing_hint
        if frame.addresses or frame.standby_address or frame.HasField("welcome"):
            self._record_addresses(connection, frame)
        if connection is self.active:
            self._owner.on_frame(frame)
            if self.active is None:
                return
        if frame.HasField("disconnect"):
            self.on_failure(connection, frame.disconnect)
        elif frame.redirect_address and self._follows_redirects(connection.address):
            is_hint = connection is self.active
            if self._candidate is None if is_hint else not connection.login.declines_redirect:
                # Requests keep using the active connection until the new one is welcomed.
                self._start_login(_make_url(connection, frame.redirect_address))

    def on_failure(self, connection: NodeConnection, reason: v1.Error) -> None:
        was_active = connection is self.active
        connection.close(reason)
        if was_active:
            self.active = None
            self._owner.on_frames_interrupted()
        else:
            self._candidate = None
        # During a move the other connection decides: the new login itself ends the old connection.
        is_moving = self._has_connection()
        if not is_moving:
            self._policy.record_failure(connection.address)
            self.last_error = reason
        is_token_fresh = time.monotonic() - self._token_refresh_time < _MAX_FRESH_TOKEN_AGE_S
        if reason.code == v1.UNAUTHENTICATED and not (self._is_token_unproven and is_token_fresh):
            self._is_token_unproven = not is_moving
            move_address = None if was_active or is_token_fresh else connection.address
            self._start_recovery(self._refresh_token(reason, move_address))
        elif is_moving:
            return
        elif reason.code in _TRANSIENT_CODES:
            welcome_time = self._welcome_time if was_active else None
            age_s = 0.0 if welcome_time is None else time.monotonic() - welcome_time
            self._start_recovery(
                self._reconnect_after(self._policy.choose_backoff_s(reason, age_s), was_active))
        else:
            self._owner.close(reason)
        if self._is_reported_connected and not is_moving:
            self._is_reported_connected = False
            self._owner.on_connection_lost(reason)

    def _has_connection(self) -> bool:
        return self.active is not None or self._candidate is not None

    def _follows_redirects(self, address: str) -> bool:
        return self._options.follows_redirects and not is_websocket(address)

    def _start_login(self, address: str, declines_redirect: bool = True) -> None:
        login = v1.Login(
            protocol_version=PROTOCOL_VERSION, token=self._token, client_id=self._client_id,
            focus=self._owner.prepare_login_focus(), declines_redirect=declines_redirect,
            routing_hint=self._routing_hint,
            previous_login_id=self._login_id, accepts_differences=self._options.accepts_differences,
            accepts_degraded_views=self._options.accepts_degraded_views)
        if self._candidate:
            self._candidate.close(v1.Error())
        self._connection_count += 1
        self._candidate = NodeConnection(
            address, self._connection_count, login, self._options, self)

    def _accept_welcome(self, connection: NodeConnection, welcome: v1.Welcome) -> None:
        if self.active:
            self.active.close(v1.Error())
        self.active, self._candidate = connection, None
        self._welcome_time = time.monotonic()
        self._handshake_s = connection.handshake_s
        self._login_id = welcome.login_id
        self._is_reported_connected = True
        self._is_token_unproven = False

    def _record_addresses(self, connection: NodeConnection, frame: v1.ServerFrame) -> None:
        if not self._options.uses_advertised_addresses or is_websocket(connection.address):
            return
        if frame.addresses:
            self._policy.record_addresses(
                [_make_url(connection, address) for address in frame.addresses])
        if frame.standby_address:
            self._policy.standby_address = _make_url(connection, frame.standby_address)
        elif frame.HasField("welcome"):
            self._policy.standby_address = ""

    def _start_recovery(self, recovery: Coroutine[Any, Any, None]) -> None:
        if self._recovery:
            self._recovery.cancel()
        self._recovery = asyncio.create_task(recovery)

    async def _reconnect_after(self, delay_s: float, was_active: bool) -> None:
        await asyncio.sleep(delay_s)
        if was_active and not self._owner.has_unanswered_request():
            idle_s = self._policy.choose_idle_delay_s(self._options.idle_reconnection_delay_s)
            self._request_waiting.clear()
            # Unlike wait_for(), timeout() never swallows a cancellation.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(idle_s):
                    await self._request_waiting.wait()
        if self.last_error.retry_after_ms:
            self.start()
        else:
            self._start_login(self._policy.choose_address())

    async def _refresh_token(self, refusal: v1.Error, move_address: str | None) -> None:
        token = ""
        try:
            if self._options.refresh_token:
                token = await self._options.refresh_token()
        except Exception as error:
            refusal.message += f"; refresh_token raised {error!r}"
        self._token = token or self._token
        self._token_refresh_time = time.monotonic()
        if token and move_address and self.active and not self._candidate:
            self._start_login(move_address)
        # The application's coroutine may have swallowed the cancellation from close().
        if self._is_closed or self._has_connection():
            return
        if token:
            self._start_login(self._policy.choose_address())
        else:
            self._owner.close(refusal)


def _make_url(connection: NodeConnection, host_and_port: str) -> str:
    """A node that `connection` names is reached with the same security as `connection`."""
    return f"{urlsplit(connection.address).scheme}://{host_and_port}"
