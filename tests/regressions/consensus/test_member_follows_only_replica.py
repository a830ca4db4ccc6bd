"""The only replica moves to an address that the operator has announced."""

import re

from local_network import check_equal
from running_network import KAIRN, Network, choose_first_port


def test_running_member_follows_the_only_replica(tmp_path):
    network, replica = Network(tmp_path, KAIRN), "replicas/1"
    port = choose_first_port()
    options = ["--replicas=1", "--members=2", "--batch-interval-ms=500", f"--first-port={port}"]
    network.run_command("init", *options)
    network.provision_ledger()
    path, new_address = network.get_config_path(replica), f"127.0.0.1:{port + 21}"
    old_address = re.search('listen_address = "(.*)"', path.read_text())[1]
    try:
        network.start_nodes(replica, network.buyer_node)
        network.wait_for_member(network.buyer)
        key = network.run_command("key", "show", path.with_name("key.pem"))["public_key"]
        options = ["--id=1", f"--public-key={key}", f"--address={new_address}"]
        network.run_command("operator", "add-replica", *options)
        # The member node reads the directory for this, as it does every 29 s.
        network.run_process("funding", "--as", network.buyer)
        network.crash_nodes(replica)
        for file in (path, path.with_name("network.toml"), tmp_path / "network/network.toml"):
            file.write_text(file.read_text().replace(old_address, new_address))
        network.start_nodes(replica)
        network.wait_for_replicas(1)
        trade = network.create_trade("T1")
        network.wait_for_check(
            lambda: check_equal("queued", network.queue_trade(trade) == "queued", False)
        )
    finally:
        network.kill_nodes()
