"""The SVG elements that the plots share."""

from html import escape
from typing import Iterable


def format_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "#222") -> str:
    return (f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{color}">'
            f"{escape(text)}</text>")


def format_document(width: int, height: int, elements: Iterable[str]) -> str:
    return "\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" '
        f'viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>', *elements, "</svg>\n"])
