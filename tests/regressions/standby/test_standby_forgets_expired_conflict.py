"""The active node dies between the rejection of an expired conflicting row and its hold."""

import time

import pytest
from local_network import check_equal
from msgspec.structs import replace
from rolled_trade import deposit_security, roll_trade, start_with_later_clock
from running_network import LIBFAKETIME
from second_node import SECOND_NODE, copy_node

import kairn

pytestmark = pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
CRASH_DELAYS_MS = [0, 2, 4, 7, 10, 15, 20, 30, 50, 80, 120, 200, 300, 1000, 3000, 10_000]


def has_rejection_event(client):
    cursor = 0
    while (page := client.get_events(cursor)).events:
        if any(isinstance(event, kairn.TradeRejected) for event in page.events):
            return True
        cursor = page.next_cursor
    return False


def crash_after_rejection(network, start_nodes, standby):
    for delay_ms in CRASH_DELAYS_MS:
        offset = len(network.read_log(network.buyer_node))
        start_nodes(network.buyer_node)
        while "this node is active" not in network.read_log(network.buyer_node)[offset:]:
            network.check_nodes_running()
            time.sleep(0.001)
        time.sleep(delay_ms / 1000)
        network.crash_nodes(network.buyer_node)
        network.wait_for_batches(1)
        network.wait_for_books("second")
        if has_rejection_event(standby):
            return
    raise AssertionError("the queued row got no answer")


@pytest.mark.parametrize("has_restart", [True, False])
def test_promoted_standby_holds_an_expired_conflict(network, monkeypatch, has_restart):
    def start_nodes(*nodes):
        start_with_later_clock(network, monkeypatch, 6, nodes)

    copy_node(network, "data*")
    network.set_option(SECOND_NODE, "standby", "true")
    trade = roll_trade(network, monkeypatch, 5)
    network.crash_nodes(*network.replicas)
    assert network.queue_trade(replace(trade, amount=1)) == "queued"
    network.kill_nodes()
    start_nodes(*network.replicas, f"members/{network.seller}", SECOND_NODE)
    network.wait_for_member("second")
    network.wait_for_batches(3)
    with network.connect_member("second") as standby:
        crash_after_rejection(network, start_nodes, standby)
        if has_restart:
            network.stop_node(SECOND_NODE)
            start_nodes(SECOND_NODE)
            network.wait_for_member("second")
        standby.promote_node()

        def check_hold():
            check_equal("held", standby.get_trade("T1", trade.trade_date).pending.is_held, True)

        # The hold follows the promotion's answer.
        network.wait_for_check(check_hold)
    start_nodes(network.buyer_node)
    network.wait_for_member(network.buyer)
    status = deposit_security(network, trade)
    assert status == "pending", f"the disputed trade is {status}"
