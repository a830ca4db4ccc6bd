"""The network accepts queued trades while a listed cancellation searches for them."""

import httpx
import pytest
from msgspec.structs import asdict

TRADE_COUNT = 100_000


def list_absent_ids(network, is_accepting):
    """Return the ids of submitted trades that a cancellation reported as absent."""
    network.run_command("funding", "stop", "--as", network.seller)
    network.run_command("operator", "parameters", "--max-batch-trades=4000")
    if not is_accepting:
        network.run_command("operator", "pause")
    address, token_path = network.read_buyer_api()
    headers = {"Authorization": f"Bearer {token_path.read_text().strip()}"}
    row = {name: str(value) for name, value in asdict(network.create_trade("T")).items()}
    references = [{"trade_id": f"T{index}"} for index in range(TRADE_COUNT)]
    options = {"headers": headers, "trust_env": False, "timeout": 120}
    with httpx.Client(base_url=f"http://{address}/v1", **options) as client:
        body = {"trades": [row | reference for reference in references]}
        client.post("trades?timeout_ms=2000", json=body).raise_for_status()
        body = {"instruction": "cancel", "trades": references}
        failures = client.post("instructions", json=body).raise_for_status().json()["failures"]
    return [it["trade"]["trade_id"] for it in failures if "no such" in it["reason"]]


@pytest.mark.parametrize("is_accepting", [True, False])
def test_cancellation_reports_no_submitted_trade_as_absent(network, is_accepting):
    absent_ids = list_absent_ids(network, is_accepting)
    assert not absent_ids, f"{len(absent_ids)} pending trades were reported as absent"
