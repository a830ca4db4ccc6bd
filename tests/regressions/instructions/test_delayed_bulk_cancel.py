"""A cancellation reaches the node after a later submission."""

import tomllib

import httpx
import pytest
from submission_proxy import start_proxy


def read_api_settings(network):
    path = network.get_config_path(network.buyer_node)
    api = tomllib.loads(path.read_text())["api"]
    return api["listen_address"], path.parent / api["token_file"]


def delay_cancellation(network, *arguments):
    """Return a function that forwards the request of `kairn cancel` to the buyer's node."""
    network.run_command(
        "agreements", network.buyer, "unlimited", "--mode=matched", "--as", network.seller
    )
    address, token_path = read_api_settings(network)
    delayed_requests = []
    with start_proxy(address, delayed_requests.append) as proxy:
        url = f"http://127.0.0.1:{proxy.server_port}"
        options = ["--url", url, "--token-file", token_path]
        result = network.run_process("cancel", *arguments, *options)
        proxy.shutdown()
    assert result.returncode == 3, result.stderr
    (forward_request,) = delayed_requests
    return forward_request


def check_later_trade_settles(network, is_delayed, *arguments):
    forward_request = delay_cancellation(
        network, *(arguments or ["--counterparty", network.seller])
    )
    if not is_delayed:
        forward_request().raise_for_status()

    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        assert buyer.submit_trade(trade).status == "accepted"
        if is_delayed:
            forward_request()
        assert seller.submit_trade(trade).status == "duplicate"
    network.wait_for_settlement(trade)


def test_delayed_bulk_cancellation_skips_a_later_submission(network):
    check_later_trade_settles(network, is_delayed=True)


def test_bulk_cancellation_that_is_not_delayed_skips_a_later_submission(network):
    check_later_trade_settles(network, is_delayed=False)


def test_delayed_cancellation_of_a_file_skips_a_later_submission(network, tmp_path):
    path = tmp_path / "cancelled.csv"
    path.write_text(f"trade_id,trade_date\nT1,{network.create_trade('T1').trade_date}\n")
    check_later_trade_settles(network, True, "--file", path)


@pytest.mark.parametrize("is_queued", [False, True])
@pytest.mark.parametrize("is_listed", [False, True])
def test_cancellation_by_id_applies_only_to_an_earlier_submission(network, is_queued, is_listed):
    network.run_command("operator", "parameters", f"--max-batch-trades={1 if is_queued else 9}")
    network.run_command("operator", "pause")
    trade = network.create_trade("T1")
    reference = {"trade_id": "T1", "trade_date": str(trade.trade_date)}
    route, body = (
        ("instructions", {"instruction": "cancel", "trades": [reference]})
        if is_listed
        else ("commands", {"action": "cancel", **reference})
    )
    address, token_path = read_api_settings(network)
    token = token_path.read_text().strip()
    options = {"headers": {"Authorization": f"Bearer {token}"}, "trust_env": False, "timeout": 60}
    with httpx.Client(base_url=f"http://{address}/v1", **options) as client:

        def cancel_trade(order_token):
            headers = {"Order-Token": order_token, "Idempotency-Key": order_token}
            response = client.post(route, json=body, headers=headers)
            return response.is_success and not response.json().get("failed_count")

        earlier_token = client.get("order-token").json()["order_token"]
        with network.connect_buyer() as buyer:
            buyer.submit_trade(network.create_trade("FIRST"))
            if is_queued:
                assert network.queue_trade(trade) == "queued"
            else:
                assert buyer.submit_trade(trade).status == "accepted"
            assert not cancel_trade(earlier_token)
            if is_queued:
                assert len(buyer.list_queued_trades()) == 1
            else:
                buyer.get_projection()
                assert not buyer.get_trade("T1", trade.trade_date).pending.is_cancel_requested
        assert cancel_trade(client.get("order-token").json()["order_token"])
