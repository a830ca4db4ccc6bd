"""Tests the driver against a mock, because no package registry has TigerBeetle's server."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import replace

import pytest
import tigerbeetle as tb
from tigerbeetle.bindings import CAccount, CTransfer

from scenario_files import CheckError
from tigerbeetle_driver import Run, run_scenario


class MockCluster:
    """Applies transfers in memory. The official client's encoder validates every event."""

    def __init__(self):
        self.lock = threading.Lock()
        self.accounts = {}
        self.transfers = {}

    def create_accounts(self, accounts):
        assert len(accounts) <= 8189
        with self.lock:
            for account in accounts:
                assert account.id not in self.accounts and account.ledger and account.code
                self.accounts[account.id] = CAccount.from_param(account).to_python()
        return [tb.CreateAccountResult(0, tb.CreateAccountStatus.CREATED) for _ in accounts]

    def create_transfers(self, transfers):
        assert len(transfers) <= 8189 and not transfers[-1].flags & tb.TransferFlags.LINKED
        with self.lock:
            return [tb.CreateTransferResult(0, self.apply_transfer(item)) for item in transfers]

    def apply_transfer(self, transfer):
        CTransfer.from_param(transfer)
        sender = self.accounts[transfer.debit_account_id]
        receiver = self.accounts[transfer.credit_account_id]
        assert transfer.id not in self.transfers
        assert sender.ledger == receiver.ledger == transfer.ledger
        is_limited = sender.flags & tb.AccountFlags.DEBITS_MUST_NOT_EXCEED_CREDITS
        if is_limited and sender.debits_posted + transfer.amount > sender.credits_posted:
            return tb.CreateTransferStatus.EXCEEDS_CREDITS
        sender.debits_posted += transfer.amount
        receiver.credits_posted += transfer.amount
        self.transfers[transfer.id] = transfer
        return tb.CreateTransferStatus.CREATED

    def lookup_accounts(self, account_ids):
        return [self.accounts[account_id] for account_id in account_ids]


def run_on_mock(cluster, scenario, has_random_ids=False, rate=None, client_count=2):
    run = Run(lambda: nullcontext(cluster), client_count, has_random_ids, rate, account_prefix=1)
    with ThreadPoolExecutor(client_count) as executor:
        return run_scenario(run, scenario, executor, threading.Barrier(client_count))


@pytest.mark.parametrize("has_random_ids", [False, True])
def test_settles_each_trade_as_two_linked_transfers(scenario, has_random_ids):
    cluster = MockCluster()
    report = run_on_mock(cluster, scenario, has_random_ids, client_count=1)
    assert report["settled"] == 10_000 and "ack_ms" not in report
    transfers = list(cluster.transfers.values())[len(scenario.opening_balances) :]
    flags = [transfer.flags for transfer in transfers]
    assert flags == [tb.TransferFlags.LINKED, tb.TransferFlags.NONE] * 10_000
    assert (list(cluster.transfers) != sorted(cluster.transfers)) == has_random_ids


def test_paced_run_stays_within_rate_and_reports_latency(scenario):
    report = run_on_mock(MockCluster(), scenario, has_random_ids=True, rate=10_000)
    assert report["settled_per_second"] <= 10_010
    assert 0 <= report["ack_ms"]["p50"] <= report["ack_ms"]["p99"] <= report["ack_ms"]["max"]


def test_refused_transfer_fails_the_run(scenario):
    with pytest.raises(CheckError, match="EXCEEDS_CREDITS"):
        run_on_mock(MockCluster(), replace(scenario, opening_balances={}), client_count=1)


def test_wrong_closing_balance_fails_the_run(scenario):
    class WrongCluster(MockCluster):
        def lookup_accounts(self, account_ids):
            first, *others = super().lookup_accounts(account_ids)
            return [replace(first, credits_posted=first.credits_posted + 1), *others]

    with pytest.raises(CheckError, match="has balance"):
        run_on_mock(WrongCluster(), scenario, client_count=1)
