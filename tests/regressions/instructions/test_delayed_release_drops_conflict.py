"""A delayed release reaches the node while a later, conflicting submission is in transit."""

import tomllib

import httpx
import pytest
from msgspec.structs import replace
from submission_proxy import start_proxy

import kairn


@pytest.mark.parametrize("has_later_release", [False, True])
def test_delayed_release_does_not_override_a_later_conflict(network, has_later_release):
    trade = network.create_trade("T1")
    network.run_command("operator", "pause")
    with network.connect_member(network.seller) as seller:
        seller.submit_trade(trade)
    network.wait_for_check(lambda: network.run_command("hold", "T1", "--as", network.buyer))
    config_path = network.get_config_path(network.buyer_node)
    api = tomllib.loads(config_path.read_text())["api"]
    token = (config_path.parent / api["token_file"]).read_text().strip()
    url, headers = f"http://{api['listen_address']}", {"Authorization": f"Bearer {token}"}
    options = {"trust_env": False, "timeout": 60}
    # The release begins here.
    response = httpx.get(f"{url}/v1/order-token", headers=headers, **options)
    headers |= {"Order-Token": response.json()["order_token"], "Idempotency-Key": "release"}
    if has_later_release:
        for action in ("hold", "release"):
            network.run_command(action, "T1", "--as", network.buyer)

    def deliver_release():
        body = {"action": "release", "trade_id": "T1"}
        response = httpx.post(f"{url}/v1/commands", json=body, headers=headers, **options)
        status_codes.append(response.status_code)

    def delay_submission(forward_request):
        deliver_release()
        return forward_request()

    status_codes = []
    with start_proxy(api["listen_address"], delay_submission) as proxy:
        with kairn.MemberClient(f"http://127.0.0.1:{proxy.server_port}", token) as buyer:
            assert buyer.submit_trades([replace(trade, amount=99)])[0].status == "rejected"
        proxy.shutdown()
    assert status_codes == [200]
    network.run_command("operator", "resume")
    network.wait_for_batches(4)
    with network.connect_buyer() as buyer:
        assert buyer.get_trade("T1").status == "pending", "the disputed trade settled"
