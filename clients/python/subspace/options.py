"""What an application passes to a client."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from ssl import SSLContext

from . import messages as v1


class Listener:
    """Receives a client's events, in the order of the fields of ServerFrame."""

    def on_welcome(self, welcome: v1.Welcome) -> None:
        """Once per connection. Unless is_resumed is set, the player pilots no vessel."""

    def on_epoch_change(self) -> None:
        """The universe was restored from a backup: discard all that is known about it."""

    def on_settings_change(self, settings: v1.Settings) -> None:
        """An operator has changed the settings during this connection."""

    def on_clock_change(self, clock: v1.Clock) -> None:
        """With each Welcome, and after a warp or a sync."""

    def on_view_update(self, update: v1.ViewUpdate) -> None:
        """Client.view already reflects `update`. See also Options.reports_plain_updates."""

    def on_tracked_version(self, version: v1.VesselVersion) -> None:
        """Client.view already reflects `version`."""

    def on_chat_message(self, message: v1.ChatMessage) -> None:
        """Each message of a joined channel once and in order, across reconnections too."""

    def on_chat_redaction(self, message: v1.ChatMessage) -> None:
        """The operator removed the text of `message`."""

    def on_channel_error(self, channel: v1.Channel, error: v1.Error) -> None:
        """A reconnection skipped expired messages (NOT_FOUND), or could not rejoin `channel`."""

    def on_tracking_error(self, error: v1.Error) -> None:
        """A reconnection could not restore the tracking, so no vessel is tracked any more."""

    def on_connection_lost(self, reason: v1.Error) -> None:
        """The client is reconnecting by itself."""

    def on_close(self, reason: v1.Error) -> None:
        """The last call. The code is ERROR_CODE_UNSPECIFIED after a logout or close()."""


class Observer:
    """Sees a client's traffic, retries included. Connections are numbered from 1."""

    def on_connection_open(self, number: int, address: str) -> None:
        """Two connections overlap while the client moves to another node."""

    def on_frame_sent(self, number: int, data: bytes) -> None:
        """`data` is an encoded ClientFrame."""

    def on_frame_received(self, number: int, frame: v1.ServerFrame, data: bytes) -> None:
        """Before the listener learns of `frame`, which is `data` with its differences decoded."""

    def on_connection_close(self, number: int, reason: v1.Error) -> None:
        """The code is ERROR_CODE_UNSPECIFIED if nothing failed."""


@dataclass(frozen=True, kw_only=True)
class Options:
    # Awaited when the server refuses the token. Without it a refused token closes the client.
    refresh_token: Callable[[], Awaitable[str]] | None = None
    # For tls:// and wss:// addresses, where None trusts the system's certificate authorities. If it
    # is set, an address without a scheme means tls:// too.
    ssl_context: SSLContext | None = None
    focus: v1.Focus = field(default_factory=v1.Focus)
    listener: Listener = field(default_factory=Listener)
    observer: Observer = field(default_factory=Observer)
    # If false, Listener.on_view_update gets only the versions that have attributes: new vessels and
    # events. That halves the cost of a frame for a listener that overrides the method.
    reports_plain_updates: bool = True
    # Receives updates as differences, in about a sixth of the bytes. The listener and the observer
    # get whole versions either way.
    accepts_differences: bool = True
    # The application understands ViewUpdate.degradation. Otherwise a degraded view is incomplete.
    accepts_degraded_views: bool = False
    # Attaches a flight plan to each coasting state that has none and will enter a sphere of
    # influence. An empty flight_plan exempts one state.
    plans_flights: bool = True
    # With both false the client connects only to its given addresses, as it must behind a load
    # balancer. A WebSocket client always does, because nodes advertise only their TCP addresses,
    # and so does a client whose addresses differ in their scheme.
    follows_redirects: bool = True
    uses_advertised_addresses: bool = True
    # How long a request is retried. At most half of Settings.request_retention_ms is used.
    # A download or a request over 64 KiB may take that half while its connection lasts,
    # because the link may be slow.
    request_timeout_s: float = 30.0
    # A node that owes an answer and sends nothing for this long is abandoned.
    silence_timeout_s: float = 0.8
    # After losing its connection, a client that has no request waits for a third to all of this
    # time, so that the pilots among a failed node's players get their handshakes first.
    idle_reconnection_delay_s: float = 0.6
    # With this many unanswered requests, another is refused with LIMIT_EXCEEDED.
    max_queued_requests: int = 65_536
