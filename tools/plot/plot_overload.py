"""Plots deliveries against demand, with one point for each report of subspace-bench.

Demand is the rate of updates that the bots sent, or skipped because the server had not answered.
"""

import argparse
import itertools
import json
import math
import sys
from pathlib import Path
from typing import Iterator, NamedTuple

from svg import format_document, format_text

WIDTH, HEIGHT = 720, 420
LEFT, RIGHT, TOP, BOTTOM = 85, 680, 60, 365
COLORS = ["#16a", "#b22", "#282", "#a60", "#729", "#555"]


class Point(NamedTuple):
    demand: float
    deliveries: float
    # The share of view time that was degraded or incomplete.
    impaired_share: float


def read_point(report_file: Path, phase: str) -> Point:
    try:
        report = json.loads(report_file.read_text(encoding="utf-8-sig"))
        if "error" in report:
            sys.exit(f"error: the run of {report_file} failed: {report['error']}")
        figures = report["phases"][phase]
        return Point(
            figures["offered_updates_per_second"] + figures["skipped_updates_per_second"],
            figures["deliveries_per_second"],
            figures["degraded_view_share"] + figures["incomplete_view_share"])
    except KeyError as key:
        sys.exit(f"error: {report_file} lacks the key {key}; --phase is {phase}")
    except (OSError, TypeError, ValueError) as error:
        sys.exit(f"error: cannot read the report {report_file}: {error}")


def choose_ticks(max_value: float) -> range:
    """Returns at most 7 round values, from 0 to at least `max_value`."""
    steps = (digit * 10**exponent for exponent in itertools.count() for digit in (1, 2, 5))
    step = next(step for step in steps if 6 * step >= max_value)
    return range(0, step * max(math.ceil(max_value / step), 1) + 1, step)


def draw_figure(series: dict[str, list[Point]]) -> Iterator[str]:
    all_points = list(itertools.chain(*series.values()))
    x_ticks = choose_ticks(max(point.demand for point in all_points))
    y_ticks = choose_ticks(max(point.deliveries for point in all_points))

    def get_x(demand: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * demand / x_ticks[-1], 1)

    def get_y(deliveries: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * deliveries / y_ticks[-1], 1)

    yield format_text(LEFT, 22, "deliveries per second; hollow: over 1% of view time degraded or "
                      "incomplete", "start")
    yield format_text((LEFT + RIGHT) / 2, BOTTOM + 40, "demand, updates per second")
    for tick in x_ticks:
        yield f'<path d="M{get_x(tick)} {TOP}V{BOTTOM}" stroke="#ddd"/>'
        yield format_text(get_x(tick), BOTTOM + 18, f"{tick:,}")
    for tick in y_ticks:
        yield f'<path d="M{LEFT} {get_y(tick)}H{RIGHT}" stroke="#ddd"/>'
        yield format_text(LEFT - 6, get_y(tick) + 4, f"{tick:,}", "end")
    for index, (name, points) in enumerate(series.items()):
        color = COLORS[index % len(COLORS)]
        yield format_text(LEFT + (RIGHT - LEFT) * index / len(series), 46, name, "start", color)
        vertices = " ".join(f"{get_x(point.demand)},{get_y(point.deliveries)}" for point in points)
        yield f'<polyline points="{vertices}" fill="none" stroke="{color}"/>'
        for point in points:
            fill = "white" if point.impaired_share > 0.01 else color
            yield (f'<circle cx="{get_x(point.demand)}" cy="{get_y(point.deliveries)}" r="4" '
                   f'stroke="{color}" fill="{fill}"/>')


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--series", nargs="+", action="append", required=True,
                        metavar=("NAME", "REPORT"), help="one curve; may be repeated")
    parser.add_argument("--phase", default="overloaded")
    parser.add_argument("--output", type=Path, required=True, help="the SVG file to write")
    arguments = parser.parse_args()
    series: dict[str, list[Point]] = {}
    for name, *report_files in arguments.series:
        if not report_files or name in series:
            parser.error(f"--series {name} needs a unique name and at least one report")
        series[name] = sorted(read_point(Path(file), arguments.phase) for file in report_files)
        for point in series[name]:
            print(f"{name}: {point.demand:,.0f} updates/s, {point.deliveries:,.0f} deliveries/s, "
                  f"{point.impaired_share:.1%} degraded or incomplete")
    arguments.output.write_text(format_document(WIDTH, HEIGHT, draw_figure(series)))


if __name__ == "__main__":
    main()
