"""Bodies, and where a written state is at any universe time; docs/orbits.md defines the model."""

import functools
import math
import tomllib
from dataclasses import dataclass
from importlib import resources
from typing import Any

from . import messages as v1
from .core import core_pb2
from .native import query_orbit
from .vectors import Vector

_BODIES_FORMAT_VERSION = 1
_ELEMENT_NAMES = ("semi_major_axis_m", "eccentricity", "inclination_deg", "ascending_node_deg",
                  "periapsis_argument_deg", "mean_anomaly_deg")


@dataclass(frozen=True)
class Location:
    """Metres and metres per second from the centre of a body, on the inertial axes."""

    body_id: int
    position: Vector
    velocity: Vector
    # If set, this is the state at the time of impact.
    is_crashed: bool = False

    def to_motion(self) -> v1.Motion:
        x, y, z = (round(value * 1e3) for value in self.position)
        vx, vy, vz = (round(value * 1e6) for value in self.velocity)
        return v1.Motion(
            body_id=self.body_id, x_mm=x, y_mm=y, z_mm=z, vx_um_s=vx, vy_um_s=vy, vz_um_s=vz)

    def to_state(self) -> v1.VesselState:
        return v1.VesselState(motion=self.to_motion())


@dataclass(frozen=True)
class Body:
    body_id: int
    name: str
    mu: float
    radius_m: float
    rotation_period_s: float
    sphere_of_influence_m: float
    # Around the parent, at universe time 0. The root has none.
    orbit: v1.Motion | None


class SolarSystem:
    """Its methods raise ValueError for a state that a server would refuse."""

    def __init__(self, bodies_toml: str) -> None:
        """`bodies_toml` is a bodies file that a server has accepted."""
        document = tomllib.loads(bodies_toml.removeprefix("\ufeff"))
        version = document.get("format_version", _BODIES_FORMAT_VERSION)
        if version != _BODIES_FORMAT_VERSION:
            raise ValueError(f"bodies format_version {version} is not {_BODIES_FORMAT_VERSION}")
        self.bodies: dict[int, Body] = {}
        self.bodies_by_name: dict[str, Body] = {}
        # An OrbitQuery with only its bodies, which precedes each query.
        self._encoded_bodies = b""
        for table in document["body"]:
            self._add_body(table)

    def locate(self, motion: v1.Motion, epoch: int, time: int) -> Location:
        """Where `motion`, which holds at `epoch`, is at `time`, after any escapes and impact."""
        flight = core_pb2.Flight(motion=motion, stamp=int(epoch))
        return self._query_location(core_pb2.OrbitQuery(locate=flight, time=int(time)))

    def locate_version(self, version: v1.VesselVersion, time: int) -> Location:
        """Where the state and the flight plan of an undocked `version` put it at `time`."""
        for leg in reversed(version.attributes.flight_plan.legs):
            if leg.start_time <= time:
                return self.locate(leg.motion, leg.start_time, time)
        return self.locate(version.state.motion, version.stamp - version.state_age_ms, time)

    def convert_to_frame(self, location: Location, body_id: int, time: int) -> Location:
        """The same point and motion at `time`, relative to the centre of another body."""
        (x, y, z), (vx, vy, vz) = location.position, location.velocity
        state = core_pb2.OrbitState(body_id=location.body_id, x_m=x, y_m=y, z_m=z, vx_m_s=vx,
                                    vy_m_s=vy, vz_m_s=vz, is_crashed=location.is_crashed)
        return self._query_location(
            core_pb2.OrbitQuery(convert_to_frame=state, body_id=body_id, time=int(time)))

    def _add_body(self, table: dict[str, Any]) -> None:
        orbit = None
        if parent := self.bodies_by_name.get(table.get("parent", "")):
            elements = core_pb2.OrbitalElements(
                parent_id=parent.body_id, **{name: table.get(name, 0) for name in _ELEMENT_NAMES})
            orbit = self._run_query(core_pb2.OrbitQuery(convert_elements=elements)).motion
        body = Body(len(self.bodies) + 1, table["name"], table["mu"], table["radius_m"],
                    table.get("rotation_period_s", 0), table.get("sphere_of_influence_m", math.inf),
                    orbit)
        self.bodies[body.body_id] = self.bodies_by_name[body.name] = body
        system = v1.Welcome(bodies=[v1.Body(**vars(body))])
        self._encoded_bodies += core_pb2.OrbitQuery(system=system).SerializeToString()

    def _run_query(self, query: core_pb2.OrbitQuery) -> core_pb2.OrbitResult:
        return query_orbit(self._encoded_bodies + query.SerializeToString())

    def _query_location(self, query: core_pb2.OrbitQuery) -> Location:
        state = self._run_query(query).state
        return Location(state.body_id, (state.x_m, state.y_m, state.z_m),
                        (state.vx_m_s, state.vy_m_s, state.vz_m_s), state.is_crashed)


@functools.lru_cache(maxsize=4)
def load_solar_system(bodies_toml: str = "") -> SolarSystem:
    """An empty `bodies_toml` selects the built-in system, as it does in Settings."""
    return SolarSystem(bodies_toml or (resources.files("subspace.v1") / "bodies.toml").read_text())
