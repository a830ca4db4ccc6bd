"""`funding finish-recovery` on an upgraded network that has not activated rules 5."""


def test_finish_recovery_names_the_rules_that_it_needs(rules_4_network):
    network = rules_4_network
    network.wait_for_member(network.buyer)
    result = network.run_process("funding", "finish-recovery", "--as", network.buyer)
    assert result.returncode == 1
    assert "needs rules 5" in result.stderr
