"""The procedure "A ledger with earlier rules" of docs/earlier-releases.md."""

import json
import re
import shutil
from datetime import date
from pathlib import Path

import pytest
from running_network import KAIRN, Network, choose_first_port

import kairn

FIXTURE_DIRECTORY = Path(__file__).parents[3] / "crates/kairn/tests/fixtures"


class FixtureNetwork(Network):
    buyer, seller = "BUYRDEFF", "SELLFRPP"
    replicas = ("replicas/1",)
    buyer_node = f"members/{buyer}"


@pytest.fixture(params=["format-1", "format-2"])
def restored_network(tmp_path, request):
    """Restored from a backup with rules 1 or 4. The buyer holds HELD, and TAIL is collecting."""
    shutil.unpack_archive(FIXTURE_DIRECTORY / f"{request.param}.tar.gz", tmp_path)
    network, port = FixtureNetwork(tmp_path, KAIRN), choose_first_port()
    for path in tmp_path.rglob("*.toml"):
        offset = {network.buyer: 1, network.seller: 2}.get(path.parent.name, 0)
        address = f"127.0.0.1:{port + (offset if path.name == 'member.toml' else 0)}"
        text = re.sub(r"127\.0\.0\.1:\d+", address, path.read_text())
        path.write_text(text)
    for bic in (network.buyer, network.seller):
        shutil.rmtree(network.get_data_directory(f"members/{bic}"))
    try:
        network.restore_replicas("backup")
        # The ledger's clock then stays near the backup's date.
        options = ["--batch-interval-ms=300", "--max-clock-step-ms=600"]
        network.run_command("operator", "parameters", *options)
        network.run_command("operator", "schedule")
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
    network.run_command("operator", "resume")
    network.activate_newest_rules()
    network.run_command("backup", "second-backup")
    network.restore_replicas("second-backup")
    assert "earlier_rules" not in [it["code"] for it in read_status(network)["problems"]]

    for bic in members:
        network.run_command("operator", "reinstate", bic, "--force")
    network.run_command("operator", "allow-withdrawals")
    for bic in members:
        network.start_nodes(f"members/{bic}")
        network.wait_for_member(bic)
    with network.connect_buyer() as buyer:
        trade_date = date.fromisoformat((network.directory / "trade-date").read_text().strip())
        assert buyer.get_trade("TAIL", trade_date).status == "pending"
        amount = buyer.get_balances().get_balance("EUR") + 1
        with pytest.raises(kairn.ApiError, match="after a loss of data"):
            buyer.withdraw("EUR", amount, idempotency_key="lost")
        for bic in members:
            network.run_command("funding", "resume", "--as", bic)
        network.run_command("operator", "resume")
        buyer.wait_for_settlement("TAIL", trade_date)
        assert buyer.get_trade("HELD", trade_date).status == "pending"
        network.run_command("deposit", network.buyer, "EUR", 101)
        buyer.withdraw("EUR", amount, idempotency_key="lost")
    network.run_command("audit", "--as", "auditor")
