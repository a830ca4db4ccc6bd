"""A conflicting row reaches a cut-off node after the standby has released the trade."""

import re
import shutil
import signal

from local_network import check_equal
from msgspec.structs import replace

STANDBY = "members/standby"


def start_standby(network):
    source, path = (network.get_config_path(node) for node in (network.buyer_node, STANDBY))
    shutil.copytree(source.parent, path.parent, ignore=shutil.ignore_patterns("data*", "node.log"))
    config = re.sub(r"(?m)^standby = .*", "", source.read_text())
    config = re.sub(r'(?<=127.0.0.1:)\d+(?=")', lambda it: str(int(it[0]) + 20), config)
    path.write_text(f"standby = true\n{config}")
    network.start_nodes(STANDBY)
    network.wait_for_check(lambda: network.run_command("balances", "--config", path))
    return path


def queue_conflict_at_superseded_node(network):
    """Return the path of the promoted standby's configuration."""
    standby_path, trade = start_standby(network), network.create_trade("T1")
    network.run_command("operator", "pause")
    with network.connect_member(network.seller) as seller:
        seller.submit_trade(trade)
    # The first node reaches no replica from here on, and does not learn of the promotion.
    first_node = network._processes[network.buyer_node]
    first_node.send_signal(signal.SIGSTOP)
    network.crash_nodes(*network.replicas)
    network.start_nodes(*network.replicas)
    network.wait_for_check(lambda: network.run_command("promote", "--config", standby_path))
    for action in ("hold", "release"):
        network.run_command(action, "T1", "--config", standby_path)
    network.crash_nodes(*network.replicas)
    first_node.send_signal(signal.SIGCONT)
    assert network.queue_trade(replace(trade, amount=99)) == "queued"
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(len(network.replicas))

    def check_superseded():
        output = network.read_output("funding", "--as", network.buyer)
        check_equal("whether the first node is superseded", "superseded" in output, True)

    network.wait_for_check(check_superseded)
    return standby_path


def test_failback_holds_a_released_trade_only_after_a_new_submission(network):
    queue_conflict_at_superseded_node(network)
    network.run_command("promote", "--as", network.buyer)
    with network.connect_buyer() as buyer:
        network.wait_for_check(lambda: check_equal("the outbox", buyer.list_queued_trades(), []))
        assert not buyer.get_trade("T1").pending.is_held
        [result] = buyer.submit_trades([replace(network.create_trade("T1"), amount=99)])
        assert result.is_counterparty_trade_held


def test_earlier_release_does_not_strip_the_flag_of_a_later_conflict(network):
    standby_path = queue_conflict_at_superseded_node(network)
    # Step 4 of "Failing over".
    path = network.directory / "queued.csv"
    path.write_text(network.run_process("queued", "--as", network.buyer).stdout)
    assert "T1," in path.read_text()
    assert network.run_process("submit", path, "--config", standby_path).returncode == 1
    network.run_command("operator", "resume")
    network.wait_for_batches(4)
    with network.connect_member(network.seller) as seller:
        status = seller.get_trade("T1").status
    assert status == "pending", f"the disputed trade is {status}: {path.read_text()}"
