"""The active node reaches neither the ledger nor the standby, so the standby gets the stop itself."""

import signal

import pytest
from local_network import check_equal
from second_node import SECOND_NODE, copy_node


@pytest.mark.parametrize("is_resumed", [False, True])
def test_takeover_funds_only_if_a_resumption_followed_the_stop(network, is_resumed):
    copy_node(network, "data*", "node.log")
    network.set_option(SECOND_NODE, "standby", "true\nlease_timeout_ms = 3600000")
    network.start_nodes(SECOND_NODE)
    network.wait_for_member("second")
    network.run_command("funding", "resume", "--as", network.buyer)

    stop = network.run_process("funding", "stop", "--as", "second")
    assert stop.returncode != 0
    assert "will not fund if it takes over" in stop.stderr
    if is_resumed:
        network.run_command("funding", "resume", "--as", network.buyer)
    network._processes[network.buyer_node].send_signal(signal.SIGSTOP)
    trade = network.create_trade("T1")
    with network.connect_member(network.seller) as seller:
        seller.submit_trade(trade)
    network.crash_nodes(SECOND_NODE)
    network.set_option(SECOND_NODE, "lease_timeout_ms", "1000")
    network.start_nodes(SECOND_NODE)
    network.wait_for_member("second")

    with network.connect_member("second") as second:
        network.wait_for_check(lambda: check_equal("role", second.get_status().role, "active"))
        if not is_resumed:
            network.wait_for_batches(4)
            assert not second.get_status().is_funding_enabled
            assert second.get_trade("T1").status == "pending"
            second.set_funding_enabled(True)
        second.wait_for_settlement("T1", trade.trade_date)
