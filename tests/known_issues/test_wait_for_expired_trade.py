"""A back office waits for a trade that has been pending for longer than the retention window.

Rules 4 drop an expired date's ids at once. Rules 5 do so after six hours.
"""

from datetime import timedelta
from threading import Timer

from known_issue import check_promise, mark_known_issue
from msgspec.structs import replace
from rolled_trade import roll_trade, start_with_later_clock

import kairn


def check_wait(network, monkeypatch, day_count):
    for bic in (network.buyer, network.seller):
        network.wait_for_member(bic)
    trade = roll_trade(network, monkeypatch, 1)
    nodes = [*network.replicas, network.buyer_node, f"members/{network.seller}"]
    for day in range(2, day_count + 1):
        network.kill_nodes()
        start_with_later_clock(network, monkeypatch, day, nodes)
        network.wait_for_member(network.buyer)
        network.wait_for_batches(2)
        # The ledger drops the ids of a date only once enough later dates have trades.
        other = replace(trade, trade_date=trade.trade_date + timedelta(day), isin="XS0000000025")
        with network.connect_buyer() as buyer:
            buyer.submit_trade(other)
            buyer.wait_for_settlement(other.trade_id, other.trade_date)
    deposit = Timer(1, network.run_command, ["deposit", network.seller, trade.isin, 1])
    with network.connect_buyer() as buyer:
        assert buyer.get_trade(trade.trade_id, trade.trade_date).status == "pending"
        deposit.start()
        try:
            outcome = buyer.wait_for_settlement(trade.trade_id, trade.trade_date).status
        except kairn.NotFoundError as error:
            outcome = repr(error)
        deposit.join()
        network.wait_for_batches(2)
        assert buyer.get_status().pending_count == 0
    check_promise(outcome == "settled", f"the trade settled during the wait, which gave {outcome}")


@mark_known_issue("F308")
def test_wait_returns_for_an_expired_trade(rules_4_network, monkeypatch):
    check_wait(rules_4_network, monkeypatch, day_count=9)


def test_wait_returns_for_a_retained_trade(rules_4_network, monkeypatch):
    check_wait(rules_4_network, monkeypatch, day_count=2)
