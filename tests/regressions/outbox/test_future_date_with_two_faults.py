"""A mistyped trade date while one replica's clock is ahead. It needs Debian's `faketime`."""

from datetime import timedelta

import pytest
from msgspec.structs import replace
from running_network import LIBFAKETIME

import kairn


@pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
@pytest.mark.parametrize("is_replica_down", [True, False])
def test_future_date_delays_no_other_trade(network, monkeypatch, is_replica_down):
    network.stop_node("replicas/1")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(LIBFAKETIME))
        patch.setenv("DONT_FAKE_MONOTONIC", "1")
        patch.setenv("FAKETIME", "+400d")
        network.start_nodes("replicas/1")
    network.wait_for_replicas(len(network.replicas))
    if is_replica_down:
        network.crash_nodes("replicas/2")
    network.wait_for_batches(8)
    for index in range(8):
        assert network.submit_trade(network.create_trade(f"A{index}")) == "accepted"

    trade = network.create_trade("T1")
    future_trade = replace(trade, trade_date=trade.trade_date + timedelta(30))
    future_status = network.queue_trade(future_trade)
    later_trade = network.create_trade("T2")
    for _ in range(8):
        network.queue_trade(later_trade)
    config_path = network.get_config_path(network.buyer_node)
    with kairn.MemberClient.from_config(config_path, timeout_seconds=10) as buyer:
        try:
            buyer.submit_trade(later_trade)
        except kairn.OutcomeUnknownError as error:
            pytest.fail(f"the future trade is {future_status}, and today's gets: {error}")
