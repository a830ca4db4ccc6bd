"""A restored replica is paused while a peer restarts, and its old machine waits with its data."""

import signal
import time

from known_issue import check_promise, mark_known_issue
from local_network import CheckError


@mark_known_issue("F306", is_race=True)
def test_restored_replica_survives_beside_its_old_machine(network):
    network.register_address(3, "replicas/3")
    network.wait_for_snapshots()
    network.run_command("backup", "backup")
    network.kill_nodes()
    first, second, third = network.restore_on_other_ports("backup")
    network.start_nodes(first, second, third)
    network.wait_for_replicas(3)
    offset = len(network.read_log("replicas/3"))
    network.start_nodes("replicas/3")
    network.wait_for_log("replicas/3", "rejoining", offset)

    paused_process = network._processes[third]
    paused_process.send_signal(signal.SIGSTOP)
    network.crash_nodes(first)
    network.start_nodes(first)
    time.sleep(4)
    paused_process.send_signal(signal.SIGCONT)
    time.sleep(8)
    try:
        network.wait_for_replicas(3, 10)
    except CheckError as error:
        check_promise(False, f"{error}: {network.read_log(third).splitlines()[-1]}")
