"""Checks a complete record against every promise. It runs no process and reads no file."""

from . import check_accounts, check_batches, check_business_day, check_trades
from .check_projections import check_projections
from .history import History, get_terms
from .record import Record
from .report import Report


def check_streams(history: History, report: Report) -> None:
    """Compare the two readings. They ended at different times, after the last trade."""
    for bic, member in history.members.items():
        for followed, reread in zip(member.events, history.record.final_events[bic], strict=False):
            is_equal = followed == reread
            report.check_rule("IdenticalStreams", "equal events", is_equal, bic, followed, reread)
            if not is_equal:
                break


def check_minority_refusal(history: History, report: Report) -> None:
    record, check = history.record, report.check_rule
    for command in record.commands:
        if command.target == "minority":
            check("MinorityRefusal", "no deposit", command.outcome != "applied", command)
    for interval in record.list_intervals("no_majority"):
        for command in history.first_attempts.values():
            if interval.start < command.start < interval.end:
                is_applied = command.outcome == "applied" and command.end < interval.end
                check("MinorityRefusal", "no command", not is_applied, command, interval)
        for submission in record.submissions:
            if not interval.start < submission.start < interval.end:
                continue
            for index, trade in enumerate(submission.trades):
                keys = ((bic, get_terms(trade)) for bic in (trade.buyer, trade.seller))
                if all(history.send_times.get(key, interval.end) > interval.start for key in keys):
                    results = submission.results if submission.end < interval.end else None
                    is_acknowledged = results is not None and results[index].is_acknowledged
                    check("MinorityRefusal", "no trade", not is_acknowledged, trade, interval)
    for interval in record.list_intervals("isolation"):
        reads = [
            read
            for read in record.status_reads
            if interval.start < read.start and read.end < interval.end
        ]
        # A majority had frozen every batch whose settlement was committed before the partition.
        first_start = min((read.start for read in reads), default=0)
        limit = max((read.last_frozen for read in reads if read.start == first_start), default=0)
        for read in reads:
            if read.replica in interval.replicas:
                check("MinorityRefusal", "no new batch", read.last_settled <= limit, read, limit)


def check_observations(history: History, report: Report) -> None:
    for item in history.record.observations:
        report.check_rule(item.promise, "the documented result", item.actual == item.expected, item)
    cancelled_count = sum(status != "settled" for status, _ in history.outcomes.values())
    expected = {"accepted": len(history.trades), "cancelled": cancelled_count, "pending": 0}
    actual = history.record.audit_totals
    report.check_rule("Audit", "the clients' totals", actual == expected, actual, expected)


def check_record(record: Record) -> Report:
    history, report = History(record), Report()
    for check in (
        check_trades.check_answers,
        check_trades.check_row_order,
        check_trades.check_rejected_trades,
        check_trades.check_accepted_trades,
        check_trades.check_suspensions,
        check_trades.check_holds,
        check_trades.check_rejected_instructions,
        check_trades.check_cancellations,
        check_trades.check_trade_reads,
        check_batches.check_batch_order,
        check_batches.check_calls,
        check_batches.check_netting,
        check_batches.check_replica_reads,
        check_batches.check_exclusion,
        check_batches.check_clocks,
        check_accounts.check_balances,
        check_accounts.check_conservation,
        check_accounts.check_cash_caps,
        check_accounts.check_funding_stops,
        check_accounts.check_commands,
        check_business_day.check_optional_terms,
        check_business_day.check_splits,
        check_business_day.check_calendar,
        check_business_day.check_sweeps,
        check_projections,
        check_streams,
        check_minority_refusal,
        check_observations,
    ):
        check(history, report)
    return report
