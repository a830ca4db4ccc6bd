"""A node with an early funding stop is superseded between its claim and that stop."""

import shutil
import signal
import subprocess

import pytest
from running_network import KAIRN
from test_lifted_early_stop import (
    STANDBY_NODE,
    check_stop_is_stored,
    create_standby,
    run_at_node,
    start_member,
)


def start_and_suspend_after_claim(network):
    command = [KAIRN, "member", "--config", network.get_config_path(network.buyer_node)]
    process = subprocess.Popen(command, stderr=subprocess.PIPE)
    network._processes[network.buyer_node] = process
    next(line for line in process.stderr if b"this node is active" in line)
    process.send_signal(signal.SIGSTOP)
    return process


@pytest.mark.parametrize("is_suspended", [True, False])
def test_old_disk_does_not_bring_back_a_stop_of_a_superseded_node(network, is_suspended):
    node = network.buyer_node
    data_directory = network.get_data_directory(node)
    backup_directory = data_directory.with_name("backup")
    network.crash_nodes(node, *network.replicas)
    network.start_nodes(node)
    network.wait_for_check(lambda: check_stop_is_stored(network))
    network.crash_nodes(node)
    shutil.copytree(data_directory, backup_directory)

    network.start_nodes(*network.replicas)
    create_standby(network)
    start_member(network, STANDBY_NODE)
    process = start_and_suspend_after_claim(network)
    if not is_suspended:
        process.send_signal(signal.SIGCONT)
        network.wait_for_batches(2)
    for arguments in (["promote"], ["funding", "stop"], ["funding", "resume"]):
        run_at_node(network, STANDBY_NODE, *arguments)
    process.send_signal(signal.SIGCONT)
    network.wait_for_batches(4)
    run_at_node(network, node, "promote")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(trade := network.create_trade("T0"))
        buyer.wait_for_settlement(trade.trade_id, trade.trade_date)

    network.stop_node(node)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    start_member(network, node)
    trade = network.create_trade("T1")
    assert network.submit_trade(trade) == "accepted"
    network.wait_for_settlement(trade)
