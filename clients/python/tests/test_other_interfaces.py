"""The JavaScript and command-line views of the same cluster."""

import json
import shutil
import subprocess
from pathlib import Path

import httpx
import openapi_spec_validator
import pytest


def test_openapi_document_is_valid(cluster):
    url, _ = cluster.read_endpoint("KAAADEFF")
    openapi_spec_validator.validate(httpx.get(f"{url}/openapi.json", trust_env=False).json())


@pytest.mark.skipif(not shutil.which("node"), reason="Node.js is not installed")
def test_amounts_survive_a_javascript_client(cluster):
    url, token = cluster.read_endpoint("KAAADEFF")
    script = Path(__file__).with_name("amounts.mjs")
    subprocess.run(["node", script, url], input=token, text=True, check=True, timeout=120)


def test_command_line_events_resume_from_their_cursor(cluster, buyer, build_trade):
    def read_trade_ids(cursor):
        output = cluster.run_command("events", "--as=KAAADEFF", f"--after={cursor}", "--json")
        pages = [json.loads(line) for line in output.splitlines()]
        trades = [event["trade"] for page in pages for event in page["events"] if "trade" in event]
        return [trade["trade_id"] for trade in trades], pages[-1]["next_cursor"]

    cursor = buyer.get_status().cursor
    for trade in [build_trade(), build_trade()]:
        buyer.submit_trade(trade)
        buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
        trade_ids, cursor = read_trade_ids(cursor)
        assert trade_ids == [trade.trade_id]


def test_command_line_follows_events_until_its_pipe_closes(cluster, buyer, build_trade):
    trade, cursor = build_trade(), buyer.get_status().cursor
    command = [cluster.executable, "events", "--as=KAAADEFF", f"--after={cursor}", "--follow"]
    with subprocess.Popen(
        command, cwd=cluster.directory, stdout=subprocess.PIPE, text=True
    ) as process:
        buyer.submit_trade(trade)
        assert any(line.startswith(f"accepted {trade.trade_id}") for line in process.stdout)
    assert process.returncode == 0


def test_command_line_writes_part_of_a_day_as_csv(cluster, buyer, build_trade):
    buyer.submit_trade(trade := build_trade())
    batch_id = buyer.wait_for_settlement(trade.trade_id, trade.trade_date).final_batch
    batches = [f"--first-batch={batch_id}", f"--last-batch={batch_id}"]
    _, *rows = cluster.run_command("statement", "--as=KAAADEFF", *batches).splitlines()
    assert {row.split(",")[1] for row in rows} == {str(batch_id)}


def test_file_of_queued_trades_repeats_each_submission(cluster, proxy, create_trade):
    trade = create_trade()
    row = {"trade_id": trade.trade_id, "trade_date": str(trade.trade_date), "isin": trade.isin}
    row |= {"buyer": trade.buyer, "seller": trade.seller, "quantity": "1"}
    # The back office corrected a row, and neither is valid.
    rows = [row | {"amount": "0"}, row | {"amount": "0", "quantity": "2"}]
    page = {"trades": rows, "total_count": 2, "no_conflict_hold_indexes": [1]}
    proxy.faults += [(200, page), (200, page)]
    with proxy.connect() as client:
        page["trades"] = [row | {"amount": "1"}, row | {"amount": "2", "hold": True}]
        (queued,) = client.list_queued_trades(holds_conflicts=False)
        assert (queued.amount, queued.hold) == (2, True)
    page["trades"] = rows
    path = cluster.directory / "queued.csv"
    path.write_text(proxy.run_command("queued"))
    with pytest.raises(subprocess.CalledProcessError):
        proxy.run_command("submit", path)
    expected = [f"/v1/trades?holds_conflicts={flag}" for flag in ("true", "false")]
    assert list(dict.fromkeys(proxy.request_paths))[-2:] == expected
