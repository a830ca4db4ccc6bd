#!/usr/bin/env python3
"""Submit a trade to the test network in ./network, and verify its settlement offline."""

import uuid
from datetime import UTC, datetime

from kairn import MemberClient, Trade, verify_statement

trade = Trade(
    trade_id=str(uuid.uuid4()),
    trade_date=datetime.now(UTC).date(),
    buyer="KAAADEFF",
    seller="KAABDEFF",
    isin="XS0000000017",
    quantity=10,
    amount=125_000,
)
with MemberClient.from_config("network/members/KAAADEFF/member.toml") as client:
    print("accepted in batch", client.submit_trade(trade).batch_id)
    batch_id = client.wait_for_settlement(trade.trade_id, trade.trade_date).final_batch
    document = client.download_statement(datetime.now(UTC).date())

verified = verify_statement(document, "network/network.toml")
for movement in verified.statement.movements:
    if movement.batch_id == batch_id and movement.kind == "transfer":
        print("certified transfer:", movement.amount, movement.asset)
