"""A client's unanswered requests, and their packing into frames."""

import asyncio
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from google.protobuf.message import Message

from . import messages as v1
from .clock import PlayerClock

# A field takes at least one byte, so a frame of this size is within the server's field limit.
_MAX_BATCH_BYTES = 64 << 10
_RETRY_DELAY_STEP_S = 0.1
_MAX_RETRY_DELAY_S = 1.0

_PLAYER_KINDS, _OPERATOR_KINDS = (
    {field.message_type: field.name for field in descriptor.oneofs_by_name["kind"].fields}
    for descriptor in (v1.Request.DESCRIPTOR, v1.OperatorRequest.DESCRIPTOR))


def make_request(message: Message) -> v1.Request:
    """Copies a Request, or wraps any kind of Request or OperatorRequest."""
    request = v1.Request()
    if isinstance(message, v1.Request):
        request.CopyFrom(message)
    elif kind := _PLAYER_KINDS.get(message.DESCRIPTOR):
        getattr(request, kind).CopyFrom(message)
    elif kind := _OPERATOR_KINDS.get(message.DESCRIPTOR):
        getattr(request.operator_request, kind).CopyFrom(message)
    else:
        raise TypeError(f"{type(message).__name__} is not a kind of Request or OperatorRequest")
    return request


def encode_request_field(request: v1.Request) -> bytes:
    """A frame is a concatenation of these."""
    return v1.ClientFrame(requests=[request]).SerializeToString()


def pack_frames(fields: Iterable[bytes], max_request_count: int) -> Iterator[bytes]:
    batch: list[bytes] = []
    size = 0
    for field in fields:
        if batch and (len(batch) == max_request_count or size + len(field) > _MAX_BATCH_BYTES):
            yield b"".join(batch)
            batch, size = [], 0
        batch.append(field)
        size += len(field)
    if batch:
        yield b"".join(batch)


@dataclass
class QueuedRequest:
    request: v1.Request
    field: bytes
    submit_time: float
    outcome: asyncio.Future[v1.Reply]
    attempt_count: int = 0
    # The cluster time that the server had stated before the first attempt.
    first_attempt_time: int = 0

    def get_stamp(self) -> int:
        """Zero if the request has none."""
        return self.request.update.stamp or self.request.launch.stamp or self.request.separate.stamp

    def is_bulk_transfer(self) -> bool:
        return (len(self.field) > _MAX_BATCH_BYTES
                or self.request.WhichOneof("kind") in ("get_definition", "get_view_definitions"))


class RequestQueue:
    def __init__(self) -> None:
        # By id, in order. Each is also in exactly one of the three tables below.
        self.unanswered: dict[int, QueuedRequest] = {}
        self.in_flight: dict[int, QueuedRequest] = {}
        self._unsent: dict[int, QueuedRequest] = {}
        self._retries: dict[int, QueuedRequest] = {}
        self._retry_time = 0.0
        self.cluster_time = 0

    def add_request(self, queued: QueuedRequest) -> None:
        request_id = queued.request.request_id
        self.unanswered[request_id] = self._unsent[request_id] = queued

    def take_request(self, request_id: int) -> QueuedRequest:
        for table in (self.in_flight, self._unsent, self._retries):
            table.pop(request_id, None)
        return self.unanswered.pop(request_id)

    def schedule_retry(self, request_id: int) -> None:
        queued = self.in_flight.pop(request_id)
        if not self._retries:
            delay_s = min(_MAX_RETRY_DELAY_S, _RETRY_DELAY_STEP_S * (queued.attempt_count - 1))
            self._retry_time = time.monotonic() + delay_s
        self._retries[request_id] = queued

    def list_scheduled_retries(self) -> list[QueuedRequest]:
        return list(self._retries.values())

    def rewind(self) -> None:
        """For a new connection: every request is to be sent again."""
        self.in_flight, self._retries, self._unsent = {}, {}, dict(self.unanswered)

    def list_older_than(self, max_age_ms: int) -> list[QueuedRequest]:
        """The requests whose first attempt is more than `max_age_ms` old, in cluster time."""
        return [queued for queued in self.unanswered.values() if queued.attempt_count
                and self.cluster_time - queued.first_attempt_time > max_age_ms]

    def take_sendable_fields(self, max_in_flight_count: int, clock: PlayerClock) -> list[bytes]:
        sendable = sorted(self._retries.items()) if time.monotonic() >= self._retry_time else []
        free_count = max_in_flight_count - len(self.in_flight) - len(self._retries)
        for index, (request_id, queued) in enumerate(self._unsent.items()):
            if index >= free_count or clock.is_premature(queued.get_stamp()):
                break
            sendable.append((request_id, queued))
        for request_id, queued in sendable:
            self._retries.pop(request_id, None)
            self._unsent.pop(request_id, None)
            self.in_flight[request_id] = queued
            if not queued.attempt_count:
                queued.first_attempt_time = self.cluster_time
            queued.attempt_count += 1
        return [queued.field for _, queued in sendable]
