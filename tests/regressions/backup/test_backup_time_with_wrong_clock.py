"""The machine that takes backups has a clock that is ahead. It needs Debian's `faketime`."""

import time

import pytest
from running_network import LIBFAKETIME


@pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
@pytest.mark.parametrize("clock_offset", ["+5m", "+0"])
def test_announced_time_precedes_every_lost_trade(network, monkeypatch, clock_offset):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(LIBFAKETIME))
        patch.setenv("DONT_FAKE_MONOTONIC", "1")
        patch.setenv("FAKETIME", clock_offset)
        network.run_command("backup", "backup")
    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer:
        assert buyer.submit_trade(trade).status == "accepted"
        acceptance_time_ms = time.time() * 1000

    network.restore_replicas("backup")
    # `kairn restore` has printed the same summary.
    announced_time_ms = network.run_command("backup", "backup", "--verify-only")["start_time_ms"]
    network.rebuild_trusting_members()
    with network.connect_buyer() as buyer:
        # The restore has lost it. Step 6 of the loss runbook covers it only if it follows that time.
        assert buyer.submit_trade(trade).status == "accepted"
    lead_seconds = (announced_time_ms - acceptance_time_ms) / 1000
    assert acceptance_time_ms > announced_time_ms, (
        f"T1 is lost, although it was accepted {lead_seconds:.0f} s before the announced time"
    )
