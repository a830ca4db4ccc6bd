"""A member's shortfall on a network without readmission."""

from datetime import UTC, datetime

import pytest
from local_network import LocalNetwork, check_equal
from running_network import KAIRN, choose_first_port

import kairn

BICS = SELLER, FUNDED_BUYER, UNFUNDED_BUYER = "KAAADEFF", "KAABDEFF", "KAACDEFF"
ISIN = "XS0000000017"


@pytest.fixture
def network(tmp_path):
    """Like the shared fixture, with three members."""
    network = LocalNetwork(tmp_path, KAIRN)
    options = ["--replicas=1", "--members=3", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    network.provision_ledger()
    try:
        for node in ("replicas/1", *(f"members/{bic}" for bic in BICS)):
            network.start_node(node, KAIRN)
        for bic in BICS:
            network.wait_for_check(lambda bic=bic: network.run_command("balances", "--as", bic))
        yield network
    finally:
        network.kill_nodes()


def connect_member(network, bic):
    return kairn.MemberClient.from_config(network.get_config_path(f"members/{bic}"))


def restart_seller(network):
    network.stop_node(f"members/{SELLER}")
    network.start_node(f"members/{SELLER}", KAIRN)
    network.wait_for_check(lambda: network.run_command("balances", "--as", SELLER))


@pytest.mark.parametrize(
    ("readmission", "is_restarted"), [("false", False), ("true", False), ("false", True)]
)
def test_deposit_of_the_shortfall_settles_the_trade(network, readmission, is_restarted):
    network.run_command("operator", "parameters", "--readmission", readmission)
    for bic, asset in [(SELLER, ISIN), (UNFUNDED_BUYER, "EUR")]:
        with connect_member(network, bic) as client:
            client.withdraw(asset, client.get_balances().get_balance(asset), idempotency_key="all")
    terms = {"trade_date": datetime.now(UTC).date(), "seller": SELLER, "isin": ISIN, "amount": 100}
    with connect_member(network, SELLER) as seller:
        seller.submit_trades(
            [
                kairn.Trade(trade_id="T1", buyer=FUNDED_BUYER, quantity=5, **terms),
                kairn.Trade(trade_id="T2", buyer=UNFUNDED_BUYER, quantity=7, **terms),
            ]
        )
        network.wait_for_batches(8)
        if is_restarted:
            network.run_command("operator", "pause")
        # This waits until the books are current.
        seller.get_projection()
        if is_restarted:
            restart_seller(network)
        (shortfall,) = seller.get_pending_page().shortfalls
        if is_restarted:
            network.run_command("operator", "resume")
        check_equal("the short asset", shortfall.asset, ISIN)
        network.run_command("deposit", SELLER, ISIN, shortfall.amount, "--as", "depository")
        network.wait_for_batches(8)
        seller.get_projection()
        page = seller.get_pending_page()
    reasons = {it.trade.trade_id: it.wait_reason for it in page.trades}
    assert "T1" not in reasons, (
        f"after a deposit of the shortfall {shortfall.amount}: {reasons=}, {page.shortfalls=}"
    )
