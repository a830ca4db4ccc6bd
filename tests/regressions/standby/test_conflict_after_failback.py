"""A conflicting row waits in a node's outbox while another node of the member releases its trade."""

import pytest
from second_node import (
    SECOND_NODE,
    copy_node,
    get_hold_state,
    queue_conflict_and_crash,
    start_first_node,
)


@pytest.mark.parametrize("is_copy", [True, False])
def test_returning_node_undoes_no_release_of_its_replacement(network, is_copy):
    network.stop_node(network.buyer_node)
    copy_node(network, *([] if is_copy else ["data*"]))
    start_first_node(network)
    trade = queue_conflict_and_crash(network)
    for action in ("hold", "release"):
        network.run_command(action, trade.trade_id, "--as", "second")
    network.stop_node(SECOND_NODE)
    start_first_node(network)
    with network.connect_buyer() as first:
        is_active = first.get_status().role == "active"
    is_undone = is_active and get_hold_state(network, trade)
    assert not is_undone, "the start of the first node held a trade after its release"
