"""A submission is repeated unchanged after one of its trades was cancelled during a pause."""


def test_repeated_submission_does_not_settle_a_cancelled_trade(network):
    network.run_command("operator", "pause")
    network.run_command("operator", "parameters", "--max-batch-trades=1")
    trade = network.create_trade("T1")
    assert network.submit_trade(network.create_trade("T0")) == "accepted"
    assert network.queue_trade(trade) == "queued"
    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        assert buyer.cancel_trade("T1", trade.trade_date)
        network.run_command("operator", "resume")
        assert [it.submit_trades([trade])[0].status for it in (buyer, seller)] == ["rejected"] * 2
    network.wait_for_batches(2)
    network.run_command("audit", "--as", "auditor")
