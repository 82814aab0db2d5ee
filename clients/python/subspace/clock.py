"""What a client knows about its player's time. Universe times are milliseconds."""

from . import messages as v1
from .link import CoreLink
from .native import get_time_ms


class PlayerClock:
    def __init__(self, link: CoreLink) -> None:
        # The newest clock that the server stated.
        self.definition = v1.Clock(rate=1)
        self._link = link

    @property
    def stated_time(self) -> int:
        """The newest time that the server stated."""
        return self._link.core.get_state().time

    @property
    def is_warping(self) -> bool:
        """As of stated_time. A warp's start delay counts as warping."""
        return self._link.core.get_state().is_warping

    @property
    def subspace_id(self) -> int:
        """The player's subspace once any warp has reached its stop_time."""
        return self._link.core.get_state().subspace_id

    def estimate_time(self) -> int:
        """stated_time extrapolated, for rendering. It overshoots a warp that ends early."""
        return self._link.core.get_state().estimated_time

    def get_stamp(self) -> int:
        """The stamp for a Launch, Update or Separate.

        It is not later than the player's time when the write reaches the server, and never
        decreases within an epoch. The exception is a stamp taken after the application was paused
        while the player's time stood still: its write gets INVALID_STAMP.
        """
        return self._link.core.call_function("issue_stamp", get_time_ms())
