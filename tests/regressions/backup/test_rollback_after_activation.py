"""The replicas go back to the previous release after `activate-rules`, before those rules are active."""

from local_network import check_equal


def wait_for_status_text(network, text):
    network.wait_for_check(
        lambda: check_equal(
            f"whether status has {text!r}", text in network.read_output("status"), True
        )
    )


def test_status_shows_a_pending_activation_until_it_is_cancelled(rules_4_network):
    network = rules_4_network
    activation = ["operator", "activate-rules", "--first-batch=9000"]
    network.wait_for_check(lambda: network.run_command(*activation, 5))
    wait_for_status_text(network, "rules 5 from batch 9000")
    network.crash_nodes("replicas/1")
    network.start_nodes("replicas/1")
    network.wait_for_replicas(3)

    # The replica now reports its rules as the previous release does.
    network.get_config_path("replicas/2").with_name("faults.toml").write_text("rules_version = 4")
    wait_for_status_text(network, "each replica that lacks them stops: 2.")

    assert network.run_command(*activation, 4)["is_active"]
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
    network.run_command(*activation, 4)
    for replica in network.replicas:
        network.get_config_path(replica).with_name("faults.toml").write_text("rules_version = 4")
    network.run_command("operator", "resume")

    network.wait_for_batches(11)
    network.wait_for_replicas(3)
    batch = network.run_command("batch", first_batch)
    assert batch["certificate"]["result"]["rules_version"] == 4
