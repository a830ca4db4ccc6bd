"""The buyer disputes a trade, and releases a child that the seller has split again (F490)."""

import pytest
from msgspec.structs import asdict, replace

import kairn


@pytest.mark.parametrize("released_id", ["T1", "T1·2"])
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
        buyer.release_trade(released_id, trade.trade_date)
        assert not buyer.get_trade("T1·3", trade.trade_date).pending.is_held
