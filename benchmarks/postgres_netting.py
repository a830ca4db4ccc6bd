#!/usr/bin/env python3
"""Load, net and apply each batch of a scenario in PostgreSQL. See benchmarks/README.md."""

import argparse
import itertools
import json
import sys
import time
import uuid
from dataclasses import asdict, dataclass
from pathlib import Path

import psycopg
from psycopg import sql
from psycopg.rows import TupleRow

from scenario_files import CASH, CheckError, Scenario, Trade, check_balances, load_scenario

Connection = psycopg.Connection[TupleRow]

CREATE_TABLES = """
CREATE TABLE balances (
    member integer, asset integer, amount bigint NOT NULL, PRIMARY KEY (member, asset)
) WITH (fillfactor = 70);
CREATE TABLE trades (
    batch_id integer NOT NULL, trade_id text COLLATE "C" PRIMARY KEY, buyer integer NOT NULL,
    seller integer NOT NULL, asset integer NOT NULL, quantity bigint NOT NULL,
    amount bigint NOT NULL
);
CREATE INDEX ON trades USING brin (batch_id);
CREATE TABLE positions (batch_id integer, member integer, asset integer, net bigint NOT NULL);
CREATE INDEX ON positions USING brin (batch_id);
"""

NET_BATCH = f"""
INSERT INTO positions
SELECT %(batch_id)s, leg.member, leg.asset, sum(leg.delta)
FROM trades, LATERAL (VALUES
    (buyer, {CASH}, -amount), (seller, {CASH}, amount),
    (seller, trades.asset, -quantity), (buyer, trades.asset, quantity)
) AS leg (member, asset, delta)
WHERE batch_id = %(batch_id)s
GROUP BY leg.member, leg.asset
HAVING sum(leg.delta) <> 0
"""

APPLY_BATCH = """
MERGE INTO balances USING (SELECT * FROM positions WHERE batch_id = %(batch_id)s) AS batch
ON (balances.member, balances.asset) = (batch.member, batch.asset)
WHEN MATCHED THEN UPDATE SET amount = amount + net
WHEN NOT MATCHED THEN INSERT VALUES (batch.member, batch.asset, net)
"""


@dataclass(frozen=True)
class BatchTiming:
    batch_id: int
    trade_count: int
    load_ms: int
    net_ms: int
    apply_ms: int


def measure_elapsed_ms(start_time: float) -> int:
    return round(1000 * (time.monotonic() - start_time))


def create_tables(connection: Connection, scenario: Scenario) -> None:
    connection.execute(CREATE_TABLES)
    with connection.cursor().copy("COPY balances FROM STDIN") as copy:
        for account, amount in scenario.opening_balances.items():
            copy.write_row((*account, amount))
    connection.execute("ALTER TABLE balances ADD CHECK (amount >= 0)")
    connection.execute("VACUUM ANALYZE balances")


def settle_batch(connection: Connection, batch_id: int, trades: list[Trade]) -> BatchTiming:
    # The rows are formatted before the timer starts, so that Python's speed does not count.
    rows = "".join("\t".join(map(str, (batch_id, *trade[1:]))) + "\n" for trade in trades).encode()
    start_time = time.monotonic()
    with connection.cursor().copy("COPY trades FROM STDIN") as copy:
        copy.write(rows)
    load_ms = measure_elapsed_ms(start_time)
    connection.execute("VACUUM ANALYZE trades")

    start_time = time.monotonic()
    with connection.transaction():
        connection.execute(NET_BATCH, {"batch_id": batch_id}, prepare=False)
        net_ms = measure_elapsed_ms(start_time)
        connection.execute("ANALYZE positions (batch_id)")
        connection.execute(APPLY_BATCH, {"batch_id": batch_id}, prepare=False)
    apply_ms = measure_elapsed_ms(start_time) - net_ms
    return BatchTiming(batch_id, len(trades), load_ms, net_ms, apply_ms)


def run_scenario(connection: Connection, scenario: Scenario) -> list[BatchTiming]:
    """Settle and check every batch in a new schema, which is dropped afterwards."""
    schema = sql.Identifier(f"netting_{uuid.uuid4().hex}")
    connection.execute(sql.SQL("CREATE SCHEMA {0}; SET search_path = {0}").format(schema))
    try:
        connection.execute("SET work_mem = '1GB'; SET synchronous_commit = on")
        create_tables(connection, scenario)
        batches = itertools.groupby(
            scenario.trades, lambda trade: trade.time_ms // scenario.batch_interval_ms + 1
        )
        timings = [settle_batch(connection, batch_id, list(trades)) for batch_id, trades in batches]
        rows = connection.execute("SELECT member, asset, amount FROM balances")
        balances = {(member, asset): amount for member, asset, amount in rows}
        check_balances(balances, scenario.compute_closing_balances())
        return timings
    finally:
        connection.execute(sql.SQL("DROP SCHEMA {} CASCADE").format(schema))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="a scenario directory")
    parser.add_argument("--connection", required=True, help="a libpq connection string")
    arguments = parser.parse_args()
    try:
        scenario = load_scenario(arguments.scenario)
        with psycopg.connect(arguments.connection, autocommit=True) as connection:
            timings = run_scenario(connection, scenario)
            server_version = connection.info.parameter_status("server_version")
    except (CheckError, OSError, ValueError, psycopg.Error) as error:
        sys.exit(f"error: {error}")
    total_ms = sum(timing.load_ms + timing.net_ms + timing.apply_ms for timing in timings)
    report = {
        "server_version": server_version,
        "settled": len(scenario.trades),
        "settled_per_second": round(1000 * len(scenario.trades) / max(total_ms, 1)),
        "batches": [asdict(timing) for timing in timings],
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
