"""A back office starts its ids anew each day, and a quota defers one of yesterday's rows."""

from datetime import timedelta

from msgspec.structs import replace
from ordered_requests import OrderedRequests


def test_deferred_row_delays_no_match_with_its_id_on_another_date(network):
    # The quota of one pair of members is then one trade.
    network.run_command("operator", "parameters", "--max-pending-trades=4")
    network.run_command("operator", "pause")
    trade = network.create_trade("T1")
    with network.connect_member(network.seller) as seller:
        seller.submit_trade(trade)
    requests = OrderedRequests(network, network.buyer_node)
    assert requests.submit_trade(network.create_trade("FIRST")) == "accepted"
    deferred = replace(trade, trade_date=trade.trade_date - timedelta(days=1))
    assert requests.submit_trade(deferred, timeout_ms=0) == "queued"
    assert requests.submit_trade(trade, hold=True) == "duplicate"
    with network.connect_buyer() as buyer:
        buyer.get_projection()
        assert buyer.get_trade(trade.trade_id, trade.trade_date).pending.is_held
