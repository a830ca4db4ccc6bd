"""The backup that follows a replacement is restored after one more replica has lost its key."""

import shutil

import pytest
from local_network import check_equal
from replica_replacement import (
    install_network_file,
    prepare_replacement,
    replace_without_changing_voters,
)

RECOVERY_TIMEOUT_SECONDS = 30


def replace_third_replica(network, *flags):
    network.run_command("operator", "replace-replica", 3, *prepare_replacement(network), *flags)
    network.crash_nodes("replicas/3")
    install_network_file(network)


def start_new_replica(network):
    network.start_nodes("replicas/4")
    network.wait_for_replicas(3)


def check_restore_without_the_first_replica(network):
    network.kill_nodes()
    for replica in ("replicas/2", "replicas/4"):
        network.set_option(replica, "lost_replicas", "[1, 3]")
        shutil.rmtree(network.get_data_directory(replica), ignore_errors=True)
        options = ["--config", network.get_config_path(replica), "--allow-lost-majority"]
        network.run_command("restore", "backup", *options)
        network.start_nodes(replica)
    network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)
    network.run_command("operator", "resume")
    network.wait_for_batches(2)


def test_backup_after_a_replacement_settles_with_a_majority_of_the_keys(network):
    network.run_command("operator", "parameters", "--batch-interval-ms=5000")
    network.wait_for_batches(1)
    replace_third_replica(network)
    start_new_replica(network)
    network.run_command("backup", "backup")
    check_restore_without_the_first_replica(network)


def test_backup_from_before_the_new_replica_votes_settles_with_a_majority_of_the_keys(network):
    replace_third_replica(network)
    network.run_command("backup", "backup")
    check_restore_without_the_first_replica(network)
    network.run_command("audit", "--as", "auditor")


def test_backup_in_which_the_replaced_replica_still_votes_settles(network):
    replace_without_changing_voters(network)
    network.run_command("backup", "backup")
    check_restore_without_the_first_replica(network)


@pytest.mark.parametrize("survivor_ids", [(2, 4), (4, 2)])
def test_surviving_disk_on_which_the_replaced_replica_still_votes_settles(network, survivor_ids):
    replace_without_changing_voters(network)
    network.run_command("deposit", network.buyer, "EUR", 1, "--reference=LAST-DEPOSIT")
    network.kill_nodes()
    for replica_id in survivor_ids:
        replica = f"replicas/{replica_id}"
        network.set_option(replica, "lost_replicas", "[1, 3]")
        options = ["--config", network.get_config_path(replica), "--allow-lost-majority"]
        network.run_command("restore", *options)
        network.start_nodes(replica)
    network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)
    network.run_command("operator", "resume")
    network.wait_for_batches(2)
    assert "LAST-DEPOSIT" in network.run_process("movements", "--json").stdout
    network.run_command("audit", "--as", "auditor")


@pytest.mark.parametrize("backup_arguments", [["backup"], []])
def test_intact_voter_and_a_learner_settle_and_lose_nothing(network, backup_arguments):
    replace_third_replica(network)
    network.run_command("backup", "backup")
    network.run_command("deposit", network.buyer, "EUR", 1, "--reference=AFTER-THE-BACKUP")
    network.wait_for_batches(2)
    network.kill_nodes()
    for replica, arguments in (("replicas/2", []), ("replicas/4", backup_arguments)):
        network.set_option(replica, "lost_replicas", "[1, 3]")
        options = ["--config", network.get_config_path(replica), "--allow-lost-majority"]
        network.run_command("restore", *arguments, *options)
        network.start_nodes(replica)
    network.wait_for_replicas(2, RECOVERY_TIMEOUT_SECONDS)
    network.run_command("operator", "resume")
    network.wait_for_batches(2)
    assert "AFTER-THE-BACKUP" in network.run_process("movements", "--json").stdout
    network.run_command("audit", "--as", "auditor")


def test_backup_warns_if_its_signers_have_no_majority(network):
    network.run_command("operator", "pause")
    replace_third_replica(network, "--force")
    start_new_replica(network)
    network.wait_for_check(
        lambda: check_equal(
            "voters", [it["voters"] for it in network.list_statuses()], [[1, 2, 4]] * 3
        )
    )
    network.crash_nodes("replicas/1")
    network.wait_for_check(
        lambda: check_equal(
            "outage", "only 1 of them can sign" in network.read_output("status"), True
        )
    )
    result = network.run_process("backup", "backup")
    assert result.returncode == 0, result.stderr
    assert "needs the keys of a majority of the former replicas" in result.stderr
    assert "of the former replicas" in network.run_command("backup", "backup")["warning"]
