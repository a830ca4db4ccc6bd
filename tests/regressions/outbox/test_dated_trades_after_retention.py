"""Dated trades whose trade_date leaves the retention window before their finality does (F441)."""

from datetime import UTC, datetime, timedelta

import pytest
from local_network import check_equal
from msgspec.structs import replace
from running_network import LIBFAKETIME
from test_business_week import BANK, DEALER, build_trade, clock  # noqa: F401

import kairn
from kairn.events import Settled

pytestmark = [
    pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed"),
    pytest.mark.usefixtures("clock"),
]
SIZES = {"quantity": 10, "amount": 100}


def get_settled_date(network, member):
    events = network.list_events(member)
    return max((it.business_date for it in events if isinstance(it, Settled)), default=None)


@pytest.fixture
def advance_clock(clock, network):  # noqa: F811
    """Return a function that opens a date, and moves the ledger's clock there in one batch."""
    network.run_command("operator", "parameters", f"--max-clock-step-ms={10 * 86_400_000}")

    def open_date(date):
        clock.set_time(date, 8)
        # A node's business_date follows its own clock, which is ahead of the leader's estimate.
        with network.connect_member(BANK) as bank:
            network.wait_for_check(
                lambda: check_equal("date", get_settled_date(network, bank), date)
            )
        network.wait_for_books(BANK, DEALER)

    return open_date


def test_wait_for_parent_reports_a_child_that_was_cancelled_a_week_ago(advance_clock, network):
    today = datetime.now(UTC).date()
    due_date = today + timedelta(7)
    sale = build_trade("SALE", today, BANK, settlement_date=due_date, allows_partial=True, **SIZES)
    with network.connect_member(BANK) as bank, network.connect_member(DEALER) as dealer:
        dealer.submit_trade(sale)
        cancelled, remainder = dealer.split_trade("SALE", today, 4)
        for bic in (DEALER, BANK):
            network.run_command("cancel", cancelled.trade_id, "--as", bic)
        with pytest.raises(kairn.TradeCancelledError):
            dealer.wait_for_settlement("SALE", today)
        advance_clock(due_date)
        bank.wait_for_settlement(remainder.trade_id, today)
        with pytest.raises(kairn.TradeCancelledError):
            dealer.wait_for_settlement("SALE", today)
        assert dealer.get_trade("SALE", today).children == [cancelled.trade_id, remainder.trade_id]


def test_id_stays_known_until_the_retention_window_has_passed_its_finality(advance_clock, network):
    today = datetime.now(UTC).date()

    def build_dated_trade(trade_id, day_count):
        due_date = today + timedelta(day_count)
        return build_trade(trade_id, today, BANK, settlement_date=due_date, **SIZES)

    def check_known(trade):
        for member in (bank, dealer):
            assert member.submit_trade(trade).status == "duplicate"
            assert member.get_trade(trade.trade_id).status == "settled"

    spot, forward = build_dated_trade("SPOT", 2), build_dated_trade("FORWARD", 9)
    held = build_dated_trade("HELD", 9)
    with network.connect_member(BANK) as bank, network.connect_member(DEALER) as dealer:
        bank.set_agreements({DEALER: "unlimited"}, mode="matched")
        dealer.submit_trades([spot, forward, held])
        bank.submit_trade(spot)
        advance_clock(spot.settlement_date)
        network.wait_for_settlement(spot)
        advance_clock(spot.settlement_date + timedelta(5))
        check_known(spot)

        advance_clock(today + timedelta(8))
        assert bank.submit_trades([spot])[0].status == "rejected"
        assert bank.get_trade("FORWARD", today).pending.awaits_own_submission
        results = bank.submit_trades([forward, replace(held, hold=True)])
        assert [result.status for result in results] == ["duplicate", "duplicate"]
        advance_clock(forward.settlement_date)
        network.wait_for_settlement(forward)
        assert bank.get_trade("HELD").pending.wait_reason == "own_hold"
        bank.release_trade("HELD", today)
        network.wait_for_settlement(held)
        advance_clock(forward.settlement_date + timedelta(5))
        check_known(forward)
    assert network.run_command("audit")["settled"] == 3
