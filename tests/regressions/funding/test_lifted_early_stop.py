"""A funding stop that a starting node took during an outage, and that another node has lifted."""

import shutil
import socket

from local_network import check_equal

STANDBY_NODE = "members/standby"


def create_standby(network):
    source_directory = network.get_config_path(network.buyer_node).parent
    directory = network.get_config_path(STANDBY_NODE).parent
    directory.mkdir()
    for name in ("network.toml", "key.pem", "member.toml", "api-token"):
        shutil.copy(source_directory / name, directory)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    network.set_option(STANDBY_NODE, "listen_address", f'"127.0.0.1:{port}"')
    network.set_option(STANDBY_NODE, "standby", "true")


def run_at_node(network, node, *arguments):
    return network.run_command(*arguments, "--config", network.get_config_path(node))


def start_member(network, node):
    network.start_nodes(node)
    network.wait_for_check(lambda: run_at_node(network, node, "balances"))


def check_stop_is_stored(network):
    result = network.run_process("funding", "stop", "--as", network.buyer)
    check_equal("the exit code of `funding stop`", result.returncode, 3)


def test_old_disk_does_not_bring_back_a_stop_that_the_standby_lifted(network):
    data_directory = network.get_data_directory(network.buyer_node)
    backup_directory = data_directory.with_name("backup")
    network.crash_nodes(network.buyer_node, *network.replicas)
    network.start_nodes(network.buyer_node)
    network.wait_for_check(lambda: check_stop_is_stored(network))
    network.crash_nodes(network.buyer_node)
    shutil.copytree(data_directory, backup_directory)

    network.start_nodes(*network.replicas)
    create_standby(network)
    start_member(network, STANDBY_NODE)
    for arguments in (["promote"], ["funding", "stop"], ["funding", "resume"]):
        run_at_node(network, STANDBY_NODE, *arguments)
    start_member(network, network.buyer_node)
    run_at_node(network, network.buyer_node, "promote")

    network.stop_node(network.buyer_node)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    start_member(network, network.buyer_node)
    trade = network.create_trade("T1")
    assert network.submit_trade(trade) == "accepted"
    network.wait_for_settlement(trade)
