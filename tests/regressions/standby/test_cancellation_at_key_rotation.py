"""A key rotation replaces the node while a cancellation withdraws a queued trade."""

import time
from concurrent.futures import ThreadPoolExecutor

import httpx

ATTEMPT_COUNT = 10


def cancel_during_rotation(network, client, trade):
    """Return the response to a listed cancellation of the queued `trade`."""
    assert network.queue_trade(trade) == "queued"
    body = {"instruction": "cancel", "trades": [{"trade_id": trade.trade_id}]}
    with ThreadPoolExecutor(1) as executor:
        cancellation = executor.submit(client.post, "instructions", json=body)
        while client.get("queued").json()["trades"] and not cancellation.done():
            time.sleep(0.001)
        client.post("key-rotation").raise_for_status()
    network.wait_for_member(network.buyer)
    return cancellation.result()


def test_withdrawal_of_a_queued_trade_waits_for_no_replaced_node(network):
    network.run_command("operator", "pause")
    network.run_command("operator", "parameters", "--max-batch-trades=1")
    assert network.submit_trade(network.create_trade("FIRST")) == "accepted"
    address, token_path = network.read_buyer_api()
    headers = {"Authorization": f"Bearer {token_path.read_text().strip()}"}
    options = {"headers": headers, "trust_env": False, "timeout": 60}
    with httpx.Client(base_url=f"http://{address}/v1", **options) as client:
        for index in range(ATTEMPT_COUNT):
            trade = network.create_trade(f"T{index}")
            response = cancel_during_rotation(network, client, trade)
            assert response.status_code != 504, response.text
