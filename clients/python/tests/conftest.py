"""A real cluster, and a proxy that injects faults between the client and a member node."""

import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib
import uuid
from contextlib import contextmanager
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import pytest

from kairn import MemberClient, Trade

BUYER, SELLER, ISIN = "KAAADEFF", "KAABDEFF", "XS0000000017"


class Cluster:
    def __init__(self, executable, directory):
        self.executable = executable
        self.directory = directory
        self.network = directory / "network"

    def run_command(self, *arguments):
        command = [self.executable, *arguments]
        return subprocess.check_output(command, cwd=self.directory, text=True, timeout=120)

    @contextmanager
    def start_process(self, *arguments, prefix=()):
        command = [*prefix, self.executable, *arguments]
        with subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.send_signal(signal.SIGINT)

    @contextmanager
    def start_nodes(self, prefix=()):
        with self.start_process("cluster", "up", "--json", prefix=prefix) as self.process:
            assert self.process.stdout.readline(), "the cluster exited before it was ready"
            yield self

    def find_node_pid(self, config_name):
        """Returns the process id of the node whose command line has `config_name`."""
        paths = Path(f"/proc/{self.process.pid}/task").glob("*/children")
        pids = (int(pid) for path in paths for pid in path.read_text().split())
        return next(pid for pid in pids if config_name in Path(f"/proc/{pid}/cmdline").read_text())

    def connect_member(self, bic):
        return MemberClient.from_config(self.get_config_path(bic))

    def get_config_path(self, bic):
        return self.network / "members" / bic / "member.toml"

    def read_endpoint(self, bic):
        path = self.get_config_path(bic)
        api = tomllib.loads(path.read_text())["api"]
        token = (path.parent / api["token_file"]).read_text().strip()
        return f"http://{api['listen_address']}", token


@pytest.fixture(scope="session")
def create_cluster(tmp_path_factory):
    """Writes the files of a test network."""
    executable = shutil.which(os.environ.get("KAIRN_BINARY", "kairn"))
    if executable is None:
        pytest.fail("set KAIRN_BINARY to the kairn executable")

    def create(replica_count=1, member_count=2):
        cluster = Cluster(Path(executable).resolve(), tmp_path_factory.mktemp("cluster"))
        # The port is random, so that concurrent test runs do not race for one range.
        first_port = random.randrange(10_000, 30_000, 20)
        options = [f"--replicas={replica_count}", f"--members={member_count}"]
        cluster.run_command(
            "init", *options, "--batch-interval-ms=1000", f"--first-port={first_port}"
        )
        return cluster

    return create


@pytest.fixture(scope="session")
def cluster(create_cluster):
    with create_cluster(replica_count=3).start_nodes() as cluster:
        yield cluster


@pytest.fixture
def buyer(cluster):
    with cluster.connect_member(BUYER) as client:
        yield client


@pytest.fixture
def seller(cluster):
    with cluster.connect_member(SELLER) as client:
        yield client


@pytest.fixture(autouse=True)
def remaining_seconds():
    """The time until midnight UTC, which changes the date of trades and statements.

    In the last minutes of a day, it first waits for the next.
    """
    day_seconds, min_remaining_seconds = 86_400, 240
    while (seconds := day_seconds - time.time() % day_seconds) < min_remaining_seconds:
        time.sleep(1)
    return seconds


@pytest.fixture
def long_interval_ms(remaining_seconds):
    """A batch interval whose next closes are today, because midnight resets the daily limit."""
    max_interval_ms = 3_600_000
    return min(max_interval_ms, int(remaining_seconds * 1000 / 2))


@pytest.fixture
def create_trade():
    """Builds trades with new ids."""

    def create(**changes):
        terms = {"buyer": BUYER, "seller": SELLER, "isin": ISIN, "quantity": 1, "amount": 100}
        identity = {"trade_id": str(uuid.uuid4()), "trade_date": datetime.now(UTC).date()}
        return Trade(**(terms | identity | changes))

    return create


@pytest.fixture
def build_trade(buyer, create_trade):
    """Like `create_trade`. The test ends once all have settled, so tests are independent."""
    trades = []

    def build(**changes):
        trades.append(create_trade(**changes))
        return trades[-1]

    yield build
    if trades:
        buyer.submit_trade(last := build())
        buyer.wait_for_settlement(last.trade_id, last.trade_date)


class FaultHandler(BaseHTTPRequestHandler):
    """Each request takes the next fault: "drop" loses the node's response, "truncate" ends it inside
    its headers, "delay" keeps the request in `delayed_requests`, and a (status, body) pair answers
    instead of the node. With none left, the request is forwarded. A request for an order token
    takes no fault."""

    def do_POST(self):
        proxy = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.startswith("/v1/order-token"):
            fault = None
        else:
            proxy.request_bodies.append(body)
            proxy.request_paths.append(self.path)
            fault = proxy.faults.pop(0) if proxy.faults else None
        request = proxy.upstream.build_request(
            self.command, self.path, content=body, headers=dict(self.headers)
        )
        if fault == "delay":
            proxy.delayed_requests.append(request)
            return
        if isinstance(fault, tuple):
            status, content = fault[0], json.dumps(fault[1]).encode()
        else:
            response = proxy.upstream.send(request)
            status, content = response.status_code, response.content
        if fault == "truncate":
            self.wfile.write(b"HTTP/1.1 %d OK\r\ncontent-ty" % status)
        elif fault != "drop":
            self.send_response(status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

    do_GET = do_PUT = do_POST


@pytest.fixture
def proxy(cluster):
    """A proxy to the buyer's node, with `faults` to fill and the functions `connect` and `run_command`."""
    url, token = cluster.read_endpoint(BUYER)
    with (
        ThreadingHTTPServer(("127.0.0.1", 0), FaultHandler) as proxy,
        httpx.Client(base_url=url, timeout=60, trust_env=False) as proxy.upstream,
    ):
        proxy.faults, proxy.request_bodies, proxy.delayed_requests = [], [], []
        proxy.request_paths = []
        proxy_url = f"http://127.0.0.1:{proxy.server_port}"
        proxy.connect = lambda **options: MemberClient(proxy_url, token, **options)
        token_path = cluster.directory / "proxy-token"
        token_path.touch(mode=0o600)
        token_path.write_text(token)
        options = ("--url", proxy_url, "--token-file", token_path)
        proxy.run_command = lambda *arguments: cluster.run_command(*arguments, *options)
        threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
        yield proxy
        proxy.shutdown()
