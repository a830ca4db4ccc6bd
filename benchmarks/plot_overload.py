#!/usr/bin/env python3
"""Draw docs/images/overload.svg from the 1-core rows of overload.csv, which overload.py printed."""

import csv
import math
import statistics
from pathlib import Path

DIRECTORY = Path(__file__).parent
WIDTH, HEIGHT, MARGIN = 300, 220, 70
COLORS = {"0.4.0": "#c2410c", "0.5.0": "#1d4ed8"}


def draw_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "#222") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_panel(rows: list[dict[str, str]], column: str, title: str) -> list[str]:
    """Plot each run's `column` against its offered rate, with a line through the medians."""
    max_rate = max(float(row["offered_rate"]) for row in rows)
    rows = [row for row in rows if row[column]]
    max_value = max(float(row[column]) for row in rows)
    is_logarithmic = column.endswith("_ms")
    if is_logarithmic:
        ticks = [10**power for power in range(1, math.ceil(math.log10(max_value)) + 1)]
    else:
        ticks = [index * math.ceil(max_value / 200_000) * 50_000 for index in range(5)]

    def scale_y(value: float) -> float:
        if is_logarithmic:
            return HEIGHT * (1 - math.log(value / ticks[0], ticks[-1] / ticks[0]))
        return HEIGHT * (1 - value / float(ticks[-1]))

    parts = [
        draw_text(WIDTH / 2, -14, title),
        draw_text(WIDTH / 2, HEIGHT + 38, "offered trades/s"),
    ]
    for tick in ticks:
        parts.append(f'<path d="M0 {scale_y(tick):.0f}h{WIDTH}" stroke="#ddd"/>')
        parts.append(draw_text(-6, scale_y(tick) + 4, f"{tick:,}", "end"))
    for share in (0, 0.25, 0.5, 0.75, 1):
        parts.append(draw_text(WIDTH * share, HEIGHT + 18, f"{max_rate * share:,.0f}"))
    for version, color in COLORS.items():
        points: dict[int, list[float]] = {}
        for row in (row for row in rows if row["version"] == version):
            x, y = round(WIDTH * float(row["offered_rate"]) / max_rate), scale_y(float(row[column]))
            points.setdefault(x, []).append(y)
            parts.append(f'<circle cx="{x}" cy="{y:.0f}" r="3" fill="{color}"/>')
        line = " ".join(f"{x},{statistics.median(points[x]):.0f}" for x in sorted(points))
        parts.append(f'<polyline points="{line}" fill="none" stroke="{color}"/>')
    return parts


def main() -> None:
    rows = list(csv.DictReader((DIRECTORY / "overload.csv").read_text().splitlines()))
    rows = [row for row in rows if row["case"] == "one-core"]
    titles = {
        "settled_per_second": "settled trades/s",
        "finality_p99_ms": "finality p99 (ms)",
        "ack_p99_ms": "ack p99, all members (ms)",
        "light_ack_p99_ms": "ack p99, members below their share (ms)",
    }
    panel_width, panel_height = WIDTH + MARGIN + 40, HEIGHT + MARGIN + 20
    parts = [
        (
            f'<svg xmlns="http://www.w3.org/2000/svg" width="{2 * panel_width}"'
            f' height="{2 * panel_height + 30}" font-family="sans-serif" font-size="12">'
        ),
        '<rect width="100%" height="100%" fill="#fff"/>',
    ]
    for index, (version, color) in enumerate(COLORS.items()):
        parts.append(draw_text(MARGIN + 70 * index, 20, f"&#9679; {version}", "start", color))
    for index, (column, title) in enumerate(titles.items()):
        x, y = MARGIN + index % 2 * panel_width, MARGIN + index // 2 * panel_height
        parts += [f'<g transform="translate({x} {y})">', *draw_panel(rows, column, title), "</g>"]
    (DIRECTORY.parent / "docs/images/overload.svg").write_text("\n".join([*parts, "</svg>\n"]))


if __name__ == "__main__":
    main()
