"""One login: joins the link, the request queue, the clock and the view."""

import asyncio
import itertools
import logging
import time
from collections import deque
from collections.abc import Callable

from google.protobuf.message import Message

from . import messages as v1
from .clock import PlayerClock
from .errors import RequestError
from .flight_plan import attach_flight_plans
from .link import ClusterLink
from .options import Listener, Options
from .protocol import MAX_CLIENT_FRAME_BYTES
from .removal_detector import RemovalDetector
from .requests import QueuedRequest, RequestQueue, encode_request_field, make_request, pack_frames
from .subscriptions import Subscriptions
from .view import ViewMirror

_TICK_S = 0.05
# Beyond this many messages that receive_chat() has not taken, the oldest are dropped.
_MAX_RETAINED_MESSAGES = 100_000
_REPLACED_ERROR = v1.Error(code=v1.UNAVAILABLE, message="a later request has replaced this one")


class Session:
    def __init__(self, urls: list[str], token: str, options: Options) -> None:
        self.link = ClusterLink(urls, token, options, self)
        self.welcome = v1.Welcome()
        self.clock = PlayerClock()
        self.view = ViewMirror()
        self.chat_messages: deque[v1.ChatMessage] = deque(maxlen=_MAX_RETAINED_MESSAGES)
        # What a request fails with once the session is closed.
        self.closed_error: v1.Error | None = None
        # Set after each frame and each tick.
        self.changed = asyncio.Event()
        self._options = options
        self._listener = options.listener
        self._requests = RequestQueue()
        self._subscriptions = Subscriptions(options.focus)
        self._removal_detector = RemovalDetector()
        self._request_ids = itertools.count(1)
        self._last_update_number = 0
        self._is_flush_scheduled = False
        self._ticker: asyncio.Task[None] | None = None

    def start(self) -> None:
        if self._ticker is None and self.closed_error is None:
            self._ticker = asyncio.create_task(self._run_ticks())
            self.link.start()

    def close(self, reason: v1.Error) -> None:
        if self.closed_error:
            return
        self.closed_error = (
            reason if reason.code else v1.Error(code=v1.UNAVAILABLE, message="client is closed"))
        self.link.close()
        if self._ticker:
            self._ticker.cancel()
        self.clock.freeze()
        self.view.mark_incomplete()
        self._fail_all_requests(self.closed_error)
        listener, self._listener = self._listener, Listener()
        _notify_listener(listener.on_close, reason)
        self.changed.set()

    def send(self, message: Message) -> asyncio.Future[v1.Reply]:
        self.start()
        request = make_request(message)
        request.request_id = next(self._request_ids)
        if request.HasField("update"):
            request.update.update_number = self._last_update_number + 1
        if self._options.plans_flights and self.welcome.protocol_version:
            attach_flight_plans(self.welcome.settings, request)
        queued = QueuedRequest(
            request, encode_request_field(request), time.monotonic(), asyncio.Future())
        if refusal := self._check_request(queued):
            queued.outcome.set_exception(RequestError(refusal))
            return queued.outcome
        self._last_update_number += request.HasField("update")
        self._subscriptions.record_request(request)
        self._requests.add_request(queued)
        self._schedule_flush()
        return queued.outcome

    def prepare_login_focus(self) -> v1.Focus:
        return self._subscriptions.prepare_login_focus()

    def has_unanswered_request(self) -> bool:
        return bool(self._requests.unanswered)

    def on_frame(self, frame: v1.ServerFrame) -> None:
        self.clock.apply_frame(frame)
        self.view.apply_frame(frame)
        if frame.HasField("welcome"):
            self._accept_welcome(frame.welcome)
        # The retry of a Sync may land on a focus that a later request has replaced.
        if frame.view.is_landing and not any(
                queued.request.HasField("sync") and queued.attempt_count > 1
                for queued in self._requests.unanswered.values()):
            self._subscriptions.record_landing(frame.view.focus)
        if frame.HasField("settings"):
            self.welcome.settings.CopyFrom(frame.settings)
            _notify_listener(self._listener.on_settings_change, frame.settings)
        if frame.HasField("clock"):
            _notify_listener(self._listener.on_clock_change, frame.clock)
        if frame.HasField("view"):
            _notify_listener(self._listener.on_view_update, frame.view)
        for version in frame.tracked_versions:
            self._removal_detector.record_version(version)
            _notify_listener(self._listener.on_tracked_version, version)
        for reply in frame.replies:
            self._accept_reply(reply)
        for message in frame.chat_messages:
            self._subscriptions.record_message(message)
            self.chat_messages.append(message)
            _notify_listener(self._listener.on_chat_message, message)
        for message in frame.chat_redactions:
            _notify_listener(self._listener.on_chat_redaction, message)
        if frame.cluster_time:
            self._expire_requests_by_cluster_time(frame.cluster_time)
        self._schedule_flush()
        self.changed.set()

    def on_frames_interrupted(self) -> None:
        self.view.mark_incomplete()

    def on_connection_lost(self, reason: v1.Error) -> None:
        self.clock.freeze()
        _notify_listener(self._listener.on_connection_lost, reason)
        self.changed.set()

    def _check_request(self, queued: QueuedRequest) -> v1.Error | None:
        count, limit = len(self._requests.unanswered) + 1, self._options.max_queued_requests
        if count > limit:
            message = f"unanswered request count {count} exceeds max_queued_requests {limit}"
        elif (size := len(queued.field)) > MAX_CLIENT_FRAME_BYTES:
            message = f"request size {size} exceeds the frame size limit {MAX_CLIENT_FRAME_BYTES}"
        else:
            return self.closed_error
        return v1.Error(code=v1.LIMIT_EXCEEDED, message=message)

    def _accept_welcome(self, welcome: v1.Welcome) -> None:
        previous, self.welcome = self.welcome, welcome
        self._requests.rewind()
        self._subscriptions.start_restoration()
        self._removal_detector.start_connection()
        if previous.protocol_version and previous.epoch != welcome.epoch:
            self.clock.forget_stamps()
            self._removal_detector = RemovalDetector()
            self._subscriptions.forget_chat_positions()
            message = f"the universe was restored, and is in epoch {welcome.epoch}"
            self._fail_all_requests(v1.Error(code=v1.UNAVAILABLE, message=message))
            _notify_listener(self._listener.on_epoch_change)
        for queued in list(self._requests.unanswered.values()):
            if self._subscriptions.is_overridden(queued.request):
                self._fail_request(queued, _REPLACED_ERROR)
        _notify_listener(self._listener.on_welcome, welcome)

    def _accept_reply(self, reply: v1.Reply) -> None:
        queued = self._requests.in_flight.get(reply.request_id)
        if queued is None:
            if failure := self._subscriptions.accept_restoration_reply(reply):
                self._report_restoration_error(*failure)
            elif removal := self._removal_detector.accept_reply(reply):
                self.view.apply_frame(v1.ServerFrame(tracked_versions=[removal]))
                _notify_listener(self._listener.on_tracked_version, removal)
            else:
                self._drop_untracked_vessels()
        elif (reply.error.code == v1.OUTCOME_UNKNOWN
              and not self._subscriptions.is_superseded(queued.request)):
            self._requests.schedule_retry(reply.request_id)
        else:
            self._finish_request(reply)

    def _report_restoration_error(self, channel: v1.Channel | None, error: v1.Error) -> None:
        if channel is None:
            self._drop_untracked_vessels()
            _notify_listener(self._listener.on_tracking_error, error)
        else:
            _notify_listener(self._listener.on_channel_error, channel, error)

    def _drop_untracked_vessels(self) -> None:
        # The versions for an unanswered Track may have arrived already.
        if not self._subscriptions.is_changing("tracking"):
            self._removal_detector.retain_vessels(self._subscriptions.tracking.vessel_ids)
            self.view.retain_tracked_vessels(self._subscriptions.tracking.vessel_ids)

    def _finish_request(self, reply: v1.Reply) -> None:
        queued = self._requests.take_request(reply.request_id)
        request = queued.request
        self._subscriptions.record_reply(request, reply, was_resent=queued.attempt_count > 1)
        if request.HasField("track"):
            self._drop_untracked_vessels()
        if not queued.outcome.cancelled():
            if reply.HasField("error"):
                queued.outcome.set_exception(RequestError(reply.error))
            else:
                queued.outcome.set_result(reply)
        if request.HasField("logout") and not reply.HasField("error"):
            self.close(v1.Error())

    def _fail_request(self, queued: QueuedRequest, cause: v1.Error) -> None:
        if queued.request.request_id in self._requests.in_flight:
            self._subscriptions.expect_late_reply(queued.request)
        # Only a request that was never sent is certain to have had no effect.
        code = v1.OUTCOME_UNKNOWN if queued.attempt_count else cause.code
        self._finish_request(v1.Reply(
            request_id=queued.request.request_id, error=v1.Error(code=code, message=cause.message)))

    def _fail_all_requests(self, cause: v1.Error) -> None:
        for queued in list(self._requests.unanswered.values()):
            self._fail_request(queued, cause)

    def _get_max_retry_age_ms(self) -> int:
        return self.welcome.settings.request_retention_ms // 2

    def _expire_requests_by_cluster_time(self, cluster_time: int) -> None:
        # time.monotonic() omits a system sleep, during which the server may forget a request.
        self._requests.cluster_time = cluster_time
        max_age_ms = self._get_max_retry_age_ms()
        message = f"no outcome within {max_age_ms} ms of cluster time, half of request_retention_ms"
        for queued in self._requests.list_older_than(max_age_ms):
            self._fail_request(queued, v1.Error(code=v1.OUTCOME_UNKNOWN, message=message))

    def _can_expire(self, queued: QueuedRequest) -> bool:
        # On a slow link, a download that timed out would delay its own repetition past the timeout,
        # and an upload would take effect after it.
        return (not queued.is_bulk_transfer() or self.link.active is None
                or queued.request.request_id not in self._requests.in_flight)

    def _expire_requests(self) -> None:
        timeout_s = min(self._options.request_timeout_s, self._get_max_retry_age_ms() / 1000)
        while oldest := next(filter(self._can_expire, self._requests.unanswered.values()), None):
            if time.monotonic() < oldest.submit_time + timeout_s:
                return
            message = f"no outcome within request_timeout_s {timeout_s}"
            if self.link.active is None:
                message += f"; {self.link.last_error.message}"
            self._fail_request(oldest, v1.Error(code=v1.UNAVAILABLE, message=message))

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._flush_requests)

    def _flush_requests(self) -> None:
        self._is_flush_scheduled = False
        self._expire_requests()
        for queued in self._requests.list_scheduled_retries():
            if self._subscriptions.is_superseded(queued.request):
                self._fail_request(queued, _REPLACED_ERROR)
        if self.link.active is None:
            if self.has_unanswered_request():
                self.link.end_idle_delay()
            return
        max_request_count = self.welcome.settings.max_pending_requests
        # These go first, so that the application's unanswered requests override them.
        restorations = self._subscriptions.take_restoration_requests(self._request_ids)
        fields = [encode_request_field(request) for request in restorations]
        if lookup := self._removal_detector.take_lookup_request(self._request_ids):
            fields.append(encode_request_field(lookup))
        fields += self._requests.take_sendable_fields(max_request_count, self.clock)
        for frame in pack_frames(fields, max_request_count):
            self.link.active.send_frame(frame)

    def _is_awaiting_answer(self) -> bool:
        in_flight = self._requests.in_flight
        # While a long frame is in transit, a healthy node may seem silent.
        if any(queued.is_bulk_transfer() for queued in in_flight.values()):
            return False
        return bool(in_flight or self._subscriptions.restorations_in_flight)

    async def _run_ticks(self) -> None:
        while True:
            start_time = time.monotonic()
            await asyncio.sleep(_TICK_S)
            if self.link.active:
                self.link.active.is_awaiting_answer = self._is_awaiting_answer()
            # A stall of this loop does not count as the node's silence.
            self.link.check_liveness(min(time.monotonic() - start_time, 2 * _TICK_S))
            self._schedule_flush()
            self.changed.set()


def _notify_listener(method: Callable[..., None], *arguments: Message) -> None:
    """An exception in the application must not leave a frame half applied."""
    try:
        method(*arguments)
    except Exception:
        logging.getLogger("subspace").exception("%r raised an exception", method)
