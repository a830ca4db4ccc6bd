#!/usr/bin/env python3
"""Time a member's daily work through each interface, on a new local cluster.

Each interface has its own pair of members. The buyer stops funding, so that all its trades are
pending while they are read, held and released. The operator then suspends the buyer, and both parties
cancel the trades. Prints the seconds of each step as one line of JSON.
With --submit-runs, the buyers keep funding, and it times only the submissions and an audit of them.
"""

import json
import shutil
from collections import Counter
from collections.abc import Callable

from playwright.sync_api import sync_playwright

import kairn
from cluster_session import (
    Row,
    Session,
    build_curl_command,
    create_parser,
    format_csv,
    generate_rows,
    read_endpoint,
    start_network,
    wait_until,
)


def wait_until_rolled(client: kairn.MemberClient) -> None:
    # The last trade is in the collecting batch, which is at most two after the last settled one.
    batch_id = client.get_status().settled_batch + 2
    wait_until(lambda: client.get_status().settled_batch >= batch_id)


def submit_by_command_line(session: Session, client: kairn.MemberClient, rows: list[Row]) -> None:
    (session.directory / "trades.csv").write_text(format_csv(rows))
    member = f"--as={rows[0]['buyer']}"
    with session.measure("cli submit"):
        output = session.run_kairn("submit", "trades.csv", member)
    session.check_count(int(output.splitlines()[-1].split()[0]))


def read_by_command_line(session: Session, client: kairn.MemberClient, rows: list[Row]) -> None:
    member = f"--as={rows[0]['buyer']}"
    with session.measure("cli trade"):
        session.run_kairn("trade", rows[-1]["trade_id"], member)
    with session.measure("cli pending"):
        output = session.run_kairn("pending", f"--limit={len(rows)}", member)
    session.check_count(output.count(b"rolled: own_not_authorised"))
    with session.measure("cli balances"):
        session.run_kairn("balances", member)
    with session.measure("cli projection"):
        output = session.run_kairn("funding", "--json", member)
    session.check_count(json.loads(output)["projection"]["trade_count"])
    with session.measure("cli events"):
        output = session.run_kairn("events", "--json", member)
    session.check_count(output.count(b'"trade_accepted"'))
    with session.measure("cli statement"):
        session.run_kairn("statement", "--json", member, output_name="statement.json")
    with session.measure("cli verify"):
        session.run_kairn("verify", "statement.json")
    for instruction, selection in [
        ("hold", f"--counterparty={rows[0]['seller']}"),
        ("release", "--file=trades.csv"),
    ]:
        with session.measure(f"cli {instruction}"):
            output = session.run_kairn(instruction, selection, "--json", member)
        session.check_count(json.loads(output)["applied_count"])
    for command in ["operator backlog", "status"]:
        with session.measure(f"cli {command}"):
            session.run_kairn(*command.split())


def time_pages(session: Session, bic: str) -> None:
    """Time each page from its request until it shows the backlog, if Chromium is installed."""
    if not (executable := shutil.which("chromium")):
        return
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable).new_page()
        for name, url, table in [
            ("member", "{}/#token={}".format(*read_endpoint(session, bic)), "#pending"),
            ("console", session.console_url, "#member-backlog"),
        ]:
            with session.measure(f"page {name}"):
                page.goto(url)
                page.wait_for_selector(f"{table} tbody tr")


def time_issuer(session: Session) -> None:
    rows = [
        {"member": session.bics[0], "asset": "EUR", "amount": "1", "reference": f"PAY-{index}"}
        for index in range(session.trade_count)
    ]
    (session.directory / "deposits.csv").write_text(format_csv(rows))
    network = session.directory / "network"
    issuer = kairn.IssuerClient(network, network / "central-bank" / "key.pem", session.executable)
    cursor = issuer.get_supply().cursor
    with session.measure("cli deposit"):
        session.run_kairn("deposit", "--file=deposits.csv")
    with session.measure("cli supply"):
        session.run_kairn("supply")
    with session.measure("cli movements"):
        output = session.run_kairn("movements", f"--after={cursor}")
    session.check_count(output.count(b" deposit "))
    with session.measure("python supply"):
        issuer.get_supply()
    with session.measure("python movements"):
        session.check_count(sum(len(page.movements) for page in issuer.iterate_movements(cursor)))


def time_holders(session: Session, client: kairn.MemberClient, rows: list[Row]) -> None:
    """Time the busiest instrument. A payment would change the counts of the later steps."""
    [(isin, pending_count)] = Counter(row["isin"] for row in rows).most_common(1)
    agent = rows[0]["seller"]
    session.run_kairn("asset", "paying-agent", isin, f"--member={agent}")
    batch_id = json.loads(session.run_kairn("asset", "record", isin, "--json"))["batch_id"]
    wait_until(lambda: client.get_status().settled_batch >= batch_id)
    distribution = [f"--batch={batch_id}", f"--as={agent}", "--event=1", "--rate=1", "--dry-run"]
    for command, options, field in [
        ("holders", [], "pending_trades"),
        ("distribute", distribution, "claims"),
    ]:
        with session.measure(f"cli {command}"):
            output = session.run_kairn(command, isin, *options, "--json")
        if (actual_count := len(json.loads(output)[field])) != pending_count:
            raise RuntimeError(f"got {actual_count} {field}, expected {pending_count}")


def prepare_curl(session: Session, bic: str) -> Callable[..., bytes]:
    """Return a function that requests a route, with further options of curl."""
    return lambda route, *options: session.run_program(
        *build_curl_command(session, bic, route), *options
    )


def submit_by_http(session: Session, client: kairn.MemberClient, rows: list[Row]) -> None:
    run_curl = prepare_curl(session, rows[0]["buyer"])
    (session.directory / "trades.json").write_text(json.dumps({"trades": rows}))
    with session.measure("http submit"):
        # Unlike --json, --upload-file streams the file.
        output = run_curl("trades", "-XPOST", "-HContent-Type: application/json", "-Ttrades.json")
    session.check_count(output.count(b'"accepted"'))


def read_by_http(session: Session, client: kairn.MemberClient, rows: list[Row]) -> None:
    run_curl = prepare_curl(session, rows[0]["buyer"])
    with session.measure("http trade"):
        run_curl(f"trade?trade_id={rows[-1]['trade_id']}")
    with session.measure("http pending"):
        output = run_curl(f"pending?limit={len(rows)}")
    session.check_count(output.count(b'"roll_reason":"own_not_authorised"'))
    with session.measure("http balances"):
        run_curl("balances")
    cursor, end_cursor, accepted_count = 0, client.get_status().cursor, 0
    with session.measure("http events"):
        while cursor < end_cursor:
            output = run_curl(f"events?after={cursor}")
            accepted_count += output.count(b'"trade_accepted"')
            cursor = int(output.rpartition(b'"next_cursor":')[2].strip(b'"}'))
    session.check_count(accepted_count)
    with session.measure("http statement"):
        run_curl(f"statements/{session.today}")
    with session.measure("http projection"):
        session.check_count(json.loads(run_curl("projection"))["trade_count"])
    for instruction in ["hold", "release"]:
        body = json.dumps({"instruction": instruction, "counterparty": rows[0]["seller"]})
        with session.measure(f"http {instruction}"):
            output = run_curl("instructions", "--json", body)
        session.check_count(json.loads(output)["applied_count"])


def submit_by_python(session: Session, client: kairn.MemberClient, rows: list[Row]) -> None:
    with session.measure("python submit"):
        results = client.submit_trades(
            kairn.Trade(
                trade_id=row["trade_id"],
                trade_date=session.today,
                buyer=row["buyer"],
                seller=row["seller"],
                isin=row["isin"],
                quantity=int(row["quantity"]),
                amount=int(row["amount"]),
            )
            for row in rows
        )
    session.check_count(sum(result.status == "accepted" for result in results))


def read_by_python(session: Session, client: kairn.MemberClient, rows: list[Row]) -> None:
    with session.measure("python trade"):
        client.get_trade(rows[-1]["trade_id"])
    with session.measure("python pending"):
        session.check_count(sum(1 for _ in client.iterate_pending()))
    with session.measure("python balances"):
        client.get_balances()
    cursor, end_cursor, accepted_count = 0, client.get_status().cursor, 0
    with session.measure("python events"):
        while cursor < end_cursor:
            page = client.get_events(cursor)
            accepted_count += sum(isinstance(event, kairn.TradeAccepted) for event in page.events)
            cursor = page.next_cursor
    session.check_count(accepted_count)
    with session.measure("python statement"):
        document = client.download_statement(session.today)
    with session.measure("python verify"):
        verified = kairn.verify_statement(
            document, session.directory / "network", session.executable
        )
    session.check_count(len(verified.statement.pending or []))
    with session.measure("python projection"):
        session.check_count(client.get_projection().trade_count)
    with session.measure("python hold"):
        report = client.instruct_counterparty_trades("hold", rows[0]["seller"])
    session.check_count(report.applied_count)
    with session.measure("python release"):
        report = client.instruct_trades(
            "release", ((row["trade_id"], session.today) for row in rows)
        )
    session.check_count(report.applied_count)


def cancel_by_command_line(session: Session, bic: str, counterparty: str) -> int:
    output = session.run_kairn("cancel", f"--counterparty={counterparty}", f"--as={bic}", "--json")
    return int(json.loads(output)["cancelled_count"])


def cancel_by_http(session: Session, bic: str, counterparty: str) -> int:
    body = json.dumps({"instruction": "cancel", "counterparty": counterparty})
    output = prepare_curl(session, bic)("instructions", "--json", body)
    return int(json.loads(output)["cancelled_count"])


def cancel_by_python(session: Session, bic: str, counterparty: str) -> int:
    with kairn.MemberClient.from_config(session.get_config_path(bic)) as client:
        return client.instruct_counterparty_trades("cancel", counterparty).cancelled_count


INTERFACES = [
    ("cli", submit_by_command_line, read_by_command_line, cancel_by_command_line),
    ("http", submit_by_http, read_by_http, cancel_by_http),
    ("python", submit_by_python, read_by_python, cancel_by_python),
]


def time_submissions(session: Session, bics: list[str], run_count: int) -> None:
    for _ in range(run_count):
        for index, (_, submit_rows, *_) in enumerate(INTERFACES):
            buyer, seller = bics[2 * index : 2 * index + 2]
            with kairn.MemberClient.from_config(session.get_config_path(buyer)) as client:
                submit_rows(session, client, generate_rows(session, buyer, seller))
    with kairn.MemberClient.from_config(session.get_config_path(bics[0])) as client:
        wait_until_rolled(client)
    for _ in range(run_count):
        with session.measure("cli audit"):
            output = session.run_kairn("audit", "--json")
        session.check_count(json.loads(output)["accepted"] // (run_count * len(INTERFACES)))


def time_interfaces(session: Session, bics: list[str]) -> None:
    for index, (name, submit_rows, read_rows, cancel_trades) in enumerate(INTERFACES):
        buyer, seller = bics[2 * index : 2 * index + 2]
        rows = generate_rows(session, buyer, seller)
        with kairn.MemberClient.from_config(session.get_config_path(buyer)) as client:
            client.set_funding_enabled(False)
            submit_rows(session, client, rows)
            wait_until_rolled(client)
            read_rows(session, client, rows)
            if index == 0:
                time_pages(session, buyer)
                time_holders(session, client, rows)
            session.run_kairn("operator", "suspend", buyer)
            with session.measure(f"{name} close out"):
                cancel_trades(session, seller, buyer)
                session.check_count(cancel_trades(session, buyer, seller))
            wait_until(lambda: client.get_status().pending_count == 0)
        if index == 0:
            with session.measure("cli audit"):
                session.run_kairn("audit")
            with session.measure("cli audit trade"):
                session.run_kairn("audit", "trade", rows[-1]["trade_id"])
    time_issuer(session)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--trades", type=int, default=1_000_000, help="trades per interface")
    parser.add_argument("--submit-runs", type=int, help="only submit, this many times each")
    arguments = parser.parse_args()
    options = ["--members=6", "--instruments=10000"]
    with start_network(arguments, arguments.trades, options) as session:
        try:
            if arguments.submit_runs:
                time_submissions(session, session.bics, arguments.submit_runs)
            else:
                time_interfaces(session, session.bics)
        finally:
            print(json.dumps(session.seconds), flush=True)


if __name__ == "__main__":
    main()
