"""Under rules 4, a release fails behind a queued conflicting row, which the client then repeats."""

from contextlib import suppress

import httpx
import pytest
from msgspec.structs import replace
from running_network import KAIRN, Network, choose_first_port
from submission_proxy import submit_through_proxy


@pytest.mark.parametrize("has_release", [True, False])
def test_retry_reports_its_hold_after_a_failed_release(tmp_path, has_release):
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=1", "--members=2", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    for path in tmp_path.rglob("network.toml"):
        path.write_text(path.read_text().replace("rules_version = 5", "rules_version = 4"))
    network.provision_ledger()
    trade = network.create_trade("T0")

    def handle_first_attempt(forward_request):
        with suppress(httpx.ReadTimeout):
            forward_request(timeout_seconds=5)
        if has_release:
            assert "still queued" in network.read_output("release", "T0", "--as", network.buyer)
        network.run_command("operator", "resume")

    try:
        network.start_nodes("replicas/1")
        for bic in (network.buyer, network.seller):
            network.start_nodes(f"members/{bic}")
            network.wait_for_member(bic)
        # After the resumption, T0 could otherwise settle before the queued row holds it.
        network.run_command("funding", "stop", "--as", network.seller)
        network.run_command("operator", "pause")
        network.run_command("operator", "parameters", "--max-batch-trades=4096")
        with network.connect_member(network.seller) as seller:
            seller.submit_trades(replace(trade, trade_id=f"T{it}") for it in range(4096))
        [result] = submit_through_proxy(network, [replace(trade, amount=99)], handle_first_attempt)
        network.wait_for_batches(2)
        network.wait_for_books(network.buyer)
        with network.connect_buyer() as buyer:
            assert buyer.get_trade("T0").pending.is_held_for_conflict
    finally:
        network.kill_nodes()
    assert result.is_counterparty_trade_held, f"the trade is held, but got {result}"
