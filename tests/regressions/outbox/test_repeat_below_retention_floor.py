"""Submissions of a trade that is still pending when the retention floor passes its date."""

from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
from local_network import check_equal
from msgspec.structs import replace
from rolled_trade import deposit_security, roll_trade, settle_trade
from running_network import LIBFAKETIME

pytestmark = pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
# With the default `retention_days`, the floor is 5 days before the ledger's date.
DAY_COUNTS = [6, 5]


@pytest.mark.parametrize("day_count", DAY_COUNTS)
def test_repeat_of_a_pending_trade_is_not_rejected(network, monkeypatch, day_count):
    trade = roll_trade(network, monkeypatch, day_count)
    with network.connect_member(network.seller) as seller:
        [result] = seller.submit_trades([trade])
    settle_trade(network, trade)
    assert result.status == "duplicate", f"the trade settled after the answer {result}"


@pytest.mark.parametrize("day_count", DAY_COUNTS)
def test_conflicting_submission_holds_a_pending_trade(network, monkeypatch, day_count):
    trade = roll_trade(network, monkeypatch, day_count)
    with network.connect_buyer() as buyer:
        [result] = buyer.submit_trades([replace(trade, amount=1)])
    status = deposit_security(network, trade)
    assert status == "pending", f"the trade is {status} after the answer {result}"


def test_conflict_holds_a_pending_trade_beside_a_queued_row(network, monkeypatch):
    trade = roll_trade(network, monkeypatch, 6)
    network.run_command("operator", "parameters", "--max-pending-trades=4")
    recent = replace(trade, trade_id="T2", trade_date=trade.trade_date + timedelta(days=6))
    with network.connect_buyer() as buyer, ThreadPoolExecutor(1) as executor:
        # T2 lacks the security too, so it fills the pair's quota until the deposit.
        buyer.submit_trade(recent)
        rows = [replace(trade, amount=1), replace(recent, trade_id="T3")]
        submission = executor.submit(buyer.submit_trades, rows)

        def check_hold():
            check_equal("held", buyer.get_trade("T1", trade.trade_date).pending.is_held, True)

        # The node waits 30 s for the queued row before it answers.
        network.wait_for_check(check_hold, 20)
        network.run_command("deposit", network.seller, trade.isin, 3)
        assert [it.status for it in submission.result()] == ["rejected", "accepted"]


def test_rows_of_one_request_get_their_own_answers(network, monkeypatch):
    trade = roll_trade(network, monkeypatch, 6)
    recent = replace(trade, trade_date=trade.trade_date + timedelta(days=6))
    rows = [recent, replace(trade, trade_id="T2"), trade, replace(trade, amount=1)]
    with network.connect_buyer() as buyer:
        results = buyer.submit_trades(rows, holds_conflicts=False)
        assert [it.status for it in results] == ["accepted", "rejected", "duplicate", "rejected"]
        assert not buyer.get_trade("T1", trade.trade_date).pending.is_held
    network.crash_nodes(*network.replicas)
    assert network.queue_trade(replace(trade, amount=1)) == "queued"


def test_repeat_of_a_settled_trade_is_a_duplicate_and_another_rejection_names_the_risk(
    network, monkeypatch
):
    trade = roll_trade(network, monkeypatch, 6)
    settle_trade(network, trade)
    with network.connect_member(network.seller) as seller:
        repeat, result = seller.submit_trades([trade, replace(trade, trade_id="T2")])
    assert repeat.status == "duplicate", repeat
    assert result.status == "rejected" and "may have settled" in result.reason, result


def test_conflicting_submission_holds_a_trade_that_a_wrong_clock_admitted(network, monkeypatch):
    trade = roll_trade(network, monkeypatch, 4)
    trade = replace(trade, trade_id="T2", trade_date=trade.trade_date + timedelta(days=4))
    with network.connect_member(network.seller) as seller:
        seller.submit_trade(trade)
    network.run_command("operator", "pause")
    network.kill_nodes()
    network.start_nodes(*network.replicas, network.buyer_node)
    network.wait_for_member(network.buyer)
    network.run_command("operator", "rewind-clock")
    network.run_command("operator", "resume")
    network.wait_for_batches(3)
    with network.connect_buyer() as buyer:
        rows = [replace(trade, trade_id="T3"), replace(trade, amount=1)]
        assert [it.status for it in buyer.submit_trades(rows)] == ["rejected", "rejected"]
        assert buyer.get_trade("T2", trade.trade_date).pending.is_held
