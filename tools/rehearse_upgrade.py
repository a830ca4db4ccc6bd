#!/usr/bin/env python3
"""Create a network with one release, upgrade it under load, and check every trade and balance.

See docs/upgrades.md.
"""

import argparse
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from back_offices import CURRENCY, BackOffices
from local_network import (
    TIMEOUT_SECONDS,
    CommandError,
    LocalNetwork,
    check_equal,
    create_rehearsal_directory,
)

from kairn import MemberClient, OutcomeUnknownError, Trade

BUYER, SELLER, THIRD_MEMBER = TRADING_MEMBERS = ("KAAADEFF", "KAABDEFF", "KAACDEFF")
OWN_RECORD_MEMBER, STOPPED_MEMBER = "KAADDEFF", "KAAEDEFF"
# In the order of their upgrade.
MEMBERS = (BUYER, OWN_RECORD_MEMBER, STOPPED_MEMBER, SELLER, THIRD_MEMBER)
# Every member holds the first, and nobody holds the second until the upgrade is complete.
FUNDED_ISIN, UNFUNDED_ISIN = "US0378331005", "DE0007164600"
OPENING_DEPOSIT = 10**12
BACKLOG_TRADE_COUNT = 2000
# More than the load and the backlog of BUYER reach with any counterparty.
PAIR_QUOTA = 8000
QUEUED_IDS = ["QUEUED-1", "QUEUED-HELD", "QUEUED-2"]
QUEUE_TIMEOUT_SECONDS = 3
BATCH_INTERVAL_MS = 500
LOAD_INTERVAL_SECONDS = 0.1
TRADES_PER_REQUEST = 10
REQUESTS_PER_WITHDRAWAL = 20


class Rehearsal:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.old_executable: Path = arguments.old_executable.resolve()
        self.new_executable: Path = arguments.new_executable.resolve()
        self.rules_version: int = arguments.rules
        self.early_member_count: int = arguments.early_members
        self.replicas = [f"replicas/{index + 1}" for index in range(arguments.replicas)]
        self.network = LocalNetwork(directory, self.old_executable)
        self.start_time = time.monotonic()
        self.load_stop_event = threading.Event()
        self.load_futures: list[Future[None]] = []
        # Trades of BUYER that must not settle before `unblock_trades`.
        self.blocked_trades: list[Trade] = []
        # Trades that a quota keeps in the outbox of STOPPED_MEMBER until `accept_queued_trades`.
        self.queued_trades: list[Trade] = []

    def print_step(self, message: str) -> None:
        print(f"{time.monotonic() - self.start_time:5.1f} s: {message}", file=sys.stderr)

    def run_steps(self) -> dict[str, int]:
        self.create_network()
        self.create_old_state()
        with ThreadPoolExecutor() as executor:
            self.load_futures = [executor.submit(self.run_load, bic) for bic in TRADING_MEMBERS]
            try:
                self.upgrade_replicas()
                self.activate_rules()
                self.check_old_release_refused()
            finally:
                self.load_stop_event.set()
        self.check_old_state()
        self.accept_queued_trades()
        self.rebuild_members()
        self.unblock_trades()
        return self.check_results()

    def create_network(self) -> None:
        self.print_step("creating the network with the old release")
        network = self.network
        network.run_command(
            "init",
            f"--replicas={len(self.replicas)}",
            f"--members={len(MEMBERS)}",
            f"--batch-interval-ms={BATCH_INTERVAL_MS}",
            # Concurrent runs must not race for one range.
            f"--first-port={10_000 + os.getpid() % 500 * 40}",
        )
        network.provision_ledger()
        network.set_option(f"members/{OWN_RECORD_MEMBER}", "requires_own_record", "true")
        for node in self.replicas:
            # Both releases must then sign and read each other's snapshots.
            network.set_option(node, "snapshot_interval_batches", "2")
        for node in self.replicas + [f"members/{bic}" for bic in MEMBERS]:
            network.start_node(node, self.old_executable)
        network.wait_for_replicas(len(self.replicas))
        self.clients = {
            bic: MemberClient.from_config(
                network.get_config_path(f"members/{bic}"), timeout_seconds=TIMEOUT_SECONDS
            )
            for bic in MEMBERS
        }
        for bic in MEMBERS:
            self.wait_for_member(bic)
        self.offices = BackOffices(self.clients)
        network.run_command(
            "operator", "list-instruments", "--issuer=1", FUNDED_ISIN, UNFUNDED_ISIN
        )
        for bic, asset in itertools.product(MEMBERS, (CURRENCY, FUNDED_ISIN)):
            self.deposit_asset(bic, asset, OPENING_DEPOSIT)

    def deposit_asset(self, bic: str, asset: str, amount: int, *options: str) -> None:
        self.network.run_command("deposit", bic, asset, amount, *options)
        self.offices.record_deposit(bic, asset, amount)

    def wait_for_member(self, bic: str) -> None:
        self.network.wait_for_check(
            lambda: check_equal(f"is_ready of {bic}", self.clients[bic].get_status().is_ready, True)
        )

    def submit_blocked(self, trade_ids: list[str], seller: str, isin: str = FUNDED_ISIN) -> None:
        trades = [self.offices.build_trade(trade_id, BUYER, seller, isin) for trade_id in trade_ids]
        self.offices.submit_trades(BUYER, trades)
        self.blocked_trades += trades

    def create_old_state(self) -> None:
        self.print_step("creating a backlog, holds, queued trades, a statement and a backup")
        network, clients, trade_date = self.network, self.clients, self.offices.trade_date
        clients[STOPPED_MEMBER].set_funding_enabled(False)
        backlog_ids = [f"BACKLOG-{index}" for index in range(BACKLOG_TRADE_COUNT)]
        self.submit_blocked([*backlog_ids, "HELD", "CANCELLED"], SELLER, UNFUNDED_ISIN)
        self.submit_blocked(["STOPPED"], STOPPED_MEMBER)
        self.submit_blocked(["UNMATCHED", "UNMATCHED-HELD"], OWN_RECORD_MEMBER)
        network.wait_for_batches(3)
        clients[BUYER].hold_trade("HELD", trade_date)
        clients[BUYER].cancel_trade("CANCELLED", trade_date)
        clients[OWN_RECORD_MEMBER].hold_trade("UNMATCHED-HELD", trade_date)
        self.queue_trades()
        for bic in MEMBERS:
            self.offices.withdraw_cash(bic, 100, f"old-{bic}")
        network.wait_for_batches(2)
        self.download_statement(BUYER, "old-statement.json")
        network.run_command("backup", "backup")
        self.check_old_state()

    def queue_trades(self) -> None:
        """Fill the quota of STOPPED_MEMBER with one counterparty, and submit further trades."""
        network, offices = self.network, self.offices
        network.run_command("operator", "parameters", f"--max-pending-trades={4 * PAIR_QUOTA}")
        trade_ids = [*(f"QUOTA-{index}" for index in range(PAIR_QUOTA)), *QUEUED_IDS]
        trades = [
            offices.build_trade(trade_id, STOPPED_MEMBER, THIRD_MEMBER, FUNDED_ISIN)
            for trade_id in trade_ids
        ]
        offices.submit_trades(STOPPED_MEMBER, trades[:PAIR_QUOTA])
        self.queued_trades = trades[PAIR_QUOTA:]
        config_path = network.get_config_path(f"members/{STOPPED_MEMBER}")
        client = MemberClient.from_config(config_path, timeout_seconds=QUEUE_TIMEOUT_SECONDS)
        with client, suppress(OutcomeUnknownError):
            client.submit_trades(self.queued_trades)
        self.clients[STOPPED_MEMBER].hold_trade("QUEUED-HELD", offices.trade_date)

    def check_queued_trades(self) -> None:
        queued_trades = self.clients[STOPPED_MEMBER].list_queued_trades()
        check_equal(f"the queued trades of {STOPPED_MEMBER}", queued_trades, self.queued_trades)

    def accept_queued_trades(self) -> None:
        self.print_step("raising the quota, so that the new node sends the old one's queued trades")
        trades, self.queued_trades = self.queued_trades, []
        self.network.run_command("operator", "parameters", f"--max-pending-trades={8 * PAIR_QUOTA}")
        self.network.wait_for_check(self.check_queued_trades)
        self.network.wait_for_check(lambda: self.offices.check_pending(STOPPED_MEMBER, trades))
        self.offices.submit_trades(STOPPED_MEMBER, trades)

    def download_statement(self, bic: str, file_name: str) -> None:
        document = self.clients[bic].download_statement(self.offices.trade_date)
        (self.network.directory / file_name).write_bytes(document)

    def run_load(self, bic: str) -> None:
        """Submit funded trades and withdrawals. BUYER also submits trades without a match."""
        offices, generator = self.offices, random.Random(bic)
        counterparties = [other for other in (*TRADING_MEMBERS, OWN_RECORD_MEMBER) if other != bic]
        for request_index in itertools.count():
            if self.load_stop_event.wait(LOAD_INTERVAL_SECONDS):
                return
            counterparty, trades = generator.choice(counterparties), []
            for row_index in range(TRADES_PER_REQUEST):
                buyer, seller = generator.sample([bic, counterparty], 2)
                quantity, amount = generator.randint(1, 100), generator.randint(1, 10_000)
                trade_id = f"{bic}-{request_index}-{row_index}"
                trades.append(
                    offices.build_trade(trade_id, buyer, seller, FUNDED_ISIN, quantity, amount)
                )
            offices.submit_trades(bic, trades)
            if counterparty == OWN_RECORD_MEMBER:
                offices.submit_trades(counterparty, trades)
            if bic == BUYER:
                self.submit_blocked([f"UNMATCHED-{request_index}"], OWN_RECORD_MEMBER)
            if request_index % REQUESTS_PER_WITHDRAWAL == 0:
                offices.withdraw_cash(bic, generator.randint(1, 1000), f"{bic}-{request_index}")

    def check_old_state(self) -> None:
        """Check that the load has not failed, and that earlier instructions are still in force."""
        for future in self.load_futures:
            if future.done():
                future.result()
        blocked_trades = list(self.blocked_trades)
        self.network.wait_for_check(lambda: self.offices.check_pending(BUYER, blocked_trades))
        self.check_queued_trades()
        status = self.clients[STOPPED_MEMBER].get_status()
        check_equal(f"is_funding_enabled of {STOPPED_MEMBER}", status.is_funding_enabled, False)
        for bic in MEMBERS:
            self.offices.withdraw_cash(bic, 100, f"old-{bic}")
            self.offices.book_events(bic)

    def upgrade_replicas(self) -> None:
        self.network.executable = self.new_executable
        self.network.run_command("audit")
        self.network.run_command("backup", "second-backup")
        for index, node in enumerate(self.replicas):
            self.deposit_asset(SELLER, FUNDED_ISIN, index + 1)
            if node == self.replicas[-1]:
                self.check_activation_refused("replica")
            if node == self.replicas[0]:
                self.install_release(node, self.new_executable)
                self.install_release(node, self.old_executable)
            self.install_release(node, self.new_executable)

    def install_release(self, node: str, executable: Path) -> None:
        self.print_step(f"restarting {node} with {executable}")
        self.network.stop_node(node)
        self.network.start_node(node, executable)
        self.network.wait_for_replicas(len(self.replicas))
        for bic in MEMBERS:
            self.wait_for_member(bic)
        self.check_settlement()
        self.network.wait_for_snapshots()
        self.check_old_state()

    def check_settlement(self) -> None:
        """Check that each member that funds, whatever its release, settles a new trade."""
        name = f"CHECK-{len(self.offices.trades)}"
        sellers = (SELLER, THIRD_MEMBER, OWN_RECORD_MEMBER)
        trades = [
            self.offices.build_trade(f"{name}-{seller}", BUYER, seller, FUNDED_ISIN)
            for seller in sellers
        ]
        self.offices.submit_trades(BUYER, trades)
        self.offices.submit_trades(OWN_RECORD_MEMBER, trades[-1:])
        for trade in trades:
            self.clients[trade.seller].wait_for_settlement(trade.trade_id, trade.trade_date)

    def check_activation_refused(self, expected_text: str) -> None:
        def check_error() -> None:
            try:
                self.network.run_command("operator", "activate-rules", self.rules_version)
            except CommandError as error:
                if expected_text not in str(error):
                    raise
                self.print_step(f"activation is refused: {str(error).partition(': ')[2]}")
            else:
                # Not a CheckError, which would be retried.
                raise AssertionError(f"the rules were activated before {expected_text} upgraded")

        self.network.wait_for_check(check_error)

    def start_waiting_member(self, node: str) -> None:
        self.print_step(f"restarting {node} before the activation")
        log_path = self.network.get_config_path(node).with_name("node.log")
        self.network.stop_node(node)
        offset = log_path.stat().st_size
        self.network.start_node(node, self.new_executable)

        def check_waiting() -> None:
            is_waiting = b"waits until the operator" in log_path.read_bytes()[offset:]
            check_equal(f"whether {node} waits", is_waiting, True)

        self.network.wait_for_check(check_waiting)

    def activate_rules(self) -> None:
        self.print_step(f"activating rules {self.rules_version}")
        network, version = self.network, self.rules_version

        def check_certified_rules() -> None:
            batch = network.run_command("batch", network.get_settled_batch() - 1)
            check_equal("rules_version", batch["certificate"]["result"]["rules_version"], version)

        members = [f"members/{bic}" for bic in MEMBERS]
        for node in members[: self.early_member_count]:
            self.start_waiting_member(node)
            self.install_release(node, self.old_executable)
            self.start_waiting_member(node)
        network.wait_for_check(lambda: network.run_command("operator", "activate-rules", version))
        for node in members[self.early_member_count :]:
            network.wait_for_failure(node, "upgrade it to release")
        self.print_step("the old member nodes have stopped, and start with the new release")
        for node in members[self.early_member_count :]:
            network.start_node(node, self.new_executable)
        network.wait_for_check(check_certified_rules)
        for bic in MEMBERS:
            self.wait_for_member(bic)
        self.check_settlement()

    def check_old_release_refused(self) -> None:
        self.print_step("checking that the old release refuses a replica's directory")
        network, node = self.network, self.replicas[0]
        network.stop_node(node)
        config_path = network.get_config_path(node)
        command = [str(self.old_executable), "replica", "--config", str(config_path)]
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False
        )
        self.print_step(result.stderr.strip().splitlines()[-1])
        check_equal("the refusal", "which this release cannot read" in result.stderr, True)
        network.start_node(node, self.new_executable)
        network.wait_for_replicas(len(self.replicas))
        self.check_settlement()

    def rebuild_members(self) -> None:
        for bic in (BUYER, OWN_RECORD_MEMBER, STOPPED_MEMBER):
            self.print_step(f"rebuilding {bic} from an empty disk")
            node = f"members/{bic}"
            self.network.stop_node(node)
            shutil.rmtree(self.network.get_config_path(node).with_name("data"))
            self.network.start_node(node, self.new_executable)
            self.wait_for_member(bic)
        self.check_settlement()
        self.check_old_state()

    def unblock_trades(self) -> None:
        self.print_step("funding the backlog, matching, releasing and cancelling")
        offices, clients, trade_date = self.offices, self.clients, self.offices.trade_date
        is_complete = clients[SELLER].cancel_trade("CANCELLED", trade_date)
        check_equal("is_cancellation_complete", is_complete, True)
        offices.cancelled_ids.add("CANCELLED")
        deposit = (SELLER, UNFUNDED_ISIN, OPENING_DEPOSIT, "--reference=backlog")
        self.deposit_asset(*deposit)
        self.network.run_command("deposit", *deposit)
        clients[STOPPED_MEMBER].set_funding_enabled(True)
        unmatched = [trade for trade in self.blocked_trades if trade.seller == OWN_RECORD_MEMBER]
        offices.submit_trades(OWN_RECORD_MEMBER, unmatched)

        def check_only_held_pending() -> None:
            held_ids = {BUYER: {"HELD", "UNMATCHED-HELD"}, STOPPED_MEMBER: {"QUEUED-HELD"}}
            for bic, expected in held_ids.items():
                check_equal(f"the pending trades of {bic}", offices.list_pending_ids(bic), expected)

        self.network.wait_for_check(check_only_held_pending)
        self.network.wait_for_batches(3)
        check_only_held_pending()
        clients[BUYER].release_trade("HELD", trade_date)
        clients[STOPPED_MEMBER].release_trade("QUEUED-HELD", trade_date)
        clients[OWN_RECORD_MEMBER].release_trade("UNMATCHED-HELD", trade_date)

    def check_results(self) -> dict[str, int]:
        self.print_step("repeating every trade and withdrawal, and checking the books")
        network, offices = self.network, self.offices
        withdrawal_count = offices.repeat_withdrawals()
        for bic in MEMBERS:
            trades = [trade for trade in offices.trades.values() if trade.seller == bic]
            offices.submit_trades(bic, trades)
        network.wait_for_batches(3)

        def check_books() -> None:
            for bic in MEMBERS:
                offices.check_books(bic)

        network.wait_for_check(check_books)

        self.print_step("verifying the statements and the backup, and auditing the history")
        network.run_command("verify", "old-statement.json")
        for bic in MEMBERS:
            self.download_statement(bic, "statement.json")
            network.run_command("verify", "statement.json")
        network.run_command("backup", "backup", "--verify-only")
        network.run_command("backup", "backup")
        audits = [network.run_command("audit")]
        for node in self.replicas:
            network.stop_node(node)
        for node in self.replicas:
            data_directory = network.get_config_path(node).with_name("data")
            audits.append(network.run_command("audit", "--directory", data_directory))
        trade_count = len(offices.trades)
        expected = {"accepted": trade_count, "settled": trade_count, "cancelled": 1, "pending": 0}
        for audit in audits:
            check_equal("the audit", {field: audit[field] for field in expected}, expected)
        return expected | {"withdrawals": withdrawal_count, "batches": audits[0]["batch_count"]}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_executable", type=Path, help="kairn of the previous release")
    parser.add_argument("new_executable", type=Path, help="kairn of the new release")
    parser.add_argument("--rules", type=int, default=6, help="the rules version to activate")
    parser.add_argument("--replicas", type=int, choices=(3, 5, 7), default=3)
    parser.add_argument(
        "--early-members",
        type=int,
        choices=range(len(MEMBERS)),
        default=1,
        help="the number of member nodes that restart before the activation",
    )
    arguments = parser.parse_args()
    for executable in (arguments.old_executable, arguments.new_executable):
        if not (executable.is_file() and os.access(executable, os.X_OK)):
            parser.error(f"{executable} is not an executable file")
    with create_rehearsal_directory("kairn-upgrade-") as (directory, stack):
        rehearsal = Rehearsal(arguments, directory)
        stack.callback(rehearsal.network.kill_nodes)
        print(json.dumps(rehearsal.run_steps()))
    return 0


if __name__ == "__main__":
    sys.exit(main())
