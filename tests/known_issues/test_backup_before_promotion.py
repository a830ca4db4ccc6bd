"""The backup that follows `replace-replica` precedes the first start of the new replica."""

import re
import shutil

from known_issue import check_promise, mark_known_issue
from local_network import CheckError, check_equal


def replace_third_replica(network):
    key = network.run_command("keygen", "network/replicas/4")["public_key"]
    text = network.get_config_path("replicas/3").read_text().replace("id = 3", "id = 4")
    text = re.sub(r'(?m)(?<=:)\d+(?="$)', lambda it: str(int(it[0]) + 15), text)
    network.get_config_path("replicas/4").write_text(text)
    address = re.search('listen_address = "(.*)"', text)[1]
    options = ["--id=4", f"--public-key={key}", f"--address={address}"]
    network.run_command("operator", "replace-replica", 3, *options)
    network.run_command("operator", "export-network", "network/network.toml")
    for replica in ("replicas/2", "replicas/4"):
        target = network.get_config_path(replica).parent
        shutil.copy(network.directory / "network/network.toml", target)


@mark_known_issue("F196")
def test_backup_is_restored_with_a_majority_of_the_keys(network):
    network.crash_nodes("replicas/3")
    replace_third_replica(network)
    network.run_command("backup", "backup")

    network.kill_nodes()
    for replica in ("replicas/2", "replicas/4"):
        network.set_option(replica, "lost_replicas", "[1, 3]")
        shutil.rmtree(network.get_data_directory(replica), ignore_errors=True)
        options = ["--config", network.get_config_path(replica), "--allow-lost-majority"]
        network.run_command("restore", "backup", *options)
        network.start_nodes(replica)
    try:
        network.wait_for_check(
            lambda: check_equal("serving replicas", len(network.list_statuses()), 2), 15
        )
    except CheckError:
        check_promise(False, network.read_output("status"))
    network.run_command("operator", "resume")
    network.wait_for_batches(2)
