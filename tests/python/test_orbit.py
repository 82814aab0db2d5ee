"""The SDK's propagation against the server's."""

import random

from orbit_cases import SYSTEM, YEAR_MS, check_location, generate_case, locate_on_server
from subspace.orbit import Location


def compare_with_server(cases):
    locations = locate_on_server(cases)
    for case, expected in zip(cases, locations, strict=True):
        check_location(SYSTEM.locate(*case), expected, case[0])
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
