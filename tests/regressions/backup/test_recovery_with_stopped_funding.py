"""The loss runbook, with a member that keeps automatic funding off and pays by a standing cap."""

import pytest


def settle_trade(network, trade_id, expected_is_funding_enabled):
    with network.connect_buyer() as buyer:
        trade = network.create_trade(trade_id)
        buyer.submit_trade(trade)
        buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
        assert buyer.get_status().is_funding_enabled == expected_is_funding_enabled


@pytest.mark.parametrize("is_funding_enabled", [False, True], ids=["stopped", "automatic"])
def test_trade_on_trust_settles_before_and_after_the_runbook(network, is_funding_enabled):
    as_buyer = ["--as", network.buyer]
    if not is_funding_enabled:
        network.run_command("funding", "stop", *as_buyer)
    network.run_command("authorise", "EUR", 1000, "--idempotency-key=cap-1", *as_buyer)
    settle_trade(network, "T1", is_funding_enabled)
    network.run_command("backup", "backup")

    network.restore_replicas("backup")
    network.run_command("operator", "allow-withdrawals")
    network.rebuild_trusting_members()
    network.run_command("authorise", "EUR", 1000, "--idempotency-key=cap-2", *as_buyer)
    network.run_command("funding", "resume" if is_funding_enabled else "finish-recovery", *as_buyer)
    network.run_command("funding", "resume", "--as", network.seller)
    network.run_command("operator", "resume")

    settle_trade(network, "T2", is_funding_enabled)
    network.run_command("audit")
