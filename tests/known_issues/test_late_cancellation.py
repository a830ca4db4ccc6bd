"""A replica goes back after an activation was cancelled while its first batch was collecting."""

from known_issue import check_promise, mark_known_issue
from local_network import CheckError


def check_rollback(network, batch_offset):
    # A snapshot after the cancellation would let the replica skip it.
    network.kill_nodes()
    for replica in network.replicas:
        network.set_option(replica, "snapshot_interval_batches", "100000")
    network.start_nodes(*network.replicas, network.buyer_node, f"members/{network.seller}")
    network.wait_for_replicas(3)
    network.run_command("operator", "pause")
    network.wait_for_replicas(3)
    last_frozen = max(it["pipeline"]["last_frozen"] for it in network.list_statuses())
    activation = ["operator", "activate-rules", "--first-batch", last_frozen + batch_offset]
    network.wait_for_check(lambda: network.run_command(*activation, 5))
    network.run_command(*activation, 4)
    network.run_command("operator", "resume")
    network.wait_for_batches(4)

    replica, *peers = network.replicas
    for node in network.replicas:
        network.stop_node(node)
    # The replica then acts as the previous release does.
    network.get_config_path(replica).with_name("faults.toml").write_text("rules_version = 4")
    log_offset = len(network.read_log(replica))
    network.start_nodes(replica)
    # It reads that file in the background, and replays no entry without its peers.
    network.wait_for_log(replica, "fault injection is enabled", log_offset)
    network.start_nodes(*peers)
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
