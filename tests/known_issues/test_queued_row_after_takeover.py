"""The replaced node has a queued row, which a bulk cancellation at the new node does not cover."""

from known_issue import check_promise, mark_known_issue
from local_network import check_equal
from second_node import SECOND_NODE, copy_node, start_first_node


def wait_for_active_role(network, member):
    network.wait_for_check(lambda: check_equal("role", member.get_status().role, "active"))


@mark_known_issue("F426")
def test_bulk_cancellation_covers_a_row_of_the_replaced_node(network):
    network.set_option(network.buyer_node, "standby", "false\nlease_timeout_ms = 1000")
    copy_node(network, "data*", "node.log")
    network.set_option(SECOND_NODE, "standby", "true")
    network.crash_nodes(*network.replicas)
    trade = network.create_trade("T1")
    assert network.queue_trade(trade) == "queued"
    network.crash_nodes(network.buyer_node)
    network.start_nodes(*network.replicas, SECOND_NODE)
    network.wait_for_member("second")
    with network.connect_member("second") as second:
        wait_for_active_role(network, second)
        assert second.instruct_counterparty_trades("cancel", network.seller).failed_count == 0

    start_first_node(network)
    network.crash_nodes(SECOND_NODE)
    with network.connect_buyer() as first:
        wait_for_active_role(network, first)
        # The answer to this row follows the answer to each row in the outbox.
        first.submit_trade(network.create_trade("LAST"))
    network.wait_for_batches(2)
    accepted_count = network.run_command("audit")["accepted"]
    check_promise(accepted_count == 1, "the row was accepted after the bulk cancellation")
