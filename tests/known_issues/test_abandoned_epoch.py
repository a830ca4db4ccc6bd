"""A replica that missed a restore, and returns with the later epoch of an earlier restore."""

import json
import shutil
from pathlib import Path

import pytest
from known_issue import check_promise, mark_known_issue
from local_network import CheckError

LIBFAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def restore_replicas(network, replicas):
    network.kill_nodes()
    for replica in replicas:
        shutil.rmtree(network.get_data_directory(replica))
        config_path = network.get_config_path(replica)
        network.run_command("restore", "backup", "--config", config_path, "--allow-lost-majority")
    network.start_nodes(*replicas)
    network.wait_for_replicas(len(replicas))


def list_references(network):
    result = network.run_process("movements", "--json")
    pages = map(json.loads, result.stdout.splitlines())
    return [movement["reference"] for page in pages for movement in page["movements"]]


@pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
@mark_known_issue("F115")
def test_abandoned_epoch_does_not_replace_the_restored_history_after_a_lost_disk(
    network, monkeypatch
):
    network.run_command("backup", "backup")
    with monkeypatch.context() as context:
        context.setenv("LD_PRELOAD", str(LIBFAKETIME))
        context.setenv("FAKETIME", "+3600")
        context.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        restore_replicas(network, network.replicas)
        network.run_command("deposit", network.buyer, "EUR", 1, "--reference=ABANDONED")

    restored_replicas = network.replicas[:2]
    for replica in restored_replicas:
        network.set_option(replica, "lost_replicas", "[3]")
    restore_replicas(network, restored_replicas)
    network.run_command("deposit", network.buyer, "EUR", 2, "--reference=CONFIRMED")
    network.kill_nodes()
    for replica in restored_replicas:
        network.set_option(replica, "lost_replicas", "[]")
    shutil.rmtree(network.get_data_directory("replicas/2"))
    network.start_nodes(*network.replicas)

    def check_decided():
        log = network.get_config_path("replicas/1").with_name("node.log").read_text()
        if "missed a restore" not in log and not network.list_statuses():
            raise CheckError("no replica serves, and replica 1 does not report a missed restore")

    network.wait_for_check(check_decided)
    references = list_references(network)
    check_promise("ABANDONED" not in references, f"the ledger has the references {references}")
