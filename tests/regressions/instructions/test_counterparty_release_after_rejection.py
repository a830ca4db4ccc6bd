"""A hold and a release for a counterparty, between which a queued row is rejected."""

from local_network import check_equal


def hold_and_release_counterparty(network, is_rejected):
    """Return a trade that is submitted again after the release."""
    trade = network.create_trade("T1")
    network.run_command("operator", "parameters", "--max-batch-trades=1")
    network.run_command("operator", "pause")
    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        buyer.submit_trade(network.create_trade("FIRST"))
        assert network.queue_trade(trade) == "queued"
        assert buyer.instruct_counterparty_trades("hold", network.seller).applied_count == 2
        if is_rejected:
            seller.set_agreements({network.buyer: "revoked"})
        network.run_command("operator", "resume")
        network.wait_for_check(lambda: check_equal("queued", buyer.list_queued_trades(), []))
        seller.set_agreements({network.buyer: "unlimited"}, mode="trusted")
        assert buyer.instruct_counterparty_trades("release", network.seller).failed_count == 0
        buyer.submit_trade(trade)
    return trade


def test_release_for_a_counterparty_lifts_the_hold_of_a_rejected_row(network):
    network.wait_for_settlement(hold_and_release_counterparty(network, is_rejected=True))


def test_release_for_a_counterparty_lifts_the_hold_of_an_accepted_row(network):
    network.wait_for_settlement(hold_and_release_counterparty(network, is_rejected=False))
