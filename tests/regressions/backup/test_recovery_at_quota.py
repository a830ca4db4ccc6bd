"""The loss runbook, with more trades to submit again than the quota with one counterparty allows."""

import pytest
from local_network import check_equal


@pytest.mark.parametrize("remedy", ["quota", "caps"])
def test_queued_trades_leave_the_outbox_before_the_recovery_ends(network, remedy):
    network.run_command("operator", "parameters", "--max-pending-trades=4")
    network.run_command("backup", "backup")
    network.restore_replicas("backup")
    network.rebuild_trusting_members()
    first, second = network.create_trade("T1"), network.create_trade("T2")
    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        buyer.submit_trade(first)
        seller.submit_trade(first)
        assert network.queue_trade(second) == "queued"
        network.run_command("funding", "resume", "--as", network.seller)
        network.run_command("operator", "resume")
        network.wait_for_batches(4)
        assert buyer.list_queued_trades() == [second]

        if remedy == "quota":
            network.run_command("operator", "parameters", "--max-pending-trades=8")
        else:
            buyer.authorise("EUR", first.amount, idempotency_key="cap")
        network.wait_for_check(lambda: check_equal("queued", buyer.list_queued_trades(), []))
        network.run_command("funding", "resume", "--as", network.buyer)
        network.wait_for_batches(4)
        assert buyer.get_trade("T2").status == "pending", "the trade settled without its match"
        seller.submit_trade(second)
        for trade in (first, second):
            buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
    network.run_command("audit")
