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
class _Membership:
    # The application's joins since it last left the channel.
    first_join_id: int
    newest_join_id: int = 0
    is_joined: bool = False
    delivered_sequence: int | None = None


class Subscriptions:
    """Records that state from the application's requests, and restores it on a new connection."""

    def __init__(self, focus: v1.Focus) -> None:
        self.focus = focus
        self.tracking = v1.Track()
        self._login_focus = focus
        self._newest_focus_id = 0
        self._newest_track_id = 0
        # The subjects whose newest request from the application has no outcome yet.
        self._changing_subjects: set[_Subject] = set()
        self._retried_subjects: set[_Subject] = set()
        self._memberships: dict[bytes, _Membership] = {}
        self._due_times: dict[_Subject, float] = {}
        self.restorations_in_flight: dict[int, _Subject] = {}

    def is_superseded(self, request: v1.Request) -> bool:
        """True for a SetFocus or Track after which the application has submitted another."""
        if request.HasField("set_focus"):
            return request.request_id < self._newest_focus_id
        return request.HasField("track") and request.request_id < self._newest_track_id

    def record_request(self, request: v1.Request) -> None:
        if request.HasField("set_focus") or request.sync.HasField("focus"):
            self._newest_focus_id = request.request_id
            self._changing_subjects.add("focus")
        elif request.HasField("track"):
            self._newest_track_id = request.request_id
            self._changing_subjects.add("tracking")
        elif request.HasField("join_channel"):
            key = request.join_channel.channel.SerializeToString()
            membership = self._memberships.setdefault(key, _Membership(request.request_id))
            membership.newest_join_id = request.request_id
        elif request.HasField("leave_channel"):
            key = request.leave_channel.channel.SerializeToString()
            self._memberships.pop(key, None)
            self._cancel_restoration(key)

    def record_reply(self, request: v1.Request, reply: v1.Reply) -> None:
        if request.request_id == self._newest_focus_id:
            self._changing_subjects.discard("focus")
        elif request.request_id == self._newest_track_id:
            self._changing_subjects.discard("tracking")
        if request.HasField("join_channel"):
            self._record_join_reply(request.join_channel, reply)
        elif reply.HasField("error"):
            return
        elif request.HasField("track"):
            self.tracking = request.track
        elif request.HasField("set_focus"):
            self.focus = request.set_focus.focus
        elif request.sync.HasField("focus"):
            self.focus = request.sync.focus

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
        self._due_times = {key: 0 for key, entry in self._memberships.items() if entry.is_joined}
        if self.focus != self._login_focus:
            self._due_times["focus"] = 0
        if self.tracking.vessel_ids:
            self._due_times["tracking"] = 0

    def take_restoration_requests(self, request_ids: Iterator[int]) -> Iterator[v1.Request]:
        for subject, due_time in list(self._due_times.items()):
            # A retry would arrive after the application's newer request, and undo it.
            if subject in self._retried_subjects and subject in self._changing_subjects:
                continue
            if due_time <= time.monotonic():
                del self._due_times[subject]
                request = self._make_restoration_request(subject)
                request.request_id = next(request_ids)
                self.restorations_in_flight[request.request_id] = subject
                yield request

    def accept_restoration_reply(self, reply: v1.Reply) -> tuple[v1.Channel, v1.Error] | None:
        """Returns what Listener.on_channel_error() must be told, if anything."""
        subject = self.restorations_in_flight.pop(reply.request_id, None)
        if subject is not None and reply.error.code in _TRANSIENT_CODES:
            self._due_times[subject] = time.monotonic() + _RETRY_DELAY_S
            self._retried_subjects.add(subject)
        elif isinstance(subject, bytes):
            if error := _accept_rejoin_reply(self._memberships[subject], reply):
                return v1.Channel.FromString(subject), error
        return None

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

    def _record_join_reply(self, join: v1.JoinChannel, reply: v1.Reply) -> None:
        key = join.channel.SerializeToString()
        membership = self._memberships.get(key)
        if membership is None or reply.request_id < membership.first_join_id:
            return
        if not reply.HasField("error"):
            start = join.after_sequence if join.HasField("after_sequence") else reply.chat.sequence
            membership.delivered_sequence = max(start, reply.chat.expired_sequence)
            membership.is_joined = True
            self._cancel_restoration(key)
        elif not membership.is_joined and reply.request_id == membership.newest_join_id:
            del self._memberships[key]


def _accept_rejoin_reply(membership: _Membership, reply: v1.Reply) -> v1.Error | None:
    if reply.HasField("error"):
        membership.is_joined = False
        return reply.error
    delivered = membership.delivered_sequence
    if delivered is None:
        delivered = reply.chat.sequence
    expired = reply.chat.expired_sequence
    membership.delivered_sequence = max(delivered, expired)
    if expired <= delivered:
        return None
    message = f"chat messages {delivered + 1} to {expired} expired before they were delivered"
    return v1.Error(code=v1.NOT_FOUND, message=message)
