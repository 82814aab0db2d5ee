"""Finds the tracked vessels that were removed while the client was disconnected."""

import time
from collections.abc import Iterable, Iterator

from . import messages as v1

# Tracked versions usually arrive within this time, so most reconnections need no look-up.
_LOOKUP_DELAY_S = 1.0


class RemovalDetector:
    """Looks up, one at a time, each vessel that a new connection has not sent again.

    The server sends nothing about a vessel whose removal cleanup has deleted.
    """

    def __init__(self) -> None:
        self._live_ids: set[int] = set()
        # Those of _live_ids that this connection has neither sent nor looked up.
        self._unconfirmed_ids: list[int] = []
        self._lookup_time = 0.0
        self._lookup_in_flight: v1.Request | None = None

    def record_version(self, version: v1.VesselVersion) -> None:
        if version.vessel_id in self._unconfirmed_ids:
            self._unconfirmed_ids.remove(version.vessel_id)
        if version.write_kind == v1.WRITE_KIND_REMOVE:
            self._live_ids.discard(version.vessel_id)
        else:
            self._live_ids.add(version.vessel_id)

    def retain_vessels(self, vessel_ids: Iterable[int]) -> None:
        self._live_ids.intersection_update(vessel_ids)
        self._unconfirmed_ids = [
            vessel_id for vessel_id in self._unconfirmed_ids if vessel_id in self._live_ids]

    def start_connection(self) -> None:
        self._unconfirmed_ids = sorted(self._live_ids)
        self._lookup_time = time.monotonic() + _LOOKUP_DELAY_S
        self._lookup_in_flight = None

    def take_lookup_request(self, request_ids: Iterator[int]) -> v1.Request | None:
        if (not self._unconfirmed_ids or self._lookup_in_flight is not None
                or time.monotonic() < self._lookup_time):
            return None
        # A vessel whose shard is unreachable must not block the others.
        vessel_id = self._unconfirmed_ids.pop(0)
        self._unconfirmed_ids.append(vessel_id)
        self._lookup_in_flight = v1.Request(
            request_id=next(request_ids), get_vessel=v1.GetVessel(vessel_id=vessel_id))
        return self._lookup_in_flight

    def accept_reply(self, reply: v1.Reply) -> v1.VesselVersion | None:
        """Returns the removal that `reply` proves. Ignores a reply to anything else."""
        lookup = self._lookup_in_flight
        if lookup is None or reply.request_id != lookup.request_id:
            return None
        self._lookup_in_flight = None
        vessel_id = lookup.get_vessel.vessel_id
        # If this connection has sent a version meanwhile, it sends the removal too.
        if vessel_id not in self._unconfirmed_ids:
            return None
        if reply.error.code == v1.NOT_FOUND:
            removal = v1.VesselVersion(vessel_id=vessel_id, write_kind=v1.WRITE_KIND_REMOVE,
                                       attributes=v1.VesselAttributes())
            self.record_version(removal)
            return removal
        if reply.HasField("error"):
            self._lookup_time = time.monotonic() + _LOOKUP_DELAY_S
        else:
            self._unconfirmed_ids.remove(vessel_id)
        return None
