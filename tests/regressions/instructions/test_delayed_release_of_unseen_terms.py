"""The release of a queued trade is delayed until that row has conflicted."""

import pytest
from msgspec.structs import replace
from ordered_requests import OrderedRequests


@pytest.mark.parametrize("has_seen_terms", [False, True])
def test_delayed_release_accepts_only_terms_from_before_its_token(network, has_seen_terms):
    # The quota of one pair of members is then one trade.
    network.run_command("operator", "parameters", "--max-pending-trades=4")
    network.run_command("operator", "pause")
    trade, requests = network.create_trade("T1"), OrderedRequests(network, network.buyer_node)
    assert requests.submit_trade(network.create_trade("FIRST")) == "accepted"
    assert requests.submit_trade(replace(trade, amount=99), timeout_ms=0, hold=True) == "queued"
    earlier_token = requests.get_order_token()
    with network.connect_member(network.seller) as seller:
        seller.submit_trade(trade)
    requests.wait_for_queued_count(0)
    network.wait_for_books(network.buyer)
    token = requests.get_order_token() if has_seen_terms else earlier_token
    response = requests.instruct_trade("release", trade, token)
    with network.connect_buyer() as buyer:
        assert buyer.get_trade(trade.trade_id).pending.is_held != has_seen_terms, response.text
    assert response.status_code == (200 if has_seen_terms else 409)
