"""The loss runbook, with a trade that a quota has kept `queued` since before the backup."""

import time

from local_network import check_equal


def test_runbook_keeps_a_trade_that_was_queued_at_the_backup(network):
    network.run_command("operator", "parameters", "--max-pending-trades=4")
    network.run_command("funding", "stop", "--as", network.seller)
    trades = [network.create_trade(trade_id) for trade_id in ("T1", "T2")]
    with network.connect_buyer() as buyer:
        buyer.submit_trade(trades[0])
    acceptance_times_ms = [time.time() * 1000]
    assert network.queue_trade(trades[1]) == "queued"
    announced_time_ms = network.run_command("backup", "backup")["start_time_ms"]
    network.run_command("funding", "resume", "--as", network.seller)

    def check_settlement():
        details = network.run_command("trade", "T2", "--as", network.buyer)
        check_equal("the status of T2", details["status"], "settled")

    network.wait_for_check(check_settlement)
    acceptance_times_ms.append(time.time() * 1000)

    network.restore_replicas("backup")
    network.run_command("operator", "parameters", "--max-pending-trades=400")
    network.rebuild_trusting_members()
    times_and_trades = zip(acceptance_times_ms, trades, strict=True)
    lost_trades = [trade for time_ms, trade in times_and_trades if time_ms >= announced_time_ms]
    for bic in (network.buyer, network.seller):
        with network.connect_member(bic) as member:
            member.submit_trades(lost_trades)
        network.run_command("funding", "resume", "--as", bic)
    network.run_command("operator", "resume")
    network.wait_for_check(check_settlement)
