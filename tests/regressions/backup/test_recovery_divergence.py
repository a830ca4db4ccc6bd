"""A replica that was restarted computes the same state as one that was not."""

from msgspec.structs import replace


def test_restarted_replica_agrees_after_a_key_recovery(network):
    # One batch carries a backlog, which is empty afterwards.
    with network.connect_buyer() as buyer:
        buyer.submit_trade(replace(network.create_trade("T1"), amount=2**63 - 1))
        network.wait_for_batches(3)
        for bic in (network.buyer, network.seller):
            network.run_command("cancel", "T1", "--as", bic)
    network.wait_for_batches(3)
    network.wait_for_snapshots()

    replica = network.replicas[0]
    network.stop_node(replica)
    network.start_nodes(replica)
    network.wait_for_replicas(len(network.replicas))

    network.stop_node(network.buyer_node)
    key_path = network.get_config_path(network.buyer_node).with_name("key.pem")
    key_path.unlink()
    recovery_key = f"network/recovery-keys/{network.buyer}.pem"
    network.run_command("key", "recover", "--recovery-key", recovery_key, "--new-key", key_path)
    network.wait_for_batches(12)

    log = network.get_config_path(replica).with_name("node.log").read_text()
    restart_count = log.count("state differs from the majority's")
    assert restart_count == 0, f"{replica} was outvoted {restart_count} times"
