"""A recovery with a learner is abandoned before it can begin, because the lost voter returns."""

import pytest
from replica_replacement import install_network_file, prepare_replacement

RECOVERY_TIMEOUT_SECONDS = 30


@pytest.mark.parametrize(
    ("permitted_nodes", "learner_lost_replicas", "learner_message"),
    [
        (["replicas/2"], "[1, 3]", "start the lost voters and unlist them"),
        (["replicas/2", "replicas/4"], "[3]", "replicas [1] do not answer"),
    ],
    ids=["learner_lacks_permission", "learner_does_not_list_voter"],
)
def test_replicas_serve_once_the_lost_voter_returns(
    network, permitted_nodes, learner_lost_replicas, learner_message
):
    network.run_command("operator", "replace-replica", 3, *prepare_replacement(network))
    network.crash_nodes("replicas/3")
    install_network_file(network)
    network.wait_for_batches(3)
    network.kill_nodes()
    survivors = ("replicas/2", "replicas/4")
    network.set_option("replicas/2", "lost_replicas", "[1, 3]")
    network.set_option("replicas/4", "lost_replicas", learner_lost_replicas)
    for node in permitted_nodes:
        config_path = network.get_config_path(node)
        network.run_command("restore", "--config", config_path, "--allow-lost-majority")
    network.start_nodes(*survivors)
    network.wait_for_log("replicas/4", learner_message)
    network.wait_for_log("replicas/2", "accept the loss too")

    # The operator follows the advice in the log of replica 4.
    network.kill_nodes()
    for node in survivors:
        network.set_option(node, "lost_replicas", "[3]")
    network.start_nodes("replicas/1", *survivors)
    network.wait_for_replicas(3, RECOVERY_TIMEOUT_SECONDS)
