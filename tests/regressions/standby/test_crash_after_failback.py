"""A node crashes just after a promotion during which the other node released a disputed trade."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from second_node import (
    SECOND_NODE,
    copy_node,
    get_hold_state,
    queue_conflict_and_crash,
    start_first_node,
)


@pytest.mark.parametrize("has_crash", [True, False])
def test_crash_after_a_failback_undoes_no_concurrent_release(network, has_crash):
    copy_node(network, "data*")
    network.set_option(SECOND_NODE, "standby", "true")
    trade = queue_conflict_and_crash(network)
    network.run_command("promote", "--as", "second")
    start_first_node(network)
    with network.connect_buyer() as first, network.connect_member("second") as second:

        def promote_first(delay_seconds):
            time.sleep(delay_seconds)
            first.promote_node()
            if has_crash:
                network.crash_nodes(network.buyer_node)
                start_first_node(network)

        second.hold_trade(trade.trade_id, trade.trade_date)
        with ThreadPoolExecutor(2) as executor:
            release = executor.submit(second.release_trade, trade.trade_id, trade.trade_date)
            executor.submit(promote_first, 0.01).result()
        is_undone = release.exception() is None and get_hold_state(network, trade)
        assert not is_undone, "the restart held a trade after its release"
