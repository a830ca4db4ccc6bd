"""A back office waits for a trade that has been pending for longer than the retention window."""

import time
from datetime import timedelta
from threading import Timer

from local_network import check_equal
from msgspec.structs import replace
from rolled_trade import DAY_MS, roll_trade, start_with_later_clock

HOUR_MS = 3_600_000


def close_six_hour_batch(network, day_count):
    """The ledger drops an expired date's ids once the batch intervals since sum to six hours."""
    network.run_command("operator", "parameters", f"--batch-interval-ms={6 * HOUR_MS}")
    later_ms = time.time() * 1000 + day_count * DAY_MS + HOUR_MS

    def check_next_close():
        next_close_ms = max(it["pipeline"]["next_close_ms"] for it in network.list_statuses())
        check_equal("whether the next close is hours away", next_close_ms > later_ms, True)

    network.wait_for_check(check_next_close)
    network.run_command("operator", "parameters", "--batch-interval-ms=500")
    network.run_command("operator", "schedule")
    network.wait_for_batches(2)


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
    close_six_hour_batch(network, day_count)
    deposit = Timer(1, network.run_command, ["deposit", network.seller, trade.isin, 1])
    with network.connect_buyer() as buyer:
        assert buyer.get_trade(trade.trade_id, trade.trade_date).status == "pending"
        deposit.start()
        assert buyer.wait_for_settlement(trade.trade_id, trade.trade_date).status == "settled"
        deposit.join()
        network.wait_for_batches(2)
        assert buyer.get_status().pending_count == 0


def test_wait_returns_for_an_expired_trade(network, monkeypatch):
    check_wait(network, monkeypatch, day_count=9)


def test_wait_returns_for_a_retained_trade(network, monkeypatch):
    check_wait(network, monkeypatch, day_count=2)
