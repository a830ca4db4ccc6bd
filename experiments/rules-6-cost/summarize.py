"""Prints the medians of the spans from batch FIRST to LAST, in ms, as wall time/CPU time."""

import csv
import statistics
import sys
from collections import defaultdict
from pathlib import Path

path, first, last = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
has_steps = len(sys.argv) > 4
spans: dict[str, dict[int, list[int]]] = defaultdict(lambda: defaultdict(lambda: [0, 0]))
for fields in map(str.split, Path(f"{path}.spans").read_text().splitlines()):
    if fields[:1] == ["span"] and first <= int(fields[1]) <= last:
        phase, step = fields[2].split(".")
        names = [step] if phase == "trade" else [phase]
        if has_steps and phase in ("close", "freeze", "afterclose"):
            names.append(phase[0] + step[:5])
        for name in names:
            times = spans[name][int(fields[1])]
            times[:] = times[0] + int(fields[3]), times[1] + int(fields[4])
output = [Path(path).name]
for name, batches in sorted(spans.items()):
    wall, cpu = (statistics.median(it[i] for it in batches.values()) / 1000 for i in (0, 1))
    output.append(f"{name} {wall:.0f}" + (f"/{cpu:.0f}" if round(cpu) != round(wall) else ""))
rows = list(csv.DictReader(Path(path, "batches.csv").read_text().splitlines()))
closes = [int(row["close_us"]) / 1000 for row in rows]
settled = [int(row["settled_value"]) for row in rows]
total = sum(settled) + int(rows[-1]["value"]) - settled[-1]
output.append(f"max {max(closes[first - 1 : last], default=0):.0f} last {closes[-1]:.1f}")
output.append(f"rows {len(rows)} value {sum(settled[:last]) / 1e9:.0f} of {total / 1e9:.0f}")
print(", ".join(output))
