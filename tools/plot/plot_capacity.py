"""Plots p99 latency against players, from docs/capacity.csv to docs/capacity.svg.

A row is one run of `subspace-bench run scenarios/steady.toml --scale SCALE --nodes NODE_COUNT
--duration DURATION_S`, with one core per node.
"""

import csv
import math
from pathlib import Path
from typing import Iterator

from svg import format_document, format_text

DOCS_DIRECTORY = Path(__file__).resolve().parents[2] / "docs"
LIMITS_MS = {"update_ack": 25, "update_delivery": 100, "landing": 250}
NODE_COUNT = 16
MAX_PLAYER_COUNT = 60_000
PANEL_WIDTH, HEIGHT = 320, 330
WIDTH = PANEL_WIDTH * len(LIMITS_MS)
LEFT, RIGHT, TOP, BOTTOM = 55, 300, 70, 280


def draw_panel(wait_name: str, limit_ms: int, runs: list[dict[str, str]]) -> Iterator[str]:
    latencies_ms = [float(run[f"{wait_name}_p99_ms"]) for run in runs]
    min_ms, max_ms = min(limit_ms, *latencies_ms) / 2, max(limit_ms, *latencies_ms) * 2

    def get_x(player_count: int) -> float:
        return LEFT + (RIGHT - LEFT) * player_count / MAX_PLAYER_COUNT

    def get_y(latency_ms: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * math.log(latency_ms / min_ms, max_ms / min_ms)

    yield format_text(LEFT, TOP - 12, wait_name, "start")
    yield format_text((LEFT + RIGHT) / 2, BOTTOM + 38, "players, thousands")
    for player_count in range(0, MAX_PLAYER_COUNT + 1, 12_000):
        yield f'<path d="M{get_x(player_count):.1f} {TOP}V{BOTTOM}" stroke="#ddd"/>'
        yield format_text(get_x(player_count), BOTTOM + 18, str(player_count // 1000))
    for tick_ms in (digit * 10**exponent for exponent in range(6) for digit in (1, 2, 5)):
        if min_ms <= tick_ms <= max_ms:
            yield f'<path d="M{LEFT} {get_y(tick_ms):.1f}H{RIGHT}" stroke="#ddd"/>'
            yield format_text(LEFT - 6, get_y(tick_ms) + 4, f"{tick_ms:,}", "end")
    yield f'<path d="M{LEFT} {TOP}V{BOTTOM}H{RIGHT}" fill="none" stroke="#222"/>'
    yield f'<path d="M{LEFT} {get_y(limit_ms):.1f}H{RIGHT}" stroke="#b22" stroke-dasharray="6 3"/>'
    yield format_text(RIGHT, TOP - 12, f"limit {limit_ms} ms", "end", "#b22")
    for run, latency_ms in zip(runs, latencies_ms):
        opacity = 0 if run["result"] == "bot_lag_exceeded" else 0.6
        yield (f'<circle cx="{get_x(int(run["player_count"])):.1f}" cy="{get_y(latency_ms):.1f}" '
               f'r="3" stroke="#16a" fill="#16a" fill-opacity="{opacity}"/>')


def draw_figure(runs: list[dict[str, str]]) -> Iterator[str]:
    yield format_text(
        WIDTH / 2, 24, f"p99 latency in ms (log scale) on {NODE_COUNT} cores, one point per run; "
        "hollow: the bots could not offer the load")
    for index, (wait_name, limit_ms) in enumerate(LIMITS_MS.items()):
        yield f'<g transform="translate({index * PANEL_WIDTH})">'
        yield from draw_panel(wait_name, limit_ms, runs)
        yield "</g>"


def main() -> None:
    with open(DOCS_DIRECTORY / "capacity.csv", newline="", encoding="utf-8-sig") as csv_file:
        runs = [run for run in csv.DictReader(csv_file) if int(run["node_count"]) == NODE_COUNT]
    (DOCS_DIRECTORY / "capacity.svg").write_text(format_document(WIDTH, HEIGHT, draw_figure(runs)))


if __name__ == "__main__":
    main()
