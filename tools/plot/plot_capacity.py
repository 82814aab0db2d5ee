"""Plots cores and p99 waits against players, from docs/capacity.csv to docs/capacity.svg.

A row is one run of scenarios/steady.toml on CPU_COUNT server CPUs.
"""

from typing import Iterator

from panels import BLUE, BOTTOM, LEFT, LIMITS_MS, Panel, read_runs, write_figure
from svg import format_text

CPU_COUNT = 16
COLORS_BY_COMMIT = {"2cb4574b": BLUE, "3f07c25": "#c60"}
MIN_PLAYER_COUNT, MAX_PLAYER_COUNT, PLAYER_TICK_STEP = 60_000, 80_000, 5_000
# Relative to a panel's limit.
MAX_VALUE_RATIO = 1.2


def draw_panel(title: str, column: str, limit: int, value_tick_step: int) -> Iterator[str]:
    max_value = MAX_VALUE_RATIO * limit
    panel = Panel(MIN_PLAYER_COUNT, MAX_PLAYER_COUNT, PLAYER_TICK_STEP,
                  lambda value: value / max_value)
    yield from panel.draw_axes(title, range(0, int(max_value) + 1, value_tick_step))
    yield from panel.draw_limit(f"limit {limit}", limit, limit)
    for index, (commit, color) in enumerate(COLORS_BY_COMMIT.items()):
        yield from panel.draw_series(read_runs("capacity.csv", commit), column,
                                     lambda run: run["missed_wait_count"] == 0, color)
        yield format_text(LEFT + 6 + 80 * index, BOTTOM - 8, commit, "start", color)


def main() -> None:
    write_figure("capacity.svg", f"Server cores, and p99 waits in ms, on {CPU_COUNT} CPUs; filled: "
                 "the run met every wait, hollow: it missed one",
                 [draw_panel("cores", "cores", CPU_COUNT, 4),
                  *(draw_panel(name, f"{name}_p99_ms", limit_ms, limit_ms // 5)
                    for name, limit_ms in LIMITS_MS.items())])


if __name__ == "__main__":
    main()
