"""Tests the driver against a mock, and against a server if `tigerbeetle` is on PATH."""

import ctypes
import shutil
import socket
import subprocess
import threading
from contextlib import closing
from dataclasses import replace

import pytest
import tigerbeetle as tb
from tigerbeetle.bindings import CAccount, CCreateAccountResult, CCreateTransferResult, CTransfer
from tigerbeetle.lib import c_uint128

from scenario_files import CheckError
from tigerbeetle_driver import Request, build_report, run_scenario
from tigerbeetle_session import NativeSession


def decode_events(event_type, data):
    events = (event_type * (len(data) // ctypes.sizeof(event_type))).from_buffer_copy(data)
    assert len(events) <= 8189
    return [event.to_python() for event in events]


class MockCluster:
    """Applies transfers in memory. The official client's structures decode every event."""

    def __init__(self):
        self.lock = threading.Lock()
        self.accounts = {}
        self.transfers = {}

    def submit_request(self, operation, events):
        with self.lock:
            return b"".join(map(bytes, getattr(self, operation.name.lower())(events)))

    def create_accounts(self, events):
        for account in decode_events(CAccount, events):
            assert account.id not in self.accounts and account.ledger and account.code
            self.accounts[account.id] = account
            yield CCreateAccountResult(status=tb.CreateAccountStatus.CREATED)

    def create_transfers(self, events):
        transfers = decode_events(CTransfer, events)
        assert not transfers[-1].flags & tb.TransferFlags.LINKED
        return [CCreateTransferResult(status=self.apply_transfer(item)) for item in transfers]

    def apply_transfer(self, transfer):
        sender = self.accounts[transfer.debit_account_id]
        receiver = self.accounts[transfer.credit_account_id]
        assert transfer.id not in self.transfers and transfer.code
        assert sender.ledger == receiver.ledger == transfer.ledger
        is_limited = sender.flags & tb.AccountFlags.DEBITS_MUST_NOT_EXCEED_CREDITS
        if is_limited and sender.debits_posted + transfer.amount > sender.credits_posted:
            return tb.CreateTransferStatus.EXCEEDS_CREDITS
        sender.debits_posted += transfer.amount
        receiver.credits_posted += transfer.amount
        self.transfers[transfer.id] = transfer
        return tb.CreateTransferStatus.CREATED

    def lookup_accounts(self, events):
        return [CAccount.from_param(self.accounts[key]) for key in decode_events(c_uint128, events)]


@pytest.fixture
def server_address(tmp_path):
    """A new single replica on a free loopback port."""
    if not (executable := shutil.which("tigerbeetle")):
        pytest.skip("TigerBeetle's server is not installed")
    path = tmp_path / "replica.tigerbeetle"
    options = ["--cluster=0", "--replica=0", "--replica-count=1"]
    subprocess.run([executable, "format", *options, path], check=True)
    # With port 0, the server prints its port, and exits when its standard input closes.
    command = [executable, "start", "--addresses=0", "--cache-grid=256MiB", path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        yield f"127.0.0.1:{int(server.stdout.readline())}"
        server.terminate()
    path.unlink()


@pytest.mark.parametrize("has_random_ids", [False, True])
def test_settles_each_trade_as_two_linked_transfers(scenario, has_random_ids):
    cluster = MockCluster()
    report = run_scenario([cluster], scenario, has_random_ids, rate=None)
    assert report["settled"] == 10_000
    assert report["trades_per_request"] == 10_000 // 3
    transfers = list(cluster.transfers.values())[len(scenario.opening_balances) :]
    flags = [transfer.flags for transfer in transfers]
    assert flags == [tb.TransferFlags.LINKED, tb.TransferFlags.NONE] * 10_000
    assert (list(cluster.transfers) != sorted(cluster.transfers)) == has_random_ids


def test_paced_run_stays_within_rate_and_reports_latency(scenario):
    report = run_scenario([MockCluster()] * 2, scenario, has_random_ids=True, rate=10_000)
    assert report["settled"] == 10_000 and report["settled_per_second"] <= 10_010
    assert 0 <= report["ack_ms"]["p50"] <= report["ack_ms"]["p99"] <= report["ack_ms"]["max"]


def test_paced_latency_counts_from_scheduled_time():
    requests = [Request(range(3), send_time=2.5, reply_time=3.0)]
    assert build_report(requests, 1.0, 0.0)["ack_ms"] == {"p50": 2000, "p99": 3000, "max": 3000}
    assert build_report(requests, None, 0.0)["ack_ms"] == {"p50": 500, "p99": 500, "max": 500}


def test_refused_transfer_fails_the_run(scenario):
    with pytest.raises(CheckError, match="EXCEEDS_CREDITS"):
        run_scenario([MockCluster()], replace(scenario, opening_balances={}), False, None)


def test_wrong_closing_balance_fails_the_run(scenario):
    class WrongCluster(MockCluster):
        def lookup_accounts(self, events):
            accounts = super().lookup_accounts(events)
            accounts[0].credits_posted = c_uint128.from_param(2**100)
            return accounts

    with pytest.raises(CheckError, match="has balance"):
        run_scenario([WrongCluster()], scenario, False, None)


def test_request_to_unresponsive_server_times_out():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        with (
            closing(NativeSession(0, address, timeout_seconds=0.1)) as session,
            pytest.raises(TimeoutError, match="LOOKUP_ACCOUNTS"),
        ):
            session.submit_request(tb.Operation.LOOKUP_ACCOUNTS, bytes(16))


def test_server_settles_funded_trades_and_refuses_others(scenario, server_address):
    with closing(NativeSession(0, server_address, timeout_seconds=60)) as session:
        assert run_scenario([session], scenario, False, None)["settled"] == 10_000
        with pytest.raises(CheckError, match="EXCEEDS_CREDITS, LINKED_EVENT_FAILED"):
            run_scenario([session], replace(scenario, opening_balances={}), True, None)
        with pytest.raises(CheckError, match="TOO_MUCH_DATA"):
            session.submit_request(tb.Operation.CREATE_TRANSFERS, bytes(128 * 8190))
