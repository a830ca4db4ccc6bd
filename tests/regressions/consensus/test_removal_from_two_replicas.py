"""The ledger rejects the removal of one of two signers, so `--force` cannot help."""


def test_refusal_does_not_recommend_force(network):
    arguments = ["operator", "remove-replica", 3, "--allow-history-loss"]
    network.wait_for_check(lambda: network.run_command(*arguments))
    # The signers are now replicas 1 and 2, or still all three. Replica 1 is no majority of either.
    refusal = network.run_process("operator", "remove-replica", 2)
    assert refusal.returncode == 1
    assert "add a replica first" in refusal.stderr
    assert "--force" not in refusal.stderr
