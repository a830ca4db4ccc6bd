"""The operator corrects an address after a restore on other machines, as docs/backup.md asks."""


def test_address_is_corrected_after_a_restore_on_two_machines(network):
    # This puts an address into the snapshot, as any added or moved replica has one.
    network.register_address(3, "replicas/3")
    network.run_command("backup", "backup")
    network.kill_nodes()
    restored = network.restore_on_other_ports("backup")
    for node in (restored[0], restored[2]):
        network.set_option(node, "lost_replicas", "[2]")
    network.start_nodes(restored[0], restored[2])
    network.wait_for_replicas(2)
    key_path = network.get_config_path(restored[2]).with_name("key.pem")
    key = network.run_command("key", "show", key_path)["public_key"]
    options = ["--id=3", f"--public-key={key}", f"--address={network.read_address(restored[2])}"]
    network.run_command("operator", "add-replica", *options)
    network.wait_for_replicas(2)
