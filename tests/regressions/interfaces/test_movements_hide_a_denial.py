"""`kairn movements` runs with a member's key while one replica is down."""


def check_denial(network, is_replica_down):
    if is_replica_down:
        network.crash_nodes("replicas/3")
        network.wait_for_batches(2)
    output = network.read_output("movements", "--as", network.buyer, "--timeout-ms=3000")
    assert "permission denied" in output, output


def test_movements_report_a_denial_while_a_replica_is_down(network):
    check_denial(network, is_replica_down=True)


def test_movements_report_a_denial_while_all_replicas_serve(network):
    check_denial(network, is_replica_down=False)
