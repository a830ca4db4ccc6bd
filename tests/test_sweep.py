"""The end-of-day sweep, on real processes with a simulated clock."""

from datetime import UTC, datetime, timedelta

import pytest
from local_network import check_equal
from running_network import KAIRN, LIBFAKETIME
from second_node import SECOND_NODE, copy_node
from test_business_week import (  # noqa: F401
    BANK,
    CASH,
    CUTOFF_HOUR,
    DEALER,
    OPENING_HOUR,
    Week,
    build_trade,
    clock,
    set_calendar,
)

import kairn
from kairn.events import Withdrawn

pytestmark = pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
THRESHOLD = 1000


def get_cash(member):
    member.get_projection()
    return next(it.balance for it in member.get_balances().holdings if it.asset == CASH)


def set_threshold(network):
    path = network.get_config_path(network.buyer_node)
    setting = f"[funding]\nsweep_threshold = {THRESHOLD}"
    path.write_text(path.read_text().replace("[funding]", setting))


def test_sweep_applies_once_across_a_takeover_and_is_in_its_statement(clock, network):  # noqa: F811
    def advance_clock(member, date, hour, expected_state):
        def check_state():
            status = member.get_status()
            check_equal("state", (status.network_state, status.business_date), expected_state)

        clock.set_time(date, hour)
        network.wait_for_check(check_state)

    def list_withdrawals(member, date):
        network.wait_for_check(
            lambda: check_equal("is_complete", member.get_statement(date).is_complete, True)
        )
        document = member.download_statement(date)
        statement = kairn.verify_statement(document, network.directory / "network", KAIRN).statement
        return [-it.amount for it in statement.movements if it.kind == "withdrawal"]

    first_date, second_date = (datetime.now(UTC).date() + timedelta(it) for it in (1, 2))
    network.run_command("operator", "parameters", f"--max-clock-step-ms={2 * 86_400_000}")
    set_calendar(network, [first_date, second_date])
    network.crash_nodes(network.buyer_node)
    network.set_option(network.buyer_node, "standby", "false\nlease_timeout_ms = 1000")
    set_threshold(network)
    copy_node(network, "data*", "node.log")
    network.set_option(SECOND_NODE, "standby", "true")
    for node, name in [(network.buyer_node, BANK), (SECOND_NODE, "second")]:
        network.start_nodes(node)
        network.wait_for_member(name)

    with network.connect_member("second") as second, network.connect_member(DEALER) as dealer:
        opening_cash, dealer_cash = get_cash(second), get_cash(dealer)
        advance_clock(dealer, first_date, OPENING_HOUR, ("running", first_date))
        dealer.submit_trade(build_trade("SALE", first_date, DEALER, quantity=1, amount=70))
        second.wait_for_settlement("SALE", first_date)
        network.crash_nodes(network.buyer_node)
        advance_clock(dealer, first_date, CUTOFF_HOUR, ("closed", second_date))
        network.wait_for_check(lambda: check_equal("role", second.get_status().role, "active"))
        first_amount = opening_cash + 70 - THRESHOLD
        assert list_withdrawals(second, first_date) == [first_amount]

        network.start_nodes(network.buyer_node)
        network.run_command("deposit", BANK, CASH, 5)
        advance_clock(dealer, second_date, OPENING_HOUR, ("running", second_date))
        assert get_cash(second) == THRESHOLD + 5
        advance_clock(dealer, second_date, CUTOFF_HOUR, ("closed", second_date + timedelta(1)))
        assert list_withdrawals(second, second_date) == [5]
        assert list_withdrawals(dealer, second_date) == []
        assert (get_cash(second), get_cash(dealer)) == (THRESHOLD, dealer_cash - 70)
        events = network.list_events(second)
        assert [it.amount for it in events if isinstance(it, Withdrawn)] == [first_amount, 5]
    movements = network.run_command("movements", "--as", "central-bank")["movements"]
    redeemed = [int(it["amount"]) for it in movements if it["kind"] == "redemption"]
    assert redeemed == [first_amount, 5]
    assert network.run_command("audit")["settled"] == 1


def test_restored_day_is_not_swept_again_and_the_next_one_is(clock, network):  # noqa: F811
    def end_day(week, date):
        """Return the bank's cash after the day's last batch."""
        network.wait_for_batches(3)
        week.confirm_time()
        week.wait_for_state("closed", date + timedelta(1))
        network.wait_for_batches(2)
        return get_cash(week.clients[BANK])

    first_date, second_date = (datetime.now(UTC).date() + timedelta(it) for it in (1, 2))
    set_calendar(network, [first_date, second_date])
    network.stop_node(network.buyer_node)
    set_threshold(network)
    network.start_nodes(network.buyer_node)
    network.wait_for_member(BANK)
    with network.connect_member(BANK) as bank, network.connect_member(DEALER) as dealer:
        week, opening_cash = Week(network, clock, {BANK: bank, DEALER: dealer}), get_cash(bank)
        week.open_day(first_date)
        network.wait_for_batches(2)
        network.run_command("backup", "backup")
        week.advance_clock(first_date, CUTOFF_HOUR)
        assert end_day(week, first_date) == THRESHOLD

    network.restore_replicas("backup")
    network.rebuild_trusting_members()
    for bic in (BANK, DEALER):
        network.run_command("funding", "resume", "--as", bic)
    network.run_command("operator", "resume")
    with network.connect_member(BANK) as bank, network.connect_member(DEALER) as dealer:
        week = Week(network, clock, {BANK: bank, DEALER: dealer})
        # Batches of the new history settle before the operator confirms the time (F493).
        assert end_day(week, first_date) == opening_cash
        week.open_day(second_date)
        network.wait_for_batches(2)
        week.advance_clock(second_date, CUTOFF_HOUR)
        assert end_day(week, second_date) == THRESHOLD
