#!/usr/bin/env python3
"""Measure how many trades per second one Python process submits in small requests.

Starts a local cluster, and prints one line of JSON.
"""

import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import kairn
from cluster_session import COUNTERPARTY, DEALER, create_parser, start_network


def submit_until(client: kairn.MemberClient, request_size: int, deadline: float) -> int:
    prefix, today, trade_count = uuid.uuid4().hex[:20], datetime.now(UTC).date(), 0
    while time.monotonic() < deadline:
        results = client.submit_trades(
            kairn.Trade(
                trade_id=f"{prefix}{index:016}",
                trade_date=today,
                buyer=DEALER,
                seller=COUNTERPARTY,
                isin="XS0000000017",
                quantity=1,
                amount=100,
            )
            for index in range(trade_count, trade_count + request_size)
        )
        if [result.status for result in results] != ["accepted"] * request_size:
            raise RuntimeError(f"not every trade was accepted: {results}")
        trade_count += request_size
    return trade_count


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--threads", type=int, default=64)
    parser.add_argument("--request-size", type=int, default=10)
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    with (
        start_network(arguments, arguments.request_size, []) as session,
        kairn.MemberClient.from_config(session.get_config_path(DEALER)) as client,
        ThreadPoolExecutor(arguments.threads) as executor,
    ):
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        job = (client, arguments.request_size, start_time + arguments.seconds)
        futures = [executor.submit(submit_until, *job) for _ in range(arguments.threads)]
        trade_count = sum(future.result() for future in futures)
        rate = trade_count / (time.monotonic() - start_time)
        cpu_us = 1e6 * (time.process_time() - start_cpu_time) / trade_count
    print(json.dumps({"trades_per_second": round(rate), "cpu_us_per_trade": round(cpu_us)}))


if __name__ == "__main__":
    main()
