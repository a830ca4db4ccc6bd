import os
import shutil
import subprocess
import tempfile
from dataclasses import replace
from pathlib import Path

import psycopg
import pytest

import postgres_netting
from postgres_netting import run_scenario
from scenario_files import CheckError


def find_server_directory():
    if executable := shutil.which("pg_ctl"):
        return Path(executable).resolve().parent
    # Debian keeps the server's programs off PATH.
    return max(Path("/usr/lib/postgresql").glob("*/bin/pg_ctl"), default=Path()).parent


@pytest.fixture(scope="module")
def connection():
    """A new server that listens only on a Unix socket in its own directory."""
    pg_ctl = find_server_directory() / "pg_ctl"
    if not pg_ctl.exists():
        pytest.skip("PostgreSQL's server is not installed")
    # PostgreSQL refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as directory:
        if user:
            shutil.chown(directory, user)

        def run_pg_ctl(*arguments):
            command = [pg_ctl, "--pgdata=data", *arguments]
            subprocess.run(command, cwd=directory, user=user, check=True)

        run_pg_ctl("init", "-o", "--username=postgres --auth=trust --no-sync")
        run_pg_ctl("start", "--log=log", "-o", f"-h '' -k {directory}")
        try:
            with psycopg.connect(host=directory, user="postgres", autocommit=True) as connection:
                yield connection
        finally:
            run_pg_ctl("stop", "--mode=immediate")


def test_settles_every_batch(connection, scenario):
    timings = run_scenario(connection, scenario)
    assert [(item.batch_id, item.trade_count) for item in timings] == [(1, 5000), (2, 5000)]


def test_refuses_an_overdraft(connection, scenario):
    with pytest.raises(psycopg.errors.CheckViolation):
        run_scenario(connection, replace(scenario, opening_balances={}))


def test_refuses_a_repeated_trade_id(connection, scenario):
    with pytest.raises(psycopg.errors.UniqueViolation):
        run_scenario(connection, replace(scenario, trades=scenario.trades[:1] * 2))


def test_wrong_net_fails_the_run(connection, scenario, monkeypatch):
    statement = postgres_netting.APPLY_BATCH.replace("amount + net", "amount + net + 1")
    monkeypatch.setattr(postgres_netting, "APPLY_BATCH", statement)
    with pytest.raises(CheckError, match="has balance"):
        run_scenario(connection, scenario)
