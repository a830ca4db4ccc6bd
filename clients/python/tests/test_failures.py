import json
import socket
from datetime import UTC, datetime

import pytest

import kairn

UNAVAILABLE = (503, {"code": "unavailable", "message": "injected"})
OUTCOME_UNKNOWN = (504, {"code": "outcome_unknown", "message": "injected"})
UNAUTHENTICATED = (401, {"code": "unauthenticated", "message": "injected"})


def build_result(trade, status):
    empty = dict.fromkeys(["batch_id", "trade_number", "reason"])
    return {"trade_id": trade.trade_id, "status": status, **empty}


def test_withdrawal_applies_once_when_responses_are_lost(proxy, buyer):
    before = buyer.get_balances().get_balance("EUR")
    proxy.faults += ["drop", UNAVAILABLE, "drop"]
    with proxy.connect() as client:
        client.withdraw("EUR", 5, idempotency_key="lost-response")
    assert len(proxy.request_bodies) == 4
    assert buyer.get_balances().get_balance("EUR") == before - 5


def test_refusal_after_a_lost_response_is_an_unknown_outcome(proxy, buyer):
    buyer.authorise("EUR", 9, idempotency_key="cap-to-revoke")
    proxy.faults += ["drop", UNAUTHENTICATED]
    with proxy.connect() as client, pytest.raises(kairn.OutcomeUnknownError) as caught:
        client.revoke("EUR")
    assert buyer.revoke("EUR", idempotency_key=caught.value.idempotency_key) == 9


def test_rejection_after_a_lost_response_is_definite(proxy):
    proxy.faults.append("drop")
    with proxy.connect() as client, pytest.raises(kairn.RejectedError):
        client.withdraw("EUR", 2**63 - 1, idempotency_key="overdraft")


WRITES_WITHOUT_KEY = {
    "counterparty": lambda client: client.instruct_counterparty_trades("release", "KAABDEFF"),
    "list": lambda client: client.instruct_trades("cancel", [("none", datetime.now(UTC).date())]),
    "funding": lambda client: client.set_funding_enabled(True),
    "promotion": lambda client: client.promote_node(),
}


@pytest.mark.parametrize("name", WRITES_WITHOUT_KEY)
@pytest.mark.parametrize("fault", ["drop", OUTCOME_UNKNOWN, (503, "a proxy's error")])
def test_write_without_a_key_is_not_repeated_once_it_may_have_applied(proxy, name, fault):
    proxy.faults += [UNAVAILABLE, fault]
    with proxy.connect() as client, pytest.raises(kairn.OutcomeUnknownError):
        WRITES_WITHOUT_KEY[name](client)
    assert len(proxy.request_bodies) == 2


def test_response_that_ends_inside_its_headers_counts_as_lost(proxy, buyer, tmp_path):
    before = buyer.get_balances().get_balance("EUR")
    with proxy.connect() as client:
        proxy.faults.append("truncate")
        client.withdraw("EUR", 5, idempotency_key="truncated-response")
        proxy.faults += ["truncate", (200, "complete")]
        client.save_statement(datetime.now(UTC).date(), tmp_path / "statement")
    assert buyer.get_balances().get_balance("EUR") == before - 5
    assert (tmp_path / "statement").read_text() == '"complete"'


def test_trade_is_acknowledged_when_its_response_is_lost(proxy, build_trade):
    proxy.faults.append("drop")
    with proxy.connect() as client:
        assert client.submit_trade(build_trade()).status == "duplicate"


def test_only_unanswered_trades_are_submitted_again(proxy, build_trade):
    trades = [build_trade() for _ in range(3)]
    results = list(map(build_result, trades, ["queued", "rejected", "unknown"]))
    proxy.faults.append((200, {"results": results}))
    with proxy.connect() as client:
        statuses = [result.status for result in client.submit_trades(trades)]
    assert statuses == ["accepted", "rejected", "accepted"]
    assert len(json.loads(proxy.request_bodies[1])["trades"]) == 2


def test_trade_that_stays_queued_has_an_unknown_outcome(proxy, build_trade):
    trade = build_trade()
    proxy.faults += [(200, {"results": [build_result(trade, "queued")]})] * 100
    with proxy.connect(timeout_seconds=1) as client, pytest.raises(kairn.OutcomeUnknownError):
        client.submit_trade(trade)


def test_refusal_in_the_middle_of_a_bulk_is_an_unknown_outcome(proxy, build_trade, monkeypatch):
    monkeypatch.setattr(kairn.client, "REQUEST_TRADES", 1)
    proxy.faults += [None, UNAUTHENTICATED]
    with proxy.connect() as client, pytest.raises(kairn.OutcomeUnknownError, match="first 1 "):
        client.submit_trades([build_trade(), build_trade()])


def test_read_is_retried(proxy):
    proxy.faults += [UNAVAILABLE, "drop", (502, "not the API's error body")]
    with proxy.connect() as client:
        assert client.get_status().bic == "KAAADEFF"


def test_event_of_a_newer_node_is_passed_on(proxy):
    proxy.faults.append((200, {"events": [{"type": "new"}], "next_cursor": str(2**64 - 1)}))
    with proxy.connect() as client:
        page = client.get_events(0)
    assert page == kairn.EventPage([kairn.UnknownEvent({"type": "new"})], 2**64 - 1)


def test_refused_connection_is_not_an_unknown_outcome():
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
        with (
            kairn.MemberClient(url, "token", timeout_seconds=0.2) as client,
            pytest.raises(kairn.UnavailableError, match=url),
        ):
            client.withdraw("EUR", 1, idempotency_key="key")


def test_api_errors_have_their_own_types(cluster, buyer):
    url, _ = cluster.read_endpoint("KAAADEFF")
    with kairn.MemberClient(url, "wrong") as client, pytest.raises(kairn.AuthenticationError):
        client.get_status()
    with pytest.raises(kairn.NotFoundError):
        buyer.get_trade("missing")
    buyer.withdraw("EUR", 1, idempotency_key="reused")
    with pytest.raises(kairn.ApiError, match="idempotency_key_reused"):
        buyer.withdraw("EUR", 2, idempotency_key="reused")


def test_plain_http_is_refused_beyond_loopback():
    # The constructor opens no connection.
    with pytest.raises(ValueError, match="https"):
        kairn.MemberClient("http://node.invalid:7300", "token")


@pytest.mark.parametrize(
    "changes",
    [
        {"amount": 12.5},
        {"amount": 2**63},
        {"quantity": True},
        {"quantity": 0},
        {"trade_id": b"T1"},
        {"trade_date": None},
        {"trade_date": datetime(2027, 1, 8, tzinfo=UTC)},
    ],
)
def test_malformed_trade_is_refused_at_construction(build_trade, changes):
    with pytest.raises((TypeError, ValueError), match=next(iter(changes))):
        build_trade(**changes)
