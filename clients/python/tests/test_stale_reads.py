"""A node whose books lag behind the network gives no stale answer."""

import os
import signal

from conftest import BUYER, SELLER


def test_trade_that_has_settled_is_not_reported_pending(create_cluster, create_trade):
    with (
        create_cluster().start_nodes() as cluster,
        cluster.connect_member(BUYER) as buyer,
        cluster.connect_member(SELLER) as seller,
    ):
        cluster.run_command("authorise", "EUR", "100", f"--as={BUYER}")
        unpayable_trades = [create_trade(amount=2**40) for _ in range(100_000)]
        buyer_pid = cluster.find_node_pid(BUYER)
        os.kill(buyer_pid, signal.SIGSTOP)
        try:
            # The buyer's node must read these before it reaches the settlement.
            seller.submit_trades(unpayable_trades)
            seller.submit_trade(trade := create_trade())
            seller.wait_for_settlement(trade.trade_id, trade.trade_date)
        finally:
            os.kill(buyer_pid, signal.SIGCONT)
        assert buyer.get_trade(trade.trade_id, trade.trade_date).status == "settled"
