"""A gateway after a restore on other machines, while the ledger has the old machines' addresses."""

import json

from local_network import check_equal

GATEWAY = "gateways/1"


def add_gateway(network):
    key = network.run_command("keygen", f"network/{GATEWAY}")["public_key"]
    host, port = network.read_address("replicas/1").split(":")
    address = f"{host}:{int(port) + 10}"
    network.get_config_path(GATEWAY).write_text(
        f"network_file = '../../network.toml'\nkey_file = 'key.pem'\nlisten_address = '{address}'\n"
    )
    options = ["--id=1", f"--public-key={key}", f"--address={address}"]
    network.run_command("operator", "add-gateway", *options)


def wait_for_gateway(network):
    def check_gateway():
        gateways = json.loads(network.run_process("status", "--json").stdout)["gateways"]
        states = [it["status"] and it["status"]["is_serving"] for it in gateways]
        check_equal("whether the gateway serves", states, [True])

    network.wait_for_check(check_gateway)


def test_gateway_reaches_the_replicas_at_the_addresses_of_its_file(network):
    for replica_id, replica in enumerate(network.replicas, start=1):
        network.register_address(replica_id, replica)
    add_gateway(network)
    network.run_command("backup", "backup")
    network.kill_nodes()
    restored = network.restore_on_other_ports("backup")
    network.start_nodes(*restored, GATEWAY)
    network.wait_for_replicas(3)
    network.wait_for_log(GATEWAY, "is_serving=true")
    wait_for_gateway(network)

    # While no replica serves, the gateway tries the ledger's addresses too.
    log_offset = len(network.read_log(GATEWAY))
    network.crash_nodes(*restored)
    old_address = network.read_address("replicas/1")
    network.wait_for_log(GATEWAY, old_address, log_offset)
    network.start_nodes(*restored)
    network.wait_for_replicas(3)
    wait_for_gateway(network)
