"""A member node restarts in a pause, after a batch in which a new purchase completed a covered chain."""

import pytest
from local_network import check_equal
from msgspec.structs import replace
from running_network import KAIRN, Network, choose_first_port

CUSTOMER, ISIN, OTHER_ISIN = "KAACDEFF", "XS0000000017", "XS0000000025"
# By the position that keeps the chain from settling: the reasons of the dealer's trades, the shortfalls
# of those that wait for the dealer, and the projected ones, which also cover the remaining trade.
EXPECTED_RESULTS = {
    (Network.seller, ISIN): (
        ["own_securities", "own_cash", "own_securities", "counterparty_securities"],
        ({"EUR": 189, ISIN: 3}, {"EUR": 289, ISIN: 3}),
    ),
    (CUSTOMER, "EUR"): (
        ["counterparty_cash", "own_cash", "own_securities", "own_cash"],
        ({"EUR": 399, ISIN: 1}, {"EUR": 399, ISIN: 2}),
    ),
}


def withdraw_balance(network, bic, asset):
    with network.connect_member(bic) as member:
        member.withdraw(asset, member.get_balances().get_balance(asset), idempotency_key=asset)


def read_shortfalls(member):
    projected = {it.asset: it.shortfall for it in member.get_projection().assets if it.shortfall}
    return {it.asset: it.amount for it in member.get_pending_page().shortfalls}, projected


@pytest.mark.parametrize("short_position", EXPECTED_RESULTS, ids=["supplier", "customer"])
def test_restart_keeps_the_shortfall_of_a_covered_chain(tmp_path, short_position):
    expected_reasons, expected = EXPECTED_RESULTS[short_position]
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=1", "--members=3", "--batch-interval-ms=2000"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    network.provision_ledger()
    dealer, supplier = network.buyer, network.seller
    purchase = network.create_trade("PURCHASE")
    sale = replace(purchase, trade_id="SALE", amount=110, buyer=CUSTOMER, seller=dealer)
    other_sale = replace(sale, trade_id="OTHER_SALE", quantity=2, amount=1, buyer=supplier)
    other_purchase = replace(purchase, trade_id="OTHER_PURCHASE", isin=OTHER_ISIN, amount=300)
    try:
        network.start_nodes("replicas/1")
        for bic in (dealer, supplier, CUSTOMER):
            network.start_nodes(f"members/{bic}")
            network.wait_for_member(bic)
        for bic, asset in [(dealer, "EUR"), (dealer, sale.isin), short_position]:
            withdraw_balance(network, bic, asset)
        with network.connect_buyer() as member:
            member.submit_trades([sale, other_purchase, other_sale])
            network.wait_for_batches(2)
            member.submit_trade(purchase)

            def check_rolled():
                reasons = [it.roll_reason for it in member.get_pending_page().trades]
                check_equal("the roll reasons", reasons, expected_reasons)

            network.wait_for_check(check_rolled)
            network.run_command("operator", "pause")
            assert read_shortfalls(member) == expected
            network.stop_node(network.buyer_node)
            network.start_nodes(network.buyer_node)
            network.wait_for_member(dealer)
            actual = read_shortfalls(member)
    finally:
        network.kill_nodes()
    assert actual == expected
