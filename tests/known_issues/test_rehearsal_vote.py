"""A replica moves to the machine on which a restore was rehearsed with one replica."""

import re
import shutil
import time

from known_issue import check_promise, mark_known_issue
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
    time.sleep(2)
    network.crash_nodes(COPY)
    target.write_text(config)


@mark_known_issue("F189", is_race=True)
def test_vote_of_a_rehearsal_does_not_begin_an_epoch_in_the_running_network(network):
    rehearse_restore(network)
    network.stop_node("replicas/3")
    path = network.get_config_path(COPY)
    address = re.search('listen_address = "(.*)"', path.read_text())[1]
    key = network.run_command("key", "show", path.with_name("key.pem"))["public_key"]
    options = ["--id=3", f"--public-key={key}", f"--address={address}"]
    network.wait_for_check(lambda: network.run_command("operator", "add-replica", *options))
    network.run_command("operator", "export-network", "network/network.toml")
    shutil.copy(network.directory / "network/network.toml", path.parent)
    network.start_nodes(COPY)
    time.sleep(5)
    output = network.read_output("status")
    check_promise("history epoch  0," in output, output)
