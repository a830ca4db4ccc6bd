"""The projection of a member whose rolled sale waits for its counterparty's cash."""

import pytest
from local_network import check_equal
from msgspec.structs import replace

import kairn


@pytest.mark.parametrize("has_unpaid_sale", [True, False])
def test_projection_shows_the_cash_that_a_rolled_purchase_lacks(network, has_unpaid_sale):
    purchase = network.create_trade("PURCHASE")
    parties = {"buyer": network.seller, "seller": network.buyer}
    sale = replace(purchase, trade_id="SALE", amount=1000, **parties)
    seller = kairn.MemberClient.from_config(network.get_config_path(f"members/{network.seller}"))
    with network.connect_buyer() as buyer, seller:
        for client in (buyer, seller):
            client.withdraw("EUR", client.get_balances().get_balance("EUR"), idempotency_key="all")
        buyer.submit_trades([purchase, sale] if has_unpaid_sale else [purchase])
        network.wait_for_batches(8)
        network.wait_for_books(network.buyer)
        page, cash = buyer.get_pending_page(), buyer.get_projection().assets[0]
        check_equal("the purchase's wait_reason", page.trades[0].wait_reason, "own_cash")
        check_equal(
            "the shortfalls", [(it.asset, it.amount) for it in page.shortfalls], [("EUR", 100)]
        )
        network.run_command("deposit", network.buyer, "EUR", 100)
        buyer.wait_for_settlement(purchase.trade_id, purchase.trade_date)
    assert cash.shortfall == 100, f"the purchase needed a deposit of 100, but got {cash}"
