"""The procedure "A ledger with earlier rules" of docs/backup.md."""

import json
import shutil

import pytest
from local_network import check_equal
from running_network import KAIRN, Network, choose_first_port

import kairn

DEFAULTER = "KAACDEFF"


@pytest.fixture(params=[1, 3, 4])
def restored_network(tmp_path, request):
    """Restored from a backup in which T1 and T2 are in a batch that only the buyer has authorised."""
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=3", "--members=3", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    for path in tmp_path.rglob("network.toml"):
        setting = f"rules_version = {request.param}"
        path.write_text(path.read_text().replace("rules_version = 5", setting))
    network.provision_ledger()
    try:
        network.start_nodes(*network.replicas, network.buyer_node)
        network.wait_for_replicas(3)
        network.wait_for_member(network.buyer)
        network.run_command("operator", "parameters", "--funding-timeout-ms=600000")
        with network.connect_buyer() as buyer:
            buyer.submit_trades([network.create_trade(it) for it in ("T1", "T2")])

            def check_authorisation():
                calls = [it for it in buyer.list_funding_calls() if it.positions]
                check_equal("the answers", [it.authorised_cash is None for it in calls], [False])

            network.wait_for_check(check_authorisation)
        network.run_command("operator", "suspend", DEFAULTER)
        network.run_command("backup", "backup")
        network.restore_replicas("backup")
        shutil.rmtree(network.get_data_directory(network.buyer_node))
        assert read_status(network)["rules_version"] == request.param
        yield network
    finally:
        network.kill_nodes()


def read_status(network):
    """During a pause, the command exits with 1."""
    return json.loads(network.run_process("status", "--json").stdout)


def list_active_members(network):
    members = network.run_command("directory", "members")
    return [member["bic"] for member in members if not member["is_suspended"]]


def test_second_restore_gives_the_protections_of_rules_5(restored_network):
    network = restored_network
    members = list_active_members(network)
    assert "earlier_rules" in [it["code"] for it in read_status(network)["problems"]]
    for bic in members:
        network.run_command("operator", "suspend", bic)
    network.wait_for_check(lambda: network.run_command("operator", "activate-rules", 5))
    network.run_command("operator", "resume")
    network.wait_for_check(lambda: check_equal("rules", read_status(network)["rules_version"], 5))
    network.run_command("backup", "second-backup")
    network.restore_replicas("second-backup")
    assert "earlier_rules" not in [it["code"] for it in read_status(network)["problems"]]

    for bic in members:
        network.run_command("operator", "reinstate", bic, "--force")
    assert list_active_members(network) == [network.buyer, network.seller]
    network.run_command("operator", "allow-withdrawals")
    for bic in members:
        network.start_nodes(f"members/{bic}")
        network.wait_for_member(bic)
    with network.connect_buyer() as buyer:
        trade_date = buyer.get_trade("T1").trade_date
        buyer.hold_trade("T1", trade_date)
        amount = buyer.get_balances().get_balance("EUR") + 1
        with pytest.raises(kairn.ApiError, match="after a loss of data"):
            buyer.withdraw("EUR", amount, idempotency_key="lost")
        for bic in members:
            network.run_command("funding", "resume", "--as", bic)
        network.run_command("operator", "resume")
        buyer.wait_for_settlement("T2", trade_date)
        assert buyer.get_trade("T1").status == "pending"
        network.run_command("deposit", network.buyer, "EUR", 101)
        buyer.withdraw("EUR", amount, idempotency_key="lost")
    network.run_command("audit", "--as", "auditor")
