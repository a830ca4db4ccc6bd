"""A bond from its issue, through a coupon with a pending trade, to its redemption, on real processes."""

import json
import shutil
from datetime import UTC, date, datetime, timedelta

import pytest
from local_network import check_equal
from running_network import KAIRN, Network, choose_first_port

import kairn

BOND, CASH = "DE0001102580", "EUR"
BUYER, DEALER, AGENT = MEMBERS = "KAAADEFF", "KAABDEFF", "KAACDEFF"


@pytest.fixture
def market(tmp_path):
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=3", "--members=3", "--batch-interval-ms=300"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    for replica in network.replicas:
        network.set_option(replica, "snapshot_interval_batches", "4")
    network.provision_ledger()
    try:
        network.start_nodes(f"members/{AGENT}")
        network.start_all_nodes()
        network.wait_for_member(AGENT)
        yield network
    finally:
        network.kill_nodes()


def read_failure(network, *arguments):
    result = network.run_process(*arguments)
    assert result.returncode == 1, result
    return result.stderr


def wait_for_record(network, *arguments):
    """Run `kairn asset`, and return its batch once that has settled."""
    batch_id = network.run_command("asset", *arguments)["batch_id"]
    network.wait_for_check(
        lambda: check_equal("last_settled", min(network.get_settled_batch(), batch_id), batch_id)
    )
    return batch_id


def read_balances(network, asset, *options):
    record = network.run_command("holders", asset, *options)
    balances = {it["member"]: int(it["balance"]) for it in record["holders"]}
    assert sum(balances.values()) == int(record["supply"])
    return balances


def submit_matched_trade(network, trade_id, quantity):
    terms = {"isin": BOND, "quantity": quantity, "amount": 1000}
    today = datetime.now(UTC).date()
    trade = kairn.Trade(trade_id=trade_id, trade_date=today, buyer=BUYER, seller=DEALER, **terms)
    for bic in (BUYER, DEALER):
        with network.connect_member(bic) as member:
            result = member.submit_trades([trade])[0]
    return trade, result


def distribute_cash(network, event, rate, *options):
    """Return the command's result, once each payment has settled."""
    arguments = [BOND, "--as", AGENT, "--event", event, "--rate", rate, *options]
    result = network.run_command("distribute", *arguments)
    trade_date = date.fromisoformat(result["trade_date"])
    for payment in result["payments"]:
        if payment["status"]:
            with network.connect_member(payment["member"]) as member:
                member.wait_for_settlement(payment["trade_id"], trade_date)
    return result


def list_payments(distribution):
    return [(it["member"], int(it["amount"]), it["status"]) for it in distribution["payments"]]


def test_bond_pays_a_coupon_and_is_redeemed(market):
    market.run_command("asset", "list", BOND)
    market.run_command("deposit", DEALER, BOND, 1000)
    market.run_command("deposit", AGENT, BOND, 7)
    assert "only an asset's issuer" in read_failure(market, "holders", BOND, "--as", AGENT)
    market.run_command("asset", "paying-agent", BOND, "--member", AGENT)
    for role in (BUYER, "operator", "auditor", "central-bank"):
        assert "only an asset's issuer" in read_failure(market, "holders", BOND, "--as", role)
    for role in (AGENT, "depository"):
        assert "only an asset's issuer" in read_failure(market, "holders", CASH, "--as", role)
    with market.connect_member(BUYER) as buyer:
        buyer.set_agreements({AGENT: "revoked"})
    market.wait_for_settlement(submit_matched_trade(market, "SETTLED", 333)[0])
    failing, failing_result = submit_matched_trade(market, "FAILING", 900)
    opening_cash = read_balances(market, CASH, "--batch", wait_for_record(market, "record", CASH))

    # The record is the last batch of a business day. A replica that is rebuilt later lacks it.
    now = datetime.now(UTC)
    today, cutoff = now.date(), now + timedelta(seconds=4)
    days = [(today, now, cutoff), (today + timedelta(1), cutoff, now + timedelta(1))]
    lines = [f"{day},{start.isoformat()},{end.isoformat()}\n" for day, start, end in days]
    (market.directory / "calendar.csv").write_text("date,opening,cutoff\n" + "".join(lines))
    market.run_command("operator", "calendar", "calendar.csv")
    market.wait_for_check(lambda: market.run_command("holders", BOND, "--date", today))
    market.run_command("deposit", BUYER, BOND, 5)
    market.wait_for_snapshots()
    market.crash_nodes(*market.replicas)
    shutil.rmtree(market.get_data_directory("replicas/3") / "holders")
    market.start_nodes(*market.replicas)
    market.wait_for_replicas(3)
    directory = market.directory / "network"
    issuer = kairn.IssuerClient(directory, directory / "depository/key.pem", KAIRN)
    record = issuer.get_holders(BOND, business_date=today)
    assert [(it.member, it.balance) for it in record.holders] == [
        (BUYER, 333),
        (DEALER, 667),
        (AGENT, 7),
    ]
    assert record.pending_trades == [
        kairn.PendingTransfer(failing_result.trade_number, DEALER, BUYER, 900, None, True)
    ]
    assert "no replica has a record" in read_failure(market, "holders", BOND, "--batch", 1)

    coupon = distribute_cash(market, "COUPON-1", "2.125", "--date", today)
    expected = [(BUYER, 707, "accepted"), (DEALER, 1417, "accepted"), (AGENT, 14, None)]
    assert list_payments(coupon) == expected
    assert (coupon["total_amount"], coupon["rounding_remainder"]) == ("2138", "1")
    claims = [(it["debtor"], it["creditor"], it["amount"]) for it in coupon["claims"]]
    assert claims == [(DEALER, BUYER, "1912")]
    repeat = distribute_cash(market, "COUPON-1", "2.125", "--batch", record.batch_id)
    assert [it["status"] for it in repeat["payments"]] == ["duplicate", "duplicate", None]

    batch_id = wait_for_record(market, "block", BOND)
    options = ["distribute", BOND, "--event=COUPON-1", "--rate=2.125", "--batch", batch_id]
    assert "nothing was submitted" in read_failure(market, *options, "--as", AGENT)
    assert "only an asset's issuer" in read_failure(market, *options, "--as", DEALER)
    blocked, _ = submit_matched_trade(market, "BLOCKED", 1)
    redemption = distribute_cash(market, "REDEMPTION", "100", "--batch", batch_id)
    assert [amount for _, amount, _ in list_payments(redemption)] == [33_800, 66_700, 700]
    with market.connect_member(BUYER) as buyer:
        assert buyer.get_trade("BLOCKED").pending.wait_reason == "instrument_blocked"
        wait_for_record(market, "retire", BOND)
        market.wait_for_batches(2)
        numbers = []
        for trade in (failing, blocked):
            details = buyer.get_trade(trade.trade_id)
            assert details.status == "cancelled"
            numbers.append(details.trade_number)
        events = []
        for page in buyer.follow_events(0):
            events += page.events
            if kairn.CancelledByRetirement(numbers[-1]) in events:
                break
        assert kairn.InstrumentsChanged([BOND], "retired") in events
    assert "retired" in submit_matched_trade(market, "LATE", 1)[1].reason
    assert f"{BOND} is retired" in read_failure(market, "asset", "unblock", BOND)
    assert market.run_command("asset", "show", BOND, "--as", BUYER)["status"] == "retired"

    for bic, balance in read_balances(market, BOND, "--as", AGENT).items():
        with market.connect_member(bic) as member:
            member.withdraw(BOND, balance, idempotency_key="redemption")
    market.wait_for_batches(2)
    assert read_balances(market, BOND) == {}
    changes = {bic: read_balances(market, CASH)[bic] - opening_cash[bic] for bic in MEMBERS}
    assert changes == {BUYER: 34_507, DEALER: 68_117, AGENT: -102_624}
    audit = market.run_process("audit", "--json")
    assert audit.returncode == 0, audit.stderr
    assert json.loads(audit.stdout)["cancelled"] == 2


def test_event_is_not_paid_again_by_a_record_with_other_holders(market):
    market.run_command("asset", "list", BOND)
    market.run_command("asset", "paying-agent", BOND, "--member", AGENT)
    market.run_command("deposit", DEALER, BOND, 100)
    first = distribute_cash(market, "E", "1", "--batch", wait_for_record(market, "record", BOND))
    assert list_payments(first) == [(DEALER, 100, "accepted")]
    market.wait_for_settlement(submit_matched_trade(market, "ALL", 100)[0])
    options = ["--as", AGENT, "--rate=1", "--batch", wait_for_record(market, "record", BOND)]
    assert "nothing was submitted" in read_failure(
        market, "distribute", BOND, "--event=E", *options
    )
    further = market.run_command("distribute", BOND, "--event=E2", *options)
    assert list_payments(further) == [(BUYER, 100, "accepted")]
