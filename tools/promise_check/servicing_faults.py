"""An issuer's runbook for a redemption, while the leader and the paying agent's node crash."""

import json
from datetime import date

from local_network import check_equal
from msgspec.structs import replace

from kairn import Trade, TradeWithOptions

from .founding import BROKER, MARKET_BUYER, MARKET_MEMBERS, MARKET_SELLER
from .injector import Injector
from .record import Submission

BOND_ISIN, PAYING_AGENT, REDEMPTION_PRICE = "FR0000120271", BROKER, 3


def run_issuer_command(injector: Injector, *arguments: object) -> dict[str, object]:
    def run_command() -> dict[str, object]:
        return dict(injector.network.run_command(*arguments, "--as=depository"))

    return injector.recorder.retry_call(str(arguments), run_command)


def distribute_cash(injector: Injector, batch_id: object) -> list[Trade]:
    """Record the payments as a submission of the paying agent, and return them."""
    network, record = injector.network, injector.record
    start = record.get_time()
    options = ("--event=REDEMPTION", f"--batch={batch_id}", f"--rate={REDEMPTION_PRICE}")
    result = network.try_command("distribute", BOND_ISIN, *options, f"--as={PAYING_AGENT}")
    check_equal(f"the exit code after {result.stderr!r}", result.returncode, 0)
    output = json.loads(result.stdout)
    payments: list[Trade] = [
        TradeWithOptions(
            trade_id=payment["trade_id"],
            trade_date=date.fromisoformat(output["trade_date"]),
            buyer=PAYING_AGENT,
            seller=payment["member"],
            amount=int(payment["amount"]),
            kind="payment",
        )
        for payment in output["payments"]
    ]
    record.submissions.append(Submission(PAYING_AGENT, payments, start))
    claims = [(claim["creditor"], int(claim["amount"])) for claim in output["claims"]]
    record.add_observation(
        "Servicing", "the claims", claims, [(MARKET_BUYER, 5 * REDEMPTION_PRICE)]
    )
    return payments


def redeem_bond(injector: Injector) -> None:
    """One trade settles, one is held at the block, and one follows it. A run does that once."""
    recorder, network, record = injector.recorder, injector.network, injector.record
    if record.retired_isins:
        return
    run_issuer_command(injector, "asset", "list", BOND_ISIN)
    run_issuer_command(injector, "asset", "paying-agent", BOND_ISIN, f"--member={PAYING_AGENT}")
    supply = recorder.send_command(MARKET_SELLER, "deposit", BOND_ISIN, 100_000).amount
    workload = injector.create_workload("bond")
    terms = {"buyer": MARKET_BUYER, "seller": MARKET_SELLER, "isin": BOND_ISIN, "quantity": 5}
    settled, held, late = (
        replace(workload.build_trade(*MARKET_MEMBERS), **terms) for _ in range(3)
    )
    recorder.submit_trades(MARKET_SELLER, [settled, held, late])
    recorder.send_command(MARKET_SELLER, "hold", held.trade_id)
    recorder.submit_trades(MARKET_BUYER, [settled, held])
    recorder.retry_call(
        f"the settlement of {settled.trade_id}",
        lambda: recorder.get_client(MARKET_BUYER).wait_for_settlement(
            settled.trade_id, settled.trade_date
        ),
    )
    leader = injector.list_replicas()[0]
    batch_id = run_issuer_command(injector, "asset", "block", BOND_ISIN)["batch_id"]
    with network.crash_and_restart(leader):
        recorder.send_command(MARKET_SELLER, "release", held.trade_id)
    network.wait_for_all_replicas()
    payments = recorder.retry_call("the distribution", lambda: distribute_cash(injector, batch_id))
    recorder.submit_trades(MARKET_BUYER, [late])
    with network.crash_and_restart(recorder.active_nodes[PAYING_AGENT]):
        pass
    recorder.retry_call("the repeated distribution", lambda: distribute_cash(injector, batch_id))
    amounts = {payment.seller: payment.amount for payment in payments}
    expected = {MARKET_SELLER: (supply - 5) * REDEMPTION_PRICE, MARKET_BUYER: 5 * REDEMPTION_PRICE}
    record.add_observation("Servicing", "the payments", amounts, expected)
    for name in ("operator", "central-bank", "auditor"):
        is_served = bool(network.try_command("holders", BOND_ISIN, f"--as={name}").stdout)
        record.add_observation("Servicing", f"whether {name} read the holders", is_served, False)
    network.wait_for_batches(3)
    record.retired_isins.append(BOND_ISIN)
    run_issuer_command(injector, "asset", "retire", BOND_ISIN)
    network.wait_for_batches(4)

    def read_statuses() -> list[str]:
        client = recorder.get_client(MARKET_BUYER)
        client.get_projection()
        statuses: list[str] = [client.get_trade(trade.trade_id).status for trade in (held, late)]
        check_equal("whether a trade is pending", "pending" in statuses, False)
        return statuses

    statuses = recorder.retry_call("the trades of the retired bond", read_statuses)
    record.add_observation("Servicing", "the blocked trades", statuses, ["cancelled"] * 2)
