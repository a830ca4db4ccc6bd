"""A member does step 6 of the loss runbook after step 9, and the backup is a week old."""

from running_network import LIBFAKETIME

BACKUP_AGE_DAYS = 7


def check_resubmission(network, monkeypatch, is_resumed_first):
    # With the default of one hour, the clock needs 168 batches instead of 7.
    network.run_command("operator", "parameters", "--max-clock-step-ms=86400000")
    network.run_command("backup", "backup")
    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(trade)
        buyer.wait_for_settlement(trade.trade_id, trade.trade_date)

    monkeypatch.setenv("LD_PRELOAD", str(LIBFAKETIME))
    monkeypatch.setenv("DONT_FAKE_MONOTONIC", "1")
    monkeypatch.setenv("FAKETIME", f"+{BACKUP_AGE_DAYS}d")
    network.restore_replicas("backup")
    network.run_command("operator", "allow-withdrawals")
    if is_resumed_first:
        # "The operator need not wait for every member before step 9."
        network.run_command("operator", "parameters", "--retention-days", 5 + BACKUP_AGE_DAYS)
        network.run_command("operator", "resume")
        network.wait_for_batches(BACKUP_AGE_DAYS + 2)
    network.rebuild_trusting_members()
    with network.connect_buyer() as buyer:
        (result,) = buyer.submit_trades([trade])
    assert result.status == "accepted", f"step 6 gives {result}"


def test_lost_trade_is_accepted_after_the_resume(network, monkeypatch):
    check_resubmission(network, monkeypatch, is_resumed_first=True)


def test_lost_trade_is_accepted_before_the_resume(network, monkeypatch):
    check_resubmission(network, monkeypatch, is_resumed_first=False)
