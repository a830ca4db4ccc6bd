"""The loss runbook, with a member that keeps automatic funding off and pays by a standing cap."""


def test_trade_on_trust_settles_after_the_runbook_with_stopped_funding(network):
    network.run_command("backup", "backup")
    network.restore_replicas("backup")
    network.rebuild_trusting_members()
    network.run_command("authorise", "EUR", 1000, "--idempotency-key=cap", "--as", network.buyer)
    network.run_command("funding", "finish-recovery", "--as", network.buyer)
    network.run_command("funding", "resume", "--as", network.seller)
    network.run_command("operator", "resume")

    with network.connect_buyer() as buyer:
        trade = network.create_trade("T1")
        buyer.submit_trade(trade)
        buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
        assert not buyer.get_status().is_funding_enabled
    network.run_command("audit")
