"""A backup is restored on other machines, and the ledger has the old machines' addresses."""

import re
import shutil
import signal
import time

import pytest
from local_network import check_equal
from running_network import KAIRN, Network, shift_ports


def register_addresses(network):
    """Send the address in each replica's own file to the ledger."""
    for replica_id, replica in enumerate(network.replicas, start=1):
        path = network.get_config_path(replica)
        address = re.search('listen_address = "(.*)"', path.read_text())[1]
        key = network.run_command("key", "show", path.with_name("key.pem"))["public_key"]
        options = [f"--id={replica_id}", f"--public-key={key}", f"--address={address}"]
        network.run_command("operator", "add-replica", *options, "--force")


def list_ledger_addresses(network):
    report = network.run_command("operator", "export-network", "exported.toml")
    return [replica["address"] for replica in report["replicas"]]


@pytest.fixture
def restored_copy(network, tmp_path_factory):
    register_addresses(network)
    network.run_command("backup", "backup")
    copy = Network(tmp_path_factory.mktemp("copy"), KAIRN)
    ignore = shutil.ignore_patterns("data", "*.log")
    shutil.copytree(network.directory / "network", copy.directory / "network", ignore=ignore)
    for path in (copy.directory / "network").rglob("*.toml"):
        if path.name in ("network.toml", "replica.toml"):
            path.write_text(shift_ports(path.read_text()))
    for replica in copy.replicas:
        options = ["--config", copy.get_config_path(replica), "--allow-lost-majority"]
        copy.run_command("restore", network.directory / "backup", *options)
    network.crash_nodes(*network.replicas)
    try:
        copy.start_nodes(*copy.replicas)
        # The leader may reach the third replica only once its address is corrected.
        copy.wait_for_check(lambda: check_equal("majority", len(copy.list_statuses()) >= 2, True))
        yield copy
    finally:
        copy.kill_nodes()


def test_operator_corrects_the_addresses_after_a_restore_on_other_machines(restored_copy):
    old_addresses = list_ledger_addresses(restored_copy)
    restored_copy.run_command("backup", "backup")
    register_addresses(restored_copy)
    assert set(list_ledger_addresses(restored_copy)).isdisjoint(old_addresses)
    restored_copy.wait_for_replicas(len(restored_copy.replicas))


def test_client_of_a_restored_copy_does_not_use_the_running_network(network, restored_copy):
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(len(network.replicas))
    addresses = list_ledger_addresses(network)
    assert list_ledger_addresses(restored_copy) == addresses
    register_addresses(restored_copy)
    assert list_ledger_addresses(network) == addresses
    assert set(list_ledger_addresses(restored_copy)).isdisjoint(addresses)


def test_projection_is_current_while_a_follower_is_silent(network):
    register_addresses(network)
    network.crash_nodes(network.buyer_node)
    path = network.get_config_path(network.buyer_node).with_name("network.toml")
    path.write_text(path.read_text().replace("127.0.0.1", "localhost"))
    network.start_nodes(network.buyer_node)
    network.wait_for_member(network.buyer)
    network.run_command("operator", "pause")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(network.create_trade("T1"))
        network.run_command("operator", "suspend", network.seller)
        assert buyer.get_projection().withheld_count == 1
        leader = network.wait_for_leader()
        network._processes[f"replicas/{leader % 3 + 1}"].send_signal(signal.SIGSTOP)
        time.sleep(4)
        network.run_command("operator", "reinstate", network.seller, "--force")
        cash_nets = [buyer.get_projection().assets[0].net for _ in range(3)]
    assert cash_nets == [-100] * 3, f"the projected cash nets are {cash_nets}, not -100"
