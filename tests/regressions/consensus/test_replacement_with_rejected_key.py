"""`replace-replica` gets a public key that the ledger rejects."""

from replica_replacement import prepare_replacement

# No point of the curve has this encoding, as for about half of the keys with one mistyped digit.
INVALID_KEY = "0dd46c847821141b18a320bf80803b1f7e272ac1ee115af12f37d8be9cc977a3"


def replace_third_replica(network, public_key):
    """Return the command's result, and the ids of the ledger's replicas afterwards."""
    id_option, _, address_option = prepare_replacement(network)
    options = [id_option, f"--public-key={public_key}", address_option]
    # The overrides keep the result independent of how far the replicas have caught up.
    overrides = ["--force", "--allow-history-loss"]
    result = network.run_process("operator", "replace-replica", 3, *options, *overrides)
    replicas = network.run_command("operator", "export-network", "exported.toml")["replicas"]
    return result, [replica["id"] for replica in replicas]


def test_invalid_key_removes_no_replica(network):
    result, replica_ids = replace_third_replica(network, INVALID_KEY)
    assert (result.returncode, replica_ids) == (1, [1, 2, 3]), result.stderr
    assert "not a valid Ed25519 public key" in result.stderr


def test_registered_key_gives_a_definite_failure(network):
    key = network.run_command("key", "show", "network/operator/key.pem")["public_key"]
    result, replica_ids = replace_third_replica(network, key)
    assert (result.returncode, replica_ids) == (1, [1, 2]), result.stderr
    assert "replica 3 was removed, but its successor was rejected" in result.stderr
