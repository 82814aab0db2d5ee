"""Random motions, and where the server puts them."""

import json
import math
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


def locate_on_server(cases):
    lines = "".join(f"{epoch} {time} {text_format.MessageToString(motion, as_one_line=True)}\n"
                    for motion, epoch, time in cases)
    output = subprocess.check_output(
        [BUILD_DIRECTORY / "test/locate_motions"], input=lines, text=True)
    return [Location(body_id, tuple(position), tuple(velocity), is_crashed)
            for body_id, position, velocity, is_crashed in map(json.loads, output.splitlines())]


def check_location(actual, expected, motion):
    assert (actual.body_id, actual.is_crashed) == (expected.body_id, expected.is_crashed), motion
    # An escape rounds the velocity, which the two sides may do differently.
    tolerance_m = 0.01 if actual.body_id == motion.body_id else 10
    assert math.dist(actual.position, expected.position) < tolerance_m, motion
    assert math.dist(actual.velocity, expected.velocity) < 0.001, motion
