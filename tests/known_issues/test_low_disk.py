"""What replicas refuse below `min_free_disk_bytes`."""

from known_issue import check_promise, mark_known_issue

import kairn


@mark_known_issue("F82")
def test_match_is_answered_while_the_disks_are_nearly_full(network):
    trade = network.create_trade("T1")
    seller_config = network.get_config_path(f"members/{network.seller}")
    with network.connect_buyer() as buyer, kairn.MemberClient.from_config(seller_config) as seller:
        buyer.set_agreements({network.seller: "unlimited"}, mode="matched")
        seller.submit_trade(trade)
    network.crash_nodes(*network.replicas)
    for replica in network.replicas:
        network.set_option(replica, "min_free_disk_bytes", str(1 << 60))
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(len(network.replicas))
    network.wait_for_batches(4)
    statuses = [network.queue_trade(trade) for _ in range(5)]
    check_promise("duplicate" in statuses, "the match stays queued")
