"""SIGTERM reaches a replica that waits to restart itself after a wrong result."""

from local_network import check_equal

REPLICA = "replicas/1"


def test_sigterm_stops_a_replica_that_waits_to_restart(network, monkeypatch):
    network.stop_node(REPLICA)
    path = network.get_config_path(REPLICA)
    path.write_text(path.read_text() + '\n[fault_injection]\ncontrol_file = "faults.toml"\n')
    path.with_name("faults.toml").write_text("wrong_result = true")
    with monkeypatch.context() as patch:
        # The delay before the eighth restart is 32 s.
        patch.setenv("KAIRN_REPAIR_COUNT", "7")
        network.start_nodes(REPLICA)
    network.wait_for_check(
        lambda: check_equal("waiting", "restarting to rebuild" in network.read_log(REPLICA), True)
    )
    network.stop_node(REPLICA)
