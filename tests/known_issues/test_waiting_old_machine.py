"""All replicas restart after a restore on other machines, while one old machine waits."""

import re
import shutil
import time

from known_issue import check_promise, mark_known_issue
from running_network import shift_ports


def register_address(network, replica_id, node):
    path = network.get_config_path(node)
    address = re.search('listen_address = "(.*)"', path.read_text())[1]
    key = network.run_command("key", "show", path.with_name("key.pem"))["public_key"]
    options = [f"--id={replica_id}", f"--public-key={key}", f"--address={address}"]
    network.wait_for_check(lambda: network.run_command("operator", "add-replica", *options))


@mark_known_issue("F197", is_race=True)
def test_waiting_old_machine_does_not_block_a_restart_of_all_replicas(network):
    # This puts an address into the snapshot, as any added or moved replica has one.
    register_address(network, 3, "replicas/3")
    network.wait_for_snapshots()
    network.run_command("backup", "backup")
    network.kill_nodes()

    network_file = network.directory / "network/network.toml"
    network_file.write_text(shift_ports(network_file.read_text()))
    restored = [replica + "-new" for replica in network.replicas]
    for source, node in zip(network.replicas, restored, strict=True):
        path = network.get_config_path(node)
        ignored = shutil.ignore_patterns("data*", "node.log")
        shutil.copytree(network.get_config_path(source).parent, path.parent, ignore=ignored)
        path.write_text(shift_ports(path.read_text()))
        network.set_option(node, "snapshot_interval_batches", "1000")
        shutil.copy(network_file, path.parent)
        network.run_command("restore", "backup", "--config", path, "--allow-lost-majority")
    network.start_nodes(*restored)
    for replica_id, node in enumerate(restored, start=1):
        register_address(network, replica_id, node)
    network.wait_for_replicas(3)

    network.start_nodes("replicas/3")
    time.sleep(1)
    network.crash_nodes(*restored)
    network.start_nodes(*restored)
    deadline = time.monotonic() + 15
    while len(network.list_statuses()) < 3 and time.monotonic() < deadline:
        time.sleep(0.2)
    output, serving_count = network.read_output("status"), len(network.list_statuses())
    network.crash_nodes("replicas/3")
    network.wait_for_replicas(3)
    check_promise(serving_count == 3, output)
