"""Replica 2 survives with a Raft membership that lags the ledger's replicas."""

from known_issue import check_promise, mark_known_issue
from local_network import CheckError
from replica_replacement import replace_without_changing_voters

RECOVERY_TIMEOUT_SECONDS = 15
SURVIVORS = ("replicas/2", "replicas/4")


@mark_known_issue("F276")
def test_surviving_majority_of_the_ledgers_replicas_serves(network):
    replace_without_changing_voters(network)
    network.kill_nodes()
    for replica in SURVIVORS:
        network.set_option(replica, "lost_replicas", "[1, 3]")
        options = ["--config", network.get_config_path(replica), "--allow-lost-majority"]
        network.run_command("restore", *options)
    network.start_nodes(*SURVIVORS)
    try:
        network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)
    except CheckError as error:
        network.check_nodes_running()
        check_promise(False, f"replicas 2 and 4 do not serve: {error}")
