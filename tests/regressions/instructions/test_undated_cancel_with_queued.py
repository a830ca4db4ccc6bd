"""An id is pending on yesterday's date, and queued on today's."""

from datetime import timedelta

from msgspec.structs import replace


def cancel_without_date(network, is_paused):
    """Return the exit code of `kairn cancel T1`, and the status of yesterday's trade."""
    network.run_command("operator", "parameters", "--max-pending-trades=4")
    network.run_command(
        "agreements", network.buyer, "unlimited", "--mode=matched", "--as", network.seller
    )
    trade = network.create_trade("T1")
    earlier = replace(trade, trade_date=trade.trade_date - timedelta(days=1))
    assert network.submit_trade(earlier) == "accepted"
    assert network.queue_trade(trade) == "queued"
    if is_paused:
        network.run_command("operator", "pause")
    result = network.run_process("cancel", "T1", "--as", network.buyer)
    if is_paused:
        network.run_command("operator", "resume")
    network.wait_for_batches(4)
    with network.connect_buyer() as buyer:
        return result.returncode, buyer.get_trade("T1", earlier.trade_date).status


def test_cancellation_asks_for_the_date_of_an_id_that_is_also_queued(network):
    outcome = cancel_without_date(network, is_paused=False)
    assert outcome == (1, "pending"), f"the other date's trade is affected: {outcome}"


def test_cancellation_asks_for_the_date_during_a_pause(network):
    assert cancel_without_date(network, is_paused=True) == (1, "pending")
