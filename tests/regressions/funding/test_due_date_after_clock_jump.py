"""The clocks jump a month ahead, nobody confirms that time, and the operator corrects them (F491)."""

from datetime import UTC, datetime, timedelta

import pytest
from local_network import check_equal
from running_network import LIBFAKETIME
from test_business_week import BANK, DEALER, build_trade, clock  # noqa: F401

pytestmark = [
    pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed"),
    pytest.mark.usefixtures("clock"),
]


def jump_and_return(simulated_clock, network, today):
    def check_warning(expected):
        has_warning = "time_unconfirmed" in network.read_output("status", "--json")
        check_equal("whether the status has time_unconfirmed", has_warning, expected)

    def rewind_clock():
        network.run_command("operator", "rewind-clock")
        network.run_command("operator", "resume")
        network.wait_for_batches(2)
        check_warning(False)

    simulated_clock.set_time(today + timedelta(30), 8)
    network.wait_for_check(lambda: check_warning(True))
    network.run_command("operator", "pause")
    simulated_clock.path.write_text("+0\n")
    network.wait_for_check(rewind_clock)


@pytest.mark.parametrize("has_jump", [False, True])
def test_projection_and_fails_omit_a_trade_that_is_not_due(clock, network, has_jump):  # noqa: F811
    today = datetime.now(UTC).date()
    due_date = today + timedelta(2)
    with network.connect_member(BANK) as bank:
        sale = build_trade("SALE", today, DEALER, quantity=1, amount=100, settlement_date=due_date)
        bank.submit_trade(sale)
        if has_jump:
            jump_and_return(clock, network, today)
        network.wait_for_batches(3)
        projection = bank.get_projection()
        assert bank.get_trade("SALE", today).pending.roll_reason == "not_due"
        dates = [it.settlement_date for it in projection.dates]
        actual = (projection.assets[0].net, dates, bank.get_fail_page().total_count)
    assert actual == (0, [due_date], 0)
