"""An id is queued with a wrong counterparty, and again with the right one, for which it is held."""

import pytest
from local_network import check_equal
from msgspec.structs import replace
from running_network import KAIRN, Network, choose_first_port

THIRD_MEMBER = "KAACDEFF"


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=3", "--members=3", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    network.provision_ledger()
    members = (network.buyer, network.seller, THIRD_MEMBER)
    try:
        network.start_nodes(*network.replicas, *(f"members/{bic}" for bic in members))
        for bic in members:
            network.wait_for_member(bic)
        yield network
    finally:
        network.kill_nodes()


def release_other_counterparty(network, has_wrong_row):
    """Return the status of the held trade with the seller."""
    trade = network.create_trade("T1")
    network.run_command("agreements", network.buyer, "revoked", "--as", THIRD_MEMBER)
    network.run_command("operator", "parameters", "--max-batch-trades=1")
    network.run_command("operator", "pause")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(network.create_trade("FIRST"))
        wrong_trade = replace(trade, seller=THIRD_MEMBER, trade_id="T1" if has_wrong_row else "T2")
        trades = [network.create_trade("SECOND"), wrong_trade, trade]
        assert [network.queue_trade(it) for it in trades] == ["queued"] * 3
        assert buyer.instruct_counterparty_trades("hold", network.seller).applied_count == 3
        buyer.instruct_counterparty_trades("release", THIRD_MEMBER)
        network.run_command("operator", "resume")
        network.wait_for_check(lambda: check_equal("queued", buyer.list_queued_trades(), []))
        network.wait_for_batches(4)
        return buyer.get_trade("T1", trade.trade_date).status


def test_release_for_another_counterparty_keeps_the_hold_of_the_same_id(network):
    status = release_other_counterparty(network, has_wrong_row=True)
    assert status == "pending", "the held trade settled"


def test_release_for_another_counterparty_keeps_the_hold_of_another_id(network):
    assert release_other_counterparty(network, has_wrong_row=False) == "pending"
