"""The shortfall of a held trade."""

from local_network import check_equal


def test_held_trade_leaves_the_shortfall(network):
    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer:
        buyer.withdraw("EUR", buyer.get_balances().get_balance("EUR"), idempotency_key="all")
        buyer.submit_trade(trade)
        network.wait_for_batches(4)
        network.wait_for_books(network.buyer)
        check_equal("the number of shortfalls", len(buyer.get_pending_page().shortfalls), 1)
        buyer.hold_trade(trade.trade_id, trade.trade_date)
        network.wait_for_batches(4)
        network.run_command("deposit", network.buyer, "EUR", trade.amount)
        network.wait_for_batches(8)
        network.wait_for_books(network.buyer)
        shortfalls = buyer.get_pending_page().shortfalls
    assert not shortfalls, f"the only trade is held and covered, but got {shortfalls}"
