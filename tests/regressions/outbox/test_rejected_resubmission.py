"""The loss runbook, with a trade that is first rejected for an agreement that the restore lost."""

from contextlib import suppress

import kairn


def test_held_trade_does_not_settle_if_it_is_resubmitted_after_a_missing_agreement(network):
    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        # The seller grants its agreement only after the backup.
        seller.set_agreements({network.buyer: "revoked"})
        network.run_command("backup", "backup", "--as", "auditor")
        seller.set_agreements({network.buyer: "unlimited"}, mode="trusted")
        network.run_command("operator", "pause")
        buyer.submit_trade(trade)
        seller.hold_trade("T1", trade.trade_date, idempotency_key="hold-T1")
        network.run_command("operator", "resume")
        network.wait_for_batches(3)
        assert buyer.get_trade("T1").status == "pending"

    network.restore_replicas("backup")
    network.run_command("operator", "allow-withdrawals")
    network.rebuild_member(network.buyer)
    with network.connect_buyer() as buyer:
        buyer.set_agreements({network.seller: "unlimited"}, mode="trusted")
        assert buyer.submit_trades([trade])[0].status == "rejected"
    network.run_command("funding", "resume", "--as", network.buyer)
    network.run_command("operator", "resume")

    network.rebuild_member(network.seller)
    with network.connect_member(network.seller) as seller:
        seller.set_agreements({network.buyer: "unlimited"}, mode="trusted")
        # It never accepted the trade, so step 6 leaves that out. The hold gets 404.
        with suppress(kairn.ApiError):
            seller.hold_trade("T1", trade.trade_date, idempotency_key="hold-T1")
    network.run_command("funding", "resume", "--as", network.seller)

    with network.connect_buyer() as buyer:
        # Step 6: it "must be submitted again once the counterparty has done step 5".
        buyer.submit_trade(trade)
        network.wait_for_batches(4)
        assert buyer.get_trade("T1").status == "pending", "the held trade settled"
    network.run_command("audit", "--as", "auditor")
