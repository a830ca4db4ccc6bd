"""What a back office sees of a takeover by its standby, and of a restore of the network."""

import os
import shutil
import signal
import socket
import time
from contextlib import suppress
from pathlib import Path

import pytest

import kairn

BUYER = "KAAADEFF"


def create_standby_config(cluster):
    path = cluster.directory / "standby" / "member.toml"
    source = cluster.get_config_path(BUYER).parent
    shutil.copytree(source, path.parent, ignore=shutil.ignore_patterns("data"))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    active_address = cluster.read_endpoint(BUYER)[0].removeprefix("http://")
    text = path.read_text().replace("standby = false", "standby = true")
    path.write_text(text.replace(active_address, address))
    return path


def test_standby_takes_over_on_one_command(create_cluster, create_trade):
    with (
        create_cluster().start_nodes() as cluster,
        cluster.start_process("member", "--config", config := create_standby_config(cluster)),
        cluster.connect_member(BUYER) as first,
        kairn.MemberClient.from_config(config) as second,
    ):
        opening_balance = first.get_balances().get_balance("EUR")
        first.withdraw("EUR", 100, idempotency_key="payment")
        assert [node.get_status().role for node in [first, second]] == ["active", "standby"]
        with pytest.raises(kairn.NotActiveError):
            second.submit_trade(create_trade())

        assert "this node is active" in cluster.run_command("promote", "--config", config)
        next_epoch = second.get_status().node_epoch + 1
        assert second.promote_node() == second.get_status().node_epoch == next_epoch
        second.withdraw("EUR", 100, idempotency_key="payment")
        with pytest.raises((kairn.NotActiveError, kairn.OutcomeUnknownError)):
            first.withdraw("EUR", 1, idempotency_key="late")
        assert [node.get_status().role for node in [first, second]] == ["superseded", "active"]
        second.submit_trade(trade := create_trade(amount=20))
        second.wait_for_settlement(trade.trade_id, trade.trade_date)
        assert second.get_balances().get_balance("EUR") == opening_balance - 120


def wait_until_stopped(pid):
    """On a busy host, threads keep running for a while after SIGSTOP is sent."""
    for path in Path(f"/proc/{pid}/task").glob("*/status"):
        with suppress(FileNotFoundError, ProcessLookupError):
            while "State:\tT" not in path.read_text():
                time.sleep(0.01)


def test_queued_trades_are_listed_during_an_outage(create_cluster, create_trade, tmp_path):
    trade, path = create_trade(trade_id='a,"b'), tmp_path / "queued.csv"
    with create_cluster().start_nodes() as cluster, cluster.connect_member(BUYER) as buyer:
        assert buyer.get_status().network_state == "running"
        os.kill(replica_pid := cluster.find_node_pid("replica.toml"), signal.SIGSTOP)
        try:
            wait_until_stopped(replica_pid)
            with kairn.MemberClient(*cluster.read_endpoint(BUYER), timeout_seconds=1) as client:
                for _ in range(2):
                    with pytest.raises(kairn.OutcomeUnknownError):
                        client.submit_trade(trade)
            assert buyer.get_status().network_state == "unreachable"
            assert buyer.list_queued_trades() == [trade]
            path.write_text(cluster.run_command("queued", f"--as={BUYER}"))
        finally:
            os.kill(replica_pid, signal.SIGCONT)
        assert "1 duplicate" in cluster.run_command("submit", path, f"--as={BUYER}")


def read_cash_transfers(client, cursor):
    """Returns the amounts of the cash transfers from `cursor` until now."""
    amounts, end_cursor = [], client.get_status().cursor
    while cursor < end_cursor:
        page = client.get_events(cursor)
        settlements = [event for event in page.events if isinstance(event, kairn.Settled)]
        amounts += [
            it.amount for event in settlements for it in event.transfers if it.asset == "EUR"
        ]
        cursor = page.next_cursor
    return amounts


def test_cursor_of_an_abandoned_history_gets_an_error(create_cluster, create_trade):
    def settle_amount(amount):
        """Returns a cursor after the settlement."""
        buyer.submit_trade(trade := create_trade(amount=amount))
        buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
        return buyer.get_status().cursor

    cluster = create_cluster()
    with cluster.start_nodes(), cluster.connect_member(BUYER) as buyer:
        surviving_cursor = settle_amount(10)
        settle_amount(20)
        cluster.run_command("backup", "backup")
        abandoned_cursor = settle_amount(30)
    for data_directory in cluster.network.glob("*/*/data"):
        shutil.rmtree(data_directory)
    config = cluster.network / "replicas/1/replica.toml"
    cluster.run_command("restore", "backup", "--config", config, "--allow-lost-majority")

    with cluster.start_nodes(), cluster.connect_member(BUYER) as buyer:
        status = buyer.get_status()
        assert (status.network_state, status.history_epoch > 0) == ("paused", True)
        with pytest.raises(kairn.CursorAbandonedError):
            buyer.get_events(abandoned_cursor)
        for bic in os.listdir(cluster.network / "members"):
            cluster.run_command("agreements", BUYER, "unlimited", "--mode=trusted", f"--as={bic}")
            cluster.run_command("funding", "resume", f"--as={bic}")
        cluster.run_command("operator", "resume")
        settle_amount(7000)
        settle_amount(40)
        with pytest.raises(kairn.CursorAbandonedError) as caught:
            buyer.get_events(abandoned_cursor)
        assert read_cash_transfers(buyer, caught.value.resume_cursor) == [-7000, -40]
        assert read_cash_transfers(buyer, surviving_cursor) == [-20, -7000, -40]
        assert "restored to batch" in cluster.run_command("events", f"--as={BUYER}")


def test_cursor_beyond_the_log_gets_an_error(buyer):
    with pytest.raises(kairn.CursorAbandonedError, match="after=0"):
        buyer.get_events(2**40)
