"""The surviving disk has a lagging membership, and a damaged log record that its snapshot covers."""

from replica_replacement import replace_without_changing_voters

SURVIVORS = ("replicas/2", "replicas/4")
# This byte is in one of the first records.
DAMAGED_OFFSET = 200


def start_with_permissions(network):
    network.kill_nodes()
    for node in SURVIVORS:
        network.set_option(node, "lost_replicas", "[1, 3]")
        config_path = network.get_config_path(node)
        network.run_command("restore", "--config", config_path, "--allow-lost-majority")
    network.start_nodes(*SURVIVORS)


def test_survivor_with_a_damaged_log_prefix_serves(network):
    network.wait_for_snapshots()
    replace_without_changing_voters(network)
    network.kill_nodes()
    segment = min(network.get_data_directory("replicas/2").glob("consensus/log-*/*.segment"))
    contents = bytearray(segment.read_bytes())
    contents[DAMAGED_OFFSET] ^= 0xFF
    segment.write_bytes(contents)
    start_with_permissions(network)
    network.wait_for_replicas(2)
