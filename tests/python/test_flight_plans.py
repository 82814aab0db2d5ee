"""Flight plans on real nodes, and the SDKs' planners against each other."""

import math
import random
import runpy
import subprocess
import sys

import pytest
from google.protobuf import text_format

from paths import BUILD_DIRECTORY, REPOSITORY
from subspace import (
    Burn, Client, Location, RequestError, find_circularization_burn, messages as v1, plan_flight)
from subspace.orbit import load_solar_system

EARTH, MOON, JUPITER = 4, 5, 7
DAY_MS = 86_400_000
SYSTEM = load_solar_system()
EXAMPLE = REPOSITORY / "examples/python/moon_flight.py"
aim_at_moon = runpy.run_path(str(EXAMPLE))["aim_at_moon"]


def make_client(cluster, *token_flags):
    return Client(cluster.manifest["nodes"][0]["client_address"],
                  cluster.sign_player_token(None, *token_flags))


async def list_vessel_ids(client, body_id):
    page = await client.list_vessels(v1.ListVessels(body_id=body_id))
    return [record.version.vessel_id for record in page.vessels]


def test_planners_agree():
    generator = random.Random(1)
    cases = []
    for _ in range(150):
        body = SYSTEM.bodies[generator.choice([EARTH, JUPITER])]
        radius, angle = generator.uniform(1e8, 3e8), generator.uniform(0, math.tau)
        speed = math.sqrt(body.mu / radius) * generator.uniform(1.1, 1.45)
        x, y = math.cos(angle), math.sin(angle)
        state = Location(body.body_id, (radius * x, radius * y, 0), (-speed * y, speed * x, 0))
        cases.append((generator.randrange(1000 * DAY_MS), state.to_motion()))
    lines = "".join(f"{epoch} {text_format.MessageToString(motion, as_one_line=True)}\n"
                    for epoch, motion in cases)
    output = subprocess.check_output(
        [BUILD_DIRECTORY / "test/plan_flights"], input=lines, text=True)
    capture_count = 0
    for (epoch, motion), line in zip(cases, output.splitlines(), strict=True):
        legs = plan_flight(SYSTEM, motion, epoch, max_leg_count=1).legs
        if burn := legs and find_circularization_burn(SYSTEM, legs[0].motion, legs[0].start_time):
            legs = plan_flight(SYSTEM, motion, epoch, [burn], max_leg_count=2).legs
            capture_count += 1
        for leg, expected in zip(legs, text_format.Parse(line, v1.FlightPlan()).legs, strict=True):
            assert abs(leg.start_time - expected.start_time) <= 2
            first, second = (SYSTEM.locate(each.motion, each.start_time, leg.start_time + 1000)
                             for each in (leg, expected))
            assert first.body_id == second.body_id
            assert math.dist(first.position, second.position) < 20
    assert capture_count > 10


def test_planner_refuses_impossible_burns():
    motion = Location(EARTH, (7e6, 0, 0), (0, 7546, 0)).to_motion()
    for burns, message in (([Burn(9, (1, 0, 0)), Burn(8, (1, 0, 0))], "must be after 9"),
                           ([Burn(1, (0, -7546, 0)), Burn(DAY_MS, (1, 0, 0))], "crashed"),
                           ([Burn(time, (1, 0, 0)) for time in range(1, 10)], "max_leg_count 8")):
        with pytest.raises(ValueError, match=message):
            plan_flight(SYSTEM, motion, 0, burns)


def test_example(plaintext_cluster):
    cluster = plaintext_cluster
    arguments = [cluster.manifest["nodes"][0]["client_address"], cluster.sign_player_token(),
                 cluster.sign_player_token()]
    output = subprocess.check_output([sys.executable, EXAMPLE, *arguments], text=True, timeout=120,
                                     env={"PYTHONPATH": REPOSITORY / "clients/python"})
    assert output == "The probe orbits the Moon\n"


async def test_second_player_finds_an_offline_owners_probe_in_lunar_orbit(plaintext_cluster):
    async with make_client(plaintext_cluster) as owner:
        stamp, owner_id = owner.clock.get_stamp(), owner.player_id
        state = aim_at_moon(SYSTEM, stamp).to_state()
        probe = await owner.launch(v1.NewVessel(state=state), stamp)
        arrival = (await owner.get_vessel(probe)).version.attributes.flight_plan.legs[0]
        capture = find_circularization_burn(SYSTEM, arrival.motion, arrival.start_time)
        plan = plan_flight(SYSTEM, state.motion, stamp, [capture])
        with pytest.raises(RequestError, match=r"flight_plan.legs\[1\]: start_time"):
            await owner.update(probe, state, stamp, v1.FlightPlan(legs=reversed(plan.legs)))
        assert (await owner.update(probe, state, stamp, plan)).sequence == 2

    # Otherwise a new account may start at the time to which an earlier test has warped.
    async with make_client(plaintext_cluster, f"--start-beside={owner_id}") as finder:
        await finder.track([probe])
        await finder.warp_to(arrival.start_time - 60_000)
        assert probe in await list_vessel_ids(finder, EARTH)
        assert probe not in await list_vessel_ids(finder, MOON)
        await finder.warp_to(capture.time + DAY_MS)
        assert probe in await list_vessel_ids(finder, MOON)
        assert probe not in await list_vessel_ids(finder, EARTH)

        # The view of a ship beside the probe finds it through the orbit index.
        record = await finder.get_vessel(probe)
        ship = await finder.launch(
            v1.NewVessel(state=v1.VesselState(motion=record.motion)), record.time)
        await finder.set_focus(v1.Focus(vessel_id=ship))
        assert finder.view.vessels.keys() >= {ship, probe}
        locations = [finder.view.locate_vessel(vessel, finder.time) for vessel in (ship, probe)]
        assert math.dist(*(location.position for location in locations)) < 1


async def test_plan_that_ends_in_an_impact_crashes(plaintext_cluster):
    async with make_client(plaintext_cluster) as pilot:
        stamp = pilot.clock.get_stamp()
        falling = Location(MOON, (7e7, 0, 0), (-20_000, 0, 0))
        state = SYSTEM.convert_to_frame(falling, EARTH, stamp).to_state()
        probe = await pilot.launch(v1.NewVessel(state=state), stamp)
        unplanned = await pilot.launch(
            v1.NewVessel(state=state, flight_plan=v1.FlightPlan()), stamp)
        await pilot.warp_to(stamp + 7_200_000)
        assert (await pilot.get_vessel(probe)).status == v1.VESSEL_STATUS_CRASHED
        assert (await pilot.get_vessel(unplanned)).status == v1.VESSEL_STATUS_FLYING
