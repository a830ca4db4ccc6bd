"""One trade or member has one identity, however a request spells it."""

from datetime import UTC, datetime, timedelta

import httpx
import msgspec
import pytest

import kairn


def submit_variants(cluster, trade, variants):
    """Submits `trade` over plain HTTP with each of the changes, and returns the statuses."""
    url, token = cluster.read_endpoint(trade.buyer)
    fields = {name: str(value) for name, value in msgspec.structs.asdict(trade).items()}
    response = httpx.post(
        f"{url}/v1/trades",
        json={"trades": [fields | changes for changes in variants]},
        headers={"Authorization": f"Bearer {token}"},
        timeout=60,
        trust_env=False,
    )
    return [result["status"] for result in response.json()["results"]]


def test_trade_date_with_a_time_is_rejected(cluster, build_trade):
    trade = build_trade()
    yesterday = trade.trade_date - timedelta(days=1)
    times = [f"{yesterday}T23:30:00-05:00", f"{trade.trade_date}T04:30:00+00:00"]
    statuses = submit_variants(cluster, trade, [{"trade_date": time} for time in times])
    assert statuses == ["rejected", "rejected"]


def test_trade_id_with_outer_spaces_is_rejected(cluster, build_trade):
    variants = [{"trade_id": trade_id} for trade_id in ["T1", "T1 ", " T1"]]
    assert submit_variants(cluster, build_trade(), variants) == ["accepted", "rejected", "rejected"]


def test_bic_with_the_primary_branch_code_is_the_same_member(cluster, buyer, build_trade):
    variants = [{"buyer": "KAAADEFFXXX"}, {"seller": "KAABDEFFXXX"}]
    assert submit_variants(cluster, build_trade(), variants) == ["accepted", "duplicate"]
    buyer.set_agreements({"KAABDEFFXXX": "unlimited"})
    with pytest.raises(kairn.ApiError, match="twice"):
        buyer.set_agreements({"KAABDEFF": 5, "KAABDEFFXXX": "unlimited"})


def test_results_keep_their_order_when_dates_are_mixed(buyer, build_trade):
    today = datetime.now(UTC).date()
    trades = [build_trade(trade_date=today - timedelta(days=age)) for age in [0, 2, 1, 2, 0]]
    results = buyer.submit_trades([build_trade(isin="none"), *trades])[1:]
    expected = [buyer.get_trade(trade.trade_id).trade_number for trade in trades]
    assert [result.trade_number for result in results] == expected


def test_binary_trade_id_is_never_sent_in_base64(buyer):
    today = datetime.now(UTC).date()
    for call in [buyer.hold_trade, buyer.release_trade, buyer.cancel_trade]:
        with pytest.raises(TypeError, match="trade_id"):
            call(b"T1", today)
    with pytest.raises(TypeError, match="trade_id"):
        buyer.instruct_trades("hold", [(b"T1", today)])


def test_datetime_is_never_taken_as_a_date(buyer):
    now = datetime.now(UTC)
    for call in [buyer.get_trade, buyer.hold_trade, buyer.release_trade, buyer.cancel_trade]:
        with pytest.raises(TypeError, match="trade_date"):
            call("T1", now)
    with pytest.raises(TypeError, match="statement_date"):
        buyer.get_statement(now)
