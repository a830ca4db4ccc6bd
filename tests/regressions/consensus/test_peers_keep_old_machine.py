"""The peers restart between `add-replica` and the start of the moved replica."""

import re
import shutil
import time

import pytest

PEERS = ("replicas/1", "replicas/2")
OLD, NEW = "replicas/3-old", "replicas/3-new"


def register_move(network, source, target):
    """Follow docs/runbooks.md, "A lost replica", for a key on another machine, except the start."""
    path = network.get_config_path(target)
    ignored = shutil.ignore_patterns("data*", "node.log")
    shutil.copytree(network.get_config_path(source).parent, path.parent, ignore=ignored)
    text = re.sub(r'(?m)(?<=:)\d+(?="$)', lambda it: str(int(it[0]) + 15), path.read_text())
    path.write_text(text)
    address = re.search('listen_address = "(.*)"', text)[1]
    key = network.run_command("key", "show", path.with_name("key.pem"))["public_key"]
    options = ["--id=3", f"--public-key={key}", f"--address={address}"]
    network.wait_for_check(lambda: network.run_command("operator", "add-replica", *options))
    network.run_command("operator", "export-network", "network/network.toml")
    for replica in (*PEERS, target):
        directory = network.get_config_path(replica).parent
        shutil.copy(network.directory / "network/network.toml", directory)


@pytest.mark.parametrize("is_old_process_waiting", [False, True])
def test_peers_change_to_the_address_in_the_ledger(network, is_old_process_waiting):
    # The first move only puts an address into the snapshot, as `add-replica` does for a new replica.
    network.stop_node("replicas/3")
    register_move(network, "replicas/3", OLD)
    network.start_nodes(OLD)
    network.wait_for_replicas(3)
    network.wait_for_snapshots()
    # As with the default interval of ten minutes, no snapshot follows the second move.
    for replica in (*PEERS, OLD):
        network.set_option(replica, "snapshot_interval_batches", "1000")
        network.stop_node(replica)
        network.start_nodes(replica)
        network.wait_for_replicas(3)

    if is_old_process_waiting:
        network.stop_node(OLD)
    register_move(network, OLD, NEW)
    if is_old_process_waiting:
        network.start_nodes(OLD)
    for replica in PEERS:
        network.stop_node(replica)
        network.start_nodes(replica)
        time.sleep(3)
    # The old process exits or waits, depending on whether a peer has taken it for the replica.
    old_process = network._processes.pop(OLD)
    try:
        network.start_nodes(NEW)
        network.wait_for_replicas(3)
    finally:
        old_process.kill()
        old_process.wait()
