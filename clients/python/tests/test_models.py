"""The request and result types, which need no cluster."""

import dataclasses
from datetime import date

import pytest

from kairn import Trade, TradeResult


def test_dataclass_functions_accept_trades_and_their_results():
    fields = {
        "trade_id": "T1",
        "trade_date": date(2027, 1, 8),
        "buyer": "KAAADEFF",
        "seller": "KAABDEFF",
        "isin": "XS0000000017",
        "quantity": 1,
        "amount": 10,
    }
    trade = Trade(**fields)
    assert dataclasses.asdict(dataclasses.replace(trade, amount=20)) == fields | {"amount": 20}
    with pytest.raises(ValueError, match="amount"):
        dataclasses.replace(trade, amount=0)
    result = TradeResult("T1", "accepted", 1, 2, None)
    assert dataclasses.astuple(result) == ("T1", "accepted", 1, 2, None)
