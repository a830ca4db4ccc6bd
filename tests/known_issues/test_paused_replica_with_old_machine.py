"""After a restore on two other machines, one is paused while its old machine waits with no data."""

import shutil
import signal
import time

from known_issue import check_promise, mark_known_issue
from local_network import CheckError


@mark_known_issue("F283", is_race=True)
def test_empty_old_machine_does_not_stop_a_paused_replica(network):
    first, third = network.restore_without_second_replica()
    network.start_nodes(first, third)
    network.wait_for_replicas(2)
    # The replicas poll their peers' health twice a second, and report the result nowhere.
    time.sleep(2)
    shutil.rmtree(network.get_data_directory("replicas/3"))
    network.start_nodes("replicas/3")
    time.sleep(1)

    for process_signal, seconds in [(signal.SIGSTOP, 4), (signal.SIGCONT, 2)]:
        network._processes[third].send_signal(process_signal)
        time.sleep(seconds)
    try:
        network.wait_for_replicas(2, 10)
    except CheckError as error:
        check_promise(False, f"no majority serves after the pause of {third}: {error}")
