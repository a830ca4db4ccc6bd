"""The loss runbook, with a member that had held a trade which is first rejected for an agreement."""

from contextlib import suppress

from known_issue import check_promise, mark_known_issue

import kairn


@mark_known_issue("F187")
def test_own_hold_survives_a_resubmission_after_a_missing_agreement(network):
    trade = network.create_trade("T1")

    def hold_trade(buyer):
        buyer.hold_trade("T1", trade.trade_date, idempotency_key="hold-T1")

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
        # Step 7. The answer is 404.
        with suppress(kairn.ApiError):
            hold_trade(buyer)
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
        # Step 7 finds the missing hold.
        with suppress(kairn.RejectedError):
            hold_trade(buyer)
        check_promise(buyer.get_trade("T1").status == "pending", "the held trade settled")
