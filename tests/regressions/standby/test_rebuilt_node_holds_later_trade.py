"""A node that is rebuilt reads the rejection of a row whose date was then in the future."""

import shutil
from datetime import timedelta

import pytest
from msgspec.structs import replace
from rolled_trade import DAY_MS, settle_trade, start_with_later_clock
from running_network import LIBFAKETIME

pytestmark = pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")


@pytest.mark.parametrize("is_rebuilt", [True, False])
def test_rejected_row_holds_no_later_trade(network, monkeypatch, is_rebuilt):
    network.run_command("operator", "parameters", f"--max-clock-step-ms={7 * DAY_MS}")
    trade = network.create_trade("T1")
    trade = replace(trade, trade_date=trade.trade_date + timedelta(days=2))
    with network.connect_buyer() as buyer:
        assert buyer.submit_trades([replace(trade, amount=1)])[0].status == "rejected"
    network.wait_for_batches(2)
    network.kill_nodes()
    nodes = [*network.replicas, network.buyer_node, f"members/{network.seller}"]
    start_with_later_clock(network, monkeypatch, 2, nodes)
    for bic in (network.buyer, network.seller):
        network.wait_for_member(bic)
    network.wait_for_batches(3)
    with network.connect_member(network.seller) as seller, network.connect_buyer() as buyer:
        seller.withdraw(
            trade.isin, seller.get_balances().get_balance(trade.isin), idempotency_key="all"
        )
        assert [it.submit_trade(trade).status for it in (seller, buyer)] == [
            "accepted",
            "duplicate",
        ]
    network.wait_for_batches(2)
    network.stop_node(network.buyer_node)
    if is_rebuilt:
        shutil.rmtree(network.get_data_directory(network.buyer_node))
    start_with_later_clock(network, monkeypatch, 2, [network.buyer_node])
    network.wait_for_member(network.buyer)
    network.wait_for_batches(4)
    settle_trade(network, trade)
