"""Python combines one thread's trade with another thread's, which waits for a quota."""

import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

import kairn

THREAD_COUNT = 32


def count_failed_repeats(network, is_client_shared):
    """Every other thread repeats an accepted trade, which needs no room. The rest exceed the quota."""
    network.run_command("operator", "parameters", "--max-pending-trades=4")
    network.run_command("funding", "stop", "--as", network.seller)
    accepted = network.create_trade("T")
    assert network.submit_trade(accepted) == "accepted"
    path = network.get_config_path(network.buyer_node)
    clients = [kairn.MemberClient.from_config(path, timeout_seconds=5) for _ in range(2)]

    def submit_trade(index):
        time.sleep(index / 500)
        trade = replace(accepted, trade_id=f"Q{index}") if index % 2 else accepted
        try:
            return clients[0 if is_client_shared else index % 2].submit_trade(trade).status
        except kairn.OutcomeUnknownError:
            return "unknown"

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        statuses = list(executor.map(submit_trade, range(THREAD_COUNT)))
    assert set(statuses[1::2]) == {"unknown"}
    return statuses[::2].count("unknown")


def test_queued_trade_fails_no_call_of_another_thread(network):
    failed_count = count_failed_repeats(network, is_client_shared=True)
    assert failed_count == 0, f"{failed_count} answered calls raised OutcomeUnknownError"


def test_queued_trade_fails_no_call_of_another_client(network):
    assert count_failed_repeats(network, is_client_shared=False) == 0
