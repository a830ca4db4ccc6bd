"""A member's figures in the case of F175, while an unrelated sale lacks another security."""

import pytest
from known_issue import check_promise, mark_known_issue
from msgspec.structs import replace
from running_network import KAIRN, Network, choose_first_port

CUSTOMER, OTHER_ISIN = "KAACDEFF", "XS0000000025"


def withdraw_balance(network, bic, asset):
    with network.connect_member(bic) as member:
        member.withdraw(asset, member.get_balances().get_balance(asset), idempotency_key=asset)


@pytest.mark.parametrize(
    "has_unrelated_shortfall", [pytest.param(True, marks=mark_known_issue("F186")), False]
)
def test_purchase_that_rolls_for_own_cash_has_a_shortfall(tmp_path, has_unrelated_shortfall):
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=1", "--members=3", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    network.provision_ledger()
    dealer, supplier = network.buyer, network.seller
    purchase = network.create_trade("PURCHASE")
    sale = replace(purchase, trade_id="SALE", amount=110, buyer=CUSTOMER, seller=dealer)
    trades = [purchase, sale, replace(sale, trade_id="HELD", amount=120)]
    if has_unrelated_shortfall:
        trades.insert(0, replace(sale, trade_id="OTHER", isin=OTHER_ISIN, amount=1, buyer=supplier))
    try:
        network.start_nodes("replicas/1")
        for bic in (dealer, supplier, CUSTOMER):
            network.start_nodes(f"members/{bic}")
            network.wait_for_member(bic)
        for asset in ("EUR", sale.isin, OTHER_ISIN):
            withdraw_balance(network, dealer, asset)
        withdraw_balance(network, CUSTOMER, "EUR")
        withdraw_balance(network, supplier, sale.isin)
        with network.connect_buyer() as member:
            for trade in trades:
                member.submit_trade(trade)
                network.wait_for_batches(3)
            network.run_command("deposit", supplier, sale.isin, 1)
            network.wait_for_batches(3)
            network.run_command("hold", "HELD", "--as", dealer)
            network.wait_for_batches(6)
            page, projection = member.get_pending_page(), member.get_projection()
            reasons = {it.trade.trade_id: it.wait_reason for it in page.trades}
            assert reasons["PURCHASE"] == "own_cash"
            network.run_command("deposit", dealer, "EUR", 100)
            member.wait_for_settlement(purchase.trade_id, purchase.trade_date)
    finally:
        network.kill_nodes()
    listed = sum(it.amount for it in page.shortfalls if it.asset == "EUR")
    projected = sum(it.shortfall for it in projection.assets if it.asset == "EUR")
    check_promise(listed and projected, f"EUR 100 was needed, but got {listed} and {projected}")
