"""A trade that stays pending while the clocks move by days. It needs Debian's `faketime`."""

from running_network import LIBFAKETIME

DAY_MS = 86_400_000


def start_with_later_clock(network, monkeypatch, day_count, nodes):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(LIBFAKETIME))
        patch.setenv("DONT_FAKE_MONOTONIC", "1")
        patch.setenv("FAKETIME", f"+{day_count}d")
        network.start_nodes(*nodes)


def roll_trade(network, monkeypatch, day_count):
    """Return a sale, submitted by its seller, that has lacked its security for `day_count` days."""
    network.run_command("operator", "parameters", f"--max-clock-step-ms={7 * DAY_MS}")
    trade = network.create_trade("T1")
    with network.connect_member(network.seller) as seller:
        balance = seller.get_balances().get_balance(trade.isin)
        seller.withdraw(trade.isin, balance, idempotency_key="all")
        seller.submit_trade(trade)
    network.kill_nodes()
    nodes = [*network.replicas, network.buyer_node, f"members/{network.seller}"]
    start_with_later_clock(network, monkeypatch, day_count, nodes)
    for bic in (network.buyer, network.seller):
        network.wait_for_member(bic)
    network.wait_for_batches(3)
    network.wait_for_books(network.buyer, network.seller)
    return trade


def deposit_security(network, trade):
    """Return the trade's status once its seller has cover."""
    network.run_command("deposit", network.seller, trade.isin, trade.quantity)
    network.wait_for_batches(4)
    with network.connect_buyer() as buyer:
        return buyer.get_trade(trade.trade_id, trade.trade_date).status


def settle_trade(network, trade):
    deposit_security(network, trade)
    network.wait_for_settlement(trade)
