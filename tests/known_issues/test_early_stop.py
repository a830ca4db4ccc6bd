"""A funding stop that a member node takes while it waits for the cluster."""

import shutil

from known_issue import check_promise, mark_known_issue
from local_network import CheckError


def restart_buyer(network):
    network.stop_node(network.buyer_node)
    network.start_nodes(network.buyer_node)


def check_stop_is_stored(network):
    result = network.run_process("funding", "stop", "--as", network.buyer)
    if result.returncode != 3:
        raise CheckError(f"`funding stop` exited with {result.returncode}: {result.stderr}")


@mark_known_issue("F112")
def test_stop_during_an_outage_survives_a_restart_on_an_old_disk(network):
    data_directory = network.get_data_directory(network.buyer_node)
    backup_directory = data_directory.with_name("backup")
    network.stop_node(network.buyer_node)
    shutil.copytree(data_directory, backup_directory)
    network.start_nodes(network.buyer_node)
    network.wait_for_member(network.buyer)
    for action in ("stop", "resume"):
        network.run_command("funding", action, "--as", network.buyer)

    network.crash_nodes(network.buyer_node, *network.replicas)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    network.start_nodes(network.buyer_node)
    network.wait_for_check(lambda: check_stop_is_stored(network))
    restart_buyer(network)

    network.start_nodes(*network.replicas)
    network.wait_for_member(network.buyer)
    with network.connect_buyer() as buyer:
        buyer.submit_trade(network.create_trade("T1"))
    network.wait_for_batches(6)
    status = network.run_command("trade", "T1", "--as", network.buyer)["status"]
    check_promise(status == "pending", f"the trade is {status} after `funding stop`")
