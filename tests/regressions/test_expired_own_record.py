"""Before rules 4, an own record for a pending trade below the retention floor."""

import pytest
from local_network import check_equal
from rolled_trade import DAY_MS, start_with_later_clock
from running_network import LIBFAKETIME, run_earlier_network


@pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
def test_expired_own_record_is_not_acknowledged(tmp_path, monkeypatch):
    with run_earlier_network(tmp_path, 3) as network:
        network.wait_for_member(network.buyer)
        network.stop_node(network.buyer_node)
        network.set_option(network.buyer_node, "requires_own_record", "true")
        network.start_nodes(network.buyer_node)
        for bic in (network.buyer, network.seller):
            network.wait_for_member(bic)
        network.run_command("operator", "parameters", f"--max-clock-step-ms={7 * DAY_MS}")
        trade = network.create_trade("T1")
        with network.connect_member(network.seller) as seller:
            seller.submit_trade(trade)
        with network.connect_buyer() as buyer:
            network.wait_for_check(
                lambda: check_equal("held", [it.is_held for it in buyer.iterate_pending()], [True])
            )
        network.kill_nodes()
        start_with_later_clock(network, monkeypatch, 6, [*network.replicas, network.buyer_node])
        network.wait_for_member(network.buyer)
        network.wait_for_batches(3)
        with network.connect_buyer() as buyer:
            assert [it.status for it in buyer.submit_trades([trade])] == ["rejected"]
