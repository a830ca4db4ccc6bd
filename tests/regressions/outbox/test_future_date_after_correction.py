"""Submissions during the pause of the wrong-clock runbook. It needs Debian's `faketime`."""

from datetime import timedelta

import pytest
from msgspec.structs import replace
from running_network import LIBFAKETIME


def restart_replicas(network, monkeypatch, clock_offset):
    network.crash_nodes(*network.replicas)
    with monkeypatch.context() as patch:
        if clock_offset:
            patch.setenv("LD_PRELOAD", str(LIBFAKETIME))
            patch.setenv("DONT_FAKE_MONOTONIC", "1")
            patch.setenv("FAKETIME", clock_offset)
        network.start_nodes(*network.replicas)
    network.wait_for_replicas(len(network.replicas))


@pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
def test_future_date_delays_no_trade_after_the_clocks_are_corrected(network, monkeypatch):
    restart_replicas(network, monkeypatch, "+10d")
    network.wait_for_batches(2)
    network.run_command("operator", "pause")
    restart_replicas(network, monkeypatch, None)
    network.run_command("operator", "rewind-clock")
    network.wait_for_member(network.buyer)
    for index in range(8):
        assert network.submit_trade(network.create_trade(f"A{index}")) == "accepted"

    trade = network.create_trade("T1")
    future_trade = replace(trade, trade_date=trade.trade_date + timedelta(10))
    assert network.submit_trade(future_trade) == "rejected"
    assert network.submit_trade(network.create_trade("T2")) == "accepted"
