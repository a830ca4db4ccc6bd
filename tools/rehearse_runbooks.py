#!/usr/bin/env python3
"""Follow the runbooks of docs/runbooks.md and docs/backup.md one after another, on one network.

Trades settle after each, and the books and the audit are checked at the end.
"""

import argparse
import os
import re
import shutil
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from back_offices import CURRENCY, BackOffices
from local_network import (
    TIMEOUT_SECONDS,
    CheckError,
    LocalNetwork,
    check_equal,
    create_rehearsal_directory,
)

from kairn import MemberClient

BUYER, SELLER, DEFAULTER = MEMBERS = ("KAAADEFF", "KAABDEFF", "KAACDEFF")
NEW_MEMBER = "DEUTDEFF"
# Every member holds the first, and nobody holds the second.
FUNDED_ISIN, UNFUNDED_ISIN = "US0378331005", "DE0007164600"


def check_contains(text: str, expected: str) -> None:
    if expected not in text:
        raise CheckError(f"expected {expected!r} in {text!r:.2000}")


class Rehearsal:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.network = LocalNetwork(directory, executable)
        self.replica_ids = [1, 2, 3]
        # Concurrent runs must not race for one range.
        self.first_port = 10_000 + os.getpid() % 500 * 40
        self.last_port = self.first_port + 20

    def run_command(self, command_line: str) -> Any:
        return self.network.run_command(*command_line.split())

    def wait_for_output(self, command_line: str, expected: str) -> None:
        def check_output() -> None:
            check_contains(self.network.read_output(*command_line.split()), expected)

        self.network.wait_for_check(check_output)

    def get_path(self, name: str) -> Path:
        return self.network.directory / name

    def allocate_address(self) -> str:
        self.last_port += 1
        return f"127.0.0.1:{self.last_port}"

    def start_replicas(self, *replica_ids: int) -> None:
        for replica_id in replica_ids:
            self.network.start_node(f"replicas/{replica_id}", self.network.executable)

    def stop_replicas(self, *replica_ids: int) -> None:
        for replica_id in replica_ids:
            self.network.stop_node(f"replicas/{replica_id}")

    def remove_data(self, node: str) -> None:
        shutil.rmtree(self.get_path(f"network/{node}/data"))

    def wait_for_all_copies(self) -> None:
        count = len(self.replica_ids)
        self.network.wait_for_replicas(count)
        self.wait_for_output("status", f"{count} of {count} copies of every batch")

    def start_member(self, bic: str) -> None:
        self.network.start_node(f"members/{bic}", self.network.executable)
        self.wait_for_output(f"funding --as {bic} --json", '"is_ready":true')

    def submit_trade(self, submitter: str, seller: str, isin: str, quantity: int = 1) -> str:
        trade_id = f"T{len(self.offices.trades)}"
        trade = self.offices.build_trade(trade_id, BUYER, seller, isin, quantity)
        self.offices.submit_trades(submitter, [trade])
        return trade_id

    def wait_for_trade(self, trade_id: str, status: str) -> None:
        self.wait_for_output(f"trade {trade_id} --as {BUYER} --json", f'"status":"{status}"')

    def settle_trade(self) -> None:
        self.wait_for_trade(self.submit_trade(SELLER, SELLER, FUNDED_ISIN), "settled")

    def deposit_asset(self, bic: str, asset: str, amount: int) -> None:
        self.run_command(f"deposit {bic} {asset} {amount}")
        self.offices.record_deposit(bic, asset, amount)

    def create_network(self) -> None:
        network = self.network
        self.run_command(
            f"init --replicas 3 --members 3 --batch-interval-ms 500 --first-port {self.first_port}"
        )
        network.provision_ledger()
        for replica_id in self.replica_ids:
            network.set_option(f"replicas/{replica_id}", "snapshot_interval_batches", "3")
        self.start_replicas(*self.replica_ids)
        clients = {}
        for bic in MEMBERS:
            self.start_member(bic)
            config_path = network.get_config_path(f"members/{bic}")
            clients[bic] = MemberClient.from_config(config_path, timeout_seconds=TIMEOUT_SECONDS)
        self.offices = BackOffices(clients)
        self.run_command(f"operator list-instruments --issuer 1 {FUNDED_ISIN} {UNFUNDED_ISIN}")
        for bic in MEMBERS:
            self.deposit_asset(bic, CURRENCY, 10**9)
            self.deposit_asset(bic, FUNDED_ISIN, 10**9)

    def handle_default(self) -> None:
        covered_id = self.submit_trade(BUYER, DEFAULTER, UNFUNDED_ISIN)
        self.wait_for_output("batch", DEFAULTER)
        self.wait_for_output("operator backlog", DEFAULTER)
        self.wait_for_output(f"pending --as {BUYER}", covered_id)
        self.deposit_asset(DEFAULTER, UNFUNDED_ISIN, 1)
        self.wait_for_trade(covered_id, "settled")

        cancelled_id = self.submit_trade(BUYER, DEFAULTER, UNFUNDED_ISIN, 1000)
        self.wait_for_output(f"pending --as {DEFAULTER}", cancelled_id)
        self.run_command(f"operator suspend {DEFAULTER}")
        self.run_command(f"operator declare-default {DEFAULTER}")
        withdrawal = f"withdraw {CURRENCY} 1 --idempotency-key blocked --as {DEFAULTER}"
        check_contains(self.network.run_process(*withdrawal.split()).stderr, "in default")
        self.run_command(f"cancel --counterparty {DEFAULTER} --as {BUYER}")
        self.offices.cancelled_ids.add(cancelled_id)
        self.wait_for_trade(cancelled_id, "cancelled")
        self.run_command(f"operator reinstate {DEFAULTER}")

    def admit_member(self) -> None:
        """The bank's directory is in the test network, where `--as` finds it."""
        node, bank = f"members/{NEW_MEMBER}", f"network/members/{NEW_MEMBER}"
        self.run_command(f"keygen {bank} --bic {NEW_MEMBER}")
        self.get_path(f"{bank}/recovery-key.pem").rename(self.get_path("offline-key.pem"))
        self.run_command(f"operator admit-member {bank}/admission.toml")
        shutil.copy(self.get_path("network/network.toml"), self.get_path(bank))
        self.network.set_option(node, "listen_address", f'"{self.allocate_address()}"')
        self.network.set_option(node, "requires_own_record", "false\nbatch_cash_limit = 1000")
        self.start_member(NEW_MEMBER)
        self.run_command(f"deposit {NEW_MEMBER} {CURRENCY} 1000")
        self.run_command(f"agreements {NEW_MEMBER} 1000 --as {SELLER}")
        self.run_command(f"agreements {SELLER} 1000 --network {bank}")
        trade = self.offices.build_trade("FIRST", NEW_MEMBER, SELLER, FUNDED_ISIN)
        self.get_path("trades.csv").write_text(
            f"trade_id,buyer,seller,isin,quantity,amount\nFIRST,{NEW_MEMBER},{SELLER},{FUNDED_ISIN},1,10\n"
        )
        self.run_command(f"submit trades.csv --trade-date {trade.trade_date} --network {bank}")
        self.offices.submit_trades(SELLER, [trade])
        self.wait_for_output(f"trade FIRST --network {bank} --json", '"status":"settled"')
        self.network.stop_node(node)

    def recover_member_key(self, bic: str) -> None:
        key_file = f"network/members/{bic}/key.pem"
        self.get_path(key_file).unlink()
        recovery_key_file = f"network/recovery-keys/{bic}.pem"
        self.run_command(f"key recover --recovery-key {recovery_key_file} --new-key {key_file}")

    def generate_key(self, directory: str) -> str:
        self.run_command(f"keygen {directory}")
        return self.network.read_output("key", "show", f"{directory}/key.pem").strip()

    def replace_keys(self) -> None:
        self.run_command(f"operator suspend {BUYER}")
        self.network.stop_node(f"members/{BUYER}")
        self.recover_member_key(BUYER)
        self.start_member(BUYER)
        self.run_command(f"authorise {CURRENCY} 1000 --idempotency-key renewal --as {BUYER}")
        for command in ("pending", "agreements", f"statement {self.offices.trade_date}"):
            self.run_command(f"{command} --as {BUYER}")
        self.run_command(f"operator reinstate {BUYER}")
        for key_file in (f"recovery-keys/{SELLER}.pem", "central-bank/key.pem"):
            self.run_command(f"key rotate --key network/{key_file}")
        self.run_command("operator revoke-auditor 0")
        self.get_path("network/auditor/key.pem").unlink()
        self.run_command(f"operator admit-auditor {self.generate_key('network/auditor')}")

    def run_approved_command(self, command_line: str, *officers: str) -> None:
        command_line = f"operator {command_line} --proposal proposal.json"
        check_contains(self.network.run_process(*command_line.split()).stderr, "not sent")
        for officer in officers:
            self.run_command(f"operator approve proposal.json --key {officer}/key.pem")
        self.run_command(command_line)

    def replace_lost_keys(self) -> None:
        """The operator loses its key during a pause, and the central bank loses its own."""
        keys = " ".join(self.generate_key(name) for name in ("a", "b", "c"))
        set_quorum = f"set-quorum {keys} --threshold 2"
        self.run_approved_command(set_quorum, "a", "b")
        recovery_key = self.generate_key("recovery")
        self.run_approved_command(f"permit-recovery-key 0 {recovery_key}", "a", "b")
        self.run_command(f"key add-recovery {recovery_key} --as central-bank")
        self.run_approved_command("pause", "b", "c")
        for role in ("operator", "central-bank"):
            self.get_path(f"network/{role}/key.pem").unlink()
        new_key = self.generate_key("network/operator")
        self.run_approved_command(
            f"{set_quorum} --operator-key {new_key} --key a/key.pem", "a", "c"
        )
        self.run_approved_command("resume", "a", "b")
        self.run_command(
            "key recover --recovery-key recovery/key.pem --new-key network/central-bank/key.pem"
        )
        self.deposit_asset(BUYER, CURRENCY, 1)

    def export_network(self) -> None:
        self.run_command("operator export-network network/network.toml")
        directories = {path.parent for path in self.get_path("network").rglob("key.pem")}
        for directory in directories:
            shutil.copy(self.get_path("network/network.toml"), directory)

    def damage_files(self, directory: str) -> None:
        for path in self.get_path(directory).rglob("*"):
            if path.is_file() and path.stat().st_size > 0:
                with path.open("r+b") as file:
                    file.write(b"damaged")

    def repair_replicas(self) -> None:
        for replica_id in self.replica_ids:
            self.stop_replicas(replica_id)
            if replica_id == 2:
                self.remove_data("replicas/2")
            if replica_id == 3:
                self.damage_files("network/replicas/3/data/consensus")
            self.start_replicas(replica_id)
            self.wait_for_all_copies()

    def move_replica(self) -> None:
        self.stop_replicas(1)
        self.remove_data("replicas/1")
        address = self.allocate_address()
        self.set_replica_addresses(1, address)
        key = self.network.read_output("key", "show", "network/replicas/1/key.pem").strip()
        self.run_command(f"operator add-replica --id 1 --public-key {key} --address {address}")
        self.export_network()
        self.start_replicas(1)
        self.wait_for_all_copies()

    def set_replica_addresses(self, replica_id: int, address: str) -> None:
        addresses = iter([address, self.allocate_address()])
        path = self.network.get_config_path(f"replicas/{replica_id}")
        pattern = "(?m)^listen_address = .*"
        path.write_text(
            re.sub(pattern, lambda _: f'listen_address = "{next(addresses)}"', path.read_text())
        )

    def add_replica(self, replica_id: int, command: str) -> None:
        node, address = f"replicas/{replica_id}", self.allocate_address()
        key = self.generate_key(f"network/{node}")
        shutil.copy(self.network.get_config_path("replicas/1"), self.get_path(f"network/{node}"))
        self.network.set_option(node, "id", str(replica_id))
        self.set_replica_addresses(replica_id, address)
        options = f"--id {replica_id} --public-key {key} --address {address}"
        self.run_command(f"operator {command} {options}")
        self.export_network()
        self.start_replicas(replica_id)
        self.replica_ids.append(replica_id)
        self.wait_for_all_copies()

        def check_voters() -> None:
            voters = [status["voters"] for status in self.network.list_statuses()]
            check_equal("voters", voters, [self.replica_ids] * len(self.replica_ids))

        self.network.wait_for_check(check_voters)

    def replace_replica(self) -> None:
        self.stop_replicas(3)
        self.replica_ids.remove(3)
        self.add_replica(4, "replace-replica 3")

    def add_and_remove_replica(self) -> None:
        self.add_replica(5, "add-replica")
        self.run_command("operator remove-replica 2")
        self.network.wait_for_batches(2)
        self.stop_replicas(2)
        self.replica_ids.remove(2)
        self.export_network()
        self.wait_for_all_copies()

    def recover_missing_history(self) -> None:
        self.network.wait_for_snapshots()
        self.run_command("backup history-backup")
        name = "history/000000000002.chunk"
        for replica_id in self.replica_ids:
            path = self.get_path(f"network/replicas/{replica_id}/data/{name}")
            # A replica that has the file open could still copy it to the others.
            path.write_bytes(b"")
            path.unlink()
        self.wait_for_output("status", "no reachable replica has the history of")
        self.stop_replicas(1)
        target = self.get_path(f"network/replicas/1/data/{name}")
        shutil.copy(self.get_path(f"history-backup/{name}"), target)
        self.start_replicas(1)
        self.wait_for_all_copies()
        self.run_command("audit")

    def repair_damaged_snapshots(self) -> None:
        """A pause keeps the next snapshot from replacing the damaged ones."""
        self.run_command("operator pause")
        time.sleep(2)
        leader = self.network.list_statuses()[0]["leader"]
        intact, follower = (item for item in self.replica_ids if item != leader)
        for replica_id in (leader, follower):
            self.damage_files(f"network/replicas/{replica_id}/data/snapshots/files")
        self.wait_for_output("status", "damaged")
        self.run_command(f"backup --replica {intact} intact-backup")
        self.stop_replicas(follower)
        self.remove_data(f"replicas/{follower}")
        self.start_replicas(follower)
        self.wait_for_all_copies()
        self.run_command("operator resume")

    def restart_without_dead_replica(self) -> None:
        *survivors, dead_id = self.replica_ids
        self.stop_replicas(*self.replica_ids)
        for replica_id in survivors:
            self.network.set_option(f"replicas/{replica_id}", "lost_replicas", f"[{dead_id}]")
        self.replica_ids = survivors
        self.start_replicas(*survivors)
        self.settle_trade()
        self.add_replica(6, f"replace-replica {dead_id}")
        for replica_id in self.replica_ids:
            self.network.set_option(f"replicas/{replica_id}", "lost_replicas", "[]")

    def restore_replica(self, replica_id: int, backup: str = "") -> None:
        config = f"network/replicas/{replica_id}/replica.toml"
        self.run_command(f"restore {backup} --config {config} --allow-lost-majority")

    def restore_replicas(self, backup: str) -> None:
        for replica_id in self.replica_ids:
            self.remove_data(f"replicas/{replica_id}")
            self.restore_replica(replica_id, backup)

    def stop_all_nodes(self) -> None:
        for bic in MEMBERS:
            self.network.stop_node(f"members/{bic}")
        self.stop_replicas(*self.replica_ids)

    def start_paused_replicas(self) -> None:
        self.start_replicas(*self.replica_ids)
        self.wait_for_all_copies()
        self.wait_for_output("status", "paused")

    def recover_lost_majority(self) -> None:
        """The restored backup is newer than the one remaining disk."""
        survivor, restored_id, empty_id = self.replica_ids
        self.stop_replicas(survivor)
        self.replica_ids.remove(survivor)
        self.settle_trade()
        settled_batch = self.run_command("backup majority-backup")["settled_batch"]
        self.settle_trade()
        self.stop_all_nodes()
        self.replica_ids.insert(0, survivor)
        self.remove_data(f"replicas/{restored_id}")
        self.remove_data(f"replicas/{empty_id}")
        for replica_id in self.replica_ids:
            self.restore_replica(replica_id, "majority-backup" * (replica_id == restored_id))
        self.start_paused_replicas()
        self.continue_after_loss(settled_batch)

    def restore_backup(self) -> None:
        """The restore undoes a trade, a withdrawal, a rotation and the recovery of a key."""
        settled_batch = self.run_command("backup backup")["settled_batch"]
        self.run_command("backup backup --verify-only")
        self.settle_trade()
        self.offices.withdraw_cash(SELLER, 100, "lost")
        self.run_command("key rotate --key network/operator/key.pem")
        self.network.stop_node(f"members/{SELLER}")
        self.recover_member_key(SELLER)
        self.start_member(SELLER)
        self.stop_all_nodes()
        self.restore_replicas("backup")
        (replaced_key,) = self.get_path("network/operator").glob("key.pem.replaced-*")
        replaced_key.replace(self.get_path("network/operator/key.pem"))
        self.start_paused_replicas()
        self.run_command("audit")
        self.recover_member_key(SELLER)
        self.run_command("key rotate --key network/operator/key.pem")
        self.continue_after_loss(settled_batch)

    def restore_with_running_members(self) -> None:
        """Every member node must stop, although the backup has all its trades and batches."""
        self.run_command("operator pause")
        time.sleep(2)
        settled_batch = self.run_command("backup complete-backup")["settled_batch"]
        self.stop_replicas(*self.replica_ids)
        self.restore_replicas("complete-backup")
        self.start_replicas(*self.replica_ids)
        for bic in MEMBERS:
            self.network.wait_for_failure(f"members/{bic}", "the cluster has gone back")
        self.wait_for_all_copies()
        self.continue_after_loss(settled_batch)

    def check_failure(self, command_line: str, expected: str) -> None:
        result = self.network.run_process(*command_line.split())
        check_equal(f"the exit code of `{command_line}`", result.returncode, 1)
        check_contains(result.stderr, expected)

    def check_unsettled(self, *trade_ids: str) -> None:
        self.network.wait_for_batches(4)
        self.offices.check_pending(BUYER, [self.offices.trades[item] for item in trade_ids])

    def cancel_trades(self, *trade_ids: str) -> None:
        for trade_id in trade_ids:
            trade = self.offices.trades[trade_id]
            # The second request fails if the first has completed the cancellation.
            for bic in (trade.buyer, trade.seller):
                self.network.run_process("cancel", trade_id, "--as", bic)
            self.offices.cancelled_ids.add(trade_id)
            self.wait_for_trade(trade_id, "cancelled")

    def restore_with_missed_steps(self) -> None:
        """Each step that a party omits or does late delays a trade, and settles none."""
        offices = self.offices
        self.run_command(f"agreements {DEFAULTER} unlimited --mode trusted --as {BUYER}")
        self.run_command(f"authorise {FUNDED_ISIN} 1000 --idempotency-key cap --as {DEFAULTER}")
        self.run_command("operator pause")
        held_id = self.submit_trade(BUYER, DEFAULTER, FUNDED_ISIN)
        self.deposit_asset(SELLER, UNFUNDED_ISIN, 5)
        settled_batch = self.run_command("backup missed-steps-backup")["settled_batch"]

        self.run_command(f"hold {held_id} --as {DEFAULTER}")
        self.run_command(f"revoke {FUNDED_ISIN} --as {DEFAULTER}")
        self.run_command("operator resume")
        proceeds_id = self.submit_trade(SELLER, SELLER, UNFUNDED_ISIN, 5)
        self.wait_for_trade(proceeds_id, "settled")
        withdrawal = f"withdraw {UNFUNDED_ISIN} 5 --idempotency-key proceeds --as {BUYER}"
        self.run_command(withdrawal)
        offices.record_deposit(BUYER, UNFUNDED_ISIN, -5)
        self.run_command(f"agreements {SELLER} unlimited --mode matched --as {BUYER}")
        cancelled_id, unmatched_id = (self.submit_trade(SELLER, SELLER, FUNDED_ISIN) for _ in "12")
        cancellation = f"cancel {cancelled_id} --idempotency-key sole --as {SELLER}"
        self.run_command(cancellation)
        unmatched = offices.trades.pop(unmatched_id)

        self.stop_all_nodes()
        self.restore_replicas("missed-steps-backup")
        self.start_paused_replicas()
        self.rebuild_members(settled_batch)
        self.check_failure(f"withdraw {CURRENCY} 1 --as {BUYER}", "until the operator allows")
        self.run_command("operator allow-withdrawals")
        self.check_failure(withdrawal, "once its trades have settled")
        # The buyer grants trust too early, and both parties resubmit the cancelled trade.
        self.run_command(f"agreements {SELLER} unlimited --mode trusted --as {BUYER}")
        self.repeat_requests()
        offices.submit_trades(SELLER, [unmatched])
        self.run_command(cancellation)
        # The third member repeats neither its hold nor its revocation, and confirms nothing.
        self.resume_after_loss((BUYER, SELLER))
        untrusted_id = self.submit_trade(DEFAULTER, DEFAULTER, FUNDED_ISIN)
        self.check_unsettled(held_id, cancelled_id, unmatched_id, untrusted_id)
        self.wait_for_trade(proceeds_id, "settled")
        self.run_command(withdrawal)
        self.cancel_trades(held_id)
        self.run_command(f"funding resume --as {DEFAULTER}")
        self.check_unsettled(untrusted_id)
        self.cancel_trades(cancelled_id, unmatched_id, untrusted_id)

    def restore_with_rejected_trade(self) -> None:
        """The buyer repeats its hold while the seller's lost agreement still rejects the trade."""
        offices, agreement = self.offices, f"agreements {BUYER} unlimited --as {SELLER}"
        self.run_command(f"agreements {BUYER} revoked --as {SELLER}")
        self.run_command("operator pause")
        settled_batch = self.run_command("backup rejected-trade-backup")["settled_batch"]
        self.run_command(agreement)
        trade = offices.trades[self.submit_trade(BUYER, SELLER, FUNDED_ISIN)]
        hold = f"hold {trade.trade_id} --idempotency-key rejected --as {BUYER}"
        self.run_command(hold)

        self.stop_all_nodes()
        self.restore_replicas("rejected-trade-backup")
        self.start_paused_replicas()
        self.rebuild_members(settled_batch)
        (result,) = offices.clients[BUYER].submit_trades([trade])
        check_equal("the status of the resubmitted trade", result.status, "rejected")
        self.run_command(hold)
        self.resume_after_loss()
        self.run_command(agreement)
        for bic in (BUYER, SELLER):
            offices.submit_trades(bic, [trade])
        self.check_unsettled(trade.trade_id)
        self.run_command(f"release {trade.trade_id} --as {BUYER}")
        self.wait_for_trade(trade.trade_id, "settled")

    def rebuild_members(self, settled_batch: int) -> None:
        recovered_batch = self.network.get_settled_batch()
        check_equal("the recovered batch", min(recovered_batch, settled_batch), settled_batch)
        for bic in MEMBERS:
            self.remove_data(f"members/{bic}")
            self.start_member(bic)
        self.offices.forget_answers()

    def continue_after_loss(self, settled_batch: int) -> None:
        self.rebuild_members(settled_batch)
        self.run_command("operator allow-withdrawals")
        self.repeat_requests()
        self.resume_after_loss()
        self.run_command(f"backup backup-after-batch-{settled_batch}")

    def repeat_requests(self) -> None:
        for bic in MEMBERS:
            trades = self.offices.trades.values()
            self.offices.submit_trades(bic, [it for it in trades if bic in (it.buyer, it.seller)])
        self.offices.repeat_withdrawals()

    def resume_after_loss(self, members: Sequence[str] = MEMBERS) -> None:
        self.run_command(f"agreements {SELLER} unlimited --mode trusted --as {BUYER}")
        self.run_command(f"agreements {BUYER} unlimited --mode trusted --as {DEFAULTER}")
        for bic in members:
            self.run_command(f"funding resume --as {bic}")
        self.run_command("operator resume")

    def check_results(self) -> None:
        for bic in MEMBERS:
            self.offices.check_books(bic)
        audit = self.run_command("audit")
        totals = [audit[name] for name in ("accepted", "cancelled", "pending", "restore_count")]
        check_equal("the audit's totals", totals, [len(self.offices.trades), 5, 0, 5])

    def run_steps(self) -> None:
        start_time = time.monotonic()
        steps: list[Callable[[], None]] = [
            self.create_network,
            self.handle_default,
            self.admit_member,
            self.replace_keys,
            self.repair_replicas,
            self.move_replica,
            self.replace_replica,
            self.add_and_remove_replica,
            self.recover_missing_history,
            self.repair_damaged_snapshots,
            self.restart_without_dead_replica,
            self.recover_lost_majority,
            self.restore_backup,
            self.restore_with_running_members,
            self.restore_with_missed_steps,
            self.restore_with_rejected_trade,
            self.replace_lost_keys,
        ]
        for step in steps:
            print(f"{time.monotonic() - start_time:5.1f} s: {step.__name__}", file=sys.stderr)
            step()
            self.settle_trade()
        self.network.wait_for_check(self.check_results)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="the kairn executable")
    executable = parser.parse_args().executable.resolve()
    if shutil.which(executable) is None:
        parser.error(f"{executable} is not an executable file")
    with create_rehearsal_directory("kairn-runbooks-") as (directory, stack):
        rehearsal = Rehearsal(executable, directory)
        stack.callback(rehearsal.network.kill_nodes)
        rehearsal.run_steps()
    print("passed")
    return 0


if __name__ == "__main__":
    sys.exit(main())
