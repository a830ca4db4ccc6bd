"""A trade is released by its id while its row is queued, and that row then conflicts."""

from msgspec.structs import replace


def test_release_of_an_id_accepts_no_terms_that_the_member_has_not_seen(network):
    trade = network.create_trade("T0")
    network.run_command("operator", "parameters", "--max-batch-trades=1")
    network.run_command("operator", "pause")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(network.create_trade("FIRST"))
        assert network.queue_trade(replace(trade, amount=99)) == "queued"
        buyer.hold_trade(trade.trade_id, trade.trade_date)
        buyer.release_trade(trade.trade_id, trade.trade_date)
    network.crash_nodes(network.buyer_node)
    network.run_command("operator", "parameters", "--max-batch-trades=100")
    with network.connect_member(network.seller) as seller:
        assert seller.submit_trade(trade).status == "accepted"
    network.start_nodes(network.buyer_node)
    network.wait_for_member(network.buyer)
    with network.connect_buyer() as buyer:
        # The answer to this row follows the answer to each row in the outbox.
        buyer.submit_trade(network.create_trade("LAST"))
        buyer.get_projection()
        assert buyer.get_trade(trade.trade_id).pending.is_held_for_conflict
        buyer.release_trade(trade.trade_id, trade.trade_date)
        assert not buyer.get_trade(trade.trade_id).pending.is_held
