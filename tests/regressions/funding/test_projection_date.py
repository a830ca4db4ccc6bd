"""The projection of the daily cash limit during a pause over midnight."""

import time
from datetime import timedelta

import pytest
from msgspec.structs import replace
from running_network import LIBFAKETIME


@pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
@pytest.mark.parametrize("is_paused", [True, False])
def test_projection_uses_the_daily_limit_of_the_date_of_the_freeze(network, monkeypatch, is_paused):
    network.stop_node(network.buyer_node)
    network.set_option(network.buyer_node, "requires_own_record", "false\ndaily_cash_limit = 100")
    network.start_nodes(network.buyer_node)
    network.wait_for_member(network.buyer)
    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(trade)
        buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
    if is_paused:
        network.run_command("operator", "pause")

    network.kill_nodes()
    with monkeypatch.context() as context:
        context.setenv("LD_PRELOAD", str(LIBFAKETIME))
        context.setenv("FAKETIME", f"+{int(86_400 - time.time() % 86_400) + 600}")
        context.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        network.start_nodes(*network.replicas, network.buyer_node, f"members/{network.seller}")
    for bic in (network.buyer, network.seller):
        network.wait_for_member(bic)
    if not is_paused:
        network.wait_for_batches(2)
        network.run_command("operator", "pause")

    trade = replace(trade, trade_id="T2", trade_date=trade.trade_date + timedelta(days=1))
    with network.connect_buyer() as buyer:
        buyer.submit_trade(trade)
        unauthorised = buyer.get_projection().assets[0].unauthorised
        network.run_command("operator", "resume")
        buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
    assert unauthorised == 0, f"{unauthorised=}, but the trade settled without a standing cap"
