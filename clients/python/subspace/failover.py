"""Where and when a client connects next, and how long it waits for a silent node."""

import random
import time
from collections import deque
from urllib.parse import urlsplit

from . import messages as v1

# Linear, because doubling would sleep through the end of a one-second election.
_BACKOFF_STEP_S = 0.05
_MAX_BACKOFF_S = 1.0
_OVERLOAD_BACKOFF_STEP_S = 3.0
_MAX_OVERLOAD_BACKOFF_S = 24.0
_LATE_FRAME_RETENTION_S = 5.0
_POOL_IDLE_DELAY_FACTOR = 5
_MAX_TIMEOUT_FACTOR = 4
_MAX_FAILED_ADDRESSES = 16
# After this many advertised nodes have failed, the whole list may be out of date.
_MAX_ADVERTISED_FAILURES = 3


class FailoverPolicy:
    def __init__(self, addresses: list[str]) -> None:
        self._advertised_addresses: list[str] = []
        self._given_addresses = addresses
        self._never_advertised_addresses = set(addresses)
        self._failed_addresses: deque[str] = deque(maxlen=_MAX_FAILED_ADDRESSES)
        self._failure_count = 0
        self._timeout_count = 0
        self._overload_count = 0
        self._late_frame_expiry = 0.0
        self.standby_address = ""

    def record_addresses(self, addresses: list[str]) -> None:
        self._advertised_addresses = addresses
        self._never_advertised_addresses.difference_update(addresses)

    def record_failure(self, address: str) -> None:
        self._failure_count += 1
        if address in self._failed_addresses:
            self._failed_addresses.remove(address)
        if address not in self._advertised_addresses:
            # Each removed node costs a timeout, so the advertised ones get another turn after each.
            for advertised in set(self._failed_addresses) & set(self._advertised_addresses):
                self._failed_addresses.remove(advertised)
        self._failed_addresses.append(address)

    def record_late_frame(self) -> None:
        self._late_frame_expiry = time.monotonic() + _LATE_FRAME_RETENTION_S

    def record_timeout(self) -> None:
        self._timeout_count += 1

    def forget_failures(self) -> None:
        self._failure_count = self._timeout_count = self._overload_count = 0
        self._failed_addresses.clear()

    def choose_address(self) -> str:
        """The standby node after the first failure, or else a random one, avoiding failed hosts."""
        if self._failure_count == 1 and self.standby_address not in ("", *self._failed_addresses):
            return self.standby_address
        advertised = set(self._advertised_addresses)
        candidates = set(self._given_addresses) - advertised
        failure_count = len(advertised.intersection(self._failed_addresses))
        if not candidates or failure_count < _MAX_ADVERTISED_FAILURES:
            candidates |= advertised
        # A given address that is no longer advertised may belong to a removed node. One that never
        # was is probably a DNS name or a load balancer.
        return min(candidates, key=lambda address: (
            self._get_penalty(address), address not in advertised,
            address not in advertised | self._never_advertised_addresses, random.random()))

    def choose_backoff_s(self, reason: v1.Error, connection_age_s: float) -> float:
        """The backoff limits the rate of logins, so `connection_age_s` counts toward it."""
        if reason.retry_after_ms:
            return reason.retry_after_ms / 1000
        if reason.code == v1.OVERLOADED:
            self._overload_count += 1
            limit_s = min(_MAX_OVERLOAD_BACKOFF_S, _OVERLOAD_BACKOFF_STEP_S * self._overload_count)
            return random.uniform(limit_s / 2, limit_s)
        limit_s = min(_MAX_BACKOFF_S, _BACKOFF_STEP_S * (self._failure_count - 1))
        return max(0.0, random.uniform(limit_s / 2, limit_s) - connection_age_s)

    def choose_idle_delay_s(self, limit_s: float) -> float:
        """The players of a large cluster's machine take seconds to log in again."""
        factor = _POOL_IDLE_DELAY_FACTOR if self.standby_address and not self._timeout_count else 1
        return random.uniform(limit_s / 3, limit_s * factor)

    def get_timeout_factor(self) -> int:
        """One timeout suggests a dead node. Several, or a late frame, suggest overload."""
        if time.monotonic() < self._late_frame_expiry:
            return _MAX_TIMEOUT_FACTOR
        return min(max(self._timeout_count, 1), _MAX_TIMEOUT_FACTOR)

    def _get_penalty(self, address: str) -> int:
        if address in self._failed_addresses:
            return 2 + self._failed_addresses.index(address)
        host = urlsplit(address).hostname
        return any(urlsplit(failed).hostname == host for failed in self._failed_addresses)
