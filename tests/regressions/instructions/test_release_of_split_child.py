"""The buyer disputes a trade, and releases a child that the seller has split again."""

import pytest
from known_issue import check_promise, mark_known_issue
from msgspec.structs import asdict, replace

import kairn


@pytest.mark.parametrize(
    "released_id", ["T1", pytest.param("T1·2", marks=mark_known_issue("F490"))]
)
def test_release_of_a_split_trade_ends_the_dispute_of_its_children(network, released_id):
    options = {"quantity": 10, "allows_partial": True}
    trade = kairn.TradeWithOptions(**asdict(network.create_trade("T1")) | options)
    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        buyer.set_funding_enabled(False)
        seller.submit_trade(trade)
        assert buyer.submit_trades([replace(trade, amount=99)])[0].is_counterparty_trade_held
        seller.split_trade("T1", trade.trade_date, 3)
        seller.split_trade("T1·2", trade.trade_date, 3)
        # The parents leave the books with a later statement.
        network.wait_for_batches(4)
        try:
            buyer.release_trade(released_id, trade.trade_date)
        except kairn.ApiError as error:
            assert error.code == "superseded"
        is_held = buyer.get_trade("T1·3", trade.trade_date).pending.is_held
    check_promise(not is_held, f"T1·3 is held after the release of {released_id}")
