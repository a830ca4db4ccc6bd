"""Without readmission, a dealer is short only between two exclusions, and batches overlap."""

from datetime import UTC, datetime, timedelta

from known_issue import check_promise, mark_known_issue
from local_network import check_equal
from msgspec.structs import replace
from running_network import KAIRN, Network, choose_first_port

BICS = DEALER, SELLER, BUYER, SHORT_BUYER = [f"KAA{letter}DEFF" for letter in "ABCD"]
ISIN, OTHER_ISIN = "XS0000000017", "XS0000000025"


@mark_known_issue("F322")
def test_overlapping_batch_keeps_the_shortfall_between_exclusions(tmp_path):
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=1", "--members=4", "--batch-interval-ms=600000", "--no-readmission"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    network.provision_ledger()
    members = {}

    def submit_trade(trade_id, buyer, seller, isin, amount):
        terms = {"buyer": buyer, "seller": seller, "isin": isin, "amount": amount}
        return (
            members[buyer].submit_trade(replace(network.create_trade(trade_id), **terms)).batch_id
        )

    def wait_for_call(batch_id, is_listed):
        def check_call():
            for bic in (BUYER, DEALER):
                batch_ids = [it.batch_id for it in members[bic].list_funding_calls()]
                check_equal(f"whether {batch_id} is called", batch_id in batch_ids, is_listed)

        network.wait_for_check(check_call)

    def freeze_batch(batch_id):
        def schedule_close():
            time = datetime.now(UTC) + timedelta(seconds=1)
            network.run_command("operator", "schedule", "--first-close", time.isoformat())

        network.wait_for_check(schedule_close)
        wait_for_call(batch_id, is_listed=True)

    def settle_batch(batch_id):
        members[BUYER].authorise_batch(batch_id, 1000)
        wait_for_call(batch_id, is_listed=False)

    def read_shortfalls():
        assert members[DEALER].get_trade("SALE").pending.wait_reason == "own_securities"
        return {it.asset: it.amount for it in members[DEALER].get_pending_page().shortfalls}

    try:
        network.start_nodes("replicas/1", *(f"members/{bic}" for bic in BICS))
        for bic in BICS:
            network.wait_for_member(bic)
            members[bic] = network.connect_member(bic)
        network.run_command("operator", "parameters", "--funding-timeout-ms=3600000")
        for bic, asset, remainder in [
            (DEALER, ISIN, 1),
            (SELLER, "EUR", 0),
            (SHORT_BUYER, "EUR", 0),
        ]:
            excess = members[bic].get_balances().get_balance(asset) - remainder
            members[bic].withdraw(asset, excess, idempotency_key=asset)
        members[BUYER].set_funding_enabled(False)
        first_batch = submit_trade("SALE", BUYER, DEALER, ISIN, 100)
        submit_trade("UNPAID-SALE", SHORT_BUYER, DEALER, ISIN, 100)
        submit_trade("PURCHASE", DEALER, SELLER, ISIN, 100)
        submit_trade("UNPAID", SELLER, SHORT_BUYER, OTHER_ISIN, 300)
        freeze_batch(first_batch)
        settle_batch(first_batch)
        assert read_shortfalls() == {ISIN: 1}

        freeze_batch(first_batch + 1)
        submit_trade("OTHER", BUYER, DEALER, OTHER_ISIN, 1)
        freeze_batch(first_batch + 2)
        settle_batch(first_batch + 1)
        settle_batch(first_batch + 2)
        shortfalls = read_shortfalls()
    finally:
        for member in members.values():
            member.close()
        network.kill_nodes()
    check_promise(shortfalls == {ISIN: 1}, f"SALE waits for own_securities, with {shortfalls=}")
