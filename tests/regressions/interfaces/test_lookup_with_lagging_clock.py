"""Requests without a date while the ledger's clock catches up after an outage of many days."""

from datetime import timedelta

import pytest
from msgspec.structs import replace
from rolled_trade import start_with_later_clock
from running_network import LIBFAKETIME

import kairn


@pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
def test_lookup_searches_every_date_that_the_ledger_accepts(network, monkeypatch):
    network.run_command("operator", "parameters", "--max-clock-step-ms=1000")
    network.kill_nodes()
    nodes = [*network.replicas, network.buyer_node, f"members/{network.seller}"]
    start_with_later_clock(network, monkeypatch, 15, nodes)
    for bic in (network.buyer, network.seller):
        network.wait_for_member(bic)
    network.wait_for_batches(3)

    with network.connect_buyer() as buyer:
        for day_count in (0, 7):
            trade = network.create_trade(f"T{day_count}")
            trade = replace(trade, trade_date=trade.trade_date + timedelta(day_count))
            buyer.submit_trade(trade)
            buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
            assert buyer.get_trade(trade.trade_id).status == "settled"
        buyer.submit_trade(replace(trade, trade_date=trade.trade_date + timedelta(8)))
        with pytest.raises(kairn.ApiError, match="several dates"):
            buyer.get_trade(trade.trade_id)


@pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
def test_lookup_searches_every_date_of_a_long_pause(network, monkeypatch):
    network.wait_for_batches(2)
    network.run_command("operator", "pause")
    network.kill_nodes()
    start_with_later_clock(network, monkeypatch, 10, [*network.replicas, network.buyer_node])
    network.wait_for_member(network.buyer)
    with network.connect_buyer() as buyer:
        for index in range(20):
            trade = network.create_trade(f"T{index}")
            buyer.submit_trade(replace(trade, trade_date=trade.trade_date + timedelta(3)))
            assert buyer.get_trade(trade.trade_id).status == "pending"
