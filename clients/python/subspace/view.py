"""The player's view and tracked vessels, rebuilt from server frames."""

import math
from collections.abc import Iterable

from . import messages as v1
from .orbit import Location, SolarSystem, load_solar_system

_EMPTY_STATUSES = (v1.VIEW_STATUS_SUSPENDED, v1.VIEW_STATUS_NO_FOCUS)


class ViewMirror:
    """Every version in it has its attributes."""

    def __init__(self) -> None:
        # Across a reconnection the view is incomplete, and keeps its vessels until it lands again.
        self.status = v1.VIEW_STATUS_INCOMPLETE
        self.cut_distance_m: int | None = None
        # Set while the view is coarser because of overload; see Options.accepts_degraded_views.
        self.degradation: v1.ViewDegradation | None = None
        self.landing_count = 0
        # Of the newest landing.
        self.focus = v1.Focus()
        self.vessels: dict[int, v1.VesselVersion] = {}
        # The newest version of each tracked vessel, which may be its removal.
        self.tracked_vessels: dict[int, v1.VesselVersion] = {}
        self._welcome = v1.Welcome()

    @property
    def is_complete(self) -> bool:
        return self.status == v1.VIEW_STATUS_COMPLETE

    @property
    def solar_system(self) -> SolarSystem:
        return load_solar_system(self._welcome.settings.bodies_toml)

    def locate_vessel(self, vessel_id: int, time: int) -> Location | None:
        """None if the vessel is unknown, removed, or docked to an unknown host."""
        version = self._find_newest_version(vessel_id)
        if version and version.attributes.host_id:
            version = self._find_newest_version(version.attributes.host_id)
        if version is None or version.write_kind == v1.WRITE_KIND_REMOVE:
            return None
        return self.solar_system.locate_version(version, time)

    def list_nearest_first(self, time: int) -> list[int]:
        """The ids of the vessels in view, by their distance from the focus at `time`."""
        centre = self._locate_focus(time)

        def get_distance(vessel_id: int) -> float:
            location = self.locate_vessel(vessel_id, time)
            if centre is None or location is None:
                return math.inf
            location = self.solar_system.convert_to_frame(location, centre.body_id, time)
            return math.dist(centre.position, location.position)

        return sorted(self.vessels, key=get_distance)

    def apply_frame(self, frame: v1.ServerFrame) -> None:
        if frame.HasField("welcome"):
            self.mark_incomplete()
            if frame.welcome.epoch != self._welcome.epoch:
                self.vessels, self.tracked_vessels = {}, {}
            self._welcome = frame.welcome
        if frame.HasField("view"):
            self._apply_update(frame.view)
        for version in frame.tracked_versions:
            self.tracked_vessels[version.vessel_id] = copy_version(version)

    def mark_incomplete(self) -> None:
        self.status = v1.VIEW_STATUS_INCOMPLETE

    def retain_tracked_vessels(self, vessel_ids: Iterable[int]) -> None:
        for vessel_id in self.tracked_vessels.keys() - vessel_ids:
            del self.tracked_vessels[vessel_id]

    def _apply_update(self, update: v1.ViewUpdate) -> None:
        self.status = update.status
        self.cut_distance_m = update.cut_distance_m if update.HasField("cut_distance_m") else None
        self.degradation = update.degradation if update.HasField("degradation") else None
        previous = self.vessels
        if clears_view(update):
            self.vessels = {}
        if update.is_landing:
            self.landing_count += 1
            self.focus = update.focus
        for version in map(copy_version, update.versions):
            if not version.HasField("attributes") and version.vessel_id in previous:
                version.attributes.CopyFrom(previous[version.vessel_id].attributes)
            self.vessels[version.vessel_id] = version
        for vessel_id in update.left_vessel_ids:
            self.vessels.pop(vessel_id, None)

    def _find_newest_version(self, vessel_id: int) -> v1.VesselVersion | None:
        versions = [table[vessel_id] for table in (self.vessels, self.tracked_vessels)
                    if vessel_id in table]
        return max(versions, key=lambda version: version.sequence) if versions else None

    def _locate_focus(self, time: int) -> Location | None:
        if not self.focus.HasField("surface_point"):
            return self.locate_vessel(self.focus.vessel_id, time)
        point = self.focus.surface_point
        motion = v1.Motion(body_id=point.body_id, is_landed=True,
                           x_mm=point.x_mm, y_mm=point.y_mm, z_mm=point.z_mm)
        return self.solar_system.locate(motion, time, time)


def clears_view(update: v1.ViewUpdate) -> bool:
    return update.is_landing or update.status in _EMPTY_STATUSES


def copy_version(version: v1.VesselVersion) -> v1.VesselVersion:
    """A reference into a frame would keep the whole frame in memory."""
    copy = v1.VesselVersion()
    copy.CopyFrom(version)
    return copy
