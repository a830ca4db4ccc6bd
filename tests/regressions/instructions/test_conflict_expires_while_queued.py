"""The retention floor passes the date of a conflicting row while that row is queued."""

import shutil

import pytest
from local_network import check_equal
from msgspec.structs import replace
from rolled_trade import deposit_security, roll_trade, settle_trade, start_with_later_clock
from running_network import LIBFAKETIME

pytestmark = pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")


def queue_conflict(network, monkeypatch, day_count):
    """Return a rolled trade. The buyer's stopped node has an unsent row with other terms."""
    trade = roll_trade(network, monkeypatch, 5)
    network.crash_nodes(*network.replicas)
    assert network.queue_trade(replace(trade, amount=1)) == "queued"
    network.kill_nodes()
    nodes = [*network.replicas, f"members/{network.seller}"]
    start_with_later_clock(network, monkeypatch, day_count, nodes)
    network.wait_for_member(network.seller)
    network.wait_for_batches(3)
    return trade


def start_buyer(network, monkeypatch, day_count):
    start_with_later_clock(network, monkeypatch, day_count, [network.buyer_node])
    network.wait_for_member(network.buyer)
    with network.connect_buyer() as buyer:
        network.wait_for_check(lambda: check_equal("queued", buyer.list_queued_trades(), []))


def wait_for_hold(network, trade):
    """The node sends the hold only after the rejection of its row."""
    with network.connect_buyer() as buyer:

        def check_hold():
            check_equal("held", buyer.get_trade("T1", trade.trade_date).pending.is_held, True)

        network.wait_for_check(check_hold)


@pytest.mark.parametrize("day_count", [6, 5])
def test_queued_conflict_holds_its_trade(network, monkeypatch, day_count):
    trade = queue_conflict(network, monkeypatch, day_count)
    start_buyer(network, monkeypatch, day_count)
    wait_for_hold(network, trade)
    assert deposit_security(network, trade) == "pending"


def test_old_disk_with_an_expired_conflict_undoes_no_release(
    network, monkeypatch, tmp_path_factory
):
    trade = queue_conflict(network, monkeypatch, 6)
    directory = network.get_config_path(network.buyer_node).parent
    old_directory = shutil.copytree(directory, tmp_path_factory.mktemp("old") / "node")
    start_buyer(network, monkeypatch, 6)
    wait_for_hold(network, trade)
    with network.connect_buyer() as buyer:
        buyer.release_trade("T1", trade.trade_date)
    network.crash_nodes(network.buyer_node)
    shutil.rmtree(directory)
    shutil.copytree(old_directory, directory)
    start_buyer(network, monkeypatch, 6)
    settle_trade(network, trade)
