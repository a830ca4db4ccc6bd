"""F427: a counterparty cancels a split trade by its id, while the other party is in default."""

import pytest
from local_network import check_equal
from msgspec.structs import asdict

import kairn


@pytest.mark.parametrize("defaulted_party", ["buyer", "seller"])
def test_both_nodes_book_the_close_out_of_a_split_trade(network, defaulted_party):
    options = {"quantity": 10, "allows_partial": True}
    trade = kairn.TradeWithOptions(**asdict(network.create_trade("T1")) | options)
    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        buyer.set_funding_enabled(False)
        seller.submit_trade(trade)
        seller.split_trade(trade.trade_id, trade.trade_date, 3)
        # The parent leaves the books with the next statement.
        network.wait_for_check(lambda: check_pending_count(buyer, 2))
        network.run_command("operator", "declare-default", getattr(network, defaulted_party))
        counterparty = seller if defaulted_party == "buyer" else buyer
        assert counterparty.cancel_trade(trade.trade_id, trade.trade_date)
        network.wait_for_batches(3)
        network.wait_for_check(lambda: [check_pending_count(it, 0) for it in (buyer, seller)])
    assert network.run_command("audit")["pending"] == 0


def check_pending_count(member, expected_count):
    check_equal("the number of pending trades", len(list(member.iterate_pending())), expected_count)
