"""A copy of an issuer's key registers a recovery key, before the issuer rotates its own."""

import shutil

import pytest
from known_issue import check_promise, mark_known_issue


@pytest.mark.parametrize(
    "has_recovery_key", [True, pytest.param(False, marks=mark_known_issue("F425"))]
)
def test_rotation_ends_the_power_of_a_leaked_key(network, has_recovery_key):
    def add_recovery_key(directory, *identity):
        public_key = network.run_command("keygen", directory)["public_key"]
        return network.run_process("key", "add-recovery", public_key, *identity).returncode == 0

    issuer = ("--as", "central-bank")
    if has_recovery_key:
        assert add_recovery_key("own", *issuer)
    shutil.copy(network.directory / "network/central-bank/key.pem", network.directory / "copy.pem")
    add_recovery_key("other", "--key", "copy.pem")
    network.run_command("key", "rotate", *issuer)
    # The runbook detects the other recovery key by this rejection.
    assert not add_recovery_key("late", *issuer)

    options = ["--recovery-key=other/key.pem", "--new-key=new.pem"]
    result = network.run_process("key", "recover", *options)
    check_promise(result.returncode != 0, "the holder of the leaked key replaced the rotated key")
