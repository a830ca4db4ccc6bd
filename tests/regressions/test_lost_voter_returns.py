"""A recovery with a learner is abandoned after one permission, because the lost voter returns."""

from replica_replacement import install_network_file, prepare_replacement

RECOVERY_TIMEOUT_SECONDS = 30


def test_replicas_serve_once_the_lost_voter_returns(network):
    network.run_command("operator", "replace-replica", 3, *prepare_replacement(network))
    network.crash_nodes("replicas/3")
    install_network_file(network)
    network.wait_for_batches(3)
    network.kill_nodes()
    survivors = ("replicas/2", "replicas/4")
    for node in survivors:
        network.set_option(node, "lost_replicas", "[1, 3]")
    config_path = network.get_config_path("replicas/2")
    network.run_command("restore", "--config", config_path, "--allow-lost-majority")
    network.start_nodes(*survivors)
    network.wait_for_log("replicas/4", "start the lost voters and unlist them")
    network.wait_for_log("replicas/2", "accept the loss too")

    # The operator follows the advice in the log of replica 4.
    network.kill_nodes()
    for node in survivors:
        network.set_option(node, "lost_replicas", "[3]")
    network.start_nodes("replicas/1", *survivors)
    network.wait_for_replicas(3, RECOVERY_TIMEOUT_SECONDS)
