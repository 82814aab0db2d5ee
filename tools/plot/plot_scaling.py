"""Plots cores and waits against players, from docs/scaling.csv to docs/scaling.svg.

A row is the phase `before` of one run of scenarios/launch_day.toml on separate machines.
"""

import csv
import math
from pathlib import Path
from typing import Callable, Iterator

from svg import format_document, format_text

DOCS_DIRECTORY = Path(__file__).resolve().parents[2] / "docs"
LIMITS_MS = {"update_ack": 25, "update_delivery": 100, "landing": 250}
MAX_CPU_RATIO = 1.4
PLAYER_TICK = 200_000
PANEL_WIDTH, HEIGHT = 280, 330
WIDTH = PANEL_WIDTH * (1 + len(LIMITS_MS))
LEFT, RIGHT, TOP, BOTTOM = 55, 262, 70, 280

Run = dict[str, float]
Axis = Callable[[float], float]


def draw_axes(title: str, max_player_count: int, get_x: Axis, get_y: Axis,
              ticks: list[int]) -> Iterator[str]:
    yield format_text(LEFT, TOP - 12, title, "start")
    yield format_text((LEFT + RIGHT) / 2, BOTTOM + 38, "players, thousands")
    for player_count in range(0, max_player_count + 1, PLAYER_TICK):
        yield f'<path d="M{get_x(player_count):.1f} {TOP}V{BOTTOM}" stroke="#ddd"/>'
        yield format_text(get_x(player_count), BOTTOM + 18, str(player_count // 1000))
    for tick in ticks:
        yield f'<path d="M{LEFT} {get_y(tick):.1f}H{RIGHT}" stroke="#ddd"/>'
        yield format_text(LEFT - 6, get_y(tick) + 4, f"{tick:,}", "end")
    yield f'<path d="M{LEFT} {TOP}V{BOTTOM}H{RIGHT}" fill="none" stroke="#222"/>'


def draw_limit(label: str, start_y: float, end_y: float) -> Iterator[str]:
    yield (f'<path d="M{LEFT} {start_y:.1f}L{RIGHT} {end_y:.1f}" stroke="#b22" '
           'stroke-dasharray="6 3"/>')
    yield format_text(RIGHT, TOP - 12, label, "end", "#b22")


def draw_series(runs: list[Run], column: str, get_x: Axis, get_y: Axis, fill: str) -> Iterator[str]:
    points = [(get_x(run["player_count"]), get_y(run[column])) for run in runs]
    path = "L".join(f"{x:.1f} {y:.1f}" for x, y in points)
    yield f'<path d="M{path}" fill="none" stroke="#16a"/>'
    for x, y in points:
        yield f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3.5" stroke="#16a" fill="{fill}"/>'


def draw_cores(runs: list[Run], max_player_count: int, get_x: Axis) -> Iterator[str]:
    limit = MAX_CPU_RATIO * runs[0]["cores"] / runs[0]["player_count"] * max_player_count
    max_cores = max(limit, *(run["cores"] for run in runs))

    def get_y(cores: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * cores / max_cores

    yield from draw_axes("cores", max_player_count, get_x, get_y, [*range(0, int(max_cores), 50)])
    yield from draw_limit(f"{MAX_CPU_RATIO} times per player", BOTTOM, get_y(limit))
    yield from draw_series(runs, "cores", get_x, get_y, "#16a")


def draw_wait(runs: list[Run], name: str, max_player_count: int, get_x: Axis) -> Iterator[str]:
    limit_ms = LIMITS_MS[name]
    min_ms = min(run[f"{name}_p50_ms"] for run in runs) / 1.5
    max_ms = max(limit_ms, *(run[f"{name}_p99_ms"] for run in runs)) * 1.5

    def get_y(latency_ms: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * math.log(latency_ms / min_ms, max_ms / min_ms)

    ticks = [digit * 10**exponent for exponent in range(6) for digit in (1, 2, 5)]
    yield from draw_axes(name, max_player_count, get_x, get_y,
                         [tick for tick in ticks if min_ms <= tick <= max_ms])
    yield from draw_limit(f"limit {limit_ms}", get_y(limit_ms), get_y(limit_ms))
    yield from draw_series(runs, f"{name}_p50_ms", get_x, get_y, "white")
    yield from draw_series(runs, f"{name}_p99_ms", get_x, get_y, "#16a")


def draw_figure(runs: list[Run]) -> Iterator[str]:
    max_player_count = math.ceil(runs[-1]["player_count"] / 100_000) * 100_000

    def get_x(player_count: float) -> float:
        return LEFT + (RIGHT - LEFT) * player_count / max_player_count

    yield format_text(WIDTH / 2, 24, "Server cores, and waits in ms (log scale); hollow: the "
                      "median, filled: the worst window's p99")
    panels = [draw_cores(runs, max_player_count, get_x),
              *(draw_wait(runs, name, max_player_count, get_x) for name in LIMITS_MS)]
    for index, panel in enumerate(panels):
        yield f'<g transform="translate({index * PANEL_WIDTH})">'
        yield from panel
        yield "</g>"


def main() -> None:
    with open(DOCS_DIRECTORY / "scaling.csv", newline="", encoding="utf-8") as csv_file:
        runs = [{name: float(value) for name, value in row.items() if name != "commit"}
                for row in csv.DictReader(csv_file)]
    runs.sort(key=lambda run: run["player_count"])
    (DOCS_DIRECTORY / "scaling.svg").write_text(format_document(WIDTH, HEIGHT, draw_figure(runs)))


if __name__ == "__main__":
    main()
