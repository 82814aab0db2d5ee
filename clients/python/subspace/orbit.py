"""Bodies, and where a written state is at any universe time; docs/orbits.md defines the model."""

import decimal
import functools
import math
import tomllib
from dataclasses import dataclass
from decimal import Decimal
from fractions import Fraction
from importlib import resources
from typing import Any

from . import messages as v1
from .kepler import Conic, Vector, add_scaled, rotate_about_z, scale_vector

_THRUST_DURATION_MS = 5000
_BODIES_FORMAT_VERSION = 1
_PRECISE_TAU = Decimal("6.283185307179586476925286766559005768394")
# Up to this many revolutions, a period in double precision loses less than a millimetre.
_MAX_IMPRECISE_REVOLUTIONS = 100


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
    def __init__(self, bodies_toml: str) -> None:
        """`bodies_toml` is a bodies file that a server has accepted."""
        document = tomllib.loads(bodies_toml.removeprefix("\ufeff"))
        version = document.get("format_version", _BODIES_FORMAT_VERSION)
        if version != _BODIES_FORMAT_VERSION:
            raise ValueError(f"bodies format_version {version} is not {_BODIES_FORMAT_VERSION}")
        self.bodies: dict[int, Body] = {}
        self.bodies_by_name: dict[str, Body] = {}
        for body_id, table in enumerate(document["body"], start=1):
            parent = self.bodies_by_name.get(table.get("parent"))
            self.bodies[body_id] = self.bodies_by_name[table["name"]] = Body(
                body_id, table["name"], table["mu"], table["radius_m"],
                table.get("rotation_period_s", 0), table.get("sphere_of_influence_m", math.inf),
                _convert_elements(table, parent) if parent else None)

    def locate(self, motion: v1.Motion, epoch: int, time: int) -> Location:
        """Where `motion`, which holds at `epoch`, is at `time`, after any escapes and impact."""
        body = self.bodies[motion.body_id]
        if motion.is_landed:
            return _locate_landed(body, motion, time)
        end_time, is_impact = self.predict_end(motion, epoch)
        if time < end_time:
            return _propagate(body, motion, time - epoch)

        event_time = int(end_time)
        last = _propagate(body, motion, event_time - epoch)
        if body.orbit is None or is_impact:
            return Location(body.body_id, last.position, last.velocity, is_crashed=True)
        escaped = self.convert_to_frame(last, body.orbit.body_id, event_time)
        return self.locate(escaped.to_motion(), event_time, time)

    def locate_version(self, version: v1.VesselVersion, time: int) -> Location:
        """Where the state and the flight plan of an undocked `version` put it at `time`."""
        for leg in reversed(version.attributes.flight_plan.legs):
            if leg.start_time <= time:
                return self.locate(leg.motion, leg.start_time, time)
        return self.locate(version.state.motion, version.stamp - version.state_age_ms, time)

    def predict_end(self, motion: v1.Motion, epoch: int) -> tuple[int | float, bool]:
        """The time of the first impact or escape, or infinity, and whether it is an impact."""
        if motion.is_landed:
            return math.inf, False
        body = self.bodies[motion.body_id]
        conic = make_conic(body, motion)
        impact_s = conic.find_descent_time(body.radius_m)
        escape_s = conic.find_ascent_time(body.sphere_of_influence_m) if body.orbit else math.inf
        stay_ms = 1000 * min(impact_s, escape_s)
        if has_thrust(motion):
            stay_ms = max(stay_ms, _THRUST_DURATION_MS)
        return math.inf if stay_ms == math.inf else epoch + int(stay_ms) + 1, impact_s <= escape_s

    def convert_to_frame(self, location: Location, body_id: int, time: int) -> Location:
        """The same point and motion at `time`, relative to the centre of another body."""
        position, velocity = location.position, location.velocity
        source_id, target_id = location.body_id, body_id
        while source_id != target_id:
            # A parent's id is below its children's, so the higher id is never the common ancestor.
            orbit = self.bodies[max(source_id, target_id)].orbit
            assert orbit is not None
            origin = _propagate(self.bodies[orbit.body_id], orbit, time)
            if source_id > target_id:
                source_id, sign = orbit.body_id, 1
            else:
                target_id, sign = orbit.body_id, -1
            position = add_scaled(position, origin.position, sign)
            velocity = add_scaled(velocity, origin.velocity, sign)
        return Location(body_id, position, velocity, location.is_crashed)


@functools.lru_cache(maxsize=4)
def load_solar_system(bodies_toml: str = "") -> SolarSystem:
    """An empty `bodies_toml` selects the built-in system, as it does in Settings."""
    return SolarSystem(bodies_toml or (resources.files("subspace.v1") / "bodies.toml").read_text())


def _convert_elements(table: dict[str, Any], parent: Body) -> v1.Motion:
    inclination, ascending_node, periapsis_argument, mean_anomaly = (
        math.radians(table.get(f"{name}_deg", 0))
        for name in ("inclination", "ascending_node", "periapsis_argument", "mean_anomaly"))
    eccentricity = table.get("eccentricity", 0)
    periapsis = table["semi_major_axis_m"] * (1 - eccentricity)
    speed = math.sqrt(parent.mu * (1 + eccentricity) / periapsis)
    conic = Conic(parent.mu, (periapsis, 0, 0), (0, speed, 0))
    position, velocity = conic.propagate(mean_anomaly / math.tau * conic.period_s)

    def rotate_vector(vector: Vector) -> Vector:
        x, y, _ = rotate_about_z(vector, periapsis_argument)
        inclined = x, y * math.cos(inclination), y * math.sin(inclination)
        return rotate_about_z(inclined, ascending_node)

    return Location(parent.body_id, rotate_vector(position), rotate_vector(velocity)).to_motion()


def has_thrust(motion: v1.Motion) -> bool:
    return bool(motion.ax_um_s2 or motion.ay_um_s2 or motion.az_um_s2)


def _get_position(motion: v1.Motion) -> Vector:
    return scale_vector((motion.x_mm, motion.y_mm, motion.z_mm), 1e-3)


def make_conic(body: Body, motion: v1.Motion) -> Conic:
    velocity = scale_vector((motion.vx_um_s, motion.vy_um_s, motion.vz_um_s), 1e-6)
    return Conic(body.mu, _get_position(motion), velocity)


def _locate_landed(body: Body, motion: v1.Motion, time: int) -> Location:
    turns_per_s = 1 / Fraction(body.rotation_period_s) if body.rotation_period_s else Fraction()
    angle = math.tau * float(turns_per_s * time / 1000 % 1)
    x, y, z = rotate_about_z(_get_position(motion), angle)
    return Location(body.body_id, (x, y, z), scale_vector((-y, x, 0), math.tau * turns_per_s))


def _propagate(body: Body, motion: v1.Motion, elapsed_ms: int) -> Location:
    conic = make_conic(body, motion)
    elapsed_s = elapsed_ms / 1000
    is_long = abs(elapsed_s) > _MAX_IMPRECISE_REVOLUTIONS * conic.period_s
    position, velocity = conic.propagate(
        _remove_revolutions(body, motion, elapsed_ms) if is_long else elapsed_s)
    if 0 < elapsed_ms <= _THRUST_DURATION_MS:
        thrust = scale_vector((motion.ax_um_s2, motion.ay_um_s2, motion.az_um_s2), 1e-6)
        position = add_scaled(position, thrust, elapsed_s * elapsed_s / 2)
        velocity = add_scaled(velocity, thrust, elapsed_s)
    return Location(body.body_id, position, velocity)


def _remove_revolutions(body: Body, motion: v1.Motion, elapsed_ms: int) -> float:
    with decimal.localcontext(decimal.Context(prec=40)):
        mu = Decimal(body.mu)
        radius = Decimal(motion.x_mm**2 + motion.y_mm**2 + motion.z_mm**2).sqrt() / 1000
        squared_speed = Decimal(motion.vx_um_s**2 + motion.vy_um_s**2 + motion.vz_um_s**2) / 10**12
        beta = 2 * mu / radius - squared_speed
        return float(Decimal(elapsed_ms) / 1000 % (_PRECISE_TAU * mu / (beta * beta.sqrt())))
