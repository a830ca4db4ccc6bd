"""An outbox has a row whose amount the ledger will reject, beside a valid row."""

from msgspec.structs import force_setattr


def test_python_lists_and_resubmits_an_outbox_with_invalid_amounts(network):
    trades = [network.create_trade(trade_id) for trade_id in ("VALID", "ZERO", "EXCESSIVE")]
    # Only the HTTP API can send both amounts, because `Trade` refuses them.
    force_setattr(trades[1], "amount", 0)
    force_setattr(trades[2], "amount", 2**63)
    network.crash_nodes(*network.replicas)
    assert network.queue_trade(*trades) == "queued"
    with network.connect_buyer() as buyer:
        queued = buyer.list_queued_trades()
        assert queued == buyer.list_queued_trades(holds_conflicts=True) == trades
        network.start_nodes(*network.replicas)
        network.wait_for_replicas(len(network.replicas))
        assert [it.is_acknowledged for it in buyer.submit_trades(queued)] == [True, False, False]
