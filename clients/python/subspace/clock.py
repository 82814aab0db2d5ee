"""What a client knows about its player's time. Universe times are milliseconds."""

import time

from . import messages as v1

# The local clock may run this much faster than cluster time.
_MAX_DRIFT_PERCENT = 2
# Cluster time is truncated to milliseconds, and differs slightly between successive leaders.
_SKEW_MARGIN_MS = 2
# A running client notices within this time that the player's time may be standing still.
_MAX_STAMP_DELAY_MS = 5000


class PlayerClock:
    def __init__(self) -> None:
        # The newest time and clock that the server stated.
        self.stated_time = 0
        self.definition = v1.Clock(rate=1)
        self._receive_time: float | None = None
        self._newest_stamp = -1
        # The highest lower bound that earlier frames of this connection gave.
        self._reached_time = 0

    @property
    def is_warping(self) -> bool:
        """As of stated_time. A warp's start delay counts as warping."""
        return self.definition.rate > 1 and self.stated_time < self.definition.stop_time

    @property
    def subspace_id(self) -> int:
        """The player's subspace once any warp has reached its stop_time."""
        clock = self.definition
        if clock.rate > 1:
            return clock.stop_time - clock.start_cluster_time - self._get_warp_duration_ms()
        return clock.start_time - clock.start_cluster_time

    def estimate_time(self) -> int:
        """stated_time extrapolated, for rendering. It overshoots a warp that ends early."""
        clock = self.definition
        if not self.is_warping:
            return self.stated_time + self._get_elapsed_ms()
        progress = self.stated_time - clock.start_time
        warp_ms = (progress // clock.rate if progress > 0 else progress) + self._get_elapsed_ms()
        if warp_ms >= self._get_warp_duration_ms():
            return clock.stop_time + warp_ms - self._get_warp_duration_ms()
        return clock.start_time + warp_ms * (clock.rate if warp_ms > 0 else 1)

    def get_stamp(self) -> int:
        """The stamp for a Launch, Update or Separate.

        It is not later than the player's time when the write reaches the server, and never
        decreases within an epoch. The exception is a stamp taken after the application was paused
        while the player's time stood still: its write gets INVALID_STAMP.
        """
        self._newest_stamp = max(self._newest_stamp, self._get_lower_bound())
        return self._newest_stamp

    def is_premature(self, stamp: int) -> bool:
        """True for a stamp issued just before the client noticed that time was standing still."""
        return self._get_lower_bound() < stamp <= self._newest_stamp

    def apply_frame(self, frame: v1.ServerFrame) -> None:
        if frame.HasField("clock"):
            self.definition = frame.clock
        if frame.HasField("welcome"):
            self._reached_time = frame.universe_time
            if self._newest_stamp > frame.universe_time + _MAX_STAMP_DELAY_MS:
                self._newest_stamp = frame.universe_time
        elif frame.universe_time > self.stated_time:
            self._reached_time = max(frame.universe_time, self._get_lower_bound())
        else:
            return
        self.stated_time = frame.universe_time
        self._receive_time = time.monotonic()

    def freeze(self) -> None:
        """Stops extrapolating until the next Welcome, because the cluster may be down."""
        self._receive_time = None

    def forget_stamps(self) -> None:
        self._newest_stamp = -1

    def _get_warp_duration_ms(self) -> int:
        clock = self.definition
        return (clock.stop_time - clock.start_time + clock.rate - 1) // clock.rate

    def _get_elapsed_ms(self) -> int:
        if self._receive_time is None:
            return 0
        return int((time.monotonic() - self._receive_time) * 1000)

    def _get_lower_bound(self) -> int:
        # A warp may end at any moment, but an online player's clock never runs slower than 1x.
        advance_ms = self._get_elapsed_ms() * (100 - _MAX_DRIFT_PERCENT) // 100 - _SKEW_MARGIN_MS
        return max(self._reached_time, self.stated_time + advance_ms)
