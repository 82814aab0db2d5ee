"""Panels side by side that plot the columns of a CSV file against its player_count."""

import csv
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Iterable, Iterator

from svg import format_document, format_text

DOCS_DIRECTORY = Path(__file__).resolve().parents[2] / "docs"
LIMITS_MS = {"update_ack": 25, "update_delivery": 100, "landing": 250}
PANEL_WIDTH, HEIGHT = 280, 330
LEFT, RIGHT, TOP, BOTTOM = 55, 262, 70, 280
BLUE = "#16a"

Run = dict[str, float]


@dataclass(frozen=True)
class Panel:
    min_player_count: int
    max_player_count: int
    player_tick_step: int
    # Maps a value to [0, 1], from the bottom to the top.
    normalize_value: Callable[[float], float]

    def get_x(self, player_count: float) -> float:
        return LEFT + (RIGHT - LEFT) * (player_count - self.min_player_count) / (
            self.max_player_count - self.min_player_count)

    def get_y(self, value: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * self.normalize_value(value)

    def draw_axes(self, title: str, value_ticks: Iterable[int]) -> Iterator[str]:
        yield format_text(LEFT, TOP - 12, title, "start")
        yield format_text((LEFT + RIGHT) / 2, BOTTOM + 38, "players, thousands")
        for player_count in range(self.min_player_count, self.max_player_count + 1,
                                  self.player_tick_step):
            yield f'<path d="M{self.get_x(player_count):.1f} {TOP}V{BOTTOM}" stroke="#ddd"/>'
            yield format_text(self.get_x(player_count), BOTTOM + 18, str(player_count // 1000))
        for tick in value_ticks:
            yield f'<path d="M{LEFT} {self.get_y(tick):.1f}H{RIGHT}" stroke="#ddd"/>'
            yield format_text(LEFT - 6, self.get_y(tick) + 4, f"{tick:,}", "end")
        yield f'<path d="M{LEFT} {TOP}V{BOTTOM}H{RIGHT}" fill="none" stroke="#222"/>'

    def draw_limit(self, label: str, start_value: float, end_value: float) -> Iterator[str]:
        yield (f'<path d="M{LEFT} {self.get_y(start_value):.1f}L{RIGHT} '
               f'{self.get_y(end_value):.1f}" stroke="#b22" stroke-dasharray="6 3"/>')
        yield format_text(RIGHT, TOP - 12, label, "end", "#b22")

    def draw_series(self, runs: list[Run], column: str, is_filled: Callable[[Run], bool],
                    color: str = BLUE) -> Iterator[str]:
        points = [(self.get_x(run["player_count"]), self.get_y(run[column])) for run in runs]
        path = "L".join(f"{x:.1f} {y:.1f}" for x, y in points)
        yield f'<path d="M{path}" fill="none" stroke="{color}"/>'
        for run, (x, y) in zip(runs, points):
            fill = color if is_filled(run) else "white"
            yield f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3.5" stroke="{color}" fill="{fill}"/>'


def read_runs(file_name: str, commit: str | None = None) -> list[Run]:
    """Returns the rows of `commit`, or all rows, in ascending order of player_count."""
    with open(DOCS_DIRECTORY / file_name, newline="", encoding="utf-8") as csv_file:
        runs = [{name: float(value) for name, value in row.items() if name != "commit"}
                for row in csv.DictReader(csv_file) if commit in (None, row["commit"])]
    return sorted(runs, key=lambda run: run["player_count"])


def write_figure(file_name: str, title: str, panels: list[Iterator[str]]) -> None:
    width = PANEL_WIDTH * len(panels)
    elements = [format_text(width / 2, 24, title)]
    for index, panel in enumerate(panels):
        elements += [f'<g transform="translate({index * PANEL_WIDTH})">', *panel, "</g>"]
    (DOCS_DIRECTORY / file_name).write_text(format_document(width, HEIGHT, elements))
