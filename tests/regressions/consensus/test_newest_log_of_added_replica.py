"""The runbook for a lost majority starts the replicas in turn, and only added ones have their disks."""

import re
import shutil

import pytest


def add_replica(network, replica_id, *subcommand):
    node = f"replicas/{replica_id}"
    key = network.run_command("keygen", f"network/{node}")["public_key"]
    text = network.get_config_path("replicas/1").read_text().replace("id = 1", f"id = {replica_id}")
    text = re.sub(r'(?m)(?<=:)\d+(?="$)', lambda it: str(int(it[0]) + 15 + replica_id), text)
    network.get_config_path(node).write_text(text)
    options = [f"--public-key={key}", f"--address={network.read_address(node)}"]
    network.run_command("operator", *subcommand, f"--id={replica_id}", *options)
    network.run_command("operator", "export-network", "network/network.toml")
    for directory in (network.directory / "network/replicas").iterdir():
        shutil.copy(network.directory / "network/network.toml", directory)
    network.start_nodes(node)


@pytest.mark.parametrize("is_replacement", [False, True])
def test_recovery_continues_from_the_log_of_an_added_replica(network, is_replacement):
    if is_replacement:
        add_replica(network, 4, "replace-replica", 3)
        network.crash_nodes("replicas/3")
        empty_ids, intact_ids, lost_replicas = [1, 2], [4], "[3]"
    else:
        for replica_id in (4, 5):
            add_replica(network, replica_id, "add-replica")
            network.wait_for_replicas(replica_id)
        empty_ids, intact_ids, lost_replicas = [1, 2, 3], [4, 5], "[]"
    network.wait_for_replicas(len(empty_ids + intact_ids))
    network.wait_for_batches(3)
    last_batch = network.get_settled_batch()
    network.wait_for_batches(2)
    network.kill_nodes()

    for replica_id in empty_ids:
        shutil.rmtree(network.get_data_directory(f"replicas/{replica_id}"))
    for replica_id in empty_ids + intact_ids:
        node = f"replicas/{replica_id}"
        network.set_option(node, "lost_replicas", lost_replicas)
        options = ["--config", network.get_config_path(node), "--allow-lost-majority"]
        network.run_command("restore", *options)
        network.start_nodes(node)
        if replica_id == empty_ids[-1]:
            network.wait_for_log(node, f"replicas {intact_ids} do not answer")
    network.wait_for_replicas(len(empty_ids + intact_ids))
    assert network.get_settled_batch() >= last_batch


def test_empty_replicas_start_no_new_network_without_the_added_ones(network):
    add_replica(network, 4, "add-replica")
    network.wait_for_replicas(4)
    network.kill_nodes()
    for node in network.replicas:
        shutil.rmtree(network.get_data_directory(node))
        network.get_config_path(node).with_name("data.served").unlink()
    network.start_nodes(*network.replicas)
    network.wait_for_log("replicas/1", "replicas [4] do not answer")
    assert not network.list_statuses()
