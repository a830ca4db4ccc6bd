"""The loss runbook, with a member that follows it only after the operator has resumed."""

from contextlib import suppress

import pytest

import kairn


def recover_member(network, bic, counterparty, repeat_requests):
    """Follow steps 3 to 8."""
    network.rebuild_member(bic)
    with network.connect_member(bic) as member:
        member.set_agreements({counterparty: "unlimited"}, mode="trusted")
        repeat_requests(member)
    network.run_command("funding", "resume", "--as", bic)


@pytest.mark.parametrize("protection", ["hold", "match"])
def test_disputed_trade_does_not_settle_if_its_submitter_recovers_late(network, protection):
    trade = network.create_trade("T1")
    network.run_command("backup", "backup", "--as", "auditor")
    # The seller never accepts the trade, which stays pending.
    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        if protection == "hold":
            network.run_command("operator", "pause")
            buyer.submit_trade(trade)
            seller.hold_trade("T1", trade.trade_date, idempotency_key="hold-T1")
            network.run_command("operator", "resume")
        else:
            seller.set_agreements({network.buyer: "unlimited"}, mode="matched")
            buyer.submit_trade(trade)
            seller.set_agreements({network.buyer: "unlimited"}, mode="trusted")
        network.wait_for_batches(3)
        assert buyer.get_trade("T1").status == "pending"

    def repeat_hold(seller):
        # The answer is 404, because the trade is lost.
        with suppress(kairn.ApiError):
            if protection == "hold":
                seller.hold_trade("T1", trade.trade_date, idempotency_key="hold-T1")

    network.restore_replicas("backup")
    network.run_command("operator", "allow-withdrawals")
    recover_member(network, network.seller, network.buyer, repeat_hold)
    network.run_command("operator", "resume")
    recover_member(network, network.buyer, network.seller, lambda buyer: buyer.submit_trade(trade))
    network.run_command("operator", "resume")
    network.wait_for_batches(4)
    with network.connect_buyer() as buyer:
        assert buyer.get_trade("T1").status == "pending", "the disputed trade settled"
