"""Closing out a default with bulk instructions."""

import json
import subprocess
from datetime import timedelta

import pytest

import kairn

BUYER, SELLER = "KAAADEFF", "KAABDEFF"
# More than one command holds.
TRADE_COUNT = 20_000


@pytest.fixture
def cluster(create_cluster):
    """A network whose buyer funds nothing."""
    with create_cluster().start_nodes() as cluster:
        cluster.run_command("funding", "stop", f"--as={BUYER}")
        yield cluster


def wait_for_status(client, condition):
    attempts = kairn.transport.iterate_attempts(60)
    assert any(condition(client.get_status()) for _ in attempts)


def test_both_parties_cancel_all_their_trades(cluster, buyer, seller, create_trade):
    results = seller.submit_trades(create_trade() for _ in range(TRADE_COUNT))
    wait_for_status(seller, lambda status: status.settled_batch >= results[-1].batch_id)
    cluster.run_command("operator", "suspend", BUYER)
    backlog = json.loads(cluster.run_command("operator", "backlog", "--json"))
    totals = {"trade_count": TRADE_COUNT, "value": str(100 * TRADE_COUNT)}
    assert backlog == [
        {"bic": bic, "is_suspended": bic == BUYER} | totals for bic in (BUYER, SELLER)
    ]
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("operator", "backlog", f"--as={SELLER}")

    report = seller.instruct_counterparty_trades("cancel", BUYER)
    assert report == kairn.InstructionReport(TRADE_COUNT, 0, 0, [])
    output = cluster.run_command("cancel", f"--counterparty={SELLER}", f"--as={BUYER}")
    assert output.startswith(f"{TRADE_COUNT} cancelled, 0 await")
    for client in [buyer, seller]:
        wait_for_status(client, lambda status: status.pending_count == 0)
    assert json.loads(cluster.run_command("operator", "backlog", "--json")) == []
    assert json.loads(cluster.run_command("audit", "--json"))["cancelled"] == TRADE_COUNT


def test_next_read_shows_a_bulk_instruction(buyer, create_trade):
    buyer.submit_trade(create_trade())
    for instruction in ["hold", "release"] * 3:
        assert buyer.instruct_counterparty_trades(instruction, SELLER).applied_count == 1
        assert [trade.is_held for trade in buyer.iterate_pending()] == [instruction == "hold"]


def test_each_listed_trade_is_instructed_by_itself(cluster, buyer, create_trade):
    held, twice = create_trade(trade_id="HELD"), create_trade(trade_id="TWICE")
    today = held.trade_date
    buyer.submit_trades(
        [held, twice, create_trade(trade_id="TWICE", trade_date=today - timedelta(days=1))]
    )
    rows = "".join(f"{trade_id},{held.isin}\n" for trade_id in ["MISSING", "TWICE", "HELD"])
    (cluster.directory / "ids.csv").write_text(f"trade_id,isin\n{rows}")
    with pytest.raises(subprocess.CalledProcessError) as caught:
        cluster.run_command("hold", "--file=ids.csv", f"--as={BUYER}", "--json")
    report = json.loads(caught.value.output)
    missing, ambiguous = (failure["reason"] for failure in report["failures"])
    assert report["applied_count"] == 1 and "no such" in missing and "several dates" in ambiguous

    buyer.set_funding_enabled(True)
    wait_for_status(buyer, lambda status: status.pending_count == 1)
    assert buyer.get_trade("HELD").pending.wait_reason == "own_hold"
    report = buyer.instruct_trades("release", [("TWICE", today), ("HELD", today)])
    assert [failure.trade.trade_id for failure in report.failures] == ["TWICE"]
    buyer.wait_for_settlement("HELD", today)


def test_listed_trade_without_a_date_is_refused_before_any_request(buyer, create_trade):
    trade = create_trade()
    buyer.submit_trade(trade)
    wait_for_status(buyer, lambda status: status.pending_count == 1)
    with pytest.raises(TypeError, match="trade_date"):
        buyer.instruct_trades("hold", [(trade.trade_id, trade.trade_date), ("MISSING", None)])
    assert [it.is_held for it in buyer.iterate_pending()] == [False]
