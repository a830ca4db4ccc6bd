"""The retention floor passes the date of a conflicting row while that row is queued."""

import pytest
from known_issue import check_promise, mark_known_issue
from local_network import check_equal
from msgspec.structs import replace
from rolled_trade import deposit_security, roll_trade, start_with_later_clock
from running_network import LIBFAKETIME


@pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
@pytest.mark.parametrize("day_count", [pytest.param(6, marks=mark_known_issue("F240")), 5])
def test_queued_conflict_holds_its_trade(network, monkeypatch, day_count):
    trade = roll_trade(network, monkeypatch, 5)
    network.crash_nodes(*network.replicas)
    assert network.queue_trade(replace(trade, amount=1)) == "queued"
    network.kill_nodes()
    nodes = [*network.replicas, f"members/{network.seller}"]
    start_with_later_clock(network, monkeypatch, day_count, nodes)
    network.wait_for_member(network.seller)
    network.wait_for_batches(3)
    start_with_later_clock(network, monkeypatch, day_count, [network.buyer_node])
    network.wait_for_member(network.buyer)
    with network.connect_buyer() as buyer:
        network.wait_for_check(lambda: check_equal("queued", buyer.list_queued_trades(), []))
    status = deposit_security(network, trade)
    check_promise(status == "pending", f"the disputed trade is {status}")
