"""Settlement dates, kinds, successors and splits. `tests/test_business_week.py` adds a calendar."""

from datetime import datetime, timedelta

import pytest
from msgspec.structs import asdict

import kairn


@pytest.fixture
def create_with_options(create_trade):
    return lambda **changes: kairn.TradeWithOptions(**asdict(create_trade()) | changes)


@pytest.mark.parametrize(
    ("changes", "error", "message"),
    [
        ({"kind": "repo"}, ValueError, "kind must be one of"),
        ({"kind": "free"}, ValueError, "amount must be 0"),
        ({"kind": "payment", "isin": ""}, ValueError, "quantity must be 0"),
        ({"kind": "payment", "quantity": 0}, ValueError, "isin must be empty"),
        ({"amount": 0}, ValueError, "amount must be from 1"),
        ({"settlement_date": datetime.fromisoformat("2027-01-08")}, TypeError, "settlement_date"),
        ({"after": b"T1"}, TypeError, "after must be a str"),
        ({"allows_partial": "false"}, TypeError, "allows_partial must be a bool"),
    ],
)
def test_inconsistent_terms_are_refused(create_with_options, changes, error, message):
    with pytest.raises(error, match=message):
        create_with_options(**changes)


def test_cancellation_of_a_child_cancels_the_successor(buyer, seller, create_with_options):
    cursor = buyer.get_status().cursor
    first = create_with_options(quantity=10, allows_partial=True, hold=True)
    trade_date = first.trade_date
    second = create_with_options(after=first.trade_id, settlement_date=trade_date + timedelta(2))
    results = seller.submit_trades([first, second])
    assert [result.status for result in results] == ["accepted", "accepted"]
    with pytest.raises(kairn.ApiError, match="seller"):
        buyer.split_trade(first.trade_id, trade_date, 3)
    children = seller.split_trade(first.trade_id, trade_date, 3)
    assert [(it.quantity, it.amount) for it in children] == [(3, 30), (7, 70)]

    seller.release_trade(children[0].trade_id, trade_date)
    child = buyer.wait_for_settlement(children[0].trade_id, trade_date).trade
    assert (child.parent_number, child.allows_partial) == (results[0].trade_number, True)
    successor = buyer.get_trade(second.trade_id, trade_date).trade
    assert (successor.after, successor.settlement_date) == (second.after, second.settlement_date)
    for client in (buyer, seller):
        client.cancel_trade(children[1].trade_id, trade_date)
    for trade in (first, second):
        with pytest.raises(kairn.TradeCancelledError):
            buyer.wait_for_settlement(trade.trade_id, trade_date)

    events = []
    for page in buyer.follow_events(cursor):
        events += page.events
        if kairn.CancelledWithPredecessor(results[1].trade_number) in events:
            break
    (split,) = (event for event in events if isinstance(event, kairn.TradeSplit))
    assert [it.trade_number for it in split.children] == [it.trade_number for it in children]
