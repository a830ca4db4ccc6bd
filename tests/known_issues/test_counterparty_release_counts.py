"""A release for a counterparty lets queued trades settle before it has instructed them."""

import tomllib
from itertools import pairwise

import httpx
from known_issue import check_promise, mark_known_issue
from msgspec.structs import asdict

TRADE_COUNT = 400_000
GROUP_SIZE = 100
SMALL_GROUP_COUNT = 60


def queue_trades(network):
    """The first groups are small, so that each batch accepts one of them."""
    path = network.get_config_path(network.buyer_node)
    api = tomllib.loads(path.read_text())["api"]
    token = (path.parent / api["token_file"]).read_text().strip()
    row = {name: str(value) for name, value in asdict(network.create_trade("T")).items()}
    starts = [*range(0, GROUP_SIZE * SMALL_GROUP_COUNT + 1, GROUP_SIZE), TRADE_COUNT]
    options = {"headers": {"Authorization": f"Bearer {token}"}, "trust_env": False, "timeout": 60}
    with httpx.Client(base_url=f"http://{api['listen_address']}", **options) as client:
        for start, end in pairwise(starts):
            body = {"trades": [row | {"trade_id": f"T{index}"} for index in range(start, end)]}
            timeout_ms = 5000 if end == TRADE_COUNT else 50
            client.post(f"/v1/trades?timeout_ms={timeout_ms}", json=body).raise_for_status()


@mark_known_issue("F274", is_race=True)
def test_release_for_a_counterparty_counts_each_released_trade(network):
    network.run_command("operator", "parameters", f"--max-batch-trades={GROUP_SIZE}")
    network.run_command("operator", "pause")
    queue_trades(network)
    with network.connect_buyer() as buyer:
        report = buyer.instruct_counterparty_trades("hold", network.seller)
        assert report.applied_count == TRADE_COUNT
        network.run_command("operator", "resume")
        network.wait_for_batches(3)
        report = buyer.instruct_counterparty_trades("release", network.seller)
    check_promise(report.applied_count == TRADE_COUNT, f"every trade was held, but: {report}")
