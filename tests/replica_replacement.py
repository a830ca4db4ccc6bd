"""Replaces replica 3 with replica 4."""

import re
import shutil
import subprocess
import tomllib

from local_network import check_equal


def prepare_replacement(network):
    """Configure replica 4, and return the options that add it."""
    key = network.run_command("keygen", "network/replicas/4")["public_key"]
    text = network.get_config_path("replicas/3").read_text().replace("id = 3", "id = 4")
    text = re.sub(r'(?m)(?<=:)\d+(?="$)', lambda it: str(int(it[0]) + 15), text)
    network.get_config_path("replicas/4").write_text(text)
    address = re.search('listen_address = "(.*)"', text)[1]
    return ["--id=4", f"--public-key={key}", f"--address={address}"]


def install_network_file(network):
    network.run_command("operator", "export-network", "network/network.toml")
    for replica in ("replicas/2", "replicas/4"):
        target = network.get_config_path(replica).parent
        shutil.copy(network.directory / "network/network.toml", target)


def replace_without_changing_voters(network):
    """Leave the ledger with the replicas 1, 2 and 4, and Raft with the voters 1, 2 and 3."""
    # The pause lets the signers change in one step.
    network.run_command("operator", "pause")
    network.crash_nodes("replicas/1")
    network.wait_for_replicas(2)
    network.run_command("operator", "add-replica", *prepare_replacement(network), "--force")
    # Without replicas 1 and 4, the leader cannot drop the voter 3, and the command waits for that.
    arguments = ["operator", "remove-replica", "3", "--force", "--allow-history-loss"]
    removal = subprocess.Popen([network.executable, *arguments], cwd=network.directory)

    def check_removal():
        network.run_command("operator", "export-network", "network/network.toml")
        replicas = tomllib.loads((network.directory / "network/network.toml").read_text())[
            "replicas"
        ]
        check_equal("replicas", [replica["id"] for replica in replicas], [1, 2, 4])

    try:
        network.wait_for_check(check_removal)
    finally:
        removal.kill()
        removal.wait()
    network.run_command("operator", "resume")
    # Every batch of the former signers has then settled.
    warning = "cannot gather a certificate"
    network.wait_for_log("replicas/2", warning)
    # The warning starts a transfer of the leadership, which the removed replica returns.
    offset = network.read_log("replicas/2").index(warning)
    network.wait_for_log("replicas/2", "leading term=", offset)
    install_network_file(network)
