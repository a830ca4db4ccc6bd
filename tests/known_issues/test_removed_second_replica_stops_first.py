"""A network of one replica adds a second during a pause, and removes it again."""

import json
import re
import shutil
import time

import pytest
from known_issue import check_promise, mark_known_issue
from local_network import CheckError, check_equal
from running_network import KAIRN, Network, choose_first_port, shift_ports


@pytest.fixture
def single_replica_network(tmp_path):
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=1", "--members=2", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    network.provision_ledger()
    try:
        network.start_nodes("replicas/1")
        network.wait_for_replicas(1)
        yield network
    finally:
        network.kill_nodes()


@mark_known_issue("F321", is_race=True)
def test_first_replica_serves_after_the_removal_of_a_running_second(single_replica_network):
    network = single_replica_network
    network.run_command("operator", "pause")
    key = network.run_command("keygen", "network/replicas/2")["public_key"]
    text = re.sub("(?m)^id = 1", "id = 2", network.get_config_path("replicas/1").read_text())
    network.get_config_path("replicas/2").write_text(shift_ports(text))
    address = network.read_address("replicas/2")
    options = ["--id=2", f"--public-key={key}", f"--address={address}", "--force"]
    network.run_command("operator", "add-replica", *options)
    network.run_command("operator", "export-network", "network/replicas/2/network.toml")
    network.start_nodes("replicas/2")
    network.wait_for_replicas(2)
    network.wait_for_log("replicas/1", "membership change ended")
    # Replica 2 requests the growth statement in the background.
    growth_path = network.get_data_directory("replicas/2") / "growth"
    network.wait_for_check(lambda: check_equal("stored", growth_path.exists(), True))
    # Replica 1 can exit before the command has its answer.
    network.run_process("operator", "remove-replica", 2, "--force")
    network.run_process("operator", "export-network", "network/network.toml")
    shutil.copy(
        network.directory / "network/network.toml", network.directory / "network/replicas/1"
    )

    # The first start is that of the fixture. The second follows the advice of the error message.
    errors = []
    for is_restart in (False, True):
        if is_restart:
            network.crash_nodes("replicas/1")
            network.start_nodes("replicas/1")
        time.sleep(3)
        if network._processes["replicas/1"].poll() is not None:
            errors.append(network.read_log("replicas/1").splitlines()[-1])
    check_promise(not errors, f"replica 1 exited {len(errors)} times: {errors}")
    try:
        network.wait_for_replicas(1)
    except CheckError as error:
        # On a loaded machine, the exit can take longer than the sleep above.
        check_promise(network._processes["replicas/1"].poll() is None, str(error))
        raise
    # During the pause, the command exits with 1.
    status = json.loads(network.run_process("status", "--json").stdout)
    assert len(status["replicas"]) == 1
