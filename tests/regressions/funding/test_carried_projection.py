"""The projection while a frozen batch has a trade that an earlier batch acknowledged."""

import pytest
from local_network import check_equal
from msgspec.structs import replace

import kairn


@pytest.mark.parametrize("is_carried", [True, False])
def test_frozen_purchase_is_not_paid_with_a_collecting_sale(network, is_carried):
    purchase = network.create_trade("PURCHASE")
    sale = replace(purchase, trade_id="SALE", buyer=network.seller, seller=network.buyer)
    seller = kairn.MemberClient.from_config(network.get_config_path(f"members/{network.seller}"))
    with network.connect_buyer() as buyer, seller:
        cash = buyer.get_balances().get_balance("EUR")
        buyer.withdraw("EUR", cash, idempotency_key="all")
        if is_carried:
            network.run_command("operator", "pause")
            buyer.submit_trade(purchase)
            buyer.hold_trade(purchase.trade_id, purchase.trade_date)
            network.run_command("operator", "resume")

            def check_rolled():
                reason = buyer.get_trade(purchase.trade_id).pending.roll_reason
                check_equal("the purchase's roll_reason", reason, "own_hold")

            network.wait_for_check(check_rolled)
        network.run_command("operator", "pause")
        if is_carried:
            buyer.release_trade(purchase.trade_id, purchase.trade_date)
        else:
            buyer.submit_trade(purchase)
        # Funding stays open while the seller has not answered.
        seller.set_funding_enabled(False)
        options = ["--batch-interval-ms=60000", "--funding-timeout-ms=30000"]
        network.run_command("operator", "parameters", *options)
        network.run_command("operator", "resume")

        def check_frozen_debit():
            calls = buyer.list_funding_calls()
            nets = [it.net for call in calls for it in call.positions if it.asset == "EUR"]
            check_equal("the frozen cash positions", nets, [-100])

        network.wait_for_check(check_frozen_debit)
        buyer.submit_trade(sale)
        cash = buyer.get_projection().assets[0]
        check_frozen_debit()
    assert cash.shortfall == 100, f"the frozen batch debits 100, but got {cash}"
