"""Flight plans by patched conics, as "Flight plans" in docs/orbits.md defines them."""

from collections.abc import Iterable
from dataclasses import dataclass

from . import messages as v1
from .core import core_pb2
from .orbit import SolarSystem
from .vectors import Vector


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
    flight = core_pb2.Flight(motion=motion, stamp=epoch)
    for burn in burns:
        x, y, z = burn.delta_v_m_s
        flight.burns.add(time=burn.time, x_m_s=x, y_m_s=y, z_m_s=z)
    query = core_pb2.OrbitQuery(plan_flight=flight, max_leg_count=max_leg_count)
    return system._run_query(query).flight_plan


def find_circularization_burn(system: SolarSystem, motion: v1.Motion, epoch: int) -> Burn | None:
    """The burn that makes the orbit circular at its next periapsis.

    None if the vessel is landed, or crashes or escapes before that.
    """
    flight = core_pb2.Flight(motion=motion, stamp=epoch)
    result = system._run_query(core_pb2.OrbitQuery(circularize=flight))
    if not result.HasField("burn"):
        return None
    return Burn(result.burn.time, (result.burn.x_m_s, result.burn.y_m_s, result.burn.z_m_s))
