"""Checks the answers about single trades against the members' events."""

import itertools
import math
from collections import Counter

from kairn import AcceptedTrade

from .history import History, get_root_id, get_terms
from .record import (
    DISTRIBUTION_ID_PREFIX,
    Command,
    is_date_rejection,
    is_held_row,
    is_suspension_rejection,
)
from .report import Report
from .trade_states import list_unmatched_cancellations


def check_answers(history: History, report: Report) -> None:
    record, check = history.record, report.check_rule
    accepted_counts = Counter[str]()
    for submission in record.submissions:
        if submission.results is None:
            report.totals["unanswered submissions"] += 1
            continue
        if not record.is_durable(submission.end):
            report.totals["rows answered before a loss of data"] += len(submission.results)
            continue
        times = (submission.start, submission.end)
        is_clock_wrong = record.overlaps_interval("wrong_majority_clock", *times)
        report.totals.update(f"{result.status} rows" for result in submission.results)
        for trade, result in zip(submission.trades, submission.results, strict=True):
            stored = history.trades.get(trade.trade_id)
            has_equal_terms = stored is not None and get_terms(stored) == get_terms(trade)
            evidence = (submission.member, times, trade, result, stored)
            if not record.has_agreement(trade):
                is_rejected = result.status == "rejected" and stored is None
                check("Agreements", "a rejection without an agreement", is_rejected, evidence)
            elif result.is_acknowledged:
                identity = stored and (stored.trade_id, stored.batch_id, stored.trade_number)
                is_kept = identity == (result.trade_id, result.batch_id, result.trade_number)
                check("TradeDurability", "a stored trade", is_kept and has_equal_terms, evidence)
            elif is_date_rejection(result):
                check("Rejections", "wrong clocks", is_clock_wrong, evidence)
            elif is_suspension_rejection(result):
                is_suspended = record.overlaps_interval("suspension", *times)
                check("Rejections", "a suspension", is_suspended, evidence)
            else:
                check("Rejections", "other terms", bool(stored) and not has_equal_terms, evidence)
            if result.status == "accepted":
                accepted_counts[trade.trade_id] += 1
                check(
                    "ExactlyOnce", "one acceptance", accepted_counts[trade.trade_id] == 1, evidence
                )


def check_row_order(history: History, report: Report) -> None:
    """The new trades of one request and counterparty get ascending numbers."""
    for submission in history.record.submissions:
        last_numbers: dict[frozenset[str], int] = {}
        for trade, result in zip(submission.trades, submission.results or (), strict=False):
            if result.status == "accepted" and result.trade_number is not None:
                parties = frozenset((trade.buyer, trade.seller))
                previous, last_numbers[parties] = last_numbers.get(parties), result.trade_number
                if previous is not None:
                    is_ordered = previous < result.trade_number
                    evidence = (submission.member, submission.start, result, previous)
                    report.check_rule("Order", "ascending numbers", is_ordered, evidence)


def check_rejected_trades(history: History, report: Report) -> None:
    """The clients repeat a rejected trade until it is acknowledged, or else never again."""
    answers = [
        (trade, result)
        for submission in history.record.submissions
        if submission.results is not None
        for trade, result in zip(submission.trades, submission.results, strict=True)
    ]
    rejected_terms = {get_terms(trade) for trade, result in answers if not result.is_acknowledged}
    acknowledged_terms = {get_terms(trade) for trade, result in answers if result.is_acknowledged}
    for trade in history.trades.values():
        if (terms := get_terms(trade)) in rejected_terms:
            is_acknowledged = terms in acknowledged_terms
            report.check_rule(
                "Rejections", "no trade that was only rejected", is_acknowledged, trade
            )


def check_accepted_trades(history: History, report: Report) -> None:
    check = report.check_rule
    for bic, member in history.members.items():
        id_counts = Counter(trade.trade_id for trade in member.accepted_trades)
        for trade in member.accepted_trades:
            is_unique = (
                id_counts[trade.trade_id] == 1 and member.trades[trade.trade_number] is trade
            )
            check("ExactlyOnce", "a unique id and number", is_unique, bic, trade)
            check("Privacy", "an own trade", bic in (trade.buyer, trade.seller), bic, trade)
    for trade in history.trades.values():
        number, parties = trade.trade_number, (trade.buyer, trade.seller)
        terms = get_terms(history.trades[get_root_id(trade.trade_id)])
        buyer, seller = history.members[trade.buyer], history.members[trade.seller]
        send_times = [history.send_times.get((bic, terms), math.inf) for bic in parties]
        check("TradeDurability", "a submission", min(send_times) < math.inf, trade)
        is_shared = buyer.trades.get(number) == seller.trades.get(number)
        check("TradeDurability", "an event for both parties", is_shared, trade)
        outcomes = (buyer.outcomes.get(number), seller.outcomes.get(number))
        check("Atomicity", "one outcome for both", outcomes[0] == outcomes[1], trade, outcomes)
        check("Liveness", "an outcome", number in history.outcomes, trade)
        for bic, send_time in zip(parties, send_times, strict=True):
            is_distribution = trade.trade_id.startswith(DISTRIBUTION_ID_PREFIX)
            if history.record.members[bic].requires_match and not is_distribution:
                is_matched = send_time <= history.get_settlement_time(trade.trade_id)
                check("Matching", "an earlier own submission", is_matched, trade, send_time)
    report.totals.update(f"{status} trades" for status, _ in history.outcomes.values())


def check_suspensions(history: History, report: Report) -> None:
    for suspension in history.record.suspensions:
        member = history.members[suspension.member]
        for batch_id in suspension.batch_ids:
            evidence = (suspension, batch_id)
            # A suspended member may split a trade.
            new_trades = member.list_trades(member.new_numbers[batch_id])
            has_new_trades = any(trade.parent_number is None for trade in new_trades)
            report.check_rule("Suspension", "no new trade", not has_new_trades, evidence)
            has_settled = bool(member.settled_numbers.get(batch_id))
            report.check_rule("Suspension", "no settled trade", not has_settled, evidence)


def check_holds(history: History, report: Report) -> None:
    release_times: dict[tuple[str, str], float] = {}
    for release in history.list_sent("release"):
        release_times.setdefault((release.member, release.subject), release.start)
    holds = {(hold.member, hold.subject) for hold in history.list_applied("hold")}
    holds.update(
        (submission.member, result.trade_id)
        for submission in history.record.submissions
        if history.record.is_durable(submission.end)
        for trade, result in zip(submission.trades, submission.results or (), strict=False)
        if result.is_counterparty_trade_held or (result.is_acknowledged and is_held_row(trade))
    )
    for bic, trade_id in sorted(holds):
        for leaf in history.list_leaves(trade_id):
            releases = (release_times.get((bic, it), math.inf) for it in history.list_lineage(leaf))
            times = (min(releases), history.get_settlement_time(leaf))
            report.check_rule("Holds", "an earlier release", times[0] <= times[1], bic, leaf, times)


def check_rejected_instructions(history: History, report: Report) -> None:
    """A hold, release or cancellation may miss its trade only once the trade's batch has frozen."""
    record = history.record
    for command, *_ in history.answers.values():
        status, batch_id = history.get_outcome(command.subject)
        if "not an unsettled trade" not in command.error or status in ("cancelled", "split"):
            continue
        close_time = math.inf
        if call := history.members[command.member].calls.get(batch_id or 0):
            close_time = call.close_time_ms / 1000 - record.start_time
        end = history.get_settlement_time(command.subject)
        if not record.overlaps_interval("wrong_majority_clock", end, end):
            is_late = close_time <= command.end
            report.check_rule("Rejections", "a final trade", is_late, command, close_time)


def is_closed_out(history: History, trade: AcceptedTrade, request: Command) -> bool:
    """Return whether the other party may have been in default when `request` applied."""
    start = history.first_attempts[request.key].start
    return any(
        interval.member in {trade.buyer, trade.seller} - {request.member}
        and start <= interval.end
        and interval.start <= request.end
        for interval in history.record.list_intervals("default")
    )


def check_cancellations(history: History, report: Report) -> None:
    requests = {(item.member, item.subject): item for item in history.list_applied("cancel")}
    for request in requests.values():
        trade = history.trades.get(request.subject)
        parties = (trade.buyer, trade.seller) if trade else ()
        if request.value or all((bic, request.subject) in requests for bic in parties):
            # An instruction for a split trade leaves the children that a close has selected.
            statuses = [history.get_outcome(it)[0] for it in history.list_leaves(request.subject)]
            report.check_rule("Cancellation", "no settlement", "cancelled" in statuses, request)
    unmatched_cancellations = list_unmatched_cancellations(history)
    for trade in history.trades.values():
        if history.get_outcome(trade.trade_id)[0] == "cancelled":
            keys = itertools.product(
                (trade.buyer, trade.seller), history.list_lineage(trade.trade_id)
            )
            own_requests = [requests[key] for key in keys if key in requests]
            predecessors = history.list_leaves(trade.after) if trade.after else []
            has_consent = (
                len({request.member for request in own_requests}) == 2
                or (bool(own_requests) and trade.trade_number in unmatched_cancellations)
                or trade.isin in history.record.retired_isins
                or any(is_closed_out(history, trade, request) for request in own_requests)
                or any(history.get_outcome(it)[0] == "cancelled" for it in predecessors)
            )
            report.check_rule("Cancellation", "consent", has_consent, trade)


def check_trade_reads(history: History, report: Report) -> None:
    check = report.check_rule
    for read in history.record.trade_reads:
        if not history.record.is_durable(read.end):
            continue
        trade, details = history.trades.get(read.trade_id), read.details
        actual = details and (details.trade_number, details.acknowledged_batch)
        is_found = trade is not None and actual == (trade.trade_number, trade.batch_id)
        check("LinearizableReads", "the acknowledged trade", is_found, read, trade)
        outcome = history.get_outcome(read.trade_id)
        if details and details.status == "pending":
            settlement_time = history.get_settlement_time(read.trade_id)
            is_fresh = read.start <= settlement_time
            check("LinearizableReads", "no stale status", is_fresh, read, outcome, settlement_time)
        elif details and details.status == "split":
            check("LinearizableReads", "the final outcome", outcome[0] == "split", read, outcome)
        elif details:
            is_final = (details.status, details.final_batch) == outcome
            check("LinearizableReads", "the final outcome", is_final, read, outcome)
