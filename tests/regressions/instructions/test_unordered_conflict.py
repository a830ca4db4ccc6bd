"""A conflicting row is repeated after the release of its trade, or after a restart."""

import pytest
from local_network import check_equal
from msgspec.structs import replace
from submission_proxy import submit_through_proxy

# More than 2^19, and fewer than the 2^22 releases that the node records.
LARGE_TRADE_COUNT = 530_000


def submit_pending_trades(network, trade_count):
    """Return the seller's trade T0, once the buyer's node knows it."""
    network.run_command("operator", "pause")
    trade = network.create_trade("T0")
    with network.connect_member(network.seller) as seller:
        seller.submit_trades(replace(trade, trade_id=f"T{it}") for it in range(trade_count))
    network.wait_for_check(lambda: network.run_command("trade", "T0", "--as", network.buyer))
    return trade


def restart_buyer(network):
    network.crash_nodes(network.buyer_node)
    network.start_nodes(network.buyer_node)
    network.wait_for_member(network.buyer)


def check_hold(network, trade_id, is_held):
    with network.connect_buyer() as buyer:
        check_equal("is_held", buyer.get_trade(trade_id).pending.is_held, is_held)


@pytest.mark.parametrize("is_release_later", [True, False])
def test_retry_across_a_restart_neither_undoes_a_release_nor_drops_its_conflict(
    network, is_release_later
):
    conflict = replace(submit_pending_trades(network, 1), amount=99)
    if not is_release_later:
        for action in ("hold", "release"):
            network.run_command(action, "T0", "--as", network.buyer)

    def handle_first_attempt(forward_request):
        if is_release_later:
            forward_request()
            network.run_command("release", "T0", "--as", network.buyer)
        restart_buyer(network)

    [result] = submit_through_proxy(network, [conflict], handle_first_attempt)
    assert result.is_counterparty_trade_held != is_release_later
    check_hold(network, "T0", not is_release_later)
    with network.connect_buyer() as buyer:
        assert buyer.submit_trades([conflict])[0].is_counterparty_trade_held


@pytest.mark.parametrize("is_first_attempt_applied", [True, False])
def test_retry_survives_a_restart_and_the_release_of_other_trades(
    network, is_first_attempt_applied
):
    trade = submit_pending_trades(network, 3)

    def handle_first_attempt(forward_request):
        if is_first_attempt_applied:
            forward_request()
        for trade_id in ("T1", "T2"):
            for action in ("hold", "release"):
                network.run_command(action, trade_id, "--as", network.buyer)
        restart_buyer(network)

    trades = [replace(trade, amount=99), replace(trade, trade_id="T1")]
    conflict, match = submit_through_proxy(network, trades, handle_first_attempt)
    assert conflict.is_counterparty_trade_held and match.status == "duplicate"


def test_retry_undoes_no_large_bulk_release(network):
    conflict = replace(submit_pending_trades(network, LARGE_TRADE_COUNT), amount=99)

    def handle_first_attempt(forward_request):
        forward_request()
        network.run_command("release", "--counterparty", network.seller, "--as", network.buyer)

    [result] = submit_through_proxy(network, [conflict], handle_first_attempt)
    assert result.status == "rejected" and not result.is_counterparty_trade_held
    check_hold(network, "T0", False)
