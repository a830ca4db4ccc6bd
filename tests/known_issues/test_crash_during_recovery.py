"""A replica crashes while it copies the log after a lost majority, and then starts again."""

import shutil
import time

from known_issue import check_promise, mark_known_issue
from local_network import CheckError

ATTEMPT_COUNT = 8
EMPTY_REPLICAS = ("replicas/1", "replicas/2")


def wait_for_last_copy(network):
    """Return the empty replica that accepts the loss last, and so chooses the higher epoch.

    If the other two replicas elect a leader first, it copies nothing, and the result is None.
    """
    pending, deadline = list(EMPTY_REPLICAS), time.monotonic() + 120
    while time.monotonic() < deadline:
        for node in pending[:]:
            log = network.read_log(node)
            if "copying the log" in log:
                pending.remove(node)
                if not pending:
                    return node
            elif "catching up with the leader" in log:
                return None
        time.sleep(0.001)
    raise CheckError(f"{pending} did not copy the log")


@mark_known_issue("F315", is_race=True)
def test_replica_rejoins_after_a_crash_during_the_recovery(network):
    network.kill_nodes()
    for node in network.replicas:
        network.set_option(node, "snapshot_interval_batches", "100000")
    network.start_nodes(*network.replicas, network.buyer_node)
    network.wait_for_member(network.buyer)
    # A long log makes the copy take longer than the crash.
    with network.connect_buyer() as buyer:
        buyer.submit_trades([network.create_trade(f"T{index}") for index in range(200_000)])
    for _ in range(ATTEMPT_COUNT):
        network.kill_nodes()
        for node in network.replicas:
            if node in EMPTY_REPLICAS:
                shutil.rmtree(network.get_data_directory(node))
            config_path = network.get_config_path(node)
            config_path.with_name("node.log").write_text("")
            network.run_command("restore", "--config", config_path, "--allow-lost-majority")
        network.start_nodes(*network.replicas)
        node = wait_for_last_copy(network)
        if node is None:
            network.wait_for_replicas(3)
            continue
        time.sleep(0.01)
        network.crash_nodes(node)
        time.sleep(3)
        network.start_nodes(node)
        try:
            network.wait_for_replicas(3)
        except CheckError as error:
            check_promise("such as a rehearsal" not in network.read_log(node), str(error))
            raise
