"""Losses of machines and disks that the network does not survive by itself."""

import shutil

from known_issue import check_promise, mark_known_issue
from local_network import check_equal


@mark_known_issue("K7")
def test_restarted_majority_serves_while_one_replica_is_dead(network):
    network.crash_nodes(*network.replicas)
    log_path = network.get_config_path("replicas/1").with_name("node.log")
    log_path.unlink()
    network.start_nodes("replicas/1", "replicas/2")

    def check_decided():
        is_waiting = "replicas [3] do not answer" in log_path.read_text()
        is_decided = is_waiting or bool(network.list_statuses())
        check_equal("whether replica 1 serves or waits for replica 3", is_decided, True)

    network.wait_for_check(check_decided)
    check_promise(network.list_statuses(), "replicas 1 and 2 wait for replica 3")


@mark_known_issue("K15")
def test_trade_survives_old_disks_of_all_replicas(network, tmp_path):
    network.kill_nodes()
    shutil.copytree(tmp_path / "network/replicas", tmp_path / "old-replicas")
    network.start_nodes(*network.replicas, network.buyer_node)
    network.wait_for_member(network.buyer)
    with network.connect_buyer() as buyer:
        buyer.submit_trade(network.create_trade("T1"))
    network.kill_nodes()

    shutil.rmtree(tmp_path / "network/replicas")
    shutil.move(tmp_path / "old-replicas", tmp_path / "network/replicas")
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(len(network.replicas))
    network.wait_for_batches(2)
    check_promise(network.run_command("audit")["accepted"] == 1, "the acknowledged trade is lost")


@mark_known_issue("K16")
def test_queued_trade_survives_the_loss_of_the_members_disk(network):
    with network.connect_buyer() as buyer:
        buyer.submit_trade(network.create_trade("T1"))
    network.crash_nodes(*network.replicas)
    assert network.queue_trade(network.create_trade("T2")) == "queued"
    network.crash_nodes(network.buyer_node)
    shutil.rmtree(network.get_data_directory(network.buyer_node))

    network.start_nodes(*network.replicas, network.buyer_node)
    network.wait_for_member(network.buyer)
    network.wait_for_batches(3)
    check_promise(network.run_command("audit")["accepted"] == 2, "the queued trade is lost")
