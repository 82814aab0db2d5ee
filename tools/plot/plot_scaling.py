"""Plots cores and waits against players, from docs/scaling.csv to docs/scaling.svg.

A row is the phase `before` of one run of scenarios/launch_day.toml on separate machines.
"""

import math
from typing import Iterator

from panels import BLUE, LIMITS_MS, Panel, Run, read_runs, write_figure

MAX_CPU_RATIO = 1.4
PLAYER_TICK_STEP = 200_000
# The last commit's smallest run sets the limit of the cores.
COLORS_BY_COMMIT = {"b4571f99": "#888", "2b6209b0": BLUE}


def draw_commits(panel: Panel, column: str, is_filled: bool) -> Iterator[str]:
    for commit, color in COLORS_BY_COMMIT.items():
        yield from panel.draw_series(read_runs("scaling.csv", commit), column,
                                     lambda _: is_filled, color)


def draw_cores(runs: list[Run], max_player_count: int) -> Iterator[str]:
    base = read_runs("scaling.csv", list(COLORS_BY_COMMIT)[-1])[0]
    limit = MAX_CPU_RATIO * base["cores"] / base["player_count"] * max_player_count
    max_cores = max(limit, *(run["cores"] for run in runs))
    panel = Panel(0, max_player_count, PLAYER_TICK_STEP, lambda cores: cores / max_cores)
    yield from panel.draw_axes("cores", range(0, int(max_cores), 50))
    yield from panel.draw_limit(f"{MAX_CPU_RATIO} times per player", 0, limit)
    yield from draw_commits(panel, "cores", is_filled=True)


def draw_wait(runs: list[Run], name: str, max_player_count: int) -> Iterator[str]:
    limit_ms = LIMITS_MS[name]
    min_ms = min(run[f"{name}_p50_ms"] for run in runs) / 1.5
    max_ms = max(limit_ms, *(run[f"{name}_p99_ms"] for run in runs)) * 1.5
    panel = Panel(0, max_player_count, PLAYER_TICK_STEP,
                  lambda latency_ms: math.log(latency_ms / min_ms, max_ms / min_ms))
    ticks = [digit * 10**exponent for exponent in range(6) for digit in (1, 2, 5)]
    yield from panel.draw_axes(name, [tick for tick in ticks if min_ms <= tick <= max_ms])
    yield from panel.draw_limit(f"limit {limit_ms}", limit_ms, limit_ms)
    yield from draw_commits(panel, f"{name}_p50_ms", is_filled=False)
    yield from draw_commits(panel, f"{name}_p99_ms", is_filled=True)


def main() -> None:
    runs = read_runs("scaling.csv")
    max_player_count = math.ceil(runs[-1]["player_count"] / 100_000) * 100_000
    write_figure("scaling.svg", "Server cores, and waits in ms (log scale); hollow: the median, "
                 "filled: the worst window's p99; blue: the later commit",
                 [draw_cores(runs, max_player_count),
                  *(draw_wait(runs, name, max_player_count) for name in LIMITS_MS)])


if __name__ == "__main__":
    main()
