"""The loss runbook, with a member that had held a trade which is first rejected for an agreement."""

import pytest

import kairn


@pytest.mark.parametrize("selection", ["dated", "undated", "listed", "counterparty"])
def test_own_hold_survives_a_resubmission_after_a_missing_agreement(network, selection):
    trade = network.create_trade("T1")

    def hold_trade(buyer):
        if selection == "dated":
            buyer.hold_trade("T1", trade.trade_date, idempotency_key="hold-T1")
        elif selection == "undated":
            network.run_command("hold", "T1", "--as", network.buyer)
        elif selection == "listed":
            assert buyer.instruct_trades("hold", [("T1", trade.trade_date)]).applied_count == 1
        else:
            assert buyer.instruct_counterparty_trades("hold", network.seller).failed_count == 0

    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        seller.set_agreements({network.buyer: "revoked"})
        network.run_command("backup", "backup", "--as", "auditor")
        seller.set_agreements({network.buyer: "unlimited"}, mode="matched")
        buyer.submit_trade(trade)
        hold_trade(buyer)
        seller.submit_trade(trade)
        network.wait_for_batches(3)
        assert buyer.get_trade("T1").status == "pending"

    network.restore_replicas("backup")
    network.run_command("operator", "allow-withdrawals")
    network.rebuild_member(network.buyer)
    with network.connect_buyer() as buyer:
        buyer.set_agreements({network.seller: "unlimited"}, mode="matched")
        assert buyer.submit_trades([trade])[0].status == "rejected"
        hold_trade(buyer)
        with pytest.raises(kairn.ApiError, match="has no trade"):
            buyer.hold_trade("T2", trade.trade_date)
    network.run_command("funding", "resume", "--as", network.buyer)
    network.run_command("operator", "resume")

    network.rebuild_member(network.seller)
    with network.connect_member(network.seller) as seller:
        seller.set_agreements({network.buyer: "unlimited"}, mode="matched")
        seller.submit_trade(trade)
    network.run_command("funding", "resume", "--as", network.seller)

    with network.connect_buyer() as buyer:
        # Step 6: it "must be submitted again once the counterparty has done step 5".
        buyer.submit_trade(trade)
        network.wait_for_batches(3)
        assert buyer.get_trade("T1").status == "pending", "the held trade settled"
        buyer.release_trade("T1", trade.trade_date)
    network.wait_for_settlement(trade)
    network.run_command("audit", "--as", "auditor")
