"""The replaced node has a queued row, which the new node did not know when it took a request (F426)."""

import socket

import pytest
from local_network import check_equal
from msgspec.structs import replace
from second_node import SECOND_NODE, copy_node, start_first_node

from kairn.events import TradeRejected


def wait_for_active_role(network, member):
    network.wait_for_check(lambda: check_equal("role", member.get_status().role, "active"))


def link_nodes(network):
    with socket.socket() as first, socket.socket() as second:
        for listener in (first, second):
            listener.bind(("127.0.0.1", 0))
        ports = [listener.getsockname()[1] for listener in (first, second)]
    for node, (own, other) in [(network.buyer_node, ports), (SECOND_NODE, ports[::-1])]:
        with network.get_config_path(node).open("a") as config:
            config.write(f'\n[peer]\nlisten_address = "127.0.0.1:{own}"\n')
            config.write(f'address = "127.0.0.1:{other}"\n')


def queue_and_take_over(network, is_linked=False):
    """Return a client of the new node. The old one is stopped, and alone has the rows T1 and T2."""
    network.set_option(network.buyer_node, "standby", "false\nlease_timeout_ms = 1000")
    copy_node(network, "data*", "node.log")
    network.set_option(SECOND_NODE, "standby", "true")
    if is_linked:
        link_nodes(network)
    network.crash_nodes(*network.replicas)
    assert network.queue_trade(network.create_trade("T1")) == "queued"
    # A node that has not reached the network since its start has no epoch for the row's version.
    network.crash_nodes(network.buyer_node)
    network.start_nodes(network.buyer_node)
    network.wait_for_check(lambda: check_equal("rows", count_queued_rows(network), 1))
    assert network.queue_trade(network.create_trade("T2")) == "queued"
    network.crash_nodes(network.buyer_node)
    network.start_nodes(*network.replicas, SECOND_NODE)
    network.wait_for_member("second")
    second = network.connect_member("second")
    wait_for_active_role(network, second)
    return second


def count_queued_rows(network):
    return network.run_process("queued", "--as", network.buyer).stdout.count(network.seller)


def send_old_rows(network, is_linked=False):
    """Return a client of the old node, once it is active again and its rows have answers."""
    start_first_node(network)
    if is_linked:
        # The link passes on only T1, which the node took while it was active.
        network.wait_for_check(lambda: check_equal("rows", count_queued_rows(network), 1))
    network.crash_nodes(SECOND_NODE)
    active = network.connect_buyer()
    wait_for_active_role(network, active)
    network.wait_for_check(lambda: check_equal("rows", count_queued_rows(network), 0))
    return active


def settle_new_trade(network, member):
    """Each earlier trade that can settle has then settled."""
    trade = network.create_trade("LAST")
    member.submit_trade(trade)
    member.wait_for_settlement(trade.trade_id, trade.trade_date)


@pytest.mark.parametrize("is_linked", [False, True])
def test_bulk_cancellation_withdraws_the_rows_of_the_replaced_node(network, is_linked):
    with queue_and_take_over(network, is_linked) as second:
        assert second.instruct_counterparty_trades("cancel", network.seller).failed_count == 0
    with send_old_rows(network, is_linked) as active:
        settle_new_trade(network, active)
        events = network.list_events(active)
    rejected = [it for it in events if isinstance(it, TradeRejected)]
    assert [event.trade_id for event in rejected] == ["T1", "T2"]
    assert network.run_command("audit")["accepted"] == 1


def test_bulk_hold_holds_a_new_trade_and_a_match_of_the_replaced_node(network):
    with queue_and_take_over(network) as second, network.connect_member(network.seller) as seller:
        second.set_agreements({network.seller: "unlimited"}, mode="matched")
        assert second.instruct_counterparty_trades("hold", network.seller).failed_count == 0
        seller.submit_trade(network.create_trade("T2"))
    with send_old_rows(network) as active:
        settle_new_trade(network, active)
        assert [active.get_trade(it).pending.is_held for it in ("T1", "T2")] == [True, True]
        assert active.instruct_counterparty_trades("release", network.seller).applied_count == 2
        for trade_id in ("T1", "T2"):
            network.wait_for_settlement(network.create_trade(trade_id))
    assert network.run_command("audit")["accepted"] == 3


def test_rejection_of_other_terms_removes_only_that_row_of_the_replaced_node(network):
    with queue_and_take_over(network) as second, network.connect_member(network.seller) as seller:
        seller.set_agreements({network.buyer: 1000}, mode="trusted")
        (result,) = second.submit_trades([replace(network.create_trade("T1"), amount=1001)])
        assert result.status == "rejected"
    with send_old_rows(network) as active:
        settle_new_trade(network, active)
        assert active.get_trade("T2").status == "settled"
    assert network.run_command("audit")["accepted"] == 2
