"""The replicas go back to the previous release after `activate-rules`, before those rules are active."""

from local_network import check_equal


def wait_for_owner_version(network, version):
    """Release 0.5.0 starts only if the file `owner` has format version 1."""

    def check_versions():
        paths = [network.get_data_directory(replica) / "owner" for replica in network.replicas]
        versions = [int.from_bytes(path.read_bytes()[8:12], "little") for path in paths]
        check_equal("the format versions of `owner`", versions, [version] * len(paths))

    network.wait_for_check(check_versions)


def wait_for_status_text(network, text):
    network.wait_for_check(
        lambda: check_equal(
            f"whether status has {text!r}", text in network.read_output("status"), True
        )
    )


def test_replicas_can_go_back_only_after_a_pending_activation_is_cancelled(rules_4_network):
    network = rules_4_network
    wait_for_owner_version(network, 1)
    activation = ["operator", "activate-rules", "--first-batch=9000"]
    network.wait_for_check(lambda: network.run_command(*activation, 5))
    wait_for_owner_version(network, 2)
    wait_for_status_text(network, "rules 5 from batch 9000")
    network.crash_nodes("replicas/1")
    network.start_nodes("replicas/1")
    network.wait_for_replicas(3)

    # The replica now reports its rules as release 0.5.0 does, which can still start on an empty disk.
    network.get_config_path("replicas/2").with_name("faults.toml").write_text("rules_version = 4")
    wait_for_status_text(network, "each replica that lacks them stops: 2.")

    assert network.run_command(*activation, 4)["is_active"]
    wait_for_owner_version(network, 1)
    network.wait_for_batches(2)
    network.wait_for_followers()
    assert "9000" not in "".join(it["message"] for it in network.run_command("status")["problems"])
    assert network.run_command("status")["pending_rules"] is None


def test_replicas_that_went_back_settle_the_first_batch_of_a_cancelled_activation(rules_4_network):
    network = rules_4_network
    network.run_command("operator", "pause")
    first_batch = network.get_settled_batch() + 8
    activation = ["operator", "activate-rules", "--first-batch", first_batch]
    network.wait_for_check(lambda: network.run_command(*activation, 5))
    wait_for_owner_version(network, 2)
    network.run_command(*activation, 4)
    wait_for_owner_version(network, 1)
    for replica in network.replicas:
        network.get_config_path(replica).with_name("faults.toml").write_text("rules_version = 4")
    network.run_command("operator", "resume")

    network.wait_for_batches(11)
    network.wait_for_replicas(3)
    batch = network.run_command("batch", first_batch)
    assert batch["certificate"]["result"]["rules_version"] == 4
