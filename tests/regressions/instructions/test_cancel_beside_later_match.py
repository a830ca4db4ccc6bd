"""Two matches share a group, and a cancellation of the first began before the second."""

from ordered_requests import OrderedRequests

# More than the partial groups that a node sends without an answer.
FILLER_COUNT = 40


def test_cancellation_is_superseded_only_by_a_later_match_of_its_own_trade(network):
    network.run_command("operator", "pause")
    earlier, later = network.create_trade("EARLIER"), network.create_trade("LATER")
    with network.connect_buyer() as buyer:
        buyer.set_agreements({network.seller: "unlimited"}, mode="matched")
    with network.connect_member(network.seller) as seller:
        seller.submit_trades([earlier, later])
    network.wait_for_books(network.buyer)
    requests = OrderedRequests(network, network.buyer_node)
    network.crash_nodes(*network.replicas)
    for index in range(FILLER_COUNT):
        requests.submit_trade(network.create_trade(f"T{index}"), timeout_ms=20)
    assert requests.submit_trade(earlier, timeout_ms=0) == "queued"
    token = requests.get_order_token()
    assert requests.submit_trade(later, timeout_ms=0) == "queued"
    network.start_nodes(*network.replicas)
    requests.wait_for_queued_count(0)
    responses = [requests.instruct_trade("cancel", trade, token) for trade in (earlier, later)]
    assert [response.json().get("code") for response in responses] == [None, "superseded"]
