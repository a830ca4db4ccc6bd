"""Each rule for dates, kinds, successors, splits and projections fails for some corruption."""

from dataclasses import replace
from datetime import date

import pytest

from kairn import (
    AcceptedTrade,
    Deposited,
    FundingCalled,
    Instructed,
    MatchChanged,
    Settled,
    TradeAccepted,
    TradeResult,
    TradeWithOptions,
    Withdrawn,
)
from kairn.events import RolledTrades, TradeSplit
from kairn.models import ChildTrade, DatedAsset, ProjectedAsset, ProjectedDate, Projection

from . import check_business_day, check_trades
from .check_projections import check_projections
from .history import History
from .record import (
    Command,
    DayEnd,
    Interval,
    MemberSettings,
    Page,
    ProjectionRead,
    Record,
    Submission,
)
from .report import Report

TODAY, TOMORROW = date(1970, 1, 1), date(1970, 1, 2)
TERMS = {"trade_date": TODAY, "buyer": "A", "seller": "B", "isin": "X", "quantity": 3, "amount": 10}
# In the order of their numbers. The children of PARENT have 4 and 5.
OPTIONS = {
    "FREE": {"kind": "free", "amount": 0},
    "DATED": {"settlement_date": TOMORROW},
    "PARENT": {"allows_partial": True},
    "SUCCESSOR": {"after": "PARENT"},
}
CHILDREN = [ChildTrade(4, 1, 1, 3), ChildTrade(5, 2, 2, 7)]


def build_page(batch_id, business_date, retried, rolled, **fields):
    """Batch N closes at 10 N - 1 seconds, and is seen to have settled a second later."""
    groups = [RolledTrades(reason, numbers) for reason, numbers in rolled.items()]
    settled = Settled(batch_id, "", [], retried, groups, [], [], business_date)
    withdrawn = [1, 3] if batch_id == 1 else []
    call = FundingCalled(batch_id, 10_000 * batch_id - 1000, [], [], withdrawn)
    return Page(10 * batch_id, batch_id, [call, replace(settled, **fields)])


def build_record():
    """Batch 1 settles FREE, 2 is the day's last, 3 is closed, and 4 and 5 settle the others."""
    accepted = [
        TradeAccepted(AcceptedTrade(name, trade_number=number, batch_id=1, **TERMS | terms), True)
        for number, (name, terms) in enumerate(OPTIONS.items())
    ]
    first_rolls = {"not_due": [1], "counterparty_securities": [2], "awaits_predecessor": [3]}
    pages = [
        Page(5, 0, accepted),
        build_page(1, TODAY, [], first_rolls),
        Page(15, 1, [TradeSplit(2, CHILDREN)]),
        build_page(2, TODAY, [], {"own_hold": [5]}, cancelled=[2], is_last_of_day=True),
        build_page(3, TOMORROW, [], {}, is_closed=True),
        build_page(4, TOMORROW, [1, 5], {}),
        build_page(5, TOMORROW, [3], {}),
    ]
    trades = [TradeWithOptions(trade_id=name, **TERMS | terms) for name, terms in OPTIONS.items()]
    # After batch 1, A needs cash for PARENT, and tomorrow for DATED. It has nothing.
    assets = [
        ProjectedAsset("EUR", 0, 0, -10, 0, 10, 0, 0, 0),
        ProjectedAsset("X", 0, 0, 3, 0, 0, 0, 0, 0),
    ]
    dates = [ProjectedDate(TOMORROW, 1, 0, [DatedAsset("EUR", -10, 20), DatedAsset("X", 3, 0)])]
    projection = Projection(2, None, 1, 1, assets, [], dates)
    return Record(
        {"A": MemberSettings(), "B": MemberSettings()},
        start_time=0,
        submissions=[Submission("B", trades, 2, 3)],
        commands=[
            Command(
                "B", "split", "split", "PARENT", 1, start=12, end=13, outcome="applied", value=4
            )
        ],
        pages={"A": pages, "B": pages},
        projection_reads=[ProjectionRead("A", "SUCCESSOR", 11, 12, projection)],
        day_end=DayEnd(TOMORROW, 18, 35),
    )


def list_violated_rules(record):
    history, report = History(record), Report()
    for check in (
        check_business_day.check_optional_terms,
        check_business_day.check_splits,
        check_business_day.check_calendar,
        check_business_day.check_sweeps,
        check_trades.check_holds,
        check_trades.check_cancellations,
        check_projections,
    ):
        check(history, report)
    return {rule for violations in report.violations.values() for rule, _ in violations}


def change_event(page_index, **changes):
    def corrupt_record(record):
        events = record.pages["A"][page_index].events
        events[-1] = replace(events[-1], **changes)

    return corrupt_record


def change_projected_cash(**changes):
    def corrupt_record(record):
        assets = record.projection_reads[0].projection.assets
        assets[0] = replace(assets[0], **changes)

    return corrupt_record


def change_dated_shortfall(record):
    record.projection_reads[0].projection.dates[0].assets[0] = DatedAsset("EUR", -10, 10)


def set_field(get_item, name, value):
    return lambda record: setattr(get_item(record), name, value)


def add_command(record, bic, action, trade_id, start):
    key = f"{bic}-{action}-{trade_id}"
    command = Command(bic, action, key, trade_id, start=start, end=start + 1, outcome="applied")
    record.commands.append(command)


def release_other_child(record):
    add_command(record, "A", "hold", "PARENT", 11)
    add_command(record, "A", "release", "PARENT·1", 14)


def submit_held_row(record):
    row = TradeWithOptions(trade_id="FREE", hold=True, **TERMS | OPTIONS["FREE"])
    result = TradeResult("FREE", "duplicate", 1, 0, None)
    record.submissions.append(Submission("A", [row], 2, 3, [result]))


def cancel_successor(record):
    change_event(6, retried=[], cancelled=[3])(record)


CORRUPTIONS = [
    ("an open date", set_field(lambda it: it.day_end, "opening_time", 41)),
    ("the debited party's row", set_field(lambda it: it.submissions[0], "member", "A")),
    ("a settled predecessor", change_event(6, retried=[3, 5])),
    ("the parent's totals", change_event(2, children=[ChildTrade(4, 1, 1, 4), CHILDREN[1]])),
    ("the seller's request", set_field(lambda it: it.commands[0], "member", "A")),
    ("a replaced parent", change_event(3, retried=[2], cancelled=[])),
    ("the answered children", set_field(lambda it: it.commands[0], "value", 6)),
    ("one last batch", change_event(4, is_last_of_day=True)),
    ("the calendar's state", set_field(lambda it: it.day_end, "cutoff_time", 8)),
    ("the calendar's state", set_field(lambda it: it.day_end, "cutoff_time", 21)),
    ("the calendar's state", set_field(lambda it: it.day_end, "opening_time", 28)),
    ("the calendar's state", set_field(lambda it: it.day_end, "opening_time", 41)),
    ("the business date", change_event(4, business_date=TODAY)),
    ("no trade while closed", change_event(4, retried=[5])),
    ("the exact figures", change_projected_cash(shortfall=9)),
    ("the exact figures", change_projected_cash(shortfall=11)),
    ("the exact figures", change_projected_cash(net=-20, shortfall=20)),
    ("the exact figures", change_projected_cash(surplus=1)),
    ("the exact figures", change_dated_shortfall),
    ("the exact figures", set_field(lambda it: it.projection_reads[0], "acknowledged_id", "LATER")),
    ("an earlier release", release_other_child),
    ("an earlier release", submit_held_row),
    ("consent", cancel_successor),
]


def test_correct_record_violates_no_rule():
    assert list_violated_rules(build_record()) == set()


@pytest.mark.parametrize(("rule", "corrupt_record"), CORRUPTIONS)
def test_corruption_violates_rule(rule, corrupt_record):
    record = build_record()
    corrupt_record(record)
    assert rule in list_violated_rules(record)


def test_every_rule_has_a_corruption(monkeypatch):
    rules = set()
    monkeypatch.setattr(Report, "check_rule", lambda _, promise, rule, *rest: rules.add(rule))
    list_violated_rules(build_record())
    assert rules <= {rule for rule, _ in CORRUPTIONS}


@pytest.mark.parametrize(
    ("defaulter", "start", "expected"),
    [("B", 41, set()), ("A", 41, {"consent"}), ("B", 46, {"consent"})],
)
def test_only_the_counterparty_of_a_current_defaulter_cancels_alone(defaulter, start, expected):
    record = build_record()
    cancel_successor(record)
    add_command(record, "A", "cancel", "SUCCESSOR", start)
    record.intervals.append(Interval("default", 40, 45, member=defaulter))
    assert list_violated_rules(record) == expected


@pytest.mark.parametrize(("is_matched", "expected"), [(False, set()), (True, {"consent"})])
def test_submitter_cancels_alone_only_before_the_match(is_matched, expected):
    record = build_record()
    cancel_successor(record)
    add_command(record, "A", "cancel", "SUCCESSOR", 41)
    record.pages["A"][5].events += [MatchChanged([3], is_matched), Instructed(3, "cancel", True)]
    assert list_violated_rules(record) == expected


@pytest.mark.parametrize(("swept_amount", "expected"), [(30, False), (29, True), (31, True)])
def test_sweep_must_leave_the_threshold(swept_amount, expected):
    record = build_record()
    record.members["A"].sweep_threshold = 70
    record.pages["A"][2].events += [Deposited("EUR", 100), Withdrawn("EUR", swept_amount)]
    assert ("the threshold" in list_violated_rules(record)) == expected
