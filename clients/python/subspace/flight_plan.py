"""Flight plans by patched conics, as "Flight plans" in docs/orbits.md defines them."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from . import messages as v1
from .kepler import Vector, add_scaled, cross, scale_vector
from .orbit import Body, Location, SolarSystem, has_thrust, load_solar_system, make_conic

# A coast that no burn ends is searched for this long.
_MAX_REVOLUTION_COUNT = 2
_MAX_COAST_S = 100 * 365.25 * 86400
# Bounds the search for one body. Only a coast of thousands of revolutions reaches it.
_MAX_STEP_COUNT = 100_000
_MIN_STEP_MS = 1000
# An entry is this far inside the sphere, so that rounding cannot make an escape an entry.
_ENTRY_DEPTH_M = 1


@dataclass(frozen=True)
class Burn:
    """An impulsive change of velocity, on the inertial axes."""

    time: int
    delta_v_m_s: Vector


def plan_flight(
    system: SolarSystem, motion: v1.Motion, epoch: int, burns: Iterable[Burn] = (),
    max_leg_count: int = v1.Settings().max_flight_plan_legs
) -> v1.FlightPlan:
    """Has a leg for each entry into a sphere of influence, and one for each of `burns`.

    The legs end with a crash, or after `max_leg_count`. Raises ValueError if `burns` are not in
    ascending order after `epoch`, or if the legs end before one of them.
    """
    pending = list(burns)
    for previous_time, burn in zip([epoch, *(burn.time for burn in pending)], pending):
        if burn.time <= previous_time:
            raise ValueError(f"a burn has time {burn.time}; the time must be after {previous_time}")
    plan = v1.FlightPlan()
    leg = v1.Leg(start_time=epoch, motion=motion)
    while len(plan.legs) < max_leg_count:
        next_leg = _find_next_leg(system, leg, pending[0] if pending else None)
        if next_leg is None or not _is_valid_state(system, next_leg.motion):
            break
        leg = next_leg
        if pending and leg.start_time == pending[0].time:
            del pending[0]
        plan.legs.append(leg)
    if pending and len(plan.legs) == max_leg_count:
        raise ValueError(f"the burn at time {pending[0].time} needs more than max_leg_count "
                         f"{max_leg_count} legs")
    if pending:
        raise ValueError(
            f"the vessel has crashed or has no valid state at the burn at time {pending[0].time}")
    return plan


def find_circularization_burn(system: SolarSystem, motion: v1.Motion, epoch: int) -> Burn | None:
    """The burn that makes the orbit circular at its next periapsis.

    None if the vessel is landed, or crashes or escapes before that.
    """
    if motion.is_landed:
        return None
    body = system.bodies[motion.body_id]
    elapsed_s = make_conic(body, motion).find_periapsis_time()
    if elapsed_s >= _MAX_COAST_S:
        return None
    time = epoch + int(elapsed_s * 1000) + 1
    if system.predict_end(motion, epoch)[0] <= time:
        return None
    state = system.locate(motion, epoch, time)
    horizontal = cross(cross(state.position, state.velocity), state.position)
    speed = math.sqrt(body.mu / math.hypot(*state.position))
    circular_velocity = scale_vector(horizontal, speed / math.hypot(*horizontal))
    return Burn(time, add_scaled(circular_velocity, state.velocity, -1))


def attach_flight_plans(settings: v1.Settings, request: v1.Request) -> None:
    """Plans each coasting state of `request` that has no flight_plan, not even an empty one."""
    kind = request.WhichOneof("kind")
    if kind == "update":
        _attach_flight_plan(settings, request.update, request.update.stamp)
    elif kind == "launch":
        _attach_flight_plan(settings, request.launch.vessel, request.launch.stamp)
    elif kind == "separate":
        _attach_flight_plan(settings, request.separate, request.separate.stamp)
        _attach_flight_plan(settings, request.separate.part, request.separate.stamp)


def _attach_flight_plan(
    settings: v1.Settings, write: v1.Update | v1.Separate | v1.NewVessel, stamp: int
) -> None:
    motion = write.state.motion
    if write.HasField("flight_plan") or motion.is_landed or has_thrust(motion):
        return
    system = load_solar_system(settings.bodies_toml)
    # The server states what is wrong with an invalid state.
    if _is_valid_state(system, motion):
        plan = plan_flight(system, motion, stamp, max_leg_count=settings.max_flight_plan_legs)
        if plan.legs:
            write.flight_plan.CopyFrom(plan)


def _is_valid_state(system: SolarSystem, motion: v1.Motion) -> bool:
    body = system.bodies.get(motion.body_id)
    distance_m = math.hypot(motion.x_mm, motion.y_mm, motion.z_mm) / 1e3
    speed_m_s = math.hypot(motion.vx_um_s, motion.vy_um_s, motion.vz_um_s) / 1e6
    return body is not None and 0.9 * body.radius_m <= distance_m <= 1e15 and speed_m_s <= 3e6


def _find_next_leg(system: SolarSystem, coast: v1.Leg, burn: Burn | None) -> v1.Leg | None:
    """Follows `coast` through its escapes up to the next leg, which is an entry or else `burn`."""
    while True:
        coast_end, is_impact = system.predict_end(coast.motion, coast.start_time)
        period_s = make_conic(system.bodies[coast.motion.body_id], coast.motion).period_s
        duration_s = min(_MAX_REVOLUTION_COUNT * period_s, _MAX_COAST_S)
        end = burn.time if burn else coast.start_time + int(duration_s * 1000)
        if not coast.motion.is_landed:
            if entry := _find_entry_leg(system, coast, int(min(end, coast_end))):
                return entry
        if end < coast_end:
            break
        if is_impact:
            return None
        escaped = system.locate(coast.motion, coast.start_time, int(coast_end))
        coast = v1.Leg(start_time=int(coast_end), motion=escaped.to_motion())
    if burn is None:
        return None
    state = system.locate(coast.motion, coast.start_time, burn.time)
    burned = Location(state.body_id, state.position, add_scaled(state.velocity, burn.delta_v_m_s))
    return v1.Leg(start_time=burn.time, motion=burned.to_motion())


def _find_entry_leg(system: SolarSystem, coast: v1.Leg, end: int) -> v1.Leg | None:
    entered = None
    for child in system.bodies.values():
        if child.orbit and child.orbit.body_id == coast.motion.body_id:
            if (time := _find_entry_time(system, coast, child, end)) < end:
                end, entered = time, child
    if entered is None:
        return None
    return v1.Leg(start_time=end, motion=_locate_from(system, coast, entered, end).to_motion())


def _locate_from(system: SolarSystem, coast: v1.Leg, body: Body, time: int) -> Location:
    location = system.locate(coast.motion, coast.start_time, time)
    return system.convert_to_frame(location, body.body_id, time)


class _OrbitBounds:
    """Bounds on a Kepler orbit, while it is above the surface."""

    def __init__(self, body: Body, motion: v1.Motion) -> None:
        conic = make_conic(body, motion)
        distance_m = math.hypot(motion.x_mm, motion.y_mm, motion.z_mm) / 1e3
        speed_m_s = math.hypot(motion.vx_um_s, motion.vy_um_s, motion.vz_um_s) / 1e6
        self.min_distance_m = min(max(conic.periapsis_m, body.radius_m), distance_m)
        self.max_distance_m = conic.apoapsis_m
        self.max_speed_m_s = math.sqrt(
            speed_m_s**2 + 2 * body.mu * (1 / self.min_distance_m - 1 / distance_m))
        self.max_gravity_m_s2 = body.mu / self.min_distance_m**2


def _find_entry_time(system: SolarSystem, coast: v1.Leg, child: Body, end: int) -> int:
    """The first time before `end` at which `coast` is inside the sphere of `child`, or `end`.

    Each step is as long as the bounds prove that the gap cannot close.
    """
    assert child.orbit is not None
    parent = system.bodies[coast.motion.body_id]
    vessel, target = _OrbitBounds(parent, coast.motion), _OrbitBounds(parent, child.orbit)
    if (coast.start_time + 1 >= end
            or vessel.max_distance_m < target.min_distance_m - child.sphere_of_influence_m
            or vessel.min_distance_m > target.max_distance_m + child.sphere_of_influence_m):
        return end

    def measure_gap(time: int) -> tuple[float, float]:
        state = _locate_from(system, coast, child, time)
        gap_m = math.hypot(*state.position) - child.sphere_of_influence_m + _ENTRY_DEPTH_M
        return gap_m, math.hypot(*state.velocity)

    max_speed = vessel.max_speed_m_s + target.max_speed_m_s
    gravity = vessel.max_gravity_m_s2 + target.max_gravity_m_s2
    outside, time = coast.start_time, coast.start_time + 1
    for step_count in range(_MAX_STEP_COUNT + 1):
        gap_m, speed = measure_gap(time)
        if gap_m < 0:
            break
        if time >= end - 1 or step_count == _MAX_STEP_COUNT:
            return end
        step_s = max(
            gap_m / max_speed, (math.sqrt(speed**2 + 2 * gravity * gap_m) - speed) / gravity)
        outside, time = time, min(time + max(int(step_s * 1000), _MIN_STEP_MS), end - 1)
    while time - outside > 1:
        middle = (outside + time) // 2
        outside, time = (outside, middle) if measure_gap(middle)[0] < 0 else (middle, time)
    return time
