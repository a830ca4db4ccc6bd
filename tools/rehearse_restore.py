#!/usr/bin/env python3
"""Take a backup with an earlier release, restore it with a later one, and settle its trades.

It follows "A ledger with earlier rules" of docs/earlier-releases.md. It uses only the command
line, because the Python client does not support the nodes of every release.
"""

import argparse
import json
import os
import re
import shutil
import sys
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from local_network import LocalNetwork, check_equal, create_rehearsal_directory

BUYER, SELLER = MEMBERS = ("KAAADEFF", "KAABDEFF")
REPLICAS = [f"replicas/{replica_id}" for replica_id in (1, 2, 3)]
# The seller holds the first, and gets the second only after the restore.
FUNDED_ISIN, UNFUNDED_ISIN = "US0378331005", "DE0007164600"
TRADES_PER_FILE = 500
TRADE_AMOUNT = 10
# The settled, the waiting and the collecting trades of the backup.
TRADE_FILES = {"SETTLED": FUNDED_ISIN, "BACKLOG": UNFUNDED_ISIN, "TAIL": FUNDED_ISIN}
TRADE_COUNT = TRADES_PER_FILE * len(TRADE_FILES)
HELD_ID = "BACKLOG-0"
# `kairn init` of earlier releases wrote these, and CHANGELOG.md says to remove them.
REMOVED_SETTINGS = re.compile(
    r"(?m)^(allow_lost_majority|prefault_bytes|spread_bytes_per_second|verify_all_signatures) = .*"
)
AUDIT_FIELDS = ("batch_count", "accepted", "settled", "pending", "settlement_digest")


class Rehearsal:
    def __init__(self, old_executable: Path, new_executable: Path, directory: Path) -> None:
        self.network = LocalNetwork(directory, old_executable)
        self.new_executable = new_executable
        self.trade_date = datetime.now(UTC).date()

    def run_command(self, command_line: str) -> Any:
        return self.network.run_command(*command_line.split())

    def wait_for_command(self, command_line: str) -> None:
        self.network.wait_for_check(lambda: self.run_command(command_line))

    def start_replicas(self) -> None:
        for node in REPLICAS:
            self.network.start_node(node, self.network.executable)
        self.network.wait_for_replicas(len(REPLICAS))

    def start_members(self) -> None:
        def check_ready() -> None:
            for bic in MEMBERS:
                node = self.run_command(f"funding --as {bic}")["node"]
                check_equal(f"is_ready of {bic}", node["is_ready"], True)

        for bic in MEMBERS:
            self.network.start_node(f"members/{bic}", self.network.executable)
        self.network.wait_for_check(check_ready)

    def remove_data(self, node: str) -> None:
        shutil.rmtree(self.network.get_config_path(node).with_name("data"))

    def get_balances(self, bic: str) -> dict[str, int]:
        holdings = self.run_command(f"balances --as {bic}")["holdings"]
        return {it["asset"]: int(it["balance"]) for it in holdings if int(it["balance"])}

    def submit_file(self, name: str, expected_status: str) -> None:
        header = "trade_id,buyer,seller,isin,quantity,amount\n"
        terms = f"{BUYER},{SELLER},{TRADE_FILES[name]},1,{TRADE_AMOUNT}\n"
        rows = "".join(f"{name}-{index},{terms}" for index in range(TRADES_PER_FILE))
        (self.network.directory / "trades.csv").write_text(header + rows)
        report = self.run_command(f"submit trades.csv --trade-date {self.trade_date} --as {BUYER}")
        check_equal(
            f"the {expected_status} rows of {name}", report[expected_status], TRADES_PER_FILE
        )

    def wait_for_pending_count(self, expected: int) -> None:
        self.network.wait_for_check(
            lambda: check_equal(
                "the pending trades", self.run_command("audit")["pending"], expected
            )
        )

    def create_backup(self) -> None:
        # Concurrent runs must not race for one range.
        first_port = 10_000 + os.getpid() % 500 * 40
        self.run_command(f"init --replicas 3 --members {len(MEMBERS)} --first-port {first_port}")
        self.network.provision_ledger()
        for node in REPLICAS:
            self.network.set_option(node, "snapshot_interval_batches", "3")
        self.start_replicas()
        self.start_members()
        self.run_command("operator parameters --batch-interval-ms 500")
        self.run_command("operator schedule")
        self.run_command(f"operator list-instruments --issuer=1 {FUNDED_ISIN} {UNFUNDED_ISIN}")
        self.run_command(f"deposit {SELLER} {FUNDED_ISIN} {TRADE_COUNT}")
        self.submit_file("SETTLED", "accepted")
        self.submit_file("BACKLOG", "accepted")
        self.run_command(f"hold {HELD_ID} --as {BUYER}")
        self.network.wait_for_batches(3)
        self.network.wait_for_snapshots()
        self.run_command("operator schedule --first-close 2100-01-01T00:00:00Z")
        self.submit_file("TAIL", "accepted")
        self.old_balances = self.get_balances(BUYER)
        self.run_command("backup backup")
        self.old_audit = self.run_command("audit")
        self.network.kill_nodes()

    def restore_replicas(self, backup: str) -> None:
        self.network.kill_nodes()
        for node in REPLICAS:
            self.remove_data(node)
            config_path = self.network.get_config_path(node)
            self.network.run_command(
                "restore", backup, "--config", config_path, "--allow-lost-majority"
            )
        self.start_replicas()

    def restore_old_backup(self) -> None:
        self.network.executable = self.new_executable
        for path in map(self.network.get_config_path, REPLICAS):
            path.write_text(REMOVED_SETTINGS.sub("", path.read_text()))
        self.run_command("backup backup --verify-only")
        self.restore_replicas("backup")
        audit = self.run_command("audit")
        for field in AUDIT_FIELDS:
            check_equal(f"the audit's {field}", audit[field], self.old_audit[field])

    def activate_rules(self) -> None:
        for bic in MEMBERS:
            self.run_command(f"operator suspend {bic}")
        self.run_command("operator schedule")
        self.run_command("operator resume")
        for version in (5, 6):
            self.wait_for_command(f"operator activate-rules {version}")
        self.run_command("backup second-backup")
        self.restore_replicas("second-backup")

    def settle_trades(self) -> None:
        for bic in MEMBERS:
            self.run_command(f"operator reinstate {bic} --force")
            node = f"members/{bic}"
            self.remove_data(node)
            config_path = self.network.get_config_path(node)
            config_path.write_text("skips_padded_id_check = true\n" + config_path.read_text())
        self.run_command("operator allow-withdrawals")
        self.start_members()
        check_equal("the restored balances", self.get_balances(BUYER), self.old_balances)
        for name in TRADE_FILES:
            self.submit_file(name, "duplicate")
        self.run_command(f"deposit {SELLER} {UNFUNDED_ISIN} {TRADES_PER_FILE}")
        for bic in MEMBERS:
            self.run_command(f"funding resume --as {bic}")
        self.run_command("operator resume")
        self.wait_for_pending_count(1)
        self.run_command(f"release {HELD_ID} --as {BUYER}")
        self.wait_for_pending_count(0)

    def check_results(self) -> None:
        expected = self.old_balances | {
            "EUR": self.old_balances["EUR"] - 2 * TRADES_PER_FILE * TRADE_AMOUNT,
            FUNDED_ISIN: 2 * TRADES_PER_FILE,
            UNFUNDED_ISIN: TRADES_PER_FILE,
        }
        self.network.wait_for_check(
            lambda: check_equal("the final balances", self.get_balances(BUYER), expected)
        )
        audit = self.run_command("audit")
        check_equal("the audit's totals", [audit["accepted"], audit["settled"]], [TRADE_COUNT] * 2)
        statement = self.run_command(f"statement --as {BUYER}")
        (self.network.directory / "statement.json").write_text(json.dumps(statement))
        self.run_command("verify statement.json")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_executable", type=Path, help="kairn of release 0.4.0 to 0.6.0")
    parser.add_argument("new_executable", type=Path, help="kairn of the new release")
    arguments = parser.parse_args()
    executables = arguments.old_executable.resolve(), arguments.new_executable.resolve()
    for executable in executables:
        if shutil.which(executable) is None:
            parser.error(f"{executable} is not an executable file")
    with create_rehearsal_directory("kairn-restore-") as (directory, stack):
        rehearsal = Rehearsal(*executables, directory)
        stack.callback(rehearsal.network.kill_nodes)
        for step in (
            rehearsal.create_backup,
            rehearsal.restore_old_backup,
            rehearsal.activate_rules,
            rehearsal.settle_trades,
            rehearsal.check_results,
        ):
            print(step.__name__, file=sys.stderr)
            step()
    print("passed")
    return 0


if __name__ == "__main__":
    sys.exit(main())
