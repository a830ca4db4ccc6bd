#!/usr/bin/env python3
"""Time the reconciliation of a dealer's day through each interface, and measure its memory.

The dealer settles batches of 120,000 trades, its share of the peak. Prints one line of JSON: for
each step, its seconds and the peak resident memory of the client and of the dealer's node.
"""

import csv
import json
import re
import subprocess
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import kairn
from cluster_session import (
    BATCH_TRADES,
    COUNTERPARTY,
    DEALER,
    DEALER_OPTIONS,
    Session,
    build_curl_command,
    create_parser,
    find_node_pid,
    format_csv,
    generate_rows,
    start_network,
    submit_batch,
)

# A trade's id, ISIN, quantity and amount.
Terms = tuple[str, str, int, int]


def read_peak_mib(pid: int | str) -> int:
    """Return 0 for a process that has exited."""
    match = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    return int(match[1]) >> 10 if match else 0


class Meter:
    def __init__(self, session: Session) -> None:
        self.directory = session.directory
        self.node_pid = find_node_pid(session.cluster_pid, DEALER)
        self.results: dict[str, dict[str, float]] = {}

    @contextmanager
    def measure(self, step: str) -> Iterator[None]:
        """Measure this process as the client."""
        for pid in ["self", self.node_pid]:
            # Resets the peak to the current resident size.
            Path(f"/proc/{pid}/clear_refs").write_text("5")
        start_time = time.monotonic()
        yield
        self.results[step] = {
            "seconds": round(time.monotonic() - start_time, 2),
            "client_mib": read_peak_mib("self"),
            "node_mib": read_peak_mib(self.node_pid),
        }

    def measure_program(self, step: str, output_name: str, *command: str | Path) -> None:
        peak_mib = 0
        with self.measure(step), (self.directory / output_name).open("wb") as output:
            process = subprocess.Popen(command, cwd=self.directory, stdout=output)
            while process.poll() is None:
                peak_mib = max(peak_mib, read_peak_mib(process.pid))
                time.sleep(0.01)
        if process.returncode != 0:
            raise subprocess.CalledProcessError(process.returncode, command)
        self.results[step]["client_mib"] = peak_mib


def compute_checksum(trades: Iterable[Terms]) -> int:
    """The order of `trades` does not matter."""
    return sum(map(hash, trades))


def check_trades(trades: Iterable[Terms], expected_checksum: int) -> None:
    if compute_checksum(trades) != expected_checksum:
        raise RuntimeError("the statement's settled trades differ from the submitted ones")


def iterate_csv_trades(path: Path, isin_column: str) -> Iterator[Terms]:
    """Yield the trades of a submission, or the settled trades of a statement."""
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            if row.get("record", "settled") == "settled":
                yield row["trade_id"], row[isin_column], int(row["quantity"]), int(row["amount"])


def iterate_json_trades(path: Path) -> Iterator[Terms]:
    for line in kairn.iterate_statement_trades(path):
        if line.status == "settled":
            yield line.trade.trade_id, line.trade.isin, line.trade.quantity, line.trade.amount


def settle_day(session: Session, client: kairn.MemberClient, batch_count: int) -> int:
    """Return the checksum of the submitted trades."""
    text, checksum = format_csv(generate_rows(session, DEALER, COUNTERPARTY)), 0
    for index in range(batch_count):
        submit_batch(session, client, text, index)
        checksum += compute_checksum(iterate_csv_trades(session.directory / "trades.csv", "isin"))
    return checksum


def time_reconciliation(session: Session, client: kairn.MemberClient, checksum: int) -> Meter:
    meter, path = Meter(session), session.directory / "statement"
    command = [str(session.executable), "statement", f"--as={DEALER}"]
    meter.measure_program("cli csv", path.name, *command)
    check_trades(iterate_csv_trades(path, "asset"), checksum)
    meter.measure_program("cli json", path.name, *command, "--json")
    meter.measure_program("cli verify", "output", session.executable, "verify", path)
    curl_command = build_curl_command(session, DEALER, f"statements/{session.today}")
    meter.measure_program("http json", path.name, *curl_command)
    with meter.measure("python json"):
        client.save_statement(session.today, path)
    with meter.measure("python match"):
        check_trades(iterate_json_trades(path), checksum)
    meter.results["python json"]["file_mib"] = path.stat().st_size >> 20
    return meter


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--trades", type=int, default=7_500_000, help="rounded up to whole batches")
    arguments = parser.parse_args()
    batch_trades = min(arguments.trades, BATCH_TRADES)
    with (
        start_network(arguments, batch_trades, DEALER_OPTIONS) as session,
        kairn.MemberClient.from_config(session.get_config_path(DEALER)) as client,
    ):
        checksum = settle_day(session, client, -(-arguments.trades // batch_trades))
        print(json.dumps(time_reconciliation(session, client, checksum).results))


if __name__ == "__main__":
    main()
