"""F425: a copy of an issuer's key registers no recovery key that outlasts a rotation."""

import shutil

import pytest


@pytest.mark.parametrize("has_recovery_key", [True, False])
def test_rotation_ends_the_power_of_a_leaked_key(network, has_recovery_key):
    own_key, other_key = (
        network.run_command("keygen", it)["public_key"] for it in ("own", "other")
    )
    issuer = ("--as", "central-bank")
    if has_recovery_key:
        network.run_command("operator", "permit-recovery-key", 0, own_key)
        network.run_command("key", "add-recovery", own_key, *issuer)
    shutil.copy(network.directory / "network/central-bank/key.pem", network.directory / "copy.pem")
    assert network.run_process("key", "add-recovery", other_key, "--key=copy.pem").returncode == 1
    network.run_command("key", "rotate", *issuer)

    options = ["--recovery-key=other/key.pem", "--new-key=new.pem"]
    assert network.run_process("key", "recover", *options).returncode == 1
