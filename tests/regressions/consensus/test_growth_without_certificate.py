"""The first replica of a grown network, on an image from before the growth, beside running peers."""

import shutil
from pathlib import Path

import pytest
from local_network import check_equal
from running_network import KAIRN, Network, choose_first_port

FIRST_REPLICA, IMAGE, PEERS = "replicas/1", "replicas/image", ("replicas/2", "replicas/3")


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path, KAIRN)
    network.first_port = choose_first_port()
    options = ["--replicas=1", "--members=2", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={network.first_port}")
    network.set_option(FIRST_REPLICA, "snapshot_interval_batches", "1000")
    network.provision_ledger()
    source, target = (network.get_config_path(node).parent for node in (FIRST_REPLICA, IMAGE))
    shutil.copytree(source, target)
    try:
        network.start_nodes(FIRST_REPLICA)
        network.wait_for_replicas(1)
        yield network
    finally:
        network.kill_nodes()


def add_replica(network, replica_id):
    node, address = f"replicas/{replica_id}", f"127.0.0.1:{network.first_port + 20 + replica_id}"
    path = network.get_config_path(node)
    network.run_command("keygen", path.parent)
    key = network.run_command("key", "show", path.with_name("key.pem"))["public_key"]
    path.write_text(network.get_config_path(FIRST_REPLICA).read_text().partition("[console]")[0])
    network.set_option(node, "id", replica_id)
    network.set_option(node, "listen_address", f'"{address}"')
    options = [f"--id={replica_id}", f"--public-key={key}", f"--address={address}"]
    network.run_command("operator", "add-replica", *options, "--force")
    network.run_command("operator", "export-network", "network/network.toml")
    for index in range(1, replica_id + 1):
        target = network.get_config_path(f"replicas/{index}").parent
        shutil.copy(network.directory / "network/network.toml", target)
    network.start_nodes(node)

    def check_voters():
        counts = [len(status["voters"]) for status in network.list_statuses()]
        check_equal("the voter count of each replica", counts, [replica_id] * replica_id)

    network.wait_for_check(check_voters)


@pytest.mark.parametrize("trigger", ["pause", "restart"])
def test_old_image_stops_when_its_peers_reach_it(network, trigger):
    is_paused = trigger == "pause"
    if is_paused:
        network.run_command("operator", "pause")
    add_replica(network, 2)
    add_replica(network, 3)
    if not is_paused:
        network.wait_for_batches(4)
    # The peers fetch the first replica's statement in the background.
    paths = [network.get_data_directory(peer) / "growth" for peer in PEERS]
    network.wait_for_check(lambda: check_equal("stored", all(map(Path.exists, paths)), True))
    network.crash_nodes(FIRST_REPLICA)
    if trigger == "restart":
        network.crash_nodes(*PEERS)
        network.start_nodes(*PEERS)

    network.start_nodes(IMAGE)
    network.wait_for_failure(IMAGE, "out of date")
