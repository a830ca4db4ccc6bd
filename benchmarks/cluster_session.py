"""A local cluster, and the helpers that the benchmarks of the member interfaces share."""

import argparse
import itertools
import json
import random
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path

import kairn

WAIT_TIMEOUT_SECONDS = 90
DEALER, COUNTERPARTY = "KAAADEFF", "KAABDEFF"
# The dealer's share of a batch at the peak.
BATCH_TRADES = 120_000
# A short interval compresses the dealer's day.
DEALER_OPTIONS = ["--members=2", "--instruments=60000", "--batch-interval-ms=500"]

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


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("executable", type=Path, help="a release build of kairn")
    parser.add_argument("--first-port", type=int, default=7400, help="as for kairn init")
    return parser


@contextmanager
def start_network(
    arguments: argparse.Namespace, trade_count: int, init_options: list[str]
) -> Iterator[Session]:
    """`arguments` come from the result of `create_parser`."""
    with tempfile.TemporaryDirectory() as directory:
        session = Session(arguments.executable.resolve(), Path(directory), trade_count)
        session.run_kairn("init", f"--first-port={arguments.first_port}", *init_options)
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


def format_csv(rows: list[Row]) -> str:
    return "\n".join([",".join(rows[0]), *(",".join(row.values()) for row in rows), ""])


def read_endpoint(session: Session, bic: str) -> tuple[str, str]:
    """Return the URL and the token of a member's node."""
    path = session.get_config_path(bic)
    api = tomllib.loads(path.read_text())["api"]
    return f"http://{api['listen_address']}", (path.parent / api["token_file"]).read_text().strip()


def build_curl_command(session: Session, bic: str, route: str) -> list[str]:
    base_url, token = read_endpoint(session, bic)
    (session.directory / "headers").write_text(f"Authorization: Bearer {token}")
    return ["curl", "-sSf", "--noproxy", "*", "-H@headers", f"{base_url}/v1/{route}"]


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


def find_node_pid(cluster_pid: int, bic: str) -> int:
    return int(subprocess.check_output(["pgrep", "-P", str(cluster_pid), "-f", bic]))


def submit_batch(session: Session, client: kairn.MemberClient, text: str, index: int) -> None:
    """Submit the trades in `text` under new ids, and wait until they have settled."""
    path = session.directory / "trades.csv"
    path.write_text(text.replace(f"{DEALER}000000", f"{DEALER}{index:06}"))
    output = session.run_kairn("submit", path.name, f"--as={DEALER}")
    session.check_count(int(output.splitlines()[-1].split()[0]))
    wait_until(lambda: client.get_projection().trade_count == 0)
    wait_until(lambda: client.get_status().pending_count == 0)
