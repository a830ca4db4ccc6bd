#!/usr/bin/env python3
"""Run a scenario's trades on a running TigerBeetle cluster. See benchmarks/README.md."""

import argparse
import ctypes
import itertools
import json
import random
import struct
import sys
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

import tigerbeetle as tb
from tigerbeetle.bindings import CAccount
from tigerbeetle.lib import c_uint128

from scenario_files import CASH, Account, CheckError, Scenario, check_balances, load_scenario
from tigerbeetle_session import NativeSession, Session

# A request holds at most 8,189 events, and the two transfers of a trade must share a request.
MAX_REQUEST_EVENTS = 8188
MAX_REQUEST_TRADES = MAX_REQUEST_EVENTS // 2
# A cluster keeps 64 sessions, and evicts the least recently used.
MAX_CLIENT_COUNT = 60
REQUEST_TIMEOUT_SECONDS = 60
# The member index of the account that issues each asset.
ISSUER = -1

# id, debit_account_id, credit_account_id, amount, ledger, code, flags. Other fields are zero.
TRANSFER_LAYOUT = struct.Struct("<16s16s16s16s48xIHH8x")
# The result of creating an event is four 32-bit words, of which the third is the status.
RESULT_SIZE = 16


class Request(NamedTuple):
    trade_indexes: range
    # Both times are in seconds since the start of the measurement.
    send_time: float
    reply_time: float


def encode_integer(value: int) -> bytes:
    return value.to_bytes(16, "little")


class Encoder:
    """Assigns ids, and encodes events in TigerBeetle's binary layout."""

    def __init__(self, has_random_ids: bool) -> None:
        # The high 64 bits of each time-ordered id, so that runs on one cluster share none.
        self._id_prefix = time.time_ns() << 64
        # Strictly increasing transfer ids are TigerBeetle's best case.
        self._transfer_ids: Iterator[int] = (
            (random.getrandbits(127) + 1 for _ in itertools.count())
            if has_random_ids
            else itertools.count(self._id_prefix)
        )

    def build_account_id(self, member: int, asset: int) -> int:
        return self._id_prefix | asset << 32 | (member - ISSUER)

    def encode_account(self, member: int, asset: int) -> bytes:
        account_id = c_uint128.from_param(self.build_account_id(member, asset))
        flags = 0 if member == ISSUER else tb.AccountFlags.DEBITS_MUST_NOT_EXCEED_CREDITS
        return bytes(CAccount(id=account_id, ledger=asset + 1, code=1, flags=flags))

    def encode_transfer(
        self, sender: int, receiver: int, asset: int, amount: int, flags: int = 0
    ) -> bytes:
        return TRANSFER_LAYOUT.pack(
            encode_integer(next(self._transfer_ids)),
            encode_integer(self.build_account_id(sender, asset)),
            encode_integer(self.build_account_id(receiver, asset)),
            encode_integer(amount),
            asset + 1,
            1,
            flags,
        )


class TradeQueue:
    """Gives the next free client all trades that are due, in order, up to a full request.

    With a `rate`, trade `index` is due `index / rate` seconds after the queue's creation.
    """

    def __init__(self, trade_count: int, rate: float | None) -> None:
        self._trade_count = trade_count
        self._rate = rate
        self._next_index = 0
        self._lock = threading.Lock()
        self._start_time = time.monotonic()

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self._start_time

    def take_indexes(self) -> range:
        """Wait until a trade is due. The range is empty when no trade remains."""
        with self._lock:
            first = self._next_index
            end = min(first + MAX_REQUEST_TRADES, self._trade_count)
            if self._rate:
                if (delay_seconds := first / self._rate - self.get_elapsed_seconds()) > 0:
                    time.sleep(delay_seconds)
                end = min(end, max(first, int(self.get_elapsed_seconds() * self._rate)) + 1)
            self._next_index = end
            return range(first, end)


def split_requests(events: Iterable[bytes]) -> Iterator[list[bytes]]:
    iterator = iter(events)
    while request := list(itertools.islice(iterator, MAX_REQUEST_EVENTS)):
        yield request


def check_created(reply: bytes, expected_count: int, status_type: type[IntEnum]) -> None:
    statuses = set(memoryview(reply).cast("I")[2::4])
    if failures := {status_type(status).name for status in statuses} - {"CREATED"}:
        raise CheckError(f"the cluster refused events: {', '.join(sorted(failures))}")
    if (count := len(reply) // RESULT_SIZE) != expected_count:
        raise CheckError(f"the cluster returned {count} results, expected {expected_count}")


def create_transfers(session: Session, events: bytes) -> None:
    reply = session.submit_request(tb.Operation.CREATE_TRANSFERS, events)
    check_created(reply, len(events) // TRANSFER_LAYOUT.size, tb.CreateTransferStatus)


def create_accounts(session: Session, encoder: Encoder, accounts: Iterable[Account]) -> None:
    ordered = sorted(accounts, key=lambda account: encoder.build_account_id(*account))
    for request in split_requests(itertools.starmap(encoder.encode_account, ordered)):
        reply = session.submit_request(tb.Operation.CREATE_ACCOUNTS, b"".join(request))
        check_created(reply, len(request), tb.CreateAccountStatus)


def read_balances(
    session: Session, encoder: Encoder, accounts: Iterable[Account]
) -> dict[Account, int]:
    accounts_by_id = {encoder.build_account_id(*account): account for account in accounts}
    balances = {}
    for request in split_requests(map(encode_integer, accounts_by_id)):
        reply = session.submit_request(tb.Operation.LOOKUP_ACCOUNTS, b"".join(request))
        for item in (CAccount * (len(reply) // ctypes.sizeof(CAccount))).from_buffer_copy(reply):
            balance = item.credits_posted.to_python() - item.debits_posted.to_python()
            balances[accounts_by_id[item.id.to_python()]] = balance
    return balances


def submit_trades(session: Session, queue: TradeQueue, transfers: bytes) -> list[Request]:
    trade_size = 2 * TRANSFER_LAYOUT.size
    requests = []
    while indexes := queue.take_indexes():
        events = transfers[indexes.start * trade_size : indexes.stop * trade_size]
        send_time = queue.get_elapsed_seconds()
        create_transfers(session, events)
        requests.append(Request(indexes, send_time, queue.get_elapsed_seconds()))
    return requests


def summarize_latencies(latencies_seconds: Iterable[float]) -> dict[str, float]:
    ordered = sorted(latencies_seconds)
    return {
        name: round(1000 * ordered[round(quantile * (len(ordered) - 1))], 1)
        for name, quantile in (("p50", 0.5), ("p99", 0.99), ("max", 1.0))
    }


def build_report(
    requests: list[Request], rate: float | None, cpu_seconds: float
) -> dict[str, object]:
    trade_count = sum(len(request.trade_indexes) for request in requests)
    seconds = max(request.reply_time for request in requests)
    return {
        "settled": trade_count,
        "seconds": round(seconds, 1),
        "settled_per_second": round(trade_count / seconds),
        # With a rate, a latency counts from the trade's scheduled time, as in `kairn bench`.
        "ack_ms": summarize_latencies(
            request.reply_time - (index / rate if rate else request.send_time)
            for request in requests
            for index in request.trade_indexes
        ),
        "trades_per_request": round(trade_count / len(requests)),
        "driver_cpu_share": round(cpu_seconds / seconds, 2),
    }


def run_scenario(
    sessions: Sequence[Session], scenario: Scenario, has_random_ids: bool, rate: float | None
) -> dict[str, object]:
    """Create and fund the accounts, time the trades, and check every closing balance."""
    encoder = Encoder(has_random_ids)
    expected = scenario.compute_closing_balances()
    create_accounts(sessions[0], encoder, {*expected, *((ISSUER, asset) for _, asset in expected)})
    for request in split_requests(
        encoder.encode_transfer(ISSUER, *account, amount)
        for account, amount in scenario.opening_balances.items()
    ):
        create_transfers(sessions[0], b"".join(request))

    transfers = b"".join(
        encoder.encode_transfer(buyer, seller, CASH, amount, tb.TransferFlags.LINKED)
        + encoder.encode_transfer(seller, buyer, asset, quantity)
        for _, _, buyer, seller, asset, quantity, amount in scenario.trades
    )
    # A session's first request connects and registers it, which is not part of the measurement.
    for session in sessions:
        read_balances(session, encoder, [(ISSUER, CASH)])

    start_cpu_seconds = time.process_time()
    queue = TradeQueue(len(scenario.trades), rate)
    with ThreadPoolExecutor(len(sessions)) as executor:
        parts = executor.map(lambda session: submit_trades(session, queue, transfers), sessions)
        requests = list(itertools.chain.from_iterable(parts))
    cpu_seconds = time.process_time() - start_cpu_seconds

    check_balances(read_balances(sessions[0], encoder, expected), expected)
    return build_report(requests, rate, cpu_seconds)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="a scenario directory")
    parser.add_argument("--addresses", required=True, help="IP:PORT of each replica, with commas")
    parser.add_argument("--cluster-id", type=int, default=0, help="default: 0")
    parser.add_argument("--clients", type=int, default=4, help="client sessions; default: 4")
    parser.add_argument("--ids", choices=["time", "random"], default="time", help="default: time")
    parser.add_argument("--rate", type=float, help="trades per second; default: unpaced")
    arguments = parser.parse_args()
    if not 0 <= arguments.cluster_id < 2**128:
        parser.error("--cluster-id must be an unsigned 128-bit integer")
    if not 1 <= arguments.clients <= MAX_CLIENT_COUNT:
        parser.error(f"--clients must be from 1 to {MAX_CLIENT_COUNT}")
    if arguments.rate is not None and not arguments.rate > 0:
        parser.error("--rate must be positive")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    options = arguments.cluster_id, arguments.addresses, REQUEST_TIMEOUT_SECONDS
    try:
        scenario = load_scenario(arguments.scenario)
        with ExitStack() as stack:
            sessions = [
                stack.enter_context(closing(NativeSession(*options)))
                for _ in range(arguments.clients)
            ]
            report = run_scenario(sessions, scenario, arguments.ids == "random", arguments.rate)
    except (CheckError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")
    print(json.dumps(report))


if __name__ == "__main__":
    main()
