import contextlib
import json
import os
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import httpx
import pytest

import kairn
from kairn.events import EVENT_TYPES


def settle_trade(client, trade):
    client.submit_trade(trade)
    return client.wait_for_settlement(trade.trade_id, trade.trade_date)


def collect_events_until(client, cursor, predicate):
    events = []
    for page in client.follow_events(cursor):
        events += page.events
        if any(map(predicate, page.events)):
            return events


def test_example_goes_from_submission_to_verified_settlement(cluster):
    example = Path(__file__).parents[1] / "examples" / "settle_trade.py"
    environment = os.environ | {"PATH": str(cluster.executable.parent)}
    output = subprocess.check_output(
        [sys.executable, example], cwd=cluster.directory, env=environment, text=True
    )
    assert "certified transfer: -125000 EUR" in output
    assert "certified transfer: 10 XS0000000017" in output


def test_bulk_results_keep_their_order_across_requests(buyer, seller, build_trade, monkeypatch):
    monkeypatch.setattr(kairn.client, "REQUEST_TRADES", 300)
    trades = [build_trade(isin="none") if index == 700 else build_trade() for index in range(1000)]
    results = buyer.submit_trades(iter(trades))
    assert [result.trade_id for result in results] == [trade.trade_id for trade in trades]
    expected = ["accepted"] * 700 + ["rejected"] + ["accepted"] * 299
    assert [result.status for result in results] == expected
    repeat = seller.submit_trade(trades[0])
    assert (repeat.status, repeat.trade_number) == ("duplicate", results[0].trade_number)
    assert buyer.submit_trades([]) == []


def test_trade_id_with_url_characters_is_found(buyer, build_trade):
    trade = build_trade(trade_id="a+b &c=/?#%20")
    assert settle_trade(buyer, trade).trade_id == trade.trade_id


def test_rejected_trade_raises_with_its_reason(buyer, build_trade):
    with pytest.raises(kairn.RejectedError, match="instrument"):
        buyer.submit_trade(build_trade(isin="XS0000000000"))


def test_unfunded_trades_roll_until_cancelled(buyer, seller, build_trade, monkeypatch):
    cursor, amounts = buyer.get_status().cursor, [2**63 - 1, 2**63 - 2]
    trades = [build_trade(amount=amount) for amount in amounts]
    batch_id = buyer.submit_trades(trades)[-1].batch_id
    events = collect_events_until(
        buyer, cursor, lambda event: isinstance(event, kairn.Settled) and event.batch_id >= batch_id
    )
    accepted = [event.trade for event in events if isinstance(event, kairn.TradeAccepted)]
    assert [trade.amount for trade in accepted] == amounts
    monkeypatch.setattr(kairn.client, "REQUEST_TRADES", 1)
    pending = [(item.trade, item.roll_reason) for item in buyer.iterate_pending()]
    assert pending == [(trade, "own_cash") for trade in accepted]
    assert buyer.get_pending_page().shortfalls[0].amount > 2**62

    identity = trades[0].trade_id, trades[0].trade_date
    with pytest.raises(kairn.SettlementTimeoutError, match="own_cash"):
        buyer.wait_for_settlement(*identity, timeout_seconds=0.1)
    buyer.hold_trade(*identity)
    assert buyer.get_trade(*identity).pending.is_held
    buyer.release_trade(*identity)
    assert not buyer.get_trade(*identity).pending.is_held
    for trade in trades:
        assert not buyer.cancel_trade(trade.trade_id, trade.trade_date)
        assert seller.cancel_trade(trade.trade_id, trade.trade_date)
    with pytest.raises(kairn.TradeCancelledError):
        buyer.wait_for_settlement(*identity)


def test_manual_funding_settles_a_trade(buyer, build_trade):
    cursor, trade = buyer.get_status().cursor, build_trade()
    buyer.set_funding_enabled(False)
    try:
        assert not buyer.get_status().is_funding_enabled
        buyer.submit_trade(trade)
        for _ in buyer.follow_events(cursor):
            if buyer.get_trade(trade.trade_id).status == "settled":
                break
            for call in buyer.list_funding_calls():
                # The call can close before the answer arrives; the trade then gets another.
                with contextlib.suppress(kairn.RejectedError):
                    buyer.authorise_batch(call.batch_id, call.worst_case_cash)
    finally:
        buyer.set_funding_enabled(True)


def test_amounts_above_two_to_the_53_are_exact(cluster, buyer):
    amount = 2**60 + 1
    before, cursor = buyer.get_balances().get_balance("EUR"), buyer.get_status().cursor
    cluster.run_command("deposit", "KAAADEFF", "EUR", str(amount))
    collect_events_until(buyer, cursor, lambda event: event == kairn.Deposited("EUR", amount))
    assert buyer.get_balances().get_balance("EUR") == before + amount
    buyer.withdraw("EUR", amount, idempotency_key="large-withdrawal")
    assert buyer.get_balances().get_balance("EUR") == before
    buyer.authorise("EUR", amount, idempotency_key="large-cap")
    assert buyer.revoke("EUR") == amount


def test_agreements_round_trip(buyer):
    for limit in [2**60 + 1, "revoked", "unlimited"]:
        buyer.set_agreements({"KAABDEFF": limit}, mode="trusted")
        assert buyer.get_agreements().get("KAABDEFF", "revoked") == limit


def test_events_resume_from_a_cursor_without_gap_or_repeat(buyer, build_trade):
    cursor, trades, seen = buyer.get_status().cursor, [build_trade() for _ in range(3)], []
    for trade in trades:
        buyer.submit_trade(trade)
        while trade.trade_id not in seen:
            page = next(buyer.follow_events(cursor))
            seen += [it.trade.trade_id for it in page.events if isinstance(it, kairn.TradeAccepted)]
            cursor = page.next_cursor
    assert seen == [trade.trade_id for trade in trades]


def test_every_event_of_the_openapi_document_has_a_class(cluster):
    url, _ = cluster.read_endpoint("KAAADEFF")
    schemas = httpx.get(f"{url}/openapi.json", trust_env=False).json()["components"]["schemas"]
    variants = [variant["properties"] for variant in schemas["EventView"]["oneOf"]]
    expected = {fields["type"]["enum"][0]: set(fields) - {"type"} for fields in variants}
    assert {name: set(model.__slots__) for name, model in EVENT_TYPES.items()} == expected


def test_statement_verifies_unless_altered(cluster, buyer, build_trade):
    batch_id = settle_trade(buyer, build_trade(amount=777)).final_batch
    today = datetime.now(UTC).date()
    document = buyer.download_statement(today, last_batch=batch_id)
    statement = kairn.verify_statement(document, cluster.network, cluster.executable).statement
    assert kairn.Movement(batch_id, "transfer", "EUR", "KAABDEFF", -777) in statement.movements
    assert statement.movements == buyer.get_statement(today, last_batch=batch_id).movements
    assert b",777" in buyer.download_statement(today, "csv")

    altered = json.loads(document)
    altered["movements"][-1]["amount"] = "12345"
    with pytest.raises(kairn.VerificationError, match="movements"):
        kairn.verify_statement(json.dumps(altered).encode(), cluster.network, cluster.executable)
    with pytest.raises(kairn.NotFoundError):
        buyer.get_statement(today + timedelta(days=2))


@pytest.mark.parametrize(
    ("name", "replacement"),
    [
        ("XS0000000017", "US0378331005"),
        ("KAAADEFF", "BANKDEFF"),
        ("KAABDEFF", "BANKDEFF"),
        ("EUR", "USD"),
    ],
)
def test_statement_with_a_replaced_name_fails(cluster, buyer, create_trade, name, replacement):
    settle_trade(buyer, create_trade())
    document = buyer.download_statement(datetime.now(UTC).date())
    forged = document.replace(name.encode(), replacement.encode())
    with pytest.raises(kairn.VerificationError, match="names"):
        kairn.verify_statement(forged, cluster.network, cluster.executable)
    assert kairn.verify_statement(document, cluster.network, cluster.executable).are_names_certified


def test_repeated_key_gets_its_result_after_the_id_became_ambiguous(
    cluster, buyer, seller, build_trade
):
    buyer.submit_trade(trade := build_trade(trade_id="T2", amount=2**63 - 1))
    seller.cancel_trade("T2", trade.trade_date)
    arguments = ["cancel", "T2", "--as=KAAADEFF", "--idempotency-key=cancel-T2"]
    assert cluster.run_command(*arguments) == "trade T2 is cancelled\n"
    other = build_trade(trade_id="T2", trade_date=trade.trade_date - timedelta(days=1))
    settle_trade(buyer, other)
    assert cluster.run_command(*arguments) == "trade T2 is cancelled\n"


def test_saved_statement_lists_each_settled_trade(cluster, buyer, seller, build_trade, tmp_path):
    trades = [build_trade(amount=amount) for amount in range(1, 1001)]
    first_batch = seller.submit_trades(trades)[0].batch_id
    details = buyer.wait_for_settlement(trades[-1].trade_id, trades[-1].trade_date)
    assert details.trade.amount == 1000
    path = tmp_path / "statement.json"
    buyer.save_statement(datetime.now(UTC).date(), path, first_batch=first_batch)
    assert kairn.verify_statement_file(
        path, cluster.network, cluster.executable
    ).are_trades_certified
    listed = {
        line.trade.trade_id: line.trade.amount for line in kairn.iterate_statement_trades(path)
    }
    assert listed.items() >= {(trade.trade_id, trade.amount) for trade in trades}
    path.write_text(json.dumps(json.loads(path.read_text()), sort_keys=True, indent=1))
    assert (
        kairn.verify_statement_file(path, cluster.network, cluster.executable).trade_count >= 1000
    )


@pytest.mark.parametrize(
    ("anchor", "key"), [('"balances":[\n{', "asset"), ('"trades": [\n{"trade":{', "note")]
)
def test_statement_cannot_hide_a_second_array_of_trades(
    cluster, buyer, build_trade, tmp_path, anchor, key
):
    batch_id = settle_trade(buyer, build_trade(amount=777)).final_batch
    path = tmp_path / "statement.json"
    buyer.save_statement(datetime.now(UTC).date(), path, first_batch=batch_id)
    before, after = path.read_text().split('"trades":[\n')
    invented = after.splitlines()[0].rstrip(",").replace('"777"', '"999000"')
    text = f'{before}"trades": [\n{after}'
    path.write_text(text.replace(anchor, f'{anchor}"{key}":{{\n"trades":[\n{invented}\n]}},', 1))
    with pytest.raises(kairn.VerificationError):
        kairn.verify_statement_file(path, cluster.network, cluster.executable)


def test_statement_of_today_is_reported_as_incomplete(cluster, buyer, build_trade, tmp_path):
    settle_trade(buyer, build_trade())
    path = tmp_path / "statement.json"
    buyer.save_statement(datetime.now(UTC).date(), path)
    assert json.loads(path.read_text())["is_complete"] is False
    assert not kairn.verify_statement_file(path, cluster.network, cluster.executable).is_complete
    assert "INCOMPLETE" in cluster.run_command("verify", path)
