"""A member's figures while its rolled sale names its own securities, and the buyer lacks cash too."""

from msgspec.structs import replace
from running_network import KAIRN, Network, choose_first_port

import kairn

CUSTOMER = "KAACDEFF"


def withdraw_balance(network, bic, asset):
    with kairn.MemberClient.from_config(network.get_config_path(f"members/{bic}")) as member:
        member.withdraw(asset, member.get_balances().get_balance(asset), idempotency_key=asset)


def test_purchase_that_rolls_for_own_cash_has_a_shortfall(tmp_path):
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
        with network.connect_buyer() as member:
            held = replace(sale, trade_id="HELD", amount=120)
            for trade in [purchase, sale, held]:
                member.submit_trade(trade)
                network.wait_for_batches(3)
            network.run_command("deposit", supplier, sale.isin, 1)
            network.wait_for_batches(3)
            network.run_command("hold", "HELD", "--as", dealer)
            network.wait_for_batches(6)
            page, projection = member.get_pending_page(), member.get_projection()
            assert page.trades[0].wait_reason == "own_cash"
            network.run_command("deposit", dealer, "EUR", 100)
            member.wait_for_settlement(purchase.trade_id, purchase.trade_date)
    finally:
        network.kill_nodes()
    amounts = [it.amount for it in page.shortfalls], [it.shortfall for it in projection.assets]
    assert all(map(any, amounts)), f"a deposit of 100 was needed, but got {amounts}"
