#!/usr/bin/env python3
"""Time how soon a dealer's node funds again after it loses its disk, as its history grows.

The dealer submits batches of 120,000 trades, its share of the peak. At each history size the node
is killed, its data directory is deleted, and it is started again. Prints one line of JSON per run:
the seconds until a waiting trade that needs its funding has settled, and until it serves the day's
statement again, for which it reads all its history.
"""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack

import kairn
from cluster_session import (
    BATCH_TRADES,
    COUNTERPARTY,
    DEALER,
    DEALER_OPTIONS,
    Session,
    create_parser,
    find_node_pid,
    format_csv,
    generate_rows,
    start_network,
    submit_batch,
    wait_until,
)


def time_recovery(
    session: Session, dealer: kairn.MemberClient, trade_id: str, stack: ExitStack
) -> tuple[int, dict[str, float]]:
    """Start the dealer's node on an empty disk. Return its process id, and the times."""
    config_path = session.get_config_path(DEALER)
    shutil.rmtree(config_path.with_name("data"))
    with kairn.MemberClient.from_config(session.get_config_path(COUNTERPARTY)) as client:
        trade = kairn.Trade(
            trade_id=trade_id,
            trade_date=session.today,
            buyer=DEALER,
            seller=COUNTERPARTY,
            isin=client.get_balances().holdings[1].asset,
            quantity=1,
            amount=1,
        )
        client.submit_trade(trade)
        start_time = time.monotonic()
        command = [str(session.executable), "member", f"--config={config_path}"]
        process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(process.kill)
        wait_until(lambda: client.get_trade(trade_id, session.today).status == "settled")
    seconds = {"funding_seconds": round(time.monotonic() - start_time, 2)}
    dealer.download_statement(session.today, last_batch=1)
    seconds["history_seconds"] = round(time.monotonic() - start_time, 2)
    return process.pid, seconds


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--trades", type=int, nargs="+", default=[750_000, 7_500_000])
    parser.add_argument("--runs", type=int, default=3, help="losses at each size, a batch apart")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        session = stack.enter_context(start_network(arguments, BATCH_TRADES, DEALER_OPTIONS))
        dealer = stack.enter_context(
            kairn.MemberClient.from_config(session.get_config_path(DEALER), timeout_seconds=600)
        )
        text = format_csv(generate_rows(session, DEALER, COUNTERPARTY))
        node_pid, batch_count = find_node_pid(session.cluster_pid, DEALER), 0
        for trade_count in sorted(arguments.trades * arguments.runs):
            for _ in range(max(1, trade_count // BATCH_TRADES - batch_count)):
                batch_count += 1
                submit_batch(session, dealer, text, batch_count)
            os.kill(node_pid, signal.SIGKILL)
            node_pid, seconds = time_recovery(session, dealer, f"PROBE-{batch_count}", stack)
            print(json.dumps({"history_trades": batch_count * BATCH_TRADES} | seconds), flush=True)


if __name__ == "__main__":
    main()
