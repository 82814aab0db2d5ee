"""The player's view and tracked vessels, which the core mirrors."""

import struct
from collections.abc import Callable, ItemsView, Iterator, Mapping, ValuesView

from . import messages as v1
from .link import CoreLink
from .native import TRACKED, VISIBLE
from .orbit import Location, SolarSystem, load_solar_system

# Of a SubspaceVessel: vessel_id, position_m, velocity_m_s, body_id and flags.
_VESSEL_LAYOUT = struct.Struct("<Q32x6dII8x")
_COUNT_BYTES = 8
_IS_LOCATED, _IS_CRASHED = 1, 2


class VersionTable(Mapping[int, v1.VesselVersion]):
    """A read-only mapping from vessel ids, in ascending order. Each lookup decodes a copy."""

    def __init__(self, link: CoreLink, vessel_set: int) -> None:
        self._link, self._vessel_set = link, vessel_set

    def __getitem__(self, vessel_id: int) -> v1.VesselVersion:
        if isinstance(vessel_id, int) and 0 <= vessel_id < 1 << 64:
            if data := self._link.core.read_result("find_vessel_in", self._vessel_set, vessel_id):
                return v1.VesselVersion.FromString(data)
        raise KeyError(vessel_id)

    def __iter__(self) -> Iterator[int]:
        return iter(self._list_ids())

    def __len__(self) -> int:
        return len(self._list_ids())

    def __repr__(self) -> str:
        return repr(self.copy())

    def copy(self) -> dict[int, v1.VesselVersion]:
        """The versions of one frame, also if another thread runs the client."""
        with self._link.core.lock:
            return dict(self)

    def items(self) -> ItemsView[int, v1.VesselVersion]:
        """Of a copy(), so a frame that arrives during the iteration does not affect it."""
        return self.copy().items()

    def values(self) -> ValuesView[v1.VesselVersion]:
        """Of a copy(), like items()."""
        return self.copy().values()

    def _list_ids(self) -> memoryview:
        return memoryview(self._link.core.read_result("list_vessels", self._vessel_set)).cast("Q")


class ViewMirror:
    """Every version in it has its attributes."""

    def __init__(self, link: CoreLink, get_bodies_toml: Callable[[], str]) -> None:
        self.landing_count = 0
        # Of the newest landing.
        self.focus = v1.Focus()
        self.vessels = VersionTable(link, VISIBLE)
        # The newest version of each tracked vessel, which may be its removal.
        self.tracked_vessels = VersionTable(link, TRACKED)
        self._link, self._get_bodies_toml = link, get_bodies_toml

    @property
    def status(self) -> int:
        """Across a reconnection the view is incomplete, and keeps its vessels until it lands."""
        return self._link.core.get_state().view_status

    @property
    def is_complete(self) -> bool:
        return self.status == v1.VIEW_STATUS_COMPLETE

    @property
    def cut_distance_m(self) -> int | None:
        state = self._link.core.get_state()
        return state.cut_distance_m if state.HasField("cut_distance_m") else None

    @property
    def degradation(self) -> v1.ViewDegradation | None:
        """Set while the view is coarser because of overload; see Options.accepts_degraded_views."""
        state = self._link.core.get_state()
        return state.degradation if state.HasField("degradation") else None

    @property
    def solar_system(self) -> SolarSystem:
        return load_solar_system(self._get_bodies_toml())

    def locate_vessel(self, vessel_id: int, time: int) -> Location | None:
        """None if the vessel is unknown, removed, or docked to an unknown host."""
        table = self._link.core.read_result("locate_vessel", vessel_id, int(time))
        return _decode_locations(table).get(vessel_id)

    def locate_vessels(self, time: int) -> dict[int, Location]:
        """locate_vessel() for each vessel in view that has a location, in one call of the core."""
        return _decode_locations(self._link.core.read_result("locate_vessels", int(time)))

    def list_nearest_first(self, time: int) -> list[int]:
        """The ids of the vessels in view, by their distance from the focus at `time`."""
        vessel_ids = self._link.core.read_result("list_nearest_first", int(time))
        return memoryview(vessel_ids).cast("Q").tolist()


def _decode_locations(table: bytes) -> dict[int, Location]:
    end = _COUNT_BYTES + int.from_bytes(table[:_COUNT_BYTES], "little") * _VESSEL_LAYOUT.size
    return {vessel_id: Location(body_id, (x, y, z), (vx, vy, vz), flags & _IS_CRASHED != 0)
            for vessel_id, x, y, z, vx, vy, vz, body_id, flags
            in _VESSEL_LAYOUT.iter_unpack(table[_COUNT_BYTES:end]) if flags & _IS_LOCATED}
