#!/usr/bin/env python3
"""Time a member's daily work through each interface, on a new local cluster.

Each interface has its own pair of members. The buyer stops funding, so that all its trades are
pending while they are read, held and released. Prints the seconds of each step as one line of JSON.
With --submit-runs, the buyers keep funding, and it times only the submissions and an audit of them.
"""

import argparse
import itertools
import json
import random
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path

from playwright.sync_api import sync_playwright

import kairn

WAIT_TIMEOUT_SECONDS = 90

Row = dict[str, str]


class Session:
    def __init__(self, executable: Path, directory: Path, trade_count: int) -> None:
        self.executable = executable
        self.directory = directory
        self.trade_count = trade_count
        self.today = datetime.now(UTC).date()
        self.seconds: dict[str, list[float]] = {}
        self.cluster_pid = 0
        self.bics: list[str] = []
        self.console_url = ""

    @contextmanager
    def measure(self, step: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.seconds.setdefault(step, []).append(round(time.monotonic() - start_time, 3))

    def run_program(self, *command: str | Path, output_name: str = "output") -> bytes:
        path = self.directory / output_name
        with path.open("wb") as output:
            subprocess.run(command, cwd=self.directory, stdout=output, check=True)
        return path.read_bytes()

    def run_kairn(self, *arguments: str, output_name: str = "output") -> bytes:
        return self.run_program(self.executable, *arguments, output_name=output_name)

    def get_config_path(self, bic: str) -> Path:
        return self.directory / "network" / "members" / bic / "member.toml"

    def check_count(self, actual_count: int) -> None:
        if actual_count != self.trade_count:
            raise RuntimeError(f"got {actual_count} trades, expected {self.trade_count}")


@contextmanager
def start_network(executable: Path, trade_count: int, init_options: list[str]) -> Iterator[Session]:
    with tempfile.TemporaryDirectory() as directory:
        session = Session(executable.resolve(), Path(directory), trade_count)
        session.run_kairn("init", *init_options)
        command = [str(session.executable), "cluster", "up", "--json"]
        with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout
                network = json.loads(process.stdout.readline())
                session.cluster_pid, session.console_url = process.pid, network["console_urls"][0]
                session.bics = [member["bic"] for member in network["members"]]
                yield session
            finally:
                process.send_signal(signal.SIGINT)


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the batches did not settle within {WAIT_TIMEOUT_SECONDS} s")
        time.sleep(0.1)


def wait_until_rolled(client: kairn.MemberClient) -> None:
    # The last trade is in the collecting batch, which is at most two after the last settled one.
    batch_id = client.get_status().settled_batch + 2
    wait_until(lambda: client.get_status().settled_batch >= batch_id)


def format_csv(rows: list[Row]) -> str:
    return "\n".join([",".join(rows[0]), *(",".join(row.values()) for row in rows)])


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


def read_endpoint(session: Session, bic: str) -> tuple[str, str]:
    """Return the URL and the token of a member's node."""
    path = session.get_config_path(bic)
    api = tomllib.loads(path.read_text())["api"]
    return f"http://{api['listen_address']}", (path.parent / api["token_file"]).read_text().strip()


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


def prepare_curl(session: Session, bic: str) -> Callable[..., bytes]:
    """Return a function that requests a route, with further options of curl."""
    base_url, token = read_endpoint(session, bic)
    (session.directory / "headers").write_text(f"Authorization: Bearer {token}")

    def run_curl(route: str, *options: str) -> bytes:
        url = f"{base_url}/v1/{route}"
        return session.run_program("curl", "-sSf", "--noproxy", "*", "-H@headers", url, *options)

    return run_curl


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


def generate_rows(session: Session, buyer: str, seller: str) -> list[Row]:
    with kairn.MemberClient.from_config(session.get_config_path(seller)) as client:
        isins = [item.asset for item in client.get_balances().holdings if item.asset != "EUR"]
    rng = random.Random()
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(isins) + 1)))
    return [
        {
            "trade_id": f"549300{buyer}000000{rng.getrandbits(64):016X}",
            "trade_date": str(session.today),
            "buyer": buyer,
            "seller": seller,
            "isin": isin,
            "quantity": str(rng.randrange(1, 1000)),
            "amount": str(rng.randrange(1, 10**7)),
        }
        for isin in rng.choices(isins, cum_weights=weights, k=session.trade_count)
    ]


INTERFACES = [
    (submit_by_command_line, read_by_command_line),
    (submit_by_http, read_by_http),
    (submit_by_python, read_by_python),
]


def time_submissions(session: Session, bics: list[str], run_count: int) -> None:
    for _ in range(run_count):
        for index, (submit_rows, _) in enumerate(INTERFACES):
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
    for index, (submit_rows, read_rows) in enumerate(INTERFACES):
        buyer, seller = bics[2 * index : 2 * index + 2]
        rows = generate_rows(session, buyer, seller)
        with kairn.MemberClient.from_config(session.get_config_path(buyer)) as client:
            client.set_funding_enabled(False)
            submit_rows(session, client, rows)
            wait_until_rolled(client)
            read_rows(session, client, rows)
            if index == 0:
                time_pages(session, buyer)
            client.set_funding_enabled(True)
            wait_until(lambda: client.get_status().pending_count == 0)
        if index == 0:
            with session.measure("cli audit"):
                session.run_kairn("audit")
            with session.measure("cli audit trade"):
                session.run_kairn("audit", "trade", rows[-1]["trade_id"])
    time_issuer(session)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="a release build of kairn")
    parser.add_argument("--trades", type=int, default=1_000_000, help="trades per interface")
    parser.add_argument("--submit-runs", type=int, help="only submit, this many times each")
    parser.add_argument("--first-port", type=int, default=7400, help="as for kairn init")
    arguments = parser.parse_args()
    options = ["--members=6", "--instruments=10000", f"--first-port={arguments.first_port}"]
    with start_network(arguments.executable, arguments.trades, options) as session:
        try:
            if arguments.submit_runs:
                time_submissions(session, session.bics, arguments.submit_runs)
            else:
                time_interfaces(session, session.bics)
        finally:
            print(json.dumps(session.seconds), flush=True)


if __name__ == "__main__":
    main()
