"""Sends requests to a member node with order tokens that the test has taken earlier."""

import tomllib
import uuid

import httpx
from local_network import CheckError, check_equal
from msgspec.structs import asdict


class OrderedRequests:
    def __init__(self, network, node):
        self.network = network
        path = network.get_config_path(node)
        api = tomllib.loads(path.read_text())["api"]
        self.url = f"http://{api['listen_address']}"
        self.api_token = (path.parent / api["token_file"]).read_text().strip()

    def send_request(self, method, path, body=None, headers=None):
        headers = {name: value for name, value in (headers or {}).items() if value}
        headers["Authorization"] = f"Bearer {self.api_token}"
        options = {"json": body, "headers": headers, "trust_env": False, "timeout": 90}
        return httpx.request(method, self.url + path, **options)

    def get_order_token(self):
        return self.send_request("GET", "/v1/order-token").json()["order_token"]

    def submit_trade(self, trade, token=None, first_token=None, timeout_ms=30_000, **options):
        """Return the row's status."""
        row = {name: str(value) for name, value in asdict(trade).items()} | options
        headers = {"Order-Token": token, "First-Order-Token": first_token}
        path = f"/v1/trades?timeout_ms={timeout_ms}"
        response = self.send_request("POST", path, {"trades": [row]}, headers)
        return response.raise_for_status().json()["results"][0]["status"]

    def instruct_trade(self, action, trade, token=None):
        body = {"action": action, "trade_id": trade.trade_id, "trade_date": str(trade.trade_date)}
        headers = {"Order-Token": token, "Idempotency-Key": str(uuid.uuid4())}
        return self.send_request("POST", "/v1/commands", body, headers)

    def wait_for_queued_count(self, expected_count):
        def check_count():
            try:
                response = self.send_request("GET", "/v1/queued").raise_for_status()
            except httpx.HTTPError as error:
                raise CheckError(error) from error
            check_equal("the queued trades", len(response.json()["trades"]), expected_count)

        self.network.wait_for_check(check_count)
