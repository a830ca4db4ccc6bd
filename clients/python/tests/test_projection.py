"""Funding a batch from its projection."""

import json
import os
import signal
from dataclasses import astuple

import pytest

import kairn

BUYER, SELLER, ISIN = "KAAADEFF", "KAABDEFF", "XS0000000017"


@pytest.fixture
def cluster(create_cluster, long_interval_ms):
    """A paused network, in which the buyer has 1,000 in cash and may pay 5,000 a day."""
    cluster = create_cluster()
    path = cluster.get_config_path(BUYER)
    path.write_text(path.read_text().replace("[funding]", "[funding]\ndaily_cash_limit = 5000"))
    with cluster.start_nodes(), cluster.connect_member(BUYER) as buyer:
        cluster.run_command("operator", "pause")
        excess = buyer.get_projection().assets[0].balance - 1000
        assert buyer.withdraw("EUR", excess, idempotency_key="excess") == 0
        yield cluster


def test_deposit_of_the_projected_shortfall_settles_the_batch(cluster, buyer, create_trade):
    trades = [
        create_trade(amount=1700, quantity=3),
        create_trade(buyer=SELLER, seller=BUYER, amount=200),
    ]
    buyer.submit_trades(trades)
    projection = buyer.get_projection()
    cash, instrument = projection.assets
    assert astuple(cash) == ("EUR", 1000, 0, -1500, 1500, 500, 500, 0, 0)
    assert (instrument.asset, instrument.net, projection.trade_count) == (ISIN, 2, 2)
    assert kairn.Limit("daily_cash", "EUR", 5000, 1500, 3500) in projection.limits
    report = json.loads(cluster.run_command("funding", f"--as={BUYER}", "--json"))
    assert report["projection"]["assets"][0]["shortfall"] == "500"

    cluster.run_command("deposit", BUYER, "EUR", "500")
    assert buyer.get_projection().assets[0].shortfall == 0
    cluster.run_command("operator", "resume")
    for trade in trades:
        details = buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
        assert details.final_batch == projection.batch_id
    assert buyer.get_balances().get_balance("EUR") == 0


def test_withdrawal_reports_the_shortfall_that_it_causes(cluster, buyer, create_trade):
    buyer.submit_trade(create_trade(amount=900))
    assert buyer.get_projection().assets[0].surplus == 100
    assert buyer.withdraw("EUR", 100, idempotency_key="surplus") == 0
    assert buyer.withdraw("EUR", 7, idempotency_key="more") == 7
    assert "shortfall of 8 EUR" in cluster.run_command("withdraw", "EUR", "1", f"--as={BUYER}")


def test_projection_follows_holds_limits_and_the_funding_switch(buyer, seller, create_trade):
    buyer.set_agreements({SELLER: 9000})
    own, other, _ = trades = [create_trade(amount=amount) for amount in (1, 20, 6000)]
    seller.submit_trades(trades)
    buyer.hold_trade(own.trade_id, own.trade_date)
    seller.hold_trade(other.trade_id, other.trade_date)
    buyer.authorise("EUR", 300, idempotency_key="cap")
    projection = buyer.get_projection()
    cash = projection.assets[0]
    assert (cash.net, cash.worst_case_debit, cash.unauthorised) == (-6000, 6020, 700)
    assert projection.withheld_count == 2
    assert kairn.Limit("agreement", SELLER, 9000, 6021, 2979) in projection.limits
    buyer.set_funding_enabled(False)
    assert buyer.get_projection().assets[0].unauthorised == 5700
    assert [problem.code for problem in buyer.get_status().problems] == [
        "paused",
        "funding_stopped",
    ]


@pytest.fixture
def suspended_seller_node(cluster):
    pid = cluster.find_node_pid(SELLER)
    os.kill(pid, signal.SIGSTOP)
    yield
    os.kill(pid, signal.SIGCONT)


@pytest.mark.usefixtures("suspended_seller_node")
def test_frozen_debit_needs_its_own_balance_and_uses_the_daily_limit_once(
    cluster, buyer, create_trade, long_interval_ms
):
    # The seller does not answer its call, which keeps the funding of the batch open.
    options = ["--funding-timeout-ms=600000", f"--batch-interval-ms={long_interval_ms}"]
    cluster.run_command("operator", "parameters", *options)
    buyer.authorise("EUR", 500, idempotency_key="cap")
    frozen_batch = buyer.submit_trade(create_trade(amount=4900)).batch_id
    cluster.run_command("operator", "resume")

    def is_batch_authorised():
        calls = buyer.list_funding_calls()
        return any(it.batch_id == frozen_batch and it.authorised_cash for it in calls)

    assert any(is_batch_authorised() for _ in kairn.transport.iterate_attempts(60))
    sale = create_trade(buyer=SELLER, seller=BUYER, amount=4900)
    buyer.submit_trade(sale)
    cash = buyer.get_projection().assets[0]
    assert (cash.shortfall, cash.surplus, cash.unauthorised) == (3900, 0, 0)

    buyer.hold_trade(sale.trade_id, sale.trade_date)
    buyer.submit_trade(create_trade(amount=600))
    projection = buyer.get_projection()
    assert (projection.assets[0].shortfall, projection.assets[0].unauthorised) == (4500, 0)
    assert kairn.Limit("standing_cap", "EUR", 500, 500, 0) in projection.limits
