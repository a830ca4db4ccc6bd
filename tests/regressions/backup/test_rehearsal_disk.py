"""A replica moves to the machine of an earlier restore rehearsal, whose `data` is still there."""

import json
import re
import shutil

from local_network import CheckError
from running_network import shift_ports


def rehearse_restore(network):
    """Run restored copies that list only their own addresses, and return the copy of replica 3."""
    network.run_command("backup", "backup")
    copies = [replica + "-copy" for replica in network.replicas]
    for replica, copy in zip(network.replicas, copies, strict=True):
        source, target = network.get_config_path(replica), network.get_config_path(copy)
        ignored = shutil.ignore_patterns("data*", "node.log")
        shutil.copytree(source.parent, target.parent, ignore=ignored)
        for path in (target, target.with_name("network.toml")):
            path.write_text(shift_ports(path.read_text()))
        network.run_command("restore", "backup", "--config", target, "--allow-lost-majority")
    network.start_nodes(*copies)
    options = [f"--network={target.parent}", "--key=network/operator/key.pem"]
    network.wait_for_check(lambda: network.run_command("operator", "pause", *options))
    network.crash_nodes(*copies)
    return copies[2]


def list_references(network):
    pages = map(json.loads, network.run_process("movements", "--json").stdout.splitlines())
    return [movement["reference"] for page in pages for movement in page["movements"]]


def test_disk_of_a_rehearsal_does_not_replace_the_history_of_an_intact_majority(network):
    # As with the default interval of ten minutes, no snapshot follows the backup.
    network.crash_nodes(*network.replicas)
    for replica in network.replicas:
        network.set_option(replica, "snapshot_interval_batches", "1000")
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(3)
    copy = rehearse_restore(network)
    # Any later restart, such as an upgrade, gives generations above those of the copies.
    for replica in network.replicas[:2]:
        network.stop_node(replica)
        network.start_nodes(replica)
        network.wait_for_replicas(3)
    network.run_command("deposit", network.buyer, "EUR", 1, "--reference=CONFIRMED")
    network.wait_for_batches(2)

    network.crash_nodes("replicas/3")
    path = network.get_config_path(copy)
    address = re.search('listen_address = "(.*)"', path.read_text())[1]
    key = network.run_command("key", "show", path.with_name("key.pem"))["public_key"]
    options = ["--id=3", f"--public-key={key}", f"--address={address}"]
    network.run_command("operator", "add-replica", *options)
    network.run_command("operator", "export-network", "network/network.toml")
    for replica in (*network.replicas, copy):
        target = network.get_config_path(replica).parent
        shutil.copy(network.directory / "network/network.toml", target)
    # A leader's floors race with the polls. Without a leader, the polls always win.
    network.kill_nodes()
    network.start_nodes(*network.replicas[:2], copy)

    def check_refusal():
        log = network.get_config_path("replicas/1").with_name("node.log").read_text()
        if "the log of replica 3 is from a restore that other voters lack" not in log:
            raise CheckError("replica 1 does not report the directory of the rehearsal")

    network.wait_for_check(check_refusal)
    network.crash_nodes(copy)
    shutil.rmtree(network.get_data_directory(copy))
    network.start_nodes(copy)
    network.wait_for_replicas(3)
    assert "history epoch  0," in network.read_output("status")
    assert "CONFIRMED" in list_references(network)
