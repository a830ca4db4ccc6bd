"""The shortfalls and the close of funding, when commands of a pause change what they depend on."""

import pytest
from local_network import check_equal
from msgspec.structs import replace


def check_cash_shortfall(member, expected):
    shortfalls = [(it.asset, it.amount) for it in member.get_pending_page().shortfalls]
    check_equal("the shortfalls", shortfalls, [("EUR", expected)] if expected else [])
    check_equal("the projected shortfall", member.get_projection().assets[0].shortfall, expected)
    codes = [it.code for it in member.get_status().problems]
    check_equal("whether `uncovered` is reported", "uncovered" in codes, expected > 0)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_shortfall_follows_holds_and_suspensions_during_a_pause(network, is_restarted):
    first = network.create_trade("T1")
    with network.connect_buyer() as buyer:
        excess = buyer.get_balances().get_balance("EUR") - 30
        buyer.withdraw("EUR", excess, idempotency_key="excess")
        buyer.submit_trades([first, replace(first, trade_id="T2", amount=70)])
        network.wait_for_batches(4)
        network.run_command("operator", "pause")
        if is_restarted:
            network.crash_nodes(network.buyer_node)
            network.start_nodes(network.buyer_node)
            network.wait_for_member(network.buyer)
        for command, expected in [
            (["hold", "T1", "--as", network.seller], 40),
            (["operator", "suspend", network.seller], 0),
            (["operator", "reinstate", network.seller], 40),
            (["release", "T1", "--as", network.seller], 140),
        ]:
            network.run_command(*command)
            network.wait_for_check(lambda it=expected: check_cash_shortfall(buyer, it))


def test_funding_stays_open_if_its_cover_was_revoked_during_a_pause(network):
    network.run_command("operator", "parameters", "--funding-timeout-ms=3600000")
    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer:
        buyer.set_funding_enabled(False)
        batch_id = buyer.submit_trade(trade).batch_id

        def check_funding_open():
            batch_ids = [it.batch_id for it in buyer.list_funding_calls()]
            check_equal("the oldest funding call", batch_ids[:1], [batch_id])

        network.wait_for_check(check_funding_open)
        network.run_command("operator", "pause")
        buyer.authorise("EUR", trade.amount, idempotency_key="cap")
        buyer.revoke("EUR")
        network.run_command("operator", "resume")
        # A close that does not wait follows the resumption at once.
        # The exit code is 1 while a follower still reports the pause.
        network.run_process("status")
        buyer.authorise_batch(batch_id, trade.amount)
        details = buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
    assert details.final_batch == batch_id
