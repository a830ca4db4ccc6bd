"""An issuer reads its movements with the network file from before a replacement."""

import shutil

from local_network import check_equal
from replica_replacement import install_network_file, prepare_replacement


def test_movements_use_the_current_replicas(network):
    shutil.copy(network.directory / "network/network.toml", network.directory / "old.toml")
    network.run_command("operator", "replace-replica", "3", *prepare_replacement(network))
    network.crash_nodes("replicas/3")
    install_network_file(network)
    network.start_nodes("replicas/4")
    network.wait_for_replicas(3)

    def check_voters():
        voters = [status["voters"] for status in network.list_statuses()]
        check_equal("voters", voters, [[1, 2, 4]] * 3)

    network.wait_for_check(check_voters)
    network.wait_for_batches(3)
    network.stop_node("replicas/2")
    network.wait_for_batches(2)

    options = ["--network=old.toml", "--key=network/central-bank/key.pem"]
    network.run_command("supply", *options)
    result = network.run_process("movements", *options)
    assert result.returncode == 0, result.stderr
