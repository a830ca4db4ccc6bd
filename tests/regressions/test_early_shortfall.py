"""The shortfall of a held trade on a network that has not activated rules 4."""

import re
import shutil

import pytest
from local_network import check_equal


def reset_to_rules_3(network):
    network.kill_nodes()
    nodes = (*network.replicas, network.buyer_node, f"members/{network.seller}")
    for node in nodes:
        shutil.rmtree(network.get_data_directory(node))
    for path in network.directory.rglob("network.toml"):
        path.write_text(re.sub(r"rules_version = \d+", "rules_version = 3", path.read_text()))
    network.provision_ledger()
    network.start_nodes(*nodes)
    for bic in (network.buyer, network.seller):
        network.wait_for_member(bic)


@pytest.mark.parametrize("has_rules_3", [True, False])
def test_held_trade_leaves_the_shortfall(network, has_rules_3):
    if has_rules_3:
        reset_to_rules_3(network)
    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer:
        buyer.withdraw("EUR", buyer.get_balances().get_balance("EUR"), idempotency_key="all")
        buyer.submit_trade(trade)
        network.wait_for_batches(4)
        network.wait_for_books(network.buyer)
        check_equal("the number of shortfalls", len(buyer.get_pending_page().shortfalls), 1)
        buyer.hold_trade(trade.trade_id, trade.trade_date)
        network.wait_for_batches(4)
        network.run_command("deposit", network.buyer, "EUR", trade.amount)
        network.wait_for_batches(8)
        network.wait_for_books(network.buyer)
        shortfalls = buyer.get_pending_page().shortfalls
    assert not shortfalls, f"the only trade is held and covered, but got {shortfalls}"
