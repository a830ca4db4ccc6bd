"""No interface drops a column, a field or a query parameter that it does not know (F357)."""

import json
from contextlib import closing
from http.client import HTTPConnection

import msgspec
import pytest

import kairn


def send_request(network, method, path, body):
    address, token_path = network.read_buyer_api()
    headers = {
        "Authorization": f"Bearer {token_path.read_text().strip()}",
        "Content-Type": "application/json",
        "Idempotency-Key": "key",
    }
    with closing(HTTPConnection(address)) as connection:
        connection.request(method, path, body and json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_unknown_input_is_named_and_applies_nothing(network):
    for name in ["Cancelled (Y/-)", "Matching (DD/MM/YYYY HH:MM)"]:
        text = f"member,asset,amount,reference,{name}\n{network.buyer},EUR,100,R1,Y\n"
        (network.directory / "deposits.csv").write_text(text)
        result = network.run_process("deposit", "--file=deposits.csv", "--as=central-bank")
        assert result.returncode == 1 and f'unknown column "{name}"' in result.stderr

    trade = network.create_trade("T1")
    fields = msgspec.structs.asdict(trade)
    row = {name: str(value) for name, value in fields.items()}
    reference = {"trade_id": "T1", "account": "A"}
    agreement = {"submitter": trade.seller, "limit": "unlimited", "account": "A"}
    for method, path, body in [
        ("POST", "/v1/trades", {"trades": [row, row | {"account": "A"}]}),
        ("POST", "/v1/trades", {"trades": [row], "account": "A"}),
        ("POST", "/v1/trades?account=A", {"trades": [row]}),
        ("POST", "/v1/commands", {"action": "report_ready", "account": "A"}),
        ("POST", "/v1/commands", {"action": "set_agreements", "agreements": [agreement]}),
        ("POST", "/v1/commands?account=A", {"action": "report_ready"}),
        ("POST", "/v1/instructions", {"instruction": "hold", "trades": [reference]}),
        ("PUT", "/v1/funding?account=A", {"is_enabled": False}),
        ("GET", "/v1/balances?account=A", None),
        ("GET", f"/v1/statements/{trade.trade_date}?account=A", None),
    ]:
        status, text = send_request(network, method, path, body)
        assert status == 400 and "account" in text, (path, text)
    status, text = send_request(network, "POST", "/v1/promotion", {"account": "A"})
    assert status == 400 and "takes no body" in text

    class ClientTrade(kairn.Trade, frozen=True, kw_only=True):
        account: str

    with pytest.raises(msgspec.ValidationError, match="account"):
        msgspec.convert(fields | {"account": "A"}, kairn.Trade)
    with network.connect_buyer() as buyer:
        with pytest.raises(TypeError, match="account"):
            buyer.submit_trades([trade, ClientTrade(**fields, account="A")])
        assert buyer.submit_trade(trade).status == "accepted"
