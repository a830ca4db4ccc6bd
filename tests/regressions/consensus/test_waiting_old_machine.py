"""Replicas start after a restore on other machines, while one old machine waits."""

import shutil
import signal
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


def start_old_machine(network, is_disk_empty):
    if is_disk_empty:
        shutil.rmtree(network.get_data_directory("replicas/3"))
    log_length = len(network.read_log("replicas/3"))
    network.start_nodes("replicas/3")
    network.wait_for_log("replicas/3", "do not answer", log_length)


def start_restored_replicas(network, *nodes):
    network.start_nodes(*nodes)
    network.wait_for_replicas(len(nodes), RECOVERY_TIMEOUT_SECONDS)
    # The replicas poll their peers' health twice a second, and report the result nowhere.
    time.sleep(2)


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_waiting_old_machine_does_not_block_the_restart_of_one_replica(network, is_disk_empty):
    first, third = network.restore_without_second_replica()
    start_restored_replicas(network, first, third)

    log_length = len(network.read_log(first))
    start_old_machine(network, is_disk_empty)
    network.crash_nodes(third)
    # Replica 1 changes only to a process on an empty disk.
    message = "the replica answers at another address" if is_disk_empty else "not in contact with"
    network.wait_for_log(first, message, log_length)
    network.start_nodes(third)
    network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_old_machine_that_waits_during_the_restore_does_not_block_a_restart(network, is_disk_empty):
    first, third = network.restore_without_second_replica()
    start_old_machine(network, is_disk_empty)
    start_restored_replicas(network, third, first)

    network.crash_nodes(third)
    network.start_nodes(third)
    network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)


def test_waiting_old_machine_does_not_stop_a_paused_replica(network):
    first, third = network.restore_without_second_replica()
    start_restored_replicas(network, first, third)
    start_old_machine(network, is_disk_empty=False)

    for process_signal, seconds in [(signal.SIGSTOP, 4), (signal.SIGCONT, 2)]:
        network._processes[third].send_signal(process_signal)
        time.sleep(seconds)
    network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)
    network.check_nodes_running()
