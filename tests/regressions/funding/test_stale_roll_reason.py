"""A member's figures while its rolled sale names its own securities, and the buyer lacks cash too."""

import pytest
from msgspec.structs import replace
from running_network import KAIRN, Network, choose_first_port

import kairn

CUSTOMER, OTHER_ISIN = "KAACDEFF", "XS0000000025"
SUPPLIER = Network.seller
# The terms by which another trade that fails differs from the sale, and the cash that is then lacking.
OTHER_TRADES = {
    "none": (None, 100),
    "other_instrument": ({"isin": OTHER_ISIN, "amount": 1, "buyer": SUPPLIER}, 99),
    "purchase": ({"isin": OTHER_ISIN, "buyer": Network.buyer, "seller": SUPPLIER}, 210),
}


def withdraw_balance(network, bic, asset):
    with kairn.MemberClient.from_config(network.get_config_path(f"members/{bic}")) as member:
        member.withdraw(asset, member.get_balances().get_balance(asset), idempotency_key=asset)


@pytest.mark.parametrize("other_trade", OTHER_TRADES)
def test_purchase_that_rolls_for_own_cash_has_a_shortfall(tmp_path, other_trade):
    other_terms, expected_cash = OTHER_TRADES[other_trade]
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=1", "--members=3", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    network.provision_ledger()
    dealer, supplier = network.buyer, network.seller
    purchase = network.create_trade("PURCHASE")
    sale = replace(purchase, trade_id="SALE", amount=110, buyer=CUSTOMER, seller=dealer)
    try:
        network.start_nodes("replicas/1")
        for bic in (dealer, supplier, CUSTOMER):
            network.start_nodes(f"members/{bic}")
            network.wait_for_member(bic)
        for bic in (dealer, CUSTOMER):
            withdraw_balance(network, bic, "EUR")
        for bic in (dealer, supplier):
            withdraw_balance(network, bic, sale.isin)
        withdraw_balance(network, dealer, OTHER_ISIN)
        with network.connect_buyer() as member:
            held = replace(sale, trade_id="HELD", amount=120)
            others = [replace(sale, trade_id="OTHER", **other_terms)] if other_terms else []
            for trade in [*others, purchase, sale, held]:
                member.submit_trade(trade)
                network.wait_for_batches(3)
            network.run_command("deposit", supplier, sale.isin, 1)
            network.wait_for_batches(3)
            network.run_command("hold", "HELD", "--as", dealer)
            network.wait_for_batches(6)
            network.wait_for_books(dealer)
            page, projection = member.get_pending_page(), member.get_projection()
            assert page.trades[len(others)].wait_reason == "own_cash"
            network.run_command("deposit", dealer, "EUR", 100)
            member.wait_for_settlement(purchase.trade_id, purchase.trade_date)
    finally:
        network.kill_nodes()
    listed = sum(it.amount for it in page.shortfalls if it.asset == "EUR")
    assert (listed, projection.assets[0].shortfall) == (expected_cash, expected_cash), page
