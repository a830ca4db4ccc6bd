"""A member node restarts while every replica is down."""

import time

import httpx
from local_network import check_equal


def test_node_that_starts_during_an_outage_queues_a_trade(network):
    network.wait_for_member(network.buyer)
    network.crash_nodes(*network.replicas)
    assert network.queue_trade(network.create_trade("T1")) == "queued"
    network.crash_nodes(network.buyer_node)
    network.start_nodes(network.buyer_node)
    # The first request that connects can arrive before the node has opened its outbox.
    outcome, deadline = None, time.monotonic() + 60
    while outcome is None and time.monotonic() < deadline:
        try:
            outcome = network.queue_trade(network.create_trade("T2"))
        except httpx.ConnectError:
            continue
        except httpx.HTTPStatusError as error:
            outcome = error.response.text
    assert outcome == "queued", outcome
    network.crash_nodes(network.buyer_node)
    network.start_nodes(network.buyer_node)
    with network.connect_buyer() as buyer:
        network.wait_for_check(buyer.list_queued_trades)
        assert [trade.trade_id for trade in buyer.list_queued_trades()] == ["T1", "T2"]
        network.start_nodes(*network.replicas)
        network.wait_for_member(network.buyer)
        network.wait_for_check(lambda: check_equal("the outbox", buyer.list_queued_trades(), []))
        assert (
            buyer.wait_for_settlement("T2", network.create_trade("T2").trade_date).status
            == "settled"
        )
