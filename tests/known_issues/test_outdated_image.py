"""The first replica of a grown network, on an image from before the growth."""

import random
import shutil
import signal
import socket
import subprocess
from contextlib import suppress

import pytest
from conftest import KAIRN, Network
from known_issue import check_promise, mark_known_issue
from local_network import check_equal

FIRST_REPLICA = "replicas/1"
STOP_TIMEOUT_SECONDS = 15


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=1", "--members=2", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={random.randrange(10_000, 30_000)}")
    network.provision_ledger()
    try:
        network.start_nodes(FIRST_REPLICA)
        network.wait_for_replicas(1)
        yield network
    finally:
        network.kill_nodes()


def add_replica(network, replica_id):
    node, address = f"replicas/{replica_id}", find_free_address()
    config_path = network.get_config_path(node)
    network.run_command("keygen", config_path.parent)
    key = network.run_command("key", "show", config_path.with_name("key.pem"))["public_key"]
    config = network.get_config_path(FIRST_REPLICA).read_text()
    config_path.write_text(config.partition("[console]")[0])
    network.set_option(node, "id", replica_id)
    network.set_option(node, "listen_address", f'"{address}"')
    options = [f"--id={replica_id}", f"--public-key={key}", f"--address={address}"]
    network.run_command("operator", "add-replica", *options, "--force")
    network.run_command("operator", "export-network", "network/network.toml")
    shutil.copy(network.directory / "network/network.toml", config_path.parent)


def wait_for_voters(network, expected_ids):
    def check_voters():
        voters = [status["voters"] for status in network.list_statuses()]
        check_equal("the voters of each replica", voters, [expected_ids] * len(expected_ids))

    network.wait_for_check(check_voters)


def send_signal(network, nodes, signal_number):
    for node in nodes:
        network._processes[node].send_signal(signal_number)


@mark_known_issue("F114")
def test_old_image_stops_although_it_knows_a_removed_replica(network, tmp_path):
    directory, image_directory = network.get_config_path(FIRST_REPLICA).parent, tmp_path / "image"
    # Replica 2 never runs, as after a mistyped key. No snapshot covers its addition.
    add_replica(network, 2)
    send_signal(network, [FIRST_REPLICA], signal.SIGSTOP)
    shutil.copytree(directory, image_directory)
    send_signal(network, [FIRST_REPLICA], signal.SIGCONT)
    network.run_command("operator", "remove-replica", 2)
    peers = ["replicas/3", "replicas/4"]
    for replica_id, voter_ids in ((3, [1, 3]), (4, [1, 3, 4])):
        add_replica(network, replica_id)
        network.start_nodes(f"replicas/{replica_id}")
        wait_for_voters(network, voter_ids)
        network.wait_for_batches(4)

    network.crash_nodes(FIRST_REPLICA)
    shutil.rmtree(directory)
    image_directory.rename(directory)
    send_signal(network, peers, signal.SIGSTOP)
    network.start_nodes(FIRST_REPLICA)
    options = [f"--network={directory}", f"--key={tmp_path / 'network/operator/key.pem'}"]
    # An image that no peer reaches serves alone, and must stop at their first contact.
    network.wait_for_check(lambda: network.run_command("operator", "pause", *options))
    send_signal(network, peers, signal.SIGCONT)
    with suppress(subprocess.TimeoutExpired):
        network._processes[FIRST_REPLICA].wait(STOP_TIMEOUT_SECONDS)
    result = network.run_process("operator", "resume", *options, "--timeout-ms=2000")
    check_promise(
        result.returncode != 0,
        f"replica 1 confirms commands alone {STOP_TIMEOUT_SECONDS} s after its peers' return",
    )
