"""A member node starts on a network that began under rules 3, and has activated the newest rules."""

from datetime import timedelta
from functools import partial

import pytest
from msgspec.structs import replace
from rolled_trade import DAY_MS, start_with_later_clock
from running_network import NEWEST_RULES, run_early_network

NEW_MEMBER = "NEWBDEFF"


@pytest.fixture
def early_network(tmp_path):
    yield from run_early_network(tmp_path, 3)


def activate_rules(network):
    """Run the commands that the member node's log names."""
    for version in range(5, NEWEST_RULES + 1):
        command = f"operator activate-rules {version}"
        network.wait_for_log(network.buyer_node, command)
        network.wait_for_check(partial(network.run_command, *command.split()))
    for bic in (network.buyer, network.seller):
        network.wait_for_member(bic)
    network.wait_for_batches(2)


def check_new_member(network, is_paused):
    activate_rules(network)
    if is_paused:
        network.run_command("operator", "pause")
    node = f"members/{NEW_MEMBER}"
    network.run_command("keygen", f"network/{node}", "--bic", NEW_MEMBER)
    network.run_command("operator", "admit-member", f"network/{node}/admission.toml")
    network.stop_node(network.buyer_node)
    buyer_directory = network.get_config_path(network.buyer_node).parent
    for name in ("member.toml", "network.toml"):
        network.get_config_path(node).with_name(name).write_text(
            (buyer_directory / name).read_text()
        )
    network.start_nodes(node)
    network.wait_for_member(NEW_MEMBER)
    if not is_paused:
        network.wait_for_batches(3)
        network.wait_for_books(NEW_MEMBER)
    network.stop_node(node)
    # The check must need no file that release 0.6.0 does not write.
    (network.get_data_directory(node) / "converted").unlink(missing_ok=True)
    network.start_nodes(node)
    network.wait_for_member(NEW_MEMBER)


def test_directory_without_a_statement_opens(early_network):
    check_new_member(early_network, is_paused=True)


def test_directory_with_a_statement_opens(early_network):
    check_new_member(early_network, is_paused=False)


def check_later_trade(network, monkeypatch, is_history_lost):
    activate_rules(network)
    with network.connect_member(network.seller) as seller:
        seller.set_agreements({network.buyer: "unlimited"}, mode="trusted")
    network.run_command("operator", "parameters", f"--max-clock-step-ms={7 * DAY_MS}")
    last_batch = network.get_settled_batch()
    network.kill_nodes()
    for replica in network.replicas:
        network.set_option(replica, "snapshot_interval_batches", "2")
    network.start_all_nodes()
    network.wait_for_batches(2)
    network.wait_for_snapshots()
    network.kill_nodes()
    for replica in network.replicas if is_history_lost else ():
        for path in sorted((network.get_data_directory(replica) / "history").glob("*.chunk")):
            if int(path.stem) <= last_batch:
                path.unlink()
    start_with_later_clock(network, monkeypatch, 3, [*network.replicas, network.buyer_node])
    network.wait_for_member(network.buyer)
    network.wait_for_batches(2)
    trade = network.create_trade("T1")
    trade = replace(trade, trade_date=trade.trade_date + timedelta(3))
    assert network.submit_trade(trade) == "accepted"


def test_trade_is_taken_without_the_history_of_the_activation(early_network, monkeypatch):
    check_later_trade(early_network, monkeypatch, is_history_lost=True)


def test_trade_is_taken_with_the_history_of_the_activation(early_network, monkeypatch):
    check_later_trade(early_network, monkeypatch, is_history_lost=False)
