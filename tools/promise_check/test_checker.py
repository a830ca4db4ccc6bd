"""A correct record passes, and each rule of the checker fails for some corruption of it."""

from dataclasses import replace
from datetime import date

import msgspec
import pytest

from kairn import (
    AcceptedTrade,
    Balances,
    Deposited,
    FundingCalled,
    Settled,
    Trade,
    TradeAccepted,
    TradeDetails,
    TradeResult,
    Withdrawn,
)
from kairn.events import RolledTrades
from kairn.models import Holding, Movement, Position

from .checker import check_record
from .record import (
    BalanceRead,
    BatchRead,
    Command,
    Interval,
    MemberSettings,
    Observation,
    Page,
    Record,
    StatusRead,
    Submission,
    Suspension,
    TradeRead,
)
from .report import Report

TRADE_DATE = date(2027, 1, 8)
TERMS = {"trade_date": TRADE_DATE, "buyer": "A", "seller": "B", "isin": "X", "quantity": 1}
# By trade number. All are accepted in batch 1, which settles only the first.
TRADE_IDS = ("SETTLED", "HELD", "CANCELLED", "SHORT")
OBSERVED_PROMISES = [
    *("History", "Restore", "Outbox", "Quotas", "ReplicaChanges"),
    *("Defaults", "Servicing", "Quorum", "Takeover", "ActiveSet"),
]
# test_business_day_checks.py has a record for their rules.
BUSINESS_DAY_PROMISES = [
    "Dates",
    "Calendar",
    "Sweep",
    "Kinds",
    "Successors",
    "Splits",
    "Projection",
]


def build_pages(bic):
    sign, other = (1, "B") if bic == "A" else (-1, "A")

    def build_batch(batch_id, new_count, settled_count, retried, rolled, cancelled):
        units = {"EUR": -10 * sign, "X": sign}
        # Trade 3 waits for cover, and so is carried without joining again.
        joined = [number for number in retried if number != 3]
        trade_count = new_count + len(retried)
        positions = [Position(asset, unit * trade_count) for asset, unit in units.items()]
        transfers = [
            Movement(batch_id, "transfer", asset, other, unit * settled_count)
            for asset, unit in units.items()
            if settled_count
        ]
        settled = Settled(batch_id, f"s{batch_id}", transfers, retried, rolled, cancelled, [])
        carried_count = len(retried) - len(joined)
        carried_totals = (carried_count, units["EUR"] * carried_count)
        call = FundingCalled(batch_id, 0, positions, joined, [], *carried_totals)
        return Page(10 * batch_id, batch_id, [call, settled])

    events = [Deposited("EUR", 100), Withdrawn("EUR", 7)] if bic == "A" else [Deposited("X", 9)]
    for number, trade_id in enumerate(TRADE_IDS):
        trade = AcceptedTrade(trade_id, trade_number=number, batch_id=1, amount=10, **TERMS)
        events.append(TradeAccepted(trade, bic == "A"))
    rolled = [RolledTrades("own_hold", [1, 2]), RolledTrades("own_cash", [3])]
    return [
        Page(5, 0, events),
        build_batch(1, 4, 1, [], rolled, []),
        build_batch(2, 0, 2, [1, 3], [], [2]),
        build_batch(3, 0, 0, [], [], []),
    ]


def build_submission(bic, status):
    trades = [Trade(trade_id=trade_id, amount=10, **TERMS) for trade_id in TRADE_IDS]
    results = [TradeResult(name, status, 1, number, None) for number, name in enumerate(TRADE_IDS)]
    return Submission(bic, trades, 2, 3, results)


def build_record():
    """A buys from B. Batch N is seen to have settled at 10 N seconds."""
    commands = [
        Command("A", "deposit", "cash", "EUR", 100, value=1),
        Command("B", "deposit", "bonds", "X", 9, value=1),
        Command("A", "withdraw", "withdrawal", "EUR", 7),
        Command("A", "withdraw", "withdrawal", "EUR", 7),
        Command("A", "authorise", "cap", "EUR", 31),
        Command("B", "hold", "hold", "HELD", start=4),
        Command("B", "release", "release", "HELD", start=12),
        Command("A", "cancel", "first-cancel", "CANCELLED", start=4, value=0),
        Command("B", "cancel", "second-cancel", "CANCELLED", start=6, value=1),
        Command("A", "stop_funding", "stop", start=21, value=2),
    ]
    balances = {
        "A": Balances(3, [Holding("EUR", 63, 1), Holding("X", 3, 0)]),
        "B": Balances(3, [Holding("EUR", 30, 0), Holding("X", 6, 0)]),
    }
    details = TradeDetails("HELD", TRADE_DATE, 1, "A", "B", "settled", 1, 2, None)
    rejection = TradeResult("HELD", "rejected", None, None, "other terms")
    conflict = Submission("B", [Trade(trade_id="HELD", amount=11, **TERMS)], 4, 5, [rejection])
    unrelated_trade = Trade(trade_id="UNRELATED", amount=1, **{**TERMS, "seller": "C"})
    no_agreement = TradeResult("UNRELATED", "rejected", None, None, "no agreement")
    return Record(
        {
            "A": MemberSettings(None, daily_cash_limit=1, unrelated_member="C"),
            "B": MemberSettings(requires_match=True),
        },
        start_time=0,
        submissions=[
            build_submission("A", "accepted"),
            build_submission("B", "duplicate"),
            conflict,
            Submission("A", [unrelated_trade], 4, 5, [no_agreement]),
        ],
        commands=[
            *(replace(command, outcome="applied", end=command.start + 1) for command in commands),
            Command("A", "withdraw", "superseded", "EUR", 8, "superseded", outcome="refused"),
            Command("A", "deposit", "minority", "EUR", 11, "minority"),
        ],
        pages={bic: build_pages(bic) for bic in "AB"},
        final_events={
            bic: [event for page in build_pages(bic) for event in page.events] for bic in "AB"
        },
        final_balances=balances,
        balance_reads=[BalanceRead("A", 31, balances["A"])],
        trade_reads=[
            TradeRead("A", "HELD", 21, 22, details),
            TradeRead("A", "HELD", 11, 12, replace(details, status="pending", final_batch=None)),
        ],
        status_reads=[StatusRead(1, 11, 12, 2, 1, "s1"), StatusRead(1, 31, 32, 3, 3, "s3")],
        batch_reads=[
            BatchRead(replica, 40, n, f"p{n}", f"s{n}", f"s{n - 1}", [1, 2], [1, 2, 3], 1, ["A"])
            for replica in (1, 2)
            for n in (1, 2, 3)
        ],
        suspensions=[Suspension("A", range(3, 4))],
        observations=[
            Observation(name, "", True, True) for name in OBSERVED_PROMISES + BUSINESS_DAY_PROMISES
        ],
        supplies={"EUR": 93, "X": 9},
        movements=[("A", "EUR", 100), ("A", "EUR", -7), ("B", "X", 9)],
        audit_totals={"accepted": 4, "cancelled": 1, "pending": 0},
    )


def change_item(list_name, index, **changes):
    def corrupt_record(record):
        items = getattr(record, list_name)
        items[index] = replace(items[index], **changes)

    return corrupt_record


def change_command(key, /, **changes):
    def corrupt_record(record):
        index = [command.key for command in record.commands].index(key)
        change_item("commands", index, **changes)(record)

    return corrupt_record


def change_event(page_index, event_index, **changes):
    def corrupt_record(record):
        events = record.pages["A"][page_index].events
        events[event_index] = replace(events[event_index], **changes)

    return corrupt_record


def change_call(batch_id, /, **changes):
    return change_event(batch_id, 0, **changes)


def change_settlement(batch_id, /, **changes):
    return change_event(batch_id, 1, **changes)


def change_accepted_trade(**changes):
    return change_event(0, -1, trade=replace(build_pages("A")[0].events[-1].trade, **changes))


def change_duplicate_result(**changes):
    def corrupt_record(record):
        results = record.submissions[1].results
        results[0] = msgspec.structs.replace(results[0], **changes)

    return corrupt_record


def add_interval(*fields):
    return lambda record: record.intervals.append(Interval(*fields))


HALF_PAYMENT = Movement(1, "transfer", "EUR", "B", -5)


def reject_every_submission(record):
    """The first trade is rejected for a suspension that did exist, and settles anyway."""
    rejection = TradeResult("SETTLED", "rejected", None, None, "the buyer is suspended")
    for submission in record.submissions[:2]:
        submission.results[0] = rejection
    record.intervals.append(Interval("suspension", 1, 4))


def reverse_trade_numbers(record):
    results = record.submissions[0].results
    results[0] = msgspec.structs.replace(results[0], trade_number=2)


def add_revocation(record, amount):
    """After batch 2, the undrawn cap is 1."""
    revocation = Command("A", "revoke", "revocation", "EUR", start=22, end=23, value=amount)
    record.commands.append(replace(revocation, outcome="applied"))


# By the rule that must fail.
CORRUPTIONS = {
    "a stored trade": change_duplicate_result(batch_id=2),
    "wrong clocks": change_duplicate_result(status="rejected", reason="outside the window"),
    "other terms": change_duplicate_result(status="rejected"),
    "a suspension": change_duplicate_result(status="rejected", reason="the buyer is suspended"),
    "a rejection without an agreement": change_item(
        "submissions", 3, results=[TradeResult("UNRELATED", "accepted", 1, 4, None)]
    ),
    "a final trade": change_command(
        "hold", subject="LOST", outcome="rejected", error="is not an unsettled trade of the signer"
    ),
    "no trade that was only rejected": reject_every_submission,
    "ascending numbers": reverse_trade_numbers,
    "no new trade": change_accepted_trade(batch_id=3),
    "no settled trade": change_item("suspensions", 0, batch_ids=range(2, 4)),
    "the sum of the balances": lambda record: record.supplies.update(X=10),
    "one movement per event": lambda record: record.movements.append(("A", "EUR", -7)),
    "one acceptance": change_duplicate_result(status="accepted"),
    "a unique id and number": change_accepted_trade(trade_id="HELD"),
    "an own trade": change_accepted_trade(buyer="B"),
    "a submission": change_accepted_trade(trade_id="INVENTED"),
    "an event for both parties": change_accepted_trade(amount=11),
    "one outcome for both": change_settlement(2, retried=[1]),
    "an outcome": change_accepted_trade(trade_id="LATE", trade_number=9, batch_id=4),
    "an earlier own submission": change_item("submissions", 1, start=11),
    "an earlier release": change_command("release", start=21),
    "no settlement": change_command("second-cancel", subject="SETTLED"),
    "consent": change_command("first-cancel", outcome="rejected"),
    "the acknowledged trade": change_item("trade_reads", 0, details=None),
    "no stale status": change_item("trade_reads", 1, start=21),
    "the final outcome": change_item("trade_reads", 0, trade_id="SETTLED"),
    "the next freeze": change_call(2, batch_id=3),
    "a retry from the backlog": change_settlement(3, retried=[0]),
    "the next settlement": change_settlement(3, batch_id=4),
    "one digest for all members": change_settlement(1, settlement_digest="other"),
    "a cancellation from the backlog": change_settlement(3, cancelled=[0]),
    "rolls from the batch": change_settlement(3, rolled=[RolledTrades("own_hold", [0])]),
    "the net of all trades": change_call(2, positions=[]),
    "the net of the carried trades": change_call(2, carried_cash=0),
    "a joined or waiting trade": change_call(2, retried=[]),
    "a sum of zero": change_call(3, positions=[Position("EUR", 1)]),
    "the settled net": change_settlement(1, transfers=[]),
    "both sides": change_settlement(1, transfers=[HALF_PAYMENT]),
    "at most k - 1 transfers": change_settlement(1, transfers=[HALF_PAYMENT] * 2),
    "one positions digest": change_item("batch_reads", 0, positions_digest="other"),
    "the members' digest": change_item("batch_reads", 0, settlement_digest="other"),
    "a chain": change_item("batch_reads", 1, previous_digest="other"),
    "a majority of signers": change_item("batch_reads", 1, signers=[1, 1, 4]),
    "no divergent replica": change_item("status_reads", 0, settlement_digest="other"),
    "bounded rounds": change_item("batch_reads", 3, exclusion_rounds=18),
    "an excluded party": change_item("batch_reads", 3, excluded_members=[]),
    "a close in the past": change_call(1, close_time_ms=60_000),
    "no negative balance": change_event(0, 0, amount=36),
    "the sum of all events": change_event(0, 0, amount=101),
    "the sum of a prefix of the events": change_item("balance_reads", 0, member="B"),
    "a debit within the caps": change_command("cap", start=11),
    "debits within the limit": change_command("cap", amount=28),
    "the undrawn cap": change_command("cap", amount=62),
    "the revoked cap": lambda record: add_revocation(record, 2),
    "no debit": change_command("stop", value=1),
    "no effect": change_event(0, 1, amount=8),
    "one event if applied": lambda record: record.pages["A"][3].events.append(Withdrawn("EUR", 7)),
    "the first result": change_command("withdrawal", outcome="rejected"),
    "one reported credit": change_command("bonds", key="cash"),
    "a command for each event": change_command("cash", amount=99),
    "equal events": lambda record: record.final_events["A"].pop(1),
    "no deposit": change_command("minority", outcome="applied"),
    "no command": add_interval("no_majority", 11, 14),
    "no trade": add_interval("no_majority", 1.5, 3.5),
    "no new batch": add_interval("isolation", 10, 40, [1]),
    "the documented result": change_item("observations", 0, actual=False),
    "the clients' totals": lambda record: record.audit_totals.update(accepted=5),
}


def test_correct_record_passes():
    report = check_record(build_record())
    assert report.has_passed(), report.format_table()


@pytest.mark.parametrize("rule", CORRUPTIONS)
def test_corruption_violates_rule(rule):
    record = build_record()
    CORRUPTIONS[rule](record)
    report = check_record(record)
    assert not report.has_passed()
    assert rule in {name for violations in report.violations.values() for name, _ in violations}


def test_every_rule_has_a_corruption(monkeypatch):
    rules = set()
    monkeypatch.setattr(Report, "check_rule", lambda _, promise, rule, *rest: rules.add(rule))
    for corrupt_record in CORRUPTIONS.values():
        record = build_record()
        corrupt_record(record)
        check_record(record)
    assert rules == set(CORRUPTIONS)


def test_promise_without_a_check_fails():
    record = build_record()
    record.trade_reads.clear()
    report = check_record(record)
    assert not report.has_passed()
    assert "NOT CHECKED: LinearizableReads" in report.format_table()


@pytest.mark.parametrize(("backup_time", "expected"), [(2.5, True), (3.2, False)])
def test_restore_may_lose_only_what_was_answered_after_the_backup(backup_time, expected):
    record = build_record()
    change_duplicate_result(batch_id=2)(record)
    add_interval("data_loss", backup_time, 3.5)(record)
    assert check_record(record).has_passed() == expected


@pytest.mark.parametrize(("amount", "expected"), [(1, True), (0, False), (21, False)])
def test_revoked_cap_is_checked_before_a_loss_of_data(amount, expected):
    record = build_record()
    add_revocation(record, amount)
    add_interval("data_loss", 50, 51)(record)
    record.cap_baselines.append((52, 3))
    record.final_balances["A"].holdings[0] = Holding("EUR", 63, 0)
    violations = check_record(record).violations["Authorisation"]
    assert ("the revoked cap" not in {rule for rule, _ in violations}) == expected
    assert not violations or not expected


@pytest.mark.parametrize(
    ("replica", "is_serving", "expected"), [(1, False, True), (1, True, False), (2, False, False)]
)
def test_abandoned_disk_may_show_only_in_the_status_of_its_idle_replica(
    replica, is_serving, expected
):
    record = build_record()
    change_item("status_reads", 0, settlement_digest="other", is_serving=is_serving)(record)
    add_interval("abandoned_disk", 10, 13, [replica])(record)
    assert check_record(record).has_passed() == expected


def test_omitted_promise_needs_no_check_but_can_be_violated():
    report = check_record(replace(build_record(), suspensions=[]))
    report.omit_promises(("Suspension",))
    assert report.has_passed()
    record = build_record()
    CORRUPTIONS["no settled trade"](record)
    report = check_record(record)
    report.omit_promises(("Suspension",))
    assert not report.has_passed()


@pytest.mark.parametrize(("close_time_ms", "expected"), [(4_000, True), (6_000, False)])
def test_hold_may_be_rejected_only_after_its_batch_has_closed(close_time_ms, expected):
    record = build_record()
    error = "is not an unsettled trade of the signer"
    record.commands.append(
        Command("A", "hold", "late", "SETTLED", end=5, outcome="rejected", error=error)
    )
    for events in (record.pages["A"][1].events, record.final_events["A"]):
        index = [isinstance(event, FundingCalled) for event in events].index(True)
        events[index] = replace(events[index], close_time_ms=close_time_ms)
    assert check_record(record).has_passed() == expected
