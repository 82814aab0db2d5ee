"""The state that a server keeps per connection: focus, tracked vessels and joined channels."""

import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

from . import messages as v1

_RETRY_DELAY_S = 0.5
_TRANSIENT_CODES = (v1.OUTCOME_UNKNOWN, v1.UNAVAILABLE, v1.RATE_LIMITED)

# What one request restores: bytes are an encoded Channel.
_Subject = Literal["focus", "tracking"] | bytes


@dataclass
class _RequestHistory:
    """The application's requests about one subject."""

    newest_id: int = 0
    newest_applied_id: int = 0
    unanswered_count: int = 0


@dataclass
class _Membership:
    delivered_sequence: int | None


class Subscriptions:
    """Records that state from the application's requests, and restores it on a new connection."""

    def __init__(self, focus: v1.Focus) -> None:
        self.focus = focus
        self.tracking = v1.Track()
        self._login_focus = focus
        self._histories: dict[_Subject, _RequestHistory] = {}
        self._retried_subjects: set[_Subject] = set()
        self._memberships: dict[bytes, _Membership] = {}
        self._due_times: dict[_Subject, float] = {}
        # None unless the tracking needs a reset. Zero until that has been sent.
        self._track_reset_id: int | None = None
        self.restorations_in_flight: dict[int, _Subject] = {}

    def is_changing(self, subject: _Subject) -> bool:
        """True while a request from the application about `subject` has no outcome."""
        return subject in self._histories

    def is_superseded(self, request: v1.Request) -> bool:
        """True if a retry of `request` could undo a later request, and has no other purpose."""
        subject = None if request.HasField("sync") else _find_subject(request)
        return subject is not None and request.request_id < self._histories[subject].newest_id

    def is_overridden(self, request: v1.Request) -> bool:
        """True for a superseded request that a resend would put after the later one."""
        subject = _find_subject(request) if self.is_superseded(request) else None
        return (subject is not None
                and request.request_id < self._histories[subject].newest_applied_id)

    def record_request(self, request: v1.Request) -> None:
        if (subject := _find_subject(request)) is not None:
            history = self._histories.setdefault(subject, _RequestHistory())
            history.newest_id = request.request_id
            history.unanswered_count += 1

    def record_reply(self, request: v1.Request, reply: v1.Reply, was_resent: bool = False) -> None:
        subject = _find_subject(request)
        if subject is None:
            return
        history = self._histories[subject]
        history.unanswered_count -= 1
        if not history.unanswered_count:
            del self._histories[subject]
        may_have_left = request.HasField("leave_channel") and reply.error.code == v1.OUTCOME_UNKNOWN
        if reply.HasField("error") and not may_have_left:
            return
        if request.request_id > history.newest_applied_id:
            history.newest_applied_id = request.request_id
            self._apply_request(subject, request, reply)
        elif request.HasField("sync") and was_resent:
            # The retry may have reached the server after the request that replaced its focus.
            self._schedule_retry(subject, 0)

    def expect_late_reply(self, request: v1.Request) -> None:
        """Continues a Track or JoinChannel as a restoration, before it is failed in flight."""
        if self.is_overridden(request):
            return
        subject: _Subject
        if request.HasField("track"):
            subject, self.tracking = "tracking", request.track
            self._track_reset_id = 0
        elif request.HasField("join_channel"):
            subject = key = request.join_channel.channel.SerializeToString()
            membership = self._memberships.setdefault(key, _Membership(None))
            if request.join_channel.HasField("after_sequence"):
                membership.delivered_sequence = request.join_channel.after_sequence
        else:
            return
        self._cancel_restoration(subject)
        self.restorations_in_flight[request.request_id] = subject

    def record_landing(self, focus: v1.Focus) -> None:
        """It reveals the effect of a SetFocus or Sync whose outcome was unknown."""
        if not ("focus" in self._due_times or "focus" in self.restorations_in_flight.values()):
            self.focus = focus

    def record_message(self, message: v1.ChatMessage) -> None:
        if membership := self._memberships.get(message.channel.SerializeToString()):
            membership.delivered_sequence = message.sequence

    def prepare_login_focus(self) -> v1.Focus:
        self._login_focus = self.focus
        return self.focus

    def forget_chat_positions(self) -> None:
        """Sequences of another epoch mean nothing, so each channel resumes at its newest."""
        for membership in self._memberships.values():
            membership.delivered_sequence = None

    def start_restoration(self) -> None:
        self.restorations_in_flight = {}
        self._retried_subjects = set()
        self._track_reset_id = None
        self._due_times = dict.fromkeys(self._memberships, 0)
        if self.focus != self._login_focus:
            self._due_times["focus"] = 0
        if self.tracking.vessel_ids:
            self._due_times["tracking"] = 0

    def take_restoration_requests(self, request_ids: Iterator[int]) -> Iterator[v1.Request]:
        for subject, due_time in list(self._due_times.items()):
            # A retry would arrive after the application's newer request, and undo it.
            if subject in self._retried_subjects and self.is_changing(subject):
                continue
            if due_time <= time.monotonic():
                del self._due_times[subject]
                request = self._make_restoration_request(subject)
                # The view may have dropped a vessel for a Track that was refused after its timeout,
                # and the server sends a version again only after it has stopped tracking it.
                if self._track_reset_id is not None and request.track.vessel_ids:
                    self._track_reset_id = next(request_ids)
                    yield v1.Request(request_id=self._track_reset_id, track=v1.Track())
                request.request_id = next(request_ids)
                self.restorations_in_flight[request.request_id] = subject
                yield request

    def accept_restoration_reply(
        self, reply: v1.Reply
    ) -> tuple[v1.Channel | None, v1.Error] | None:
        """Returns any error for the listener, with its channel, or None for the tracking."""
        if reply.request_id == self._track_reset_id and not reply.HasField("error"):
            self._track_reset_id = None
        subject = self.restorations_in_flight.pop(reply.request_id, None)
        if subject is not None and reply.error.code in _TRANSIENT_CODES:
            self._schedule_retry(subject, _RETRY_DELAY_S)
        elif isinstance(subject, bytes):
            if reply.HasField("error"):
                del self._memberships[subject]
                return v1.Channel.FromString(subject), reply.error
            if error := _accept_rejoin_reply(self._memberships[subject], reply):
                return v1.Channel.FromString(subject), error
        elif subject == "tracking" and reply.HasField("error") and self.tracking.vessel_ids:
            # The refusal has left any earlier Track of this connection in effect.
            self._schedule_retry(subject, 0)
            # A newer Track may succeed. If it fails, the retry gets this refusal again.
            if not self.is_changing(subject):
                self.tracking = v1.Track()
                return None, reply.error
        return None

    def _schedule_retry(self, subject: _Subject, delay_s: float) -> None:
        self._due_times[subject] = time.monotonic() + delay_s
        self._retried_subjects.add(subject)

    def _make_restoration_request(self, subject: _Subject) -> v1.Request:
        if isinstance(subject, bytes):
            return v1.Request(join_channel=v1.JoinChannel(
                channel=v1.Channel.FromString(subject),
                after_sequence=self._memberships[subject].delivered_sequence))
        if subject == "focus":
            return v1.Request(set_focus=v1.SetFocus(focus=self.focus))
        return v1.Request(track=self.tracking)

    def _cancel_restoration(self, subject: _Subject) -> None:
        self._due_times.pop(subject, None)
        self.restorations_in_flight = {
            request_id: other for request_id, other in self.restorations_in_flight.items()
            if other != subject}

    def _apply_request(self, subject: _Subject, request: v1.Request, reply: v1.Reply) -> None:
        if subject == "focus":
            self.focus = request.sync.focus if request.HasField("sync") else request.set_focus.focus
        elif subject == "tracking":
            self.tracking = request.track
        elif request.HasField("leave_channel"):
            self._memberships.pop(subject, None)
            self._cancel_restoration(subject)
        else:
            join = request.join_channel
            start = join.after_sequence if join.HasField("after_sequence") else reply.chat.sequence
            self._memberships[subject] = _Membership(max(start, reply.chat.expired_sequence))
            self._cancel_restoration(subject)


def _find_subject(request: v1.Request) -> _Subject | None:
    if request.HasField("set_focus") or request.sync.HasField("focus"):
        return "focus"
    if request.HasField("track"):
        return "tracking"
    if request.HasField("join_channel"):
        return request.join_channel.channel.SerializeToString()
    if request.HasField("leave_channel"):
        return request.leave_channel.channel.SerializeToString()
    return None


def _accept_rejoin_reply(membership: _Membership, reply: v1.Reply) -> v1.Error | None:
    delivered = membership.delivered_sequence
    if delivered is None:
        delivered = reply.chat.sequence
    expired = reply.chat.expired_sequence
    membership.delivered_sequence = max(delivered, expired)
    if expired <= delivered:
        return None
    message = f"chat messages {delivered + 1} to {expired} expired before they were delivered"
    return v1.Error(code=v1.NOT_FOUND, message=message)
