#!/usr/bin/env python3
"""Run a scenario's trades on a running TigerBeetle cluster. See benchmarks/README.md."""

import argparse
import json
import multiprocessing
import random
import sys
import time
from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from threading import Barrier
from typing import TypeVar

import tigerbeetle as tb

from scenario_files import CASH, Account, CheckError, Scenario, Trade, check_balances, load_scenario

# A request holds at most 8,189 events, and the two transfers of a trade must share a request.
MAX_REQUEST_EVENTS = 8188
MAX_REQUEST_TRADES = MAX_REQUEST_EVENTS // 2
# A cluster keeps 64 sessions, and evicts the least recently used.
MAX_CLIENT_COUNT = 60
# The member index of the account that issues each asset.
ISSUER = -1
BARRIER_TIMEOUT_SECONDS = 300

Item = TypeVar("Item")


@dataclass(frozen=True)
class Run:
    """What every client process needs. `connect` must be picklable."""

    connect: Callable[[], tb.ClientSync]
    client_count: int
    has_random_ids: bool
    # Trades per second over all clients; None sends as fast as the cluster answers.
    rate: float | None
    # The high 64 bits of each account id, so that runs on one cluster share no account.
    account_prefix: int

    def build_account_id(self, member: int, asset: int) -> int:
        return self.account_prefix << 64 | asset << 32 | (member - ISSUER)

    def build_transfer(
        self, sender: int, receiver: int, asset: int, amount: int, is_linked: bool = False
    ) -> tb.Transfer:
        return tb.Transfer(
            id=random.getrandbits(127) + 1 if self.has_random_ids else tb.id(),
            debit_account_id=self.build_account_id(sender, asset),
            credit_account_id=self.build_account_id(receiver, asset),
            amount=amount,
            ledger=asset + 1,
            code=1,
            flags=tb.TransferFlags.LINKED if is_linked else tb.TransferFlags.NONE,
        )


@dataclass(frozen=True)
class ClientTiming:
    start_time: float
    end_time: float
    cpu_seconds: float
    latencies_seconds: Sequence[float]


def split_requests(items: list[Item]) -> Iterator[list[Item]]:
    for start in range(0, len(items), MAX_REQUEST_EVENTS):
        yield items[start : start + MAX_REQUEST_EVENTS]


def check_created(
    results: Sequence[tb.CreateAccountResult | tb.CreateTransferResult], expected_count: int
) -> None:
    failures = {result.status.name for result in results} - {"CREATED"}
    if failures:
        raise CheckError(f"the cluster refused events: {', '.join(sorted(failures))}")
    if len(results) != expected_count:
        raise CheckError(f"the cluster returned {len(results)} results, expected {expected_count}")


def create_accounts(run: Run, accounts: list[Account]) -> None:
    limit_flag = tb.AccountFlags.DEBITS_MUST_NOT_EXCEED_CREDITS
    with run.connect() as client:
        for request in split_requests(accounts):
            events = [
                tb.Account(
                    id=run.build_account_id(member, asset),
                    ledger=asset + 1,
                    code=1,
                    flags=tb.AccountFlags.NONE if member == ISSUER else limit_flag,
                )
                for member, asset in request
            ]
            check_created(client.create_accounts(events), len(events))


def deposit_balances(run: Run, balances: list[tuple[Account, int]]) -> None:
    with run.connect() as client:
        for request in split_requests(balances):
            events = [run.build_transfer(ISSUER, *account, amount) for account, amount in request]
            check_created(client.create_transfers(events), len(events))


def read_balances(run: Run, accounts: list[Account]) -> dict[Account, int]:
    accounts_by_id = {run.build_account_id(*account): account for account in accounts}
    with run.connect() as client:
        return {
            accounts_by_id[account.id]: account.credits_posted - account.debits_posted
            for request in split_requests(list(accounts_by_id))
            for account in client.lookup_accounts(request)
        }


def submit_trades(run: Run, barrier: Barrier, trades: list[Trade]) -> ClientTiming:
    """Send `trades` with one request in flight, which is TigerBeetle's limit per client.

    With a rate, a latency counts from the trade's scheduled time, as in `kairn bench`.
    """
    interval_seconds = run.client_count / run.rate if run.rate else 0.0
    latencies_seconds = array("d")
    with run.connect() as client:
        # The first request registers the session, which is not part of the measurement.
        client.lookup_accounts([run.build_account_id(ISSUER, CASH)])
        barrier.wait(BARRIER_TIMEOUT_SECONDS)
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        first = 0
        while first < len(trades):
            end = min(first + MAX_REQUEST_TRADES, len(trades))
            if interval_seconds:
                time.sleep(max(0.0, start_time + first * interval_seconds - time.monotonic()))
                due_count = int((time.monotonic() - start_time) / interval_seconds) + 1
                end = min(end, max(due_count, first + 1))
            events = []
            for _, _, buyer, seller, asset, quantity, amount in trades[first:end]:
                events.append(run.build_transfer(buyer, seller, CASH, amount, is_linked=True))
                events.append(run.build_transfer(seller, buyer, asset, quantity))
            results = client.create_transfers(events)
            elapsed_seconds = time.monotonic() - start_time
            check_created(results, len(events))
            if interval_seconds:
                latencies_seconds.extend(
                    elapsed_seconds - index * interval_seconds for index in range(first, end)
                )
            first = end
        cpu_seconds = time.process_time() - start_cpu_seconds
        return ClientTiming(start_time, time.monotonic(), cpu_seconds, latencies_seconds)


def build_report(trade_count: int, timings: list[ClientTiming]) -> dict[str, object]:
    seconds = max(item.end_time for item in timings) - min(item.start_time for item in timings)
    report: dict[str, object] = {
        "settled": trade_count,
        "settled_per_second": round(trade_count / seconds),
        "max_client_cpu_share": round(max(item.cpu_seconds for item in timings) / seconds, 2),
    }
    if latencies := sorted(value for item in timings for value in item.latencies_seconds):
        report["ack_ms"] = {
            name: round(1000 * latencies[round(quantile * (len(latencies) - 1))], 1)
            for name, quantile in (("p50", 0.5), ("p99", 0.99), ("max", 1.0))
        }
    return report


def run_scenario(
    run: Run, scenario: Scenario, executor: Executor, barrier: Barrier
) -> dict[str, object]:
    """Create and fund the accounts, time the trades, and check every closing balance."""

    def split_clients(items: Iterable[Item]) -> list[list[Item]]:
        values = list(items)
        return [values[index :: run.client_count] for index in range(run.client_count)]

    expected = scenario.compute_closing_balances()
    issuers = {(ISSUER, asset) for _, asset in expected}
    accounts = sorted([*expected, *issuers], key=lambda account: run.build_account_id(*account))
    list(executor.map(partial(create_accounts, run), split_clients(accounts)))
    deposits = split_clients(scenario.opening_balances.items())
    list(executor.map(partial(deposit_balances, run), deposits))

    trades = split_clients(scenario.trades)
    timings = list(executor.map(partial(submit_trades, run, barrier), trades))

    parts = executor.map(partial(read_balances, run), split_clients(expected))
    check_balances({account: part[account] for part in parts for account in part}, expected)
    return build_report(len(scenario.trades), timings)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="a scenario directory")
    parser.add_argument("--addresses", required=True, help="IP:PORT of each replica, with commas")
    parser.add_argument("--cluster-id", type=int, default=0, help="default: 0")
    parser.add_argument("--clients", type=int, default=8, help="client processes; default: 8")
    parser.add_argument("--ids", choices=["time", "random"], default="time", help="default: time")
    parser.add_argument("--rate", type=float, help="trades per second; default: unpaced")
    arguments = parser.parse_args()
    if not 1 <= arguments.clients <= MAX_CLIENT_COUNT:
        parser.error(f"--clients must be from 1 to {MAX_CLIENT_COUNT}")
    if arguments.rate is not None and arguments.rate <= 0:
        parser.error("--rate must be positive")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    run = Run(
        connect=partial(tb.ClientSync, arguments.cluster_id, arguments.addresses),
        client_count=arguments.clients,
        has_random_ids=arguments.ids == "random",
        rate=arguments.rate,
        account_prefix=time.time_ns(),
    )
    # With "fork", every process would inherit the same state of TigerBeetle's id generator.
    context = multiprocessing.get_context("spawn")
    try:
        scenario = load_scenario(arguments.scenario)
        with context.Manager() as manager, ProcessPoolExecutor(run.client_count, context) as pool:
            report = run_scenario(run, scenario, pool, manager.Barrier(run.client_count))
    except (CheckError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")
    print(json.dumps(report))


if __name__ == "__main__":
    main()
