"""A member node restarts while every replica is down."""

import httpx
from known_issue import check_promise, mark_known_issue


@mark_known_issue("F309")
def test_node_that_starts_during_an_outage_queues_a_trade(network):
    network.wait_for_member(network.buyer)
    network.crash_nodes(*network.replicas)
    assert network.queue_trade(network.create_trade("T1")) == "queued"
    network.crash_nodes(network.buyer_node)
    log_offset = len(network.read_log(network.buyer_node))
    network.start_nodes(network.buyer_node)
    for text in ("the api listens", "waiting for the cluster"):
        network.wait_for_log(network.buyer_node, text, log_offset)
    try:
        outcome = network.queue_trade(network.create_trade("T2"))
    except httpx.HTTPStatusError as error:
        outcome = error.response.text
    check_promise(outcome == "queued", outcome)
