"""Dated trades whose trade_date leaves the retention window before their settlement_date."""

from datetime import UTC, datetime, timedelta

import pytest
from known_issue import check_promise, mark_known_issue
from local_network import check_equal
from running_network import LIBFAKETIME
from test_business_week import BANK, DEALER, build_trade, clock  # noqa: F401

import kairn

pytestmark = [
    pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed"),
    pytest.mark.usefixtures("clock"),
]
SIZES = {"quantity": 10, "amount": 100}


@pytest.fixture
def advance_clock(clock, network):  # noqa: F811
    """Return a function that opens a date, and moves the ledger's clock there in one batch."""
    network.run_command("operator", "parameters", f"--max-clock-step-ms={10 * 86_400_000}")

    def open_date(date):
        clock.set_time(date, 8)
        with network.connect_member(BANK) as bank:
            network.wait_for_check(
                lambda: check_equal("business_date", bank.get_status().business_date, date)
            )
        network.wait_for_batches(2)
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


@mark_known_issue("F441", is_race=True)
def test_trade_can_be_matched_before_its_settlement_date(advance_clock, network):
    today = datetime.now(UTC).date()
    forward = build_trade("FORWARD", today, BANK, settlement_date=today + timedelta(8), **SIZES)
    with network.connect_member(BANK) as bank, network.connect_member(DEALER) as dealer:
        bank.set_agreements({DEALER: "unlimited"}, mode="matched")
        dealer.submit_trade(forward)
        advance_clock(today + timedelta(6))
        assert bank.get_trade("FORWARD", today).pending.awaits_own_submission
        (result,) = bank.submit_trades([forward])
    check_promise(result.is_acknowledged, f"the match was rejected: {result.reason}")
