"""One login: turns the core's events into the outcomes of requests and calls of the listener."""

import asyncio
import copy
import logging
from collections import deque
from collections.abc import Callable, Sequence

from google.protobuf.message import Message

from . import messages as v1
from .clock import PlayerClock
from .core import core_pb2
from .errors import RequestError
from .link import CoreLink
from .native import get_time_ms
from .options import Listener, Options
from .requests import make_request
from .view import ViewMirror

# A predicate may depend on the time, or on the application's own state.
_PREDICATE_INTERVAL_S = 0.05
# Beyond this many messages that receive_chat() has not taken, the oldest are dropped.
_MAX_RETAINED_MESSAGES = 100_000


class Session:
    def __init__(self, urls: list[str], token: str, options: Options) -> None:
        self.link = CoreLink(urls, token, options, self._accept_events)
        self.welcome = v1.Welcome()
        self.clock = PlayerClock(self.link)
        self.view = ViewMirror(self.link, lambda: self.welcome.settings.bodies_toml)
        self.chat_messages: deque[v1.ChatMessage] = deque(maxlen=_MAX_RETAINED_MESSAGES)
        self._options = options
        self._listener = options.listener
        self._outcomes_by_tag: dict[int, asyncio.Future[v1.Reply]] = {}
        self._last_tag = 0
        self._refresh_tasks: set[asyncio.Task[None]] = set()
        self._refresh_failure = ""
        self._closed_error: v1.Error | None = None
        self._changed = asyncio.Event()

    def close(self) -> None:
        self.link.core.call_function("close")
        self.link.poll()

    def send(self, message: Message) -> asyncio.Future[v1.Reply]:
        data = make_request(message).SerializeToString()
        self.link.schedule_poll()
        self._last_tag = (self._last_tag + 1) % (1 << 32)
        outcome = self._outcomes_by_tag[self._last_tag] = asyncio.Future()
        self.link.core.call_function("send", self._last_tag, data, len(data), get_time_ms())
        return outcome

    async def wait_until(self, predicate: Callable[[], object]) -> None:
        """Raises RequestError if the client closes first."""
        self.link.schedule_poll()
        while not predicate():
            if self._closed_error:
                raise RequestError(self._closed_error)
            self._changed.clear()
            timer = asyncio.get_running_loop().call_later(_PREDICATE_INTERVAL_S, self._changed.set)
            try:
                await self._changed.wait()
            finally:
                timer.cancel()

    def _accept_events(self, events: Sequence[core_pb2.Event]) -> None:
        # All state is brought up to date before the first callback can read it.
        kinds = [event.WhichOneof("kind") for event in events]
        for kind, event in zip(kinds, events):
            self._update_state(kind, event)
        for kind, event in zip(kinds, events):
            self._dispatch_event(kind, event)
        self._changed.set()

    def _update_state(self, kind: str, event: core_pb2.Event) -> None:
        if kind == "view_update" and event.view_update.is_landing:
            self.view.landing_count += 1
            self.view.focus = event.view_update.focus
        elif kind == "welcome":
            self.welcome = event.welcome
        elif kind == "settings_change":
            self.welcome.settings.CopyFrom(event.settings_change)
        elif kind == "clock_change":
            self.clock.definition = event.clock_change
        elif kind == "close":
            self._closed_error = (self._add_refresh_failure(event.close) if event.close.code else
                                  v1.Error(code=v1.UNAVAILABLE, message="the client is closed"))
            for task in self._refresh_tasks:
                task.cancel()

    def _dispatch_event(self, kind: str, event: core_pb2.Event) -> None:
        listener = self._listener
        if kind == "reply":
            self._finish_request(event)
        elif kind == "traffic":
            self._report_traffic(event.traffic)
        elif kind == "token_request":
            self._start_token_refresh()
        elif kind == "epoch_change":
            _notify_application(listener.on_epoch_change)
        elif kind == "channel_error":
            failure = event.channel_error
            _notify_application(listener.on_channel_error, failure.channel, failure.error)
        else:
            if kind == "chat_message":
                # A reference into the event would keep all events of its frame in memory.
                self.chat_messages.append(copy.deepcopy(event.chat_message))
            elif kind == "close":
                # If a listener has closed the client, the rest of its frame is still to come.
                self._listener = Listener()
            _notify_application(getattr(listener, "on_" + kind), getattr(event, kind))

    def _finish_request(self, event: core_pb2.Event) -> None:
        reply = event.reply
        outcome = self._outcomes_by_tag.pop(reply.request_id)
        reply.request_id = event.request_id
        if outcome.cancelled():
            return
        if reply.HasField("error"):
            outcome.set_exception(RequestError(self._add_refresh_failure(reply.error)))
        else:
            outcome.set_result(reply)

    def _report_traffic(self, traffic: core_pb2.Traffic) -> None:
        observer, number = self._options.observer, traffic.connection_id
        if traffic.is_sent:
            _notify_application(observer.on_frame_sent, number, traffic.data)
        elif traffic.HasField("received_frame"):
            _notify_application(
                observer.on_frame_received, number, traffic.received_frame, traffic.data)
        elif traffic.HasField("close"):
            _notify_application(observer.on_connection_close, number, traffic.close)
        else:
            _notify_application(observer.on_connection_open, number, traffic.open_url)

    def _start_token_refresh(self) -> None:
        if self._closed_error is None:
            task = asyncio.create_task(self._refresh_token())
            self._refresh_tasks.add(task)
            task.add_done_callback(self._refresh_tasks.discard)

    async def _refresh_token(self) -> None:
        assert self._options.refresh_token is not None
        token, self._refresh_failure = b"", ""
        try:
            token = (await self._options.refresh_token() or "").encode()
        except (Exception, asyncio.CancelledError) as error:
            # The callback may have awaited another task that was cancelled.
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            self._refresh_failure = f"; refresh_token raised {error!r}"
        self.link.core.call_function("provide_token", token, len(token), get_time_ms())
        self.link.schedule_poll()

    def _add_refresh_failure(self, error: v1.Error) -> v1.Error:
        if error.code == v1.UNAUTHENTICATED:
            error.message += self._refresh_failure
        return error


def _notify_application(method: Callable[..., None], *arguments: object) -> None:
    """An exception in the application must not lose the other events of a frame."""
    try:
        method(*arguments)
    except (Exception, asyncio.CancelledError):
        logging.getLogger("subspace").exception("%r raised an exception", method)
