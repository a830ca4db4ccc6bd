"""A standby takes over while the active node handles a listed hold of a queued trade."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import httpx
import pytest
from second_node import SECOND_NODE, copy_node

ATTEMPT_COUNT = 25
THREAD_COUNT = 8


@pytest.mark.parametrize("has_takeover", [True, False])
def test_hold_during_a_takeover_reports_no_queued_trade_as_absent(network, has_takeover):
    copy_node(network, "data*")
    network.set_option(SECOND_NODE, "standby", "true")
    network.start_nodes(SECOND_NODE)
    network.wait_for_member("second")
    network.run_command("operator", "parameters", "--max-batch-trades=1")
    address, token_path = network.read_buyer_api()
    headers = {"Authorization": f"Bearer {token_path.read_text().strip()}"}
    options = {"headers": headers, "trust_env": False, "timeout": 60}
    # The full batch stays open.
    next_close = datetime.now(UTC) + timedelta(minutes=10)
    network.run_command("operator", "schedule", f"--first-close={next_close:%Y-%m-%dT%H:%M:%SZ}")
    assert network.submit_trade(network.create_trade("FIRST")) == "accepted"
    trade = network.create_trade("T")
    assert network.queue_trade(trade) == "queued"
    reference = {"trade_id": trade.trade_id, "trade_date": str(trade.trade_date)}
    body = {"instruction": "hold", "trades": [reference]}
    is_finished, is_reported_absent = threading.Event(), threading.Event()

    def repeat_hold():
        while not is_finished.is_set():
            if "no such pending trade" in client.post("instructions", json=body).text:
                is_reported_absent.set()

    with (
        httpx.Client(base_url=f"http://{address}/v1", **options) as client,
        ThreadPoolExecutor(THREAD_COUNT) as executor,
    ):
        futures = [executor.submit(repeat_hold) for _ in range(THREAD_COUNT)]
        try:
            for _ in range(ATTEMPT_COUNT if has_takeover else 5):
                for name in ("second", network.buyer):
                    if has_takeover:
                        network.run_command("promote", "--as", name)
                    time.sleep(0.6)
                if is_reported_absent.is_set():
                    break
        finally:
            is_finished.set()
        for future in futures:
            future.result()
        assert len(client.get("queued").json()["trades"]) == 1
    assert not is_reported_absent.is_set(), "a queued trade was reported as absent"
