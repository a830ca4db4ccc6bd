"""The order of the rows that wait behind a quota."""

from local_network import check_equal
from msgspec.structs import replace


def set_max_pending_trades(network, trade_count):
    network.run_command("operator", "parameters", f"--max-pending-trades={trade_count}")


def test_repeat_with_other_terms_does_not_overtake_its_queued_copy_after_a_restart(network):
    # The quota of one pair of members is then one trade.
    set_max_pending_trades(network, 4)
    network.run_command("operator", "pause")
    trade = network.create_trade("REPEATED")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(network.create_trade("T1"))
    for row in (*map(network.create_trade, ("T2", "T3")), trade, replace(trade, amount=999)):
        check_equal(f"the status of {row.trade_id}", network.queue_trade(row), "queued")

    # T2 is accepted. The next group, T3 and REPEATED, is refused and split.
    set_max_pending_trades(network, 8)
    network.wait_for_check(lambda: network.run_command("trade", "T2", "--as", network.buyer))
    check_equal("the status of T4", network.queue_trade(network.create_trade("T4")), "queued")
    network.stop_node(network.buyer_node)
    network.start_nodes(network.buyer_node)
    network.wait_for_member(network.buyer)

    set_max_pending_trades(network, 4000)
    network.run_command("operator", "resume")

    def get_trade():
        return network.run_command("trade", trade.trade_id, "--as", network.buyer)

    network.wait_for_check(lambda: check_equal("the status", get_trade()["status"], "settled"))
    amount = int(get_trade()["trade"]["amount"])
    assert amount == trade.amount, f"the trade settled with the repeat's amount, {amount}"
