"""Raft's membership lags the ledger's, and only the new replica has the permission at first."""

import shutil

from replica_replacement import replace_without_changing_voters

RECOVERY_TIMEOUT_SECONDS = 30
SURVIVORS = ("replicas/2", "replicas/4")


def allow_lost_majority(network, node):
    config_path = network.get_config_path(node)
    network.run_command("restore", "--config", config_path, "--allow-lost-majority")


def start_with_one_permission(network):
    replace_without_changing_voters(network)
    network.kill_nodes()
    for node in SURVIVORS:
        network.set_option(node, "lost_replicas", "[1, 3]")
    allow_lost_majority(network, "replicas/4")
    network.start_nodes(*SURVIVORS)
    network.wait_for_log("replicas/2", "a majority, have lost their disks")
    network.wait_for_log("replicas/4", "waiting until replicas [2] accept the loss too")


def test_replicas_serve_once_the_survivor_has_the_permission_too(network):
    start_with_one_permission(network)
    network.crash_nodes("replicas/2")
    allow_lost_majority(network, "replicas/2")
    network.start_nodes("replicas/2")
    network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)


def test_replicas_serve_once_the_lost_voter_returns(network):
    start_with_one_permission(network)
    network.kill_nodes()
    network_file = network.directory / "network/network.toml"
    shutil.copy(network_file, network.get_config_path("replicas/1").parent)
    for node in ("replicas/1", *SURVIVORS):
        network.set_option(node, "lost_replicas", "[3]")
        network.start_nodes(node)
    network.wait_for_replicas(3, RECOVERY_TIMEOUT_SECONDS)
