"""Checks dates, the calendar, kinds, successors and splits against the members' events."""

import math
from datetime import UTC, date, datetime, time

from kairn import Settled

from .history import History, compute_balance_changes, get_terms
from .record import CURRENCY, Record
from .report import Report


def get_opening_time(record: Record, business_date: date) -> float:
    if record.day_end and business_date == record.day_end.next_date:
        return record.day_end.opening_time
    return datetime.combine(business_date, time(), UTC).timestamp() - record.start_time


def check_optional_terms(history: History, report: Report) -> None:
    check = report.check_rule
    for trade in history.trades.values():
        settlement_time = history.get_settlement_time(trade.trade_id)
        if trade.settlement_date:
            opening_time = get_opening_time(history.record, trade.settlement_date)
            check("Dates", "an open date", opening_time <= settlement_time, trade, settlement_time)
        if trade.kind != "dvp":
            debited_party = trade.seller if trade.kind == "free" else trade.buyer
            send_time = history.send_times.get((debited_party, get_terms(trade)), math.inf)
            check("Kinds", "the debited party's row", send_time <= settlement_time, trade)
        if trade.after:
            status, batch_id = history.get_outcome(trade.trade_id)
            earlier = [history.get_outcome(leaf) for leaf in history.list_leaves(trade.after)]
            # A cancelled successor needs consent or a cancelled predecessor, which has its own rule.
            is_later = status != "settled" or all(
                earlier_status == "settled" and (earlier_batch or 0) < (batch_id or 0)
                for earlier_status, earlier_batch in earlier
            )
            check("Successors", "a settled predecessor", is_later, trade, batch_id, earlier)


def check_splits(history: History, report: Report) -> None:
    check = report.check_rule
    requests = {(item.member, item.subject, item.amount) for item in history.list_sent("split")}
    for parent_id, (first, second) in history.children.items():
        parent = history.trades[parent_id]
        amount = parent.amount * first.quantity // parent.quantity
        expected = (amount, parent.amount - amount, parent.quantity - first.quantity)
        is_exact = (first.amount, second.amount, second.quantity) == expected
        check("Splits", "the parent's totals", is_exact, parent, first, second)
        is_requested = (parent.seller, parent_id, first.quantity) in requests
        check("Splits", "the seller's request", is_requested and parent.allows_partial, parent)
        outcome = history.get_outcome(parent_id)
        check("Splits", "a replaced parent", outcome[0] == "split", parent, outcome)
    for command in history.list_applied("split"):
        numbers = [child.trade_number for child in history.children.get(command.subject, ())]
        check("Splits", "the answered children", numbers[:1] == [command.value], command, numbers)


def check_sweeps(history: History, report: Report) -> None:
    """The day's last batch leaves the threshold. `check_commands` reports any further withdrawal."""
    for bic, member in history.members.items():
        if (threshold := history.record.members[bic].sweep_threshold) is None:
            continue
        balance = 0
        for event in member.events:
            balance += compute_balance_changes(event)[CURRENCY]
            if isinstance(event, Settled) and event.is_last_of_day:
                report.check_rule("Sweep", "the threshold", balance == threshold, bic, balance)


def check_calendar(history: History, report: Report) -> None:
    record, check = history.record, report.check_rule
    if (day_end := record.day_end) is None:
        return
    # With a sweep, a closed batch follows the day's last open one.
    has_sweeps = any(it.sweep_threshold is not None for it in record.members.values())
    for bic, member in history.members.items():
        last_batches = [
            item.batch_id for item in member.settlements.values() if item.is_last_of_day
        ]
        check("Calendar", "one last batch", len(last_batches) == 1, bic, last_batches)
        last_batch = min(last_batches, default=math.inf)
        for batch_id in member.settlements.keys() & member.calls.keys():
            event, end = member.settlements[batch_id], history.settlement_times[batch_id]
            if record.overlaps_interval("wrong_majority_clock", end, end):
                continue
            # A batch freezes between its scheduled close and the time when it is seen to settle.
            start = member.calls[batch_id].close_time_ms / 1000 - record.start_time
            evidence = (bic, batch_id, last_batch, start, end, day_end)
            if has_sweeps and batch_id == last_batch - 1:
                is_right = end >= day_end.cutoff_time and not event.is_closed
            elif batch_id < last_batch:
                is_right = start < day_end.cutoff_time and not event.is_closed
            elif batch_id == last_batch:
                is_right = end >= day_end.cutoff_time
            elif event.is_closed:
                is_right = start < day_end.opening_time
            else:
                is_right = end >= day_end.opening_time
            check("Calendar", "the calendar's state", is_right, evidence)
            is_next_date = event.business_date == day_end.next_date
            check(
                "Calendar", "the business date", is_next_date == (batch_id > last_batch), evidence
            )
            if event.is_closed:
                has_settled = bool(member.settled_numbers[batch_id])
                check("Calendar", "no trade while closed", not has_settled, evidence)
