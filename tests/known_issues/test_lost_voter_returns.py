"""A recovery with a learner is abandoned after one permission, because the lost voter returns."""

from known_issue import check_promise, mark_known_issue
from local_network import CheckError
from replica_replacement import install_network_file, prepare_replacement

RECOVERY_TIMEOUT_SECONDS = 15


@mark_known_issue("F284")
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
    try:
        network.wait_for_replicas(3, RECOVERY_TIMEOUT_SECONDS)
    except CheckError as error:
        network.check_nodes_running()
        last_line = network.read_log("replicas/1").splitlines()[-1]
        check_promise(False, f"every disk is intact, but {error}: {last_line}")
