"""Raft's membership lags the ledger's, and the operator corrects lost_replicas on one replica at a time."""

from known_issue import check_promise, mark_known_issue
from local_network import CheckError
from replica_replacement import replace_without_changing_voters

SURVIVORS = ("replicas/2", "replicas/4")
RECOVERY_TIMEOUT_SECONDS = 15


def restart_with_list(network, node, lost_replicas):
    network.crash_nodes(node)
    network.set_option(node, "lost_replicas", lost_replicas)
    network.start_nodes(node)


@mark_known_issue("F324")
def test_replicas_serve_if_the_new_replica_lists_first(network):
    replace_without_changing_voters(network)
    network.kill_nodes()
    # Replica 3 is no longer in the ledger, so the operator lists only replica 1 at first.
    for node in SURVIVORS:
        network.set_option(node, "lost_replicas", "[1]")
        config_path = network.get_config_path(node)
        network.run_command("restore", "--config", config_path, "--allow-lost-majority")
    network.start_nodes(*SURVIVORS)
    for node in SURVIVORS:
        network.wait_for_log(node, "replicas [3] do not answer")
    restart_with_list(network, "replicas/4", "[1, 3]")
    network.wait_for_log("replicas/4", "lost_replicas leaves no majority")
    restart_with_list(network, "replicas/2", "[1, 3]")
    try:
        network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)
    except CheckError as error:
        check_promise(False, f"{error}: {network.read_log('replicas/2').splitlines()[-1]}")
