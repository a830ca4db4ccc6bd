"""A node takes a row before it has claimed an epoch. The row keeps its order among the requests."""

import pytest
from msgspec.structs import replace
from ordered_requests import OrderedRequests


@pytest.fixture
def requests(network):
    network.run_command("operator", "pause")
    with network.connect_member(network.seller) as seller:
        seller.submit_trade(network.create_trade("T1"))
    network.wait_for_books(network.buyer)
    return OrderedRequests(network, network.buyer_node)


def restart_during_outage(network, requests):
    network.stop_node(network.buyer_node)
    network.crash_nodes(*network.replicas)
    network.start_nodes(network.buyer_node)
    requests.wait_for_queued_count(0)


def end_outage(network, requests):
    network.start_nodes(*network.replicas)
    network.wait_for_member(network.buyer)
    requests.wait_for_queued_count(0)


def get_pending_state(network, trade):
    with network.connect_buyer() as buyer:
        buyer.get_projection()
        return buyer.get_trade(trade.trade_id, trade.trade_date).pending


@pytest.mark.parametrize("is_release_earlier", [True, False])
@pytest.mark.parametrize("options", [{"amount": "99"}, {"hold": True}], ids=["conflict", "hold"])
def test_delayed_release_lifts_only_an_earlier_rows_hold(
    network, requests, options, is_release_earlier
):
    trade = network.create_trade("T1")
    restart_during_outage(network, requests)
    tokens = [requests.get_order_token(), requests.get_order_token()]
    release_token, row_token = tokens if is_release_earlier else reversed(tokens)
    assert requests.submit_trade(trade, row_token, timeout_ms=0, **options) == "queued"
    end_outage(network, requests)
    response = requests.instruct_trade("release", trade, release_token)
    assert get_pending_state(network, trade).is_held == is_release_earlier, response.text


def test_delayed_cancellation_spares_a_later_row(network, requests):
    trade = network.create_trade("T1")
    with network.connect_member(network.seller) as seller:
        seller.cancel_trade(trade.trade_id, trade.trade_date)
    restart_during_outage(network, requests)
    token = requests.get_order_token()
    assert requests.submit_trade(trade, timeout_ms=0) == "queued"
    end_outage(network, requests)
    response = requests.instruct_trade("cancel", trade, token)
    assert response.json().get("code") == "superseded", response.text


def test_repeated_conflict_does_not_hold_a_released_trade(network, requests):
    trade = network.create_trade("T1")
    first_token = requests.get_order_token()
    assert requests.submit_trade(replace(trade, amount=99), first_token) == "rejected"
    requests.instruct_trade("release", trade).raise_for_status()
    restart_during_outage(network, requests)
    tokens = (requests.get_order_token(), first_token)
    assert requests.submit_trade(replace(trade, amount=99), *tokens, timeout_ms=0) == "queued"
    end_outage(network, requests)
    assert not get_pending_state(network, trade).is_held
