"""Threads that share one client."""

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
