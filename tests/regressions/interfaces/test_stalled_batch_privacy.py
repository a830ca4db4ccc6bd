"""Only the operator and auditors learn which member a stalled batch awaits (F382)."""

import signal

from local_network import check_equal
from rolled_trade import start_with_later_clock


def test_stalled_batch_names_the_awaited_member_to_no_other_member(network, monkeypatch):
    network.run_command("operator", "parameters", "--funding-timeout-ms=60000")
    network._processes[network.buyer_node].send_signal(signal.SIGSTOP)
    with network.connect_member(network.seller) as seller:
        batch_id = seller.submit_trades([network.create_trade("T1")])[0].batch_id

        def check_frozen():
            last_frozen = min(it["pipeline"]["last_frozen"] for it in network.wait_for_statuses())
            check_equal("whether two batches are unsettled", last_frozen > batch_id, True)

        # No third batch freezes, so the next close is overdue after a long outage.
        network.wait_for_check(check_frozen)
        network.crash_nodes(*network.replicas)
        start_with_later_clock(network, monkeypatch, 1, network.replicas)
        network.wait_for_replicas(len(network.replicas))

        def read_stalled_status(identity):
            text = network.read_output("status", "--as", identity)
            check_equal(f"whether {text!r} reports the stall", "is overdue" in text, True)
            return text

        for identity in ("operator", "auditor", network.seller, "central-bank"):
            network.wait_for_check(lambda identity=identity: read_stalled_status(identity))
            is_named = network.buyer in read_stalled_status(identity)
            assert is_named == (identity in ("operator", "auditor")), identity
        problems = seller.get_status().problems
    assert "stalled" in [it.code for it in problems] and network.buyer not in repr(problems)
