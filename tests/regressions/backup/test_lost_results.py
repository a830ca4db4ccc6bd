"""Results that a member node gave, and that a restore lost."""

import shutil

import pytest
from local_network import CheckError

import kairn

STANDBY = "members/standby"


def apply_withdrawal(network):
    with network.connect_buyer() as buyer:
        buyer.withdraw("EUR", 1, idempotency_key="W1")
    return network.buyer_node


def reject_withdrawal(network):
    with network.connect_buyer() as buyer, pytest.raises(kairn.RejectedError):
        buyer.withdraw("EUR", 2**63 - 1, idempotency_key="W1")
    return network.buyer_node


def repeat_withdrawal_at_standby(network):
    network.crash_nodes(apply_withdrawal(network))
    config_path = network.get_config_path(STANDBY)
    ignore = shutil.ignore_patterns("data", "node.log")
    shutil.copytree(config_path.parent.with_name(network.buyer), config_path.parent, ignore=ignore)
    network.set_option(STANDBY, "standby", "true")
    network.start_nodes(STANDBY)
    network.wait_for_member("standby")
    with kairn.MemberClient.from_config(config_path) as standby:
        standby.promote_node()
        standby.withdraw("EUR", 1, idempotency_key="W1")
    return STANDBY


@pytest.mark.parametrize(
    "get_result",
    [
        repeat_withdrawal_at_standby,
        reject_withdrawal,
        apply_withdrawal,
    ],
)
def test_node_refuses_to_start_after_a_restore_lost_its_result(network, get_result):
    network.wait_for_batches(2)
    network.run_command("operator", "pause")
    network.run_command("backup", "backup")
    node = get_result(network)
    network.stop_node(node)
    network.kill_nodes()
    for replica in network.replicas:
        shutil.rmtree(network.get_data_directory(replica))
        config_path = network.get_config_path(replica)
        network.run_command("restore", "backup", "--config", config_path, "--allow-lost-majority")
    network.start_nodes(*network.replicas, node)

    config_path = network.get_config_path(node)
    try:
        network.wait_for_check(lambda: network.run_command("balances", "--config", config_path))
        is_refused = False
    except CheckError:
        network.wait_for_failure(node, "the cluster has gone back")
        is_refused = True
    assert is_refused, "the node serves, although the ledger lost a result that it gave"
