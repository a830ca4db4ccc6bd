"""A replica moves to the machine on which a restore was rehearsed with one replica."""

import re
import shutil

from running_network import shift_ports

COPY = "replicas/3-copy"


def rehearse_restore(network):
    """Restore one isolated copy. It stores a vote in a new epoch, and elects no leader."""
    network.run_command("backup", "backup")
    source, target = network.get_config_path("replicas/3"), network.get_config_path(COPY)
    ignored = shutil.ignore_patterns("data*", "node.log")
    shutil.copytree(source.parent, target.parent, ignore=ignored)
    for path in (target, target.with_name("network.toml")):
        path.write_text(shift_ports(path.read_text()))
    config = target.read_text()
    target.write_text("lost_replicas = [1, 2]\n" + re.sub("(?m)^lost_replicas.*", "", config))
    network.run_command("restore", "backup", "--config", target, "--allow-lost-majority")
    network.start_nodes(COPY)
    network.wait_for_log(COPY, "consensus status changed")
    network.crash_nodes(COPY)
    target.write_text(config)


def test_vote_of_a_rehearsal_does_not_begin_an_epoch_in_the_running_network(network):
    rehearse_restore(network)
    network.stop_node("replicas/3")
    network.register_address(3, COPY)
    network.run_command("operator", "export-network", "network/network.toml")
    shutil.copy(network.directory / "network/network.toml", network.get_config_path(COPY).parent)
    network.start_nodes(COPY)
    network.wait_for_failure(COPY, "from a restore that the serving replicas lack")
    shutil.rmtree(network.get_data_directory(COPY))
    network.start_nodes(COPY)
    network.wait_for_replicas(3)
    assert "history epoch  0," in network.read_output("status")
    network.wait_for_batches(1)
