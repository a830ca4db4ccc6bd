"""Step 1 of the loss runbook, with an auditor's admission and revocation that have survived."""

import shutil


def test_revoked_auditor_stays_revoked_after_a_lost_majority(network):
    network.run_command("backup", "backup")
    key = network.run_command("keygen", "second-auditor")["public_key"]
    auditor_id = network.run_command("operator", "admit-auditor", key)["id"]
    network.run_command("operator", "revoke-auditor", auditor_id)
    network.wait_for_batches(2)
    network.wait_for_followers()

    network.kill_nodes()
    for replica in network.replicas:
        options = ["--config", network.get_config_path(replica), "--allow-lost-majority"]
        if replica != "replicas/1":
            shutil.rmtree(network.get_data_directory(replica))
            options.append("backup")
        network.run_command("restore", *options)
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(3)
    auditor_id = network.run_command("operator", "admit-auditor", key)["id"]
    network.wait_for_followers()
    network.run_command("backup", "first-copy", "--key", "second-auditor/key.pem")
    network.run_command("operator", "revoke-auditor", auditor_id)

    result = network.run_process("backup", "second-copy", "--key", "second-auditor/key.pem")
    assert result.returncode == 1, result.stdout
