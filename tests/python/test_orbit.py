"""The SDK's propagation against the server's."""

import json
import math
import random
import subprocess

from google.protobuf import text_format

from paths import BUILD_DIRECTORY
from subspace.orbit import Location, load_solar_system

YEAR_MS = 365 * 86_400_000
SYSTEM = load_solar_system()


def generate_vector(generator, length):
    vector = [generator.gauss(0, 1) for _ in range(3)]
    return tuple(value * length / math.hypot(*vector) for value in vector)


def generate_case(generator):
    body = generator.choice(list(SYSTEM.bodies.values()))
    is_landed = generator.random() < 0.1
    radius = body.radius_m * (1 if is_landed else generator.uniform(0.95, 4))
    speed = math.sqrt(2 * body.mu / radius) * generator.choice([0, 1, generator.uniform(0.3, 2)])
    position, velocity = generate_vector(generator, radius), generate_vector(generator, speed)
    motion = Location(body.body_id, position, velocity).to_motion()
    motion.is_landed = is_landed
    motion.ay_um_s2 = generator.choice([0, 20_000_000])
    epoch = generator.choice([1, 1_000_000]) * YEAR_MS
    return motion, epoch, epoch - 1000 + int(10 ** generator.uniform(2, 9))


def compare_with_server(cases):
    lines = "".join(f"{epoch} {time} {text_format.MessageToString(motion, as_one_line=True)}\n"
                    for motion, epoch, time in cases)
    output = subprocess.check_output(
        [BUILD_DIRECTORY / "test/locate_motions"], input=lines, text=True)
    locations = [Location(*json.loads(line)) for line in output.splitlines()]
    for case, expected in zip(cases, locations, strict=True):
        actual = SYSTEM.locate(*case)
        assert (actual.body_id, actual.is_crashed) == (expected.body_id, expected.is_crashed), case
        # An escape rounds the velocity, which the two sides may do differently.
        tolerance_m = 0.01 if actual.body_id == case[0].body_id else 10
        assert math.dist(actual.position, expected.position) < tolerance_m, case
        assert math.dist(actual.velocity, expected.velocity) < 0.001, case
    return locations


def test_random_motions_match_the_server():
    generator = random.Random(1)
    cases = [generate_case(generator) for _ in range(5000)]
    locations = compare_with_server(cases)
    assert sum(location.is_crashed for location in locations) > 100
    assert sum(end.body_id != case[0].body_id for case, end in zip(cases, locations)) > 100


def test_error_does_not_grow_in_a_million_years():
    motion = Location(4, (7e6, 0, 0), (0, 7000, 3000)).to_motion()
    compare_with_server([(motion, 0, 10**exponent * YEAR_MS) for exponent in range(7)])
