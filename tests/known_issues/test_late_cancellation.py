"""A replica goes back after an activation was cancelled while its first batch was collecting."""

from known_issue import check_promise, mark_known_issue
from local_network import CheckError


def check_rollback(network, batch_offset):
    network.run_command("operator", "pause")
    network.wait_for_replicas(3)
    last_frozen = max(it["pipeline"]["last_frozen"] for it in network.list_statuses())
    activation = ["operator", "activate-rules", "--first-batch", last_frozen + batch_offset]
    network.wait_for_check(lambda: network.run_command(*activation, 5))
    network.run_command(*activation, 4)
    network.run_command("operator", "resume")
    network.wait_for_batches(4)

    replica = network.replicas[0]
    network.stop_node(replica)
    # The replica then acts as release 0.5.0 does.
    network.get_config_path(replica).with_name("faults.toml").write_text("rules_version = 4")
    network.start_nodes(replica)
    try:
        network.wait_for_replicas(3)
        network.wait_for_batches(2)
    except CheckError as error:
        check_promise(False, f"rules 5 never applied, but: {error}")


@mark_known_issue("F226")
def test_replica_goes_back_after_a_cancellation_for_the_collecting_batch(rules_4_network):
    check_rollback(rules_4_network, batch_offset=1)


def test_replica_goes_back_after_a_cancellation_for_a_later_batch(rules_4_network):
    check_rollback(rules_4_network, batch_offset=3)
