import asyncio
import math
import sys

from subspace import Client, Location, SolarSystem, find_circularization_burn, plan_flight
from subspace import messages as v1
from subspace.vectors import cross, scale_vector

EARTH, MOON = 4, 5


def aim_at_moon(system: SolarSystem, time: int) -> Location:
    """The perigee of a transfer orbit whose apogee the Moon passes at 15,000 km."""
    mu, orbit = system.bodies[EARTH].mu, system.bodies[MOON].orbit
    assert orbit is not None
    perigee, apogee = 6.6e6, 3.8e8
    for _ in range(5):
        flight_s = math.pi * math.sqrt(((perigee + apogee) / 2)**3 / mu)
        moon = system.locate(orbit, 0, time + round(1000 * flight_s))
        apogee = math.hypot(*moon.position) - 15e6
    heading = cross(moon.position, cross(moon.position, moon.velocity))
    speed = math.sqrt(2 * mu * apogee / (perigee * (perigee + apogee)))
    return Location(EARTH, scale_vector(moon.position, -perigee / math.hypot(*moon.position)),
                    scale_vector(heading, speed / math.hypot(*heading)))


async def main(address: str, alice_token: str, bob_token: str) -> None:
    async with Client(address, alice_token) as alice, Client(address, bob_token) as bob:
        system, stamp = alice.view.solar_system, alice.clock.get_stamp()
        state = aim_at_moon(system, stamp).to_state()
        arrival = plan_flight(system, state.motion, stamp).legs[0]
        capture = find_circularization_burn(system, arrival.motion, arrival.start_time)
        assert capture is not None
        plan = plan_flight(system, state.motion, stamp, [capture])
        probe = await alice.launch(v1.NewVessel(name="Probe", state=state, flight_plan=plan), stamp)
        await alice.warp_to(capture.time + 86_400_000, rate=100_000)

        await bob.sync(v1.Sync(player_id=alice.player_id, focus=v1.Focus(vessel_id=probe)))
        location = bob.view.locate_vessel(probe, bob.time)
        assert location is not None
        print(f"The probe orbits the {system.bodies[location.body_id].name}")

if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
