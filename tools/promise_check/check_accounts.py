"""Checks balances, caps and commands against the members' events."""

import math
from collections import Counter, defaultdict
from datetime import date

from kairn import Balances, Deposited, Settled, Withdrawn

from .history import History, compute_balance_changes, sum_transfers
from .record import CURRENCY
from .report import Report

BalanceSet = frozenset[tuple[str, int]]


def build_balance_set(balances: Balances) -> BalanceSet:
    return frozenset((item.asset, item.balance) for item in balances.holdings if item.balance)


def check_balances(history: History, report: Report) -> None:
    record, check = history.record, report.check_rule
    for bic, member in history.members.items():
        balances, batch_id = Counter[str](), 0
        state: BalanceSet = frozenset()
        states = {(batch_id, state)}
        for event in member.events:
            if isinstance(event, Settled):
                batch_id = event.batch_id
            elif not isinstance(event, Deposited | Withdrawn):
                continue
            balances.update(compute_balance_changes(event))
            state = frozenset(item for item in balances.items() if item[1])
            states.add((batch_id, state))
            is_covered = min(balances.values(), default=0) >= 0
            check("Balances", "no negative balance", is_covered, bic, batch_id, state)
        final_state = build_balance_set(record.final_balances[bic])
        check("Balances", "the sum of all events", final_state == state, bic, final_state, state)
        for read in record.balance_reads:
            if read.member == bic and record.is_durable(read.end):
                has_existed = (
                    read.balances.settled_batch,
                    build_balance_set(read.balances),
                ) in states
                check("Balances", "the sum of a prefix of the events", has_existed, read)


def check_conservation(history: History, report: Report) -> None:
    record, check = history.record, report.check_rule
    totals = Counter[str]()
    for balances in record.final_balances.values():
        totals.update({item.asset: item.balance for item in balances.holdings})
    is_conserved = totals == Counter(record.supplies)
    check("Conservation", "the sum of the balances", is_conserved, totals, record.supplies)
    movements = Counter(record.movements)
    movements.subtract(
        (bic, event.asset, event.amount if isinstance(event, Deposited) else -event.amount)
        for bic, member in history.members.items()
        for event in member.events
        if isinstance(event, (Deposited, Withdrawn))
    )
    for movement, surplus_count in movements.items():
        check("Conservation", "one movement per event", surplus_count == 0, movement, surplus_count)


def sum_standing_caps(history: History, bic: str, time: float) -> int:
    """Return the most cash that the member's standing cap can have supplied by `time`."""
    account = (bic, CURRENCY)
    increases = [item for item in history.list_sent("authorise") if item.start <= time]
    revocations = [item for item in history.list_applied("revoke") if item.end <= time]
    increase = sum(item.amount for item in increases if (item.member, item.subject) == account)
    revoked = sum(item.value or 0 for item in revocations if (item.member, item.subject) == account)
    return increase - revoked


def sum_draws(history: History, bic: str, after_batch: int) -> dict[int, int]:
    """Return the running total of the cash drawn from the standing cap, by batch."""
    batch_limit = history.record.members[bic].batch_cash_limit or 0
    totals, total = {after_batch: 0}, 0
    for batch_id, event in history.members[bic].settlements.items():
        if batch_id > after_batch:
            total += max(0, -sum_transfers(event)[CURRENCY] - batch_limit)
            totals[batch_id] = total
    return totals


def check_standing_caps(history: History, report: Report, bic: str) -> None:
    """A loss of data revokes an unknown amount, so the count restarts at each baseline."""
    record, check = history.record, report.check_rule
    loss_times = [interval.start for interval in record.list_intervals("data_loss")]
    last_batches = [batch_id for _, batch_id in record.cap_baselines[1:]]
    for (start, first_batch), last_batch in zip(
        record.cap_baselines, [*last_batches, math.inf], strict=True
    ):
        end = min((time for time in loss_times if time > start), default=math.inf)
        baseline = sum_standing_caps(history, bic, start)
        draws = sum_draws(history, bic, first_batch)
        for batch_id, drawn_amount in draws.items():
            if first_batch < batch_id <= last_batch:
                cap = sum_standing_caps(history, bic, history.settlement_times[batch_id]) - baseline
                evidence = (bic, batch_id, drawn_amount, cap)
                check("Authorisation", "a debit within the caps", drawn_amount <= cap, evidence)
        if record.members[bic].batch_cash_limit is not None:
            continue
        for revocation in history.list_applied("revoke"):
            is_in_period = start < revocation.end < end
            if is_in_period and (revocation.member, revocation.subject) == (bic, CURRENCY):
                # What it did not return was drawn, at least by the batches that had settled.
                spent = sum_standing_caps(history, bic, revocation.end) - baseline
                send_time = history.first_attempts[revocation.key].start
                settled = [item for item in draws if history.settlement_times[item] <= send_time]
                minimum = draws[max(settled, default=first_batch)]
                is_exact = spent >= minimum and spent in draws.values()
                check("Authorisation", "the revoked cap", is_exact, revocation, spent, minimum)
        if last_batch == math.inf:
            holdings = record.final_balances[bic].holdings
            actual = sum(item.standing_cap for item in holdings if item.asset == CURRENCY)
            expected = sum_standing_caps(history, bic, math.inf) - baseline - max(draws.values())
            check("Authorisation", "the undrawn cap", actual == expected, bic, actual, expected)


def check_cash_caps(history: History, report: Report) -> None:
    record, check = history.record, report.check_rule
    for bic, member in history.members.items():
        settings = record.members[bic]
        check_standing_caps(history, report, bic)
        daily_debits = Counter[date | None]()
        for batch_id, event in member.settlements.items():
            debit = -sum_transfers(event)[CURRENCY]
            if debit <= 0:
                continue
            cap = sum_standing_caps(history, bic, history.settlement_times[batch_id])
            evidence = (bic, batch_id, debit, cap)
            if settings.daily_cash_limit is not None:
                day = event.business_date
                daily_debits[day] += debit
                is_within = daily_debits[day] <= settings.daily_cash_limit + cap
                check(
                    "DailyLimit", "debits within the limit", is_within, evidence, daily_debits[day]
                )
                if cap == 0:
                    percent = 100 * daily_debits[day] // settings.daily_cash_limit
                    report.totals["percent of the daily limit used"] = percent


def check_funding_stops(history: History, report: Report) -> None:
    record = history.record
    resumptions = [command for command in record.commands if command.action == "resume_funding"]
    for stop in history.list_applied("stop_funding"):
        later = (item for item in resumptions if item.member == stop.member and item.end > stop.end)
        resume_time = min((command.start for command in later), default=math.inf)
        for batch_id, event in history.members[stop.member].settlements.items():
            is_after_stop = stop.value is not None and batch_id > stop.value
            if is_after_stop and history.settlement_times[batch_id] < resume_time:
                has_debit = any(transfer.amount < 0 for transfer in event.transfers)
                report.check_rule("FundingStop", "no debit", not has_debit, stop, event.transfers)


def check_commands(history: History, report: Report) -> None:
    check = report.check_rule
    event_counts: dict[tuple[str, str, str, int], int] = defaultdict(int)
    for bic, member in history.members.items():
        for event in member.events:
            if isinstance(event, (Deposited, Withdrawn)):
                action = "deposit" if isinstance(event, Deposited) else "withdraw"
                event_counts[bic, action, event.asset, event.amount] += 1
    for key, command in history.first_attempts.items():
        answers = history.answers.get(key, [])
        identity = (command.member, command.action, command.subject, command.amount)
        event_count = event_counts.pop(identity, 0)
        if command.target == "superseded":
            has_applied = event_count > 0 or command.outcome == "applied"
            check("SingleActiveNode", "no effect", not has_applied, command)
        elif command.action in ("deposit", "withdraw") and answers:
            is_exact = event_count == (answers[0].outcome == "applied")
            check("CommandsOnce", "one event if applied", is_exact, answers[0], event_count)
        for repeat in answers[1:]:
            is_equal = repeat.outcome == answers[0].outcome
            is_equal &= (
                command.action not in ("revoke", "cancel", "split")
                or repeat.value == answers[0].value
            )
            check("CommandsOnce", "the first result", is_equal, answers[0], repeat)
        if command.action == "deposit":
            credit_count = sum(answer.value or 0 for answer in answers)
            check("CommandsOnce", "one reported credit", credit_count <= 1, answers)
        report.totals.update(f"{answer.outcome} commands" for answer in answers[:1])
    for bic, settings in history.record.members.items():
        if settings.sweep_threshold is not None and history.record.day_end:
            # One withdrawal has no command.
            sweeps = [key for key in event_counts if key[:3] == (bic, "withdraw", CURRENCY)]
            if len(sweeps) == 1 and event_counts[sweeps[0]] == 1:
                del event_counts[sweeps[0]]
    check("CommandsOnce", "a command for each event", not event_counts, event_counts)
