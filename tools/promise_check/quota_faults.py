"""A member that reaches its quota of unsettled trades with one counterparty."""

import time
from contextlib import suppress

from msgspec.structs import replace

from kairn import KairnError, Trade, TradeResult

from .founding import BROKER, MATCHING_MEMBER, STOPPING_MEMBER
from .injector import Injector
from .recorder import RETRY_INTERVAL_SECONDS, Recorder
from .workload import Workload

SUBMITTER, COUNTERPARTY = STOPPING_MEMBER, MATCHING_MEMBER
# The default of docs/commands.md.
DEFAULT_MAX_PENDING_TRADES = 20_000_000
# Their sum must stay below the timeout of the load's requests, which wait at the quota.
ANSWER_TIMEOUT_SECONDS, REFUSAL_TIMEOUT_SECONDS = 20.0, 0.0


def try_submission(recorder: Recorder, trade: Trade, timeout_seconds: float) -> TradeResult | None:
    """Submit `trade` at least once. Return None if it has no answer after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        with suppress(KairnError):
            return (recorder.attempt_submission(SUBMITTER, [trade]).results or [])[0]
        if time.monotonic() > deadline:
            return None
        time.sleep(RETRY_INTERVAL_SECONDS)


def submit_held_trade(recorder: Recorder, workload: Workload) -> Trade:
    """Return a trade of the counterparty that stays pending until the counterparty releases it."""
    while True:
        trade = workload.build_trade(COUNTERPARTY, SUBMITTER)
        recorder.submit_trades(COUNTERPARTY, [trade])
        if recorder.send_command(COUNTERPARTY, "hold", trade.trade_id).outcome == "applied":
            return trade


def reach_pair_quota(injector: Injector) -> None:
    """Only new trades with that counterparty may wait, and they are accepted afterwards."""
    recorder, network, record = injector.recorder, injector.network, injector.record
    workload = injector.create_workload("quota")
    held_trade = submit_held_trade(recorder, workload)
    conflicting_trade = replace(held_trade, amount=held_trade.amount + 1)
    # The submitter's other trades then fit in the remaining three quarters of its quota.
    pair_quota = recorder.wait_for_node(recorder.active_nodes[SUBMITTER]).pending_count + 1000
    unmatched_trades = [workload.build_trade(SUBMITTER, COUNTERPARTY) for _ in range(pair_quota)]
    recorder.submit_trades(SUBMITTER, unmatched_trades)
    network.run_operator_command("parameters", f"--max-pending-trades={4 * pair_quota}")

    excess_trades = [workload.build_trade(SUBMITTER, COUNTERPARTY) for _ in range(3)]
    for trade in excess_trades:
        result = try_submission(recorder, trade, REFUSAL_TIMEOUT_SECONDS)
        record.add_observation("Quotas", "the answer to a trade beyond the quota", result, None)
    other_trade = workload.build_trade(SUBMITTER, BROKER)
    result = try_submission(recorder, other_trade, ANSWER_TIMEOUT_SECONDS)
    subject = "whether a trade with another counterparty was acknowledged at the quota"
    record.add_observation("Quotas", subject, result and result.is_acknowledged, True)
    result = try_submission(recorder, conflicting_trade, ANSWER_TIMEOUT_SECONDS)
    subject = "whether a conflicting row held its trade at the quota"
    record.add_observation("Quotas", subject, result and result.is_counterparty_trade_held, True)

    network.run_operator_command("parameters", f"--max-pending-trades={DEFAULT_MAX_PENDING_TRADES}")
    recorder.submit_trades(SUBMITTER, [*excess_trades, other_trade, conflicting_trade])
    recorder.submit_trades(COUNTERPARTY, unmatched_trades + excess_trades)
    for bic in (COUNTERPARTY, SUBMITTER):
        recorder.send_command(bic, "release", held_trade.trade_id)
