"""The key file is a symbolic link to another volume."""

import pytest


@pytest.mark.parametrize("owner", ["operator", "member"])
def test_rotation_leaves_the_link_and_its_valid_key(network, owner):
    if owner == "operator":
        link = network.directory / "network/operator/key.pem"
        arguments = ["key", "rotate", f"--key={link}"]
    else:
        link = network.get_config_path(network.buyer_node).with_name("key.pem")
        arguments = ["rotate-key", "--as", network.buyer]
    target = link.rename(network.directory / "vault.pem")
    link.symlink_to(target)

    rotation = network.run_process(*arguments)

    assert rotation.returncode == 1, rotation.stderr
    assert "symbolic link" in rotation.stderr
    assert link.is_symlink()
    network.wait_for_check(lambda: network.run_command("batch", 1, f"--key={target}"))
