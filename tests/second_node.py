"""Gives the buyer a second node, and its first node a queued conflicting row."""

import shutil

from msgspec.structs import replace
from running_network import shift_ports

SECOND_NODE = "members/second"


def copy_node(network, *ignored_names):
    path = network.get_config_path(SECOND_NODE)
    source = network.get_config_path(network.buyer_node).parent
    shutil.copytree(source, path.parent, ignore=shutil.ignore_patterns(*ignored_names))
    path.write_text(shift_ports(path.read_text()))


def queue_conflict_and_crash(network):
    """Return the seller's trade. The buyer's stopped node has an unsent row with other terms."""
    network.run_command("operator", "pause")
    trade = network.create_trade("T0")
    with network.connect_member(network.seller) as seller:
        seller.submit_trade(trade)
    network.crash_nodes(*network.replicas)
    assert network.queue_trade(replace(trade, amount=99)) == "queued"
    network.crash_nodes(network.buyer_node)
    network.start_nodes(*network.replicas, SECOND_NODE)
    network.wait_for_member("second")
    return trade


def start_first_node(network):
    network.start_nodes(network.buyer_node)
    network.wait_for_member(network.buyer)


def get_hold_state(network, trade):
    with network.connect_buyer() as first:
        # The answer to this row follows the answer to each row in the outbox.
        first.submit_trade(replace(trade, trade_id="LAST"))
        first.get_projection()
        return first.get_trade(trade.trade_id).pending.is_held
