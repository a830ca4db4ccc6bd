"""A backup is restored on two other machines, while the old machine of one already waits."""

import time

from known_issue import check_promise, mark_known_issue
from local_network import CheckError

RECOVERY_TIMEOUT_SECONDS = 20


@mark_known_issue("F273", is_race=True)
def test_old_machine_that_waits_during_the_restore_does_not_block_a_restart(network):
    first, third = network.restore_without_second_replica()
    network.start_nodes("replicas/3")
    network.start_nodes(third, first)
    network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)
    # Replica 1 polls its peers' health twice a second, and reports the result nowhere.
    time.sleep(2)

    network.crash_nodes(third)
    network.start_nodes(third)
    try:
        network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)
    except CheckError as error:
        check_promise(False, f"no majority serves after the restart of {third}: {error}")
