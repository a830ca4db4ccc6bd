"""A backup is interrupted, the previous one is restored, and the periodic runs continue."""

import shutil


def test_chunks_of_an_abandoned_history_do_not_block_later_backups(network):
    network.wait_for_snapshots()
    last_batch = network.run_command("backup", "backup")["settled_batch"]
    network.wait_for_batches(6)
    network.wait_for_snapshots()
    network.run_command("backup", "interrupted")
    # A run that ends before it writes its manifest leaves these chunks.
    history = network.directory / "backup/history"
    shutil.copytree(network.directory / "interrupted/history", history, dirs_exist_ok=True)
    assert len(list(history.glob("*.chunk"))) > last_batch + 2

    # No snapshot covers the first batches of the new history, so the next run needs no chunk of theirs.
    set_snapshot_interval(network, 1000)
    network.restore_replicas("backup")
    network.run_command("operator", "resume")
    network.wait_for_batches(3)
    network.run_command("backup", "backup")
    assert len(list(history.glob("*.chunk"))) <= last_batch

    network.kill_nodes()
    set_snapshot_interval(network, 4)
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(3)
    network.wait_for_snapshots()
    network.run_command("backup", "backup")
    network.run_command("backup", "backup", "--verify-only")


def set_snapshot_interval(network, batch_count):
    for replica in network.replicas:
        network.set_option(replica, "snapshot_interval_batches", str(batch_count))
