"""Threads and processes that share one client."""

import multiprocessing
import socket
from concurrent.futures import ThreadPoolExecutor

import kairn


def test_each_thread_gets_its_own_results_and_errors(proxy, build_trade, monkeypatch):
    monkeypatch.setattr(kairn.combiner, "MAX_REQUESTS_IN_FLIGHT", 0)
    monkeypatch.setattr(kairn.combiner, "MAX_DELAY_SECONDS", 1)
    with proxy.connect() as client, ThreadPoolExecutor(5) as executor:
        for malformed in [[], [[build_trade(trade_id=7)]]]:
            calls = [[build_trade() for _ in range(size)] for size in range(1, 5)]
            futures = [
                executor.submit(client.submit_trades, trades) for trades in calls + malformed
            ]
            for trades, future in zip(calls, futures, strict=False):
                results = [(result.trade_id, result.status) for result in future.result()]
                assert results == [(trade.trade_id, "accepted") for trade in trades]
            if malformed:
                assert isinstance(futures[-1].exception(), kairn.ApiError)
            else:
                assert len(proxy.request_bodies) < len(calls)


def test_forked_process_does_not_use_the_connection_of_its_parent(buyer, monkeypatch):
    monkeypatch.setattr(kairn.connections, "MAX_IDLE_SECONDS", 60)
    context = multiprocessing.get_context("fork")
    addresses, sendall = context.SimpleQueue(), socket.socket.sendall

    def record_address(connection, data):
        addresses.put(connection.getsockname())
        sendall(connection, data)

    monkeypatch.setattr(socket.socket, "sendall", record_address)
    buyer.get_status()
    child = context.Process(target=buyer.get_status)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert addresses.get() != addresses.get()
    assert buyer.get_status().bic == "KAAADEFF"


def test_shared_request_is_answered_before_a_short_timeout(proxy):
    proxy.faults.append((200, {"results": []}))
    with proxy.connect(timeout_seconds=3) as client:
        client._submit_combined([], is_shared=True, holds_conflicts=None)
    assert proxy.request_paths[-1] == "/v1/trades?timeout_ms=1500"
