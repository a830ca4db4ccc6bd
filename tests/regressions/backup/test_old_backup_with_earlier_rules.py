"""The loss runbook after the restore of a backup that is a week old. It needs Debian's `faketime`."""

from datetime import timedelta

import pytest
from running_network import LIBFAKETIME

BACKUP_AGE = timedelta(days=7)


def follow_procedure_for_earlier_rules(network):
    members = (network.buyer, network.seller)
    for bic in members:
        network.run_command("operator", "suspend", bic)
    network.run_command("operator", "parameters", "--retention-days", 5 + BACKUP_AGE.days)
    network.run_command("operator", "resume")
    network.activate_newest_rules()
    network.wait_for_batches(BACKUP_AGE.days)
    network.run_command("backup", "second-backup")
    network.restore_replicas("second-backup")
    for bic in members:
        network.run_command("operator", "reinstate", bic, "--force")


@pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")
@pytest.mark.parametrize("fixture_name", ["rules_4_network", "network"])
def test_lost_trade_is_accepted_again(request, monkeypatch, fixture_name):
    network = request.getfixturevalue(fixture_name)
    # With the default of one hour, the clock needs 168 batches instead of 7.
    network.run_command("operator", "parameters", "--max-clock-step-ms=86400000")
    network.run_command("backup", "backup")
    lost_trade = network.create_trade("T1")

    monkeypatch.setenv("LD_PRELOAD", str(LIBFAKETIME))
    monkeypatch.setenv("DONT_FAKE_MONOTONIC", "1")
    monkeypatch.setenv("FAKETIME", f"+{BACKUP_AGE.days}d")
    network.restore_replicas("backup")
    if fixture_name == "rules_4_network":
        follow_procedure_for_earlier_rules(network)
    network.rebuild_trusting_members()
    with network.connect_buyer() as buyer:
        (result,) = buyer.submit_trades([lost_trade])
    assert result.status == "accepted", f"step 6 gives {result}"
