"""The loss runbook, for a member that was admitted after the backup."""

import re
import shutil

from msgspec.structs import replace

import kairn

BIC = "NEWBDEFF"
NODE = f"members/{BIC}"


def create_member(network):
    directory = network.get_config_path(NODE).parent
    network.run_command("keygen", directory, "--bic", BIC)
    buyer_config = network.get_config_path(network.buyer_node)
    shutil.copy(buyer_config.with_name("network.toml"), directory)
    config = re.sub(r':(\d+)"', lambda port: f':{int(port[1]) + 20}"', buyer_config.read_text())
    network.get_config_path(NODE).write_text(config)


def admit_member(network):
    admission_path = network.get_config_path(NODE).with_name("admission.toml")
    network.run_command("operator", "admit-member", admission_path)


def submit_purchase(network, trade):
    """Set both members' agreements, deposit the price, and submit `trade` at both."""
    network.run_command("deposit", BIC, "EUR", trade.amount, "--reference=R1", "--as=central-bank")
    for command in ("agreements", "submit"):
        for bic, other in ((BIC, network.seller), (network.seller, BIC)):
            config_path = network.get_config_path(f"members/{bic}")
            with kairn.MemberClient.from_config(config_path) as member:
                if command == "agreements":
                    member.set_agreements({other: "unlimited"}, mode="matched")
                else:
                    member.submit_trade(trade)


def test_member_admitted_after_the_backup_pays_nothing_until_it_resumes_funding(network):
    trade = replace(network.create_trade("T1"), buyer=BIC)
    create_member(network)
    network.run_command("backup", "backup", "--as", "auditor")
    admit_member(network)
    network.start_nodes(NODE)
    network.wait_for_member(BIC)
    network.run_command("funding", "stop", "--as", BIC)
    submit_purchase(network, trade)
    network.wait_for_batches(3)
    assert network.run_command("trade", "T1", "--as", BIC)["status"] == "pending"

    network.restore_replicas("backup")
    admit_member(network)
    network.run_command("operator", "allow-withdrawals")
    for bic in (BIC, network.seller):
        shutil.rmtree(network.get_data_directory(f"members/{bic}"))
        network.start_nodes(f"members/{bic}")
        network.wait_for_member(bic)
    submit_purchase(network, trade)
    # The new member had stopped funding, so it leaves step 8 out.
    network.run_command("funding", "resume", "--as", network.seller)
    network.run_command("operator", "resume")
    network.wait_for_batches(4)
    status = network.run_command("trade", "T1", "--as", BIC)["status"]
    assert status == "pending", "the member paid although it had stopped funding"
    network.run_command("funding", "resume", "--as", BIC)
    with kairn.MemberClient.from_config(network.get_config_path(NODE)) as member:
        member.wait_for_settlement("T1", trade.trade_date)
    network.run_command("audit", "--as", "auditor")
