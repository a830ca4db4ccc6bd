#!/usr/bin/env python3
"""Run `kairn bench` under overload, after an outage, beside a backlog and through a default.

It needs Linux and 32 cores, and prints one CSV row per case. Cases on disjoint cores run at the same
time. To compare releases, run it with each executable in turn.
"""

import argparse
import csv
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ONE_CORE = "--replicas 3 --replica-cores 1"
EIGHT_CORES = "--replicas 3 --replica-cores 8"
ONE_CORE_CAPACITY = 300_000
CORE_SETS = ["0-7", "8-15", "16-23", "24-31"]
OUTAGE_START_SECONDS = 16
OUTAGE_SECONDS = 180
COLUMNS = [
    "version",
    "case",
    "offered_rate",
    "result",
    "accepted",
    "settled_in_first_batch",
    "settled_per_second",
    "ack_p99_ms",
    "light_ack_p50_ms",
    "light_ack_p99_ms",
    "finality_p99_ms",
    "replica_peak_mib",
    "max_excluded",
    "max_exclusion_us",
    "last_batch_with_backlog",
    "batch_finality_ms",
]
BATCH_LINE = re.compile(
    r"([\d.]+) s +batch \d+ final after (\d+) ms: (\d+) of \d+ trades(?:.*; (\d+) members excl)?"
)

Row = dict[str, object]


@dataclass(frozen=True)
class Case:
    name: str
    rate: int
    options: str
    timeout_seconds: int = 400
    pauses_replicas: bool = False


# Each stage maps a set of cores to the cases that run on it in turn.
Stage = dict[str, list[Case]]


def list_stages(is_release_0_4: bool) -> dict[str, Stage]:
    """Release 0.4 has no outage fault and no flood, and does not finish an overloaded run."""
    overload_seconds = 75 if is_release_0_4 else 400
    default_batches = 12 if is_release_0_4 else 20
    default = f"--workload dealer-default --outage-batches {default_batches}"
    outage_fault = "" if is_release_0_4 else "--faults outage"
    outage = Case("outage", 40_000, f"{ONE_CORE} --batches 20 {outage_fault}", 420, is_release_0_4)
    flood = Case("flood", 40_000, f"{ONE_CORE} --workload unpayable-flood --batches 12")

    def create_load(name: str, rate: int, batch_count: int, options: str = ONE_CORE) -> Case:
        return Case(name, rate, f"{options} --batches {batch_count}", overload_seconds)

    default_case = Case("default", 40_000, f"{ONE_CORE} {default} --batches {default_batches + 2}")
    half, full, double, quadruple = (
        create_load("one-core", int(factor * ONE_CORE_CAPACITY), batch_count)
        for factor, batch_count in [(0.5, 4), (1, 4), (2, 12), (4, 3)]
    )
    no_flood = create_load("no-flood", 40_000, 4)
    gateways = create_load("gateways", 2 * ONE_CORE_CAPACITY, 2, f"{ONE_CORE} --gateways 4")
    eight_cores = {"0-31": [create_load("eight-cores", 6_000_000, 1, EIGHT_CORES)]}
    if is_release_0_4:
        cases = [default_case], [double, half], [quadruple, no_flood], [full]
        one_core = dict(zip(CORE_SETS, cases, strict=True))
        return {"one-core": one_core, "eight-cores": eight_cores, "outage": {"0-7": [outage]}}
    cases = [default_case, half], [double, no_flood], [flood, quadruple, full], [outage, gateways]
    return {"one-core": dict(zip(CORE_SETS, cases, strict=True)), "eight-cores": eight_cores}


def pause_children(parent_id: int) -> None:
    paths = Path(f"/proc/{parent_id}/task").glob("*/children")
    process_ids = [int(word) for path in paths for word in path.read_text().split()]
    for signal_number, seconds in [(signal.SIGSTOP, OUTAGE_SECONDS), (signal.SIGCONT, 0)]:
        for process_id in process_ids:
            os.kill(process_id, signal_number)
        time.sleep(seconds)


def summarise_report(text: str) -> Row:
    report = json.loads(text)
    batches, light_members = report["batches"], report.get("light_members")
    backlog_ids = (batch["batch_id"] for batch in batches if batch["backlog_count"])
    return {
        "result": "failed" if report["failures"] else "passed",
        "accepted": report["accepted"],
        "settled_in_first_batch": report["settled_in_first_batch"],
        "settled_per_second": round(report["settled_per_second"]),
        "ack_p99_ms": round(report["ack_ms"]["p99"]),
        "light_ack_p50_ms": light_members and round(light_members["ack_ms"]["p50"]),
        "light_ack_p99_ms": light_members and round(light_members["ack_ms"]["p99"]),
        "finality_p99_ms": round(report["finality_ms"]["p99"]),
        "replica_peak_mib": max(report["replica_peak_rss_bytes"]) >> 20,
        "max_excluded": max(batch["excluded_count"] for batch in batches),
        "max_exclusion_us": max(batch["exclusion_us"] for batch in batches),
        "last_batch_with_backlog": max(backlog_ids, default=None),
        "batch_finality_ms": " ".join(f"{batch['max_finality_ms']:.0f}" for batch in batches),
    }


def summarise_progress(text: str) -> Row:
    """Describe a run without a report by its progress lines. Its slowest batch stands for p99."""
    batches = [[float(value or 0) for value in line] for line in BATCH_LINE.findall(text)]
    times, finalities, settled_counts, excluded_counts = zip(
        *batches or [[1, 0, 0, 0]], strict=True
    )
    return {
        "result": "unfinished",
        "settled_per_second": round(sum(settled_counts) / times[-1]),
        "finality_p99_ms": round(max(finalities)) or None,
        "max_excluded": round(max(excluded_counts)),
        "batch_finality_ms": " ".join(f"{value:.0f}" for value in finalities),
    }


def run_case(executable: Path, cores: str, case: Case) -> Row:
    command = ["taskset", "-c", cores, str(executable), "bench", "--audit=never"]
    command += [f"--rate={case.rate}", *case.options.split()]
    with (
        tempfile.TemporaryFile("w+") as progress,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=progress, text=True) as process,
    ):
        deadline = time.monotonic() + case.timeout_seconds
        if case.pauses_replicas:
            time.sleep(OUTAGE_START_SECONDS)
            pause_children(process.pid)
        try:
            report, _ = process.communicate(timeout=deadline - time.monotonic())
        except subprocess.TimeoutExpired:
            process.terminate()
            report, _ = process.communicate()
        progress.seek(0)
        summary = summarise_report(report) if report else summarise_progress(progress.read())
    return {"case": case.name, "offered_rate": case.rate, **summary}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="a release build of kairn")
    parser.add_argument("--stage", action="append", choices=list_stages(True), help="default: all")
    parser.add_argument("--no-header", action="store_true", help="to append to earlier rows")
    arguments = parser.parse_args()
    version = subprocess.check_output([arguments.executable, "--version"], text=True).split()[1]
    stages = list_stages(version.startswith("0.4."))
    writer = csv.DictWriter(sys.stdout, COLUMNS, lineterminator="\n")
    if not arguments.no_header:
        writer.writeheader()

    def run_cases(cores: str, cases: list[Case]) -> list[Row]:
        return [{"version": version} | run_case(arguments.executable, cores, it) for it in cases]

    for name in filter(stages.__contains__, arguments.stage or stages):
        with ThreadPoolExecutor() as pool:
            for rows in pool.map(run_cases, stages[name], stages[name].values()):
                writer.writerows(rows)
        sys.stdout.flush()


if __name__ == "__main__":
    main()
