"""What `kairn deposit` credits on a network whose genesis precedes rules 4."""

import re
import shutil

from known_issue import check_promise, mark_known_issue

AMOUNT = 12_345
MAX_AMOUNT = (1 << 63) - 1


def reset_to_rules_3(network):
    """Restart the replicas with empty data directories, from a genesis with rules 3."""
    network.kill_nodes()
    for node in (*network.replicas, network.buyer_node, f"members/{network.seller}"):
        shutil.rmtree(network.get_data_directory(node))
    for path in network.directory.rglob("network.toml"):
        path.write_text(re.sub(r"rules_version = \d+", "rules_version = 3", path.read_text()))
    network.provision_ledger()
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(len(network.replicas))


def count_credits(network):
    return network.read_output("movements", "--as", "central-bank", "--json").count(f'"{AMOUNT}"')


@mark_known_issue("F111")
def test_rejected_journal_entry_does_not_hide_a_repeat(network):
    reset_to_rules_3(network)
    terms = (network.buyer, "EUR", AMOUNT)
    network.run_command("deposit", *terms, "--reference=MONDAY", "--journal=other.jsonl")
    repeat = ("deposit", *terms, "--reference=MONDAY", "--journal=own.jsonl")
    assert "may be a repeat" in network.read_output(*repeat)

    # The second row overflows the supply, so the ledger rejects both rows.
    (network.directory / "deposits.csv").write_text(
        "member,asset,amount,reference\n"
        f"{network.buyer},EUR,{AMOUNT},TUESDAY\n"
        f"{network.seller},EUR,{MAX_AMOUNT},MISTYPED\n"
    )
    output = network.read_output("deposit", "--file=deposits.csv", "--journal=own.jsonl", "--new")
    assert "no deposit was applied" in output
    assert count_credits(network) == 1

    network.run_process(*repeat)
    check_promise(count_credits(network) == 1, "the reference MONDAY was credited twice")
