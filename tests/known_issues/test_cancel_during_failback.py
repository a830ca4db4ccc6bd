"""A listed cancellation of a queued trade waits for a scan across a takeover and a failback."""

import threading
import time
import tomllib
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import httpx
from known_issue import check_promise, mark_known_issue
from msgspec.structs import asdict
from second_node import SECOND_NODE, copy_node

ATTEMPT_COUNT = 12
THREAD_COUNT = 64


def connect_node(network, node):
    path = network.get_config_path(node)
    api = tomllib.loads(path.read_text())["api"]
    headers = {"Authorization": f"Bearer {(path.parent / api['token_file']).read_text().strip()}"}
    base_url = f"http://{api['listen_address']}/v1"
    return httpx.Client(base_url=base_url, headers=headers, trust_env=False, timeout=600)


@mark_known_issue("F328", is_race=True)
def test_cancellation_across_a_failback_reports_no_queued_trade_as_absent(network):
    copy_node(network, "data*")
    network.set_option(SECOND_NODE, "standby", "true")
    network.start_nodes(SECOND_NODE)
    network.wait_for_member("second")
    next_close = datetime.now(UTC) + timedelta(minutes=10)
    network.run_command("operator", "schedule", f"--first-close={next_close:%Y-%m-%dT%H:%M:%SZ}")
    is_finished, is_reported_absent = threading.Event(), threading.Event()
    trade = network.create_trade("T")
    row = {key: str(value) for key, value in asdict(trade).items()}
    reference = {"trade_id": trade.trade_id, "trade_date": str(trade.trade_date)}

    def repeat_cancellation():
        body = {"instruction": "cancel", "trades": [reference]}
        while not is_finished.is_set():
            if "no such pending trade" in buyer.post("instructions", json=body).text:
                is_reported_absent.set()

    def repeat_seller_command():
        body = {"action": "revoke", "asset": "EUR"}
        while not is_finished.is_set():
            seller.post("commands", json=body, headers={"Idempotency-Key": str(uuid.uuid4())})

    with (
        connect_node(network, network.buyer_node) as buyer,
        connect_node(network, SECOND_NODE) as standby,
        connect_node(network, f"members/{network.seller}") as seller,
        ThreadPoolExecutor(THREAD_COUNT + 2) as executor,
    ):
        # The pending trades make each scan slow.
        for group in range(5):
            rows = [row | {"trade_id": f"F{group}-{index}"} for index in range(100_000)]
            buyer.post("trades", json={"trades": rows}).raise_for_status()
        network.run_command("operator", "parameters", "--max-batch-trades=1")
        assert network.queue_trade(trade) == "queued"
        tasks = [repeat_cancellation] * THREAD_COUNT + [repeat_seller_command] * 2
        futures = [executor.submit(task) for task in tasks]
        try:
            for _ in range(ATTEMPT_COUNT):
                if is_reported_absent.wait(1.5):
                    break
                for client in (standby, buyer):
                    # A node whose books are behind refuses, and the next attempt repeats it.
                    client.post("promotion", params={"holds_released_trades": True})
                    time.sleep(0.03)
        finally:
            is_finished.set()
        for future in futures:
            future.result()
        assert "T" in {it["trade_id"] for it in buyer.get("queued").json()["trades"]}
    check_promise(not is_reported_absent.is_set(), "a queued trade was reported as absent")
