"""Replicas start after a restore on other machines, while one old machine waits."""

import time

import pytest

RECOVERY_TIMEOUT_SECONDS = 30


@pytest.mark.parametrize("is_restart", [True, False])
def test_waiting_old_machine_does_not_block_a_start_of_all_replicas(network, is_restart):
    # This puts an address into the snapshot, as any added or moved replica has one.
    network.register_address(3, "replicas/3")
    network.wait_for_snapshots()
    network.run_command("backup", "backup")
    network.kill_nodes()
    restored = network.restore_on_other_ports("backup")
    if is_restart:
        network.start_nodes(*restored)
        for replica_id, node in enumerate(restored, start=1):
            network.register_address(replica_id, node)
        network.wait_for_replicas(3, RECOVERY_TIMEOUT_SECONDS)
        network.crash_nodes(*restored)

    log_length = len(network.read_log("replicas/3"))
    network.start_nodes("replicas/3")
    network.wait_for_log("replicas/3", "do not answer", log_length)
    network.start_nodes(*restored)
    network.register_address(3, restored[2])
    network.wait_for_replicas(3, RECOVERY_TIMEOUT_SECONDS)


def test_waiting_old_machine_does_not_block_the_restart_of_one_replica(network):
    first, third = network.restore_without_second_replica()
    network.start_nodes(first, third)
    network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)
    # Replica 1 polls its peers' health twice a second, and reports the result nowhere.
    time.sleep(2)

    log_length = len(network.read_log(first))
    network.start_nodes("replicas/3")
    network.crash_nodes(third)
    network.wait_for_log(first, "the replica answers at another address", log_length)
    network.start_nodes(third)
    network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)
