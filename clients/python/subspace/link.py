"""Runs the core on asyncio: supplies its connections and its timer, and polls it."""

import asyncio
import functools
import secrets
from collections.abc import Callable, Sequence
from ssl import SSLContext

from .core import core_pb2
from .native import Core, get_time_ms
from .options import Listener, Observer, Options
from .transport import TRANSPORT_ERRORS, run_transport

_MAX_UINT32 = (1 << 32) - 1


class CoreLink:
    def __init__(
        self, urls: list[str], token: str, options: Options,
        on_events: Callable[[Sequence[core_pb2.Event]], None]
    ) -> None:
        self._urls, self._token, self._options, self._on_events = urls, token, options, on_events
        # The core's random seed, from which it derives Login.client_id.
        self._client_id = secrets.randbits(64) | 1
        self._connections: dict[int, _Connection] = {}
        self._is_poll_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline_ms = 0.0

    @functools.cached_property
    def core(self) -> Core:
        """It starts to log in at the first poll()."""
        options = self._options
        return Core(core_pb2.Options(
            urls=self._urls, token=self._token, random_seed=self._client_id, focus=options.focus,
            can_refresh_token=options.refresh_token is not None,
            accepts_differences=options.accepts_differences,
            accepts_degraded_views=options.accepts_degraded_views,
            plans_flights=options.plans_flights,
            ignores_redirects=not options.follows_redirects,
            ignores_advertised_addresses=not options.uses_advertised_addresses,
            request_timeout_ms=max(1, _clamp_to_uint32(options.request_timeout_s * 1000)),
            silence_timeout_ms=_clamp_to_uint32(options.silence_timeout_s * 1000),
            idle_reconnection_delay_ms=_clamp_to_uint32(options.idle_reconnection_delay_s * 1000),
            max_queued_requests=_clamp_to_uint32(options.max_queued_requests),
            host_delimits_frames=True,
            reports_all_versions=options.reports_plain_updates and (
                getattr(options.listener.on_view_update, "__func__", None)
                is not Listener.on_view_update),
            reports_traffic=type(options.observer) is not Observer or bool(vars(options.observer))))

    def schedule_poll(self) -> None:
        """The requests of one loop iteration then share a frame."""
        if not self._is_poll_scheduled:
            asyncio.get_running_loop().call_soon(self.poll)
            self._is_poll_scheduled = True

    def poll(self) -> None:
        self._is_poll_scheduled = False
        output = core_pb2.Output.FromString(self.core.read_result("poll", get_time_ms()))
        self._set_timer(output.next_poll_ms)
        for command in output.commands:
            self._run_command(command)
        self._on_events(output.events)

    def _run_command(self, command: core_pb2.Command) -> None:
        connection_id = command.connection_id
        if command.HasField("write"):
            self._connections[connection_id].send_frame(command.write)
        elif command.close:
            self._connections.pop(connection_id).close()
        else:
            self._connections[connection_id] = _Connection(
                self, connection_id, command.open_url, self._options.ssl_context)

    def _set_timer(self, deadline_ms: float) -> None:
        """A `deadline_ms` of zero cancels the timer."""
        if deadline_ms == self._timer_deadline_ms:
            return
        self._timer_deadline_ms = deadline_ms
        if self._timer:
            self._timer.cancel()
        if deadline_ms:
            self._timer = asyncio.get_running_loop().call_later(
                (deadline_ms - get_time_ms()) / 1000, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer_deadline_ms = 0.0
        self.poll()


class _Connection:
    """Passes the reports of one transport to the core."""

    def __init__(
        self, link: CoreLink, connection_id: int, url: str, ssl_context: SSLContext | None
    ) -> None:
        self._link, self._id = link, connection_id
        self._is_closed = False
        self._task = asyncio.create_task(self._run_transport(url, ssl_context))

    def close(self) -> None:
        self._is_closed = True
        self._task.cancel()

    def on_open(self, send_frame: Callable[[bytes], None]) -> None:
        # The handshake of a WebSocket can swallow the cancellation from close().
        if self._is_closed:
            raise ConnectionError("the connection is closed")
        self.send_frame: Callable[[bytes], None] = send_frame
        self._link.core.call_function("report_open", self._id)
        self._link.poll()

    def on_progress(self) -> None:
        self._link.core.call_function("report_progress", self._id)

    def on_frame(self, data: bytes) -> None:
        # A poll after each frame keeps the view from being ahead of the listener.
        self._link.core.call_function("receive", self._id, data, len(data), get_time_ms())
        self._link.poll()

    async def _run_transport(self, url: str, ssl_context: SSLContext | None) -> None:
        try:
            await run_transport(url, ssl_context, self)
        except TRANSPORT_ERRORS as error:
            reason = str(error).encode(errors="replace")
            self._link.core.call_function(
                "report_close", self._id, reason, len(reason), get_time_ms())
            self._link.poll()


def _clamp_to_uint32(value: float) -> int:
    return round(min(max(value, 0), _MAX_UINT32))
