"""No connection or request stops a node, or keeps other callers out."""

import json
import re
import resource
import socket
import time
import tomllib
from contextlib import ExitStack, suppress
from http.client import HTTPConnection
from pathlib import Path

import pytest

DESCRIPTOR_LIMIT = 4096


@pytest.fixture(scope="module")
def cluster(create_cluster):
    with create_cluster().start_nodes(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]) as cluster:
        yield cluster


@pytest.fixture
def start_upload(cluster):
    """Sends the headers of a POST to the buyer's node, and returns the connection."""
    url, token = cluster.read_endpoint("KAAADEFF")

    def start(path, headers):
        connection = HTTPConnection(url.removeprefix("http://"), timeout=60)
        stack.callback(connection.close)
        connection.putrequest("POST", path)
        headers |= {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        for name, value in (headers | {"Idempotency-Key": "upload"}).items():
            connection.putheader(name, value)
        connection.endheaders()
        return connection

    with ExitStack() as stack:
        yield start


def post_parts(start_upload, path, parts):
    connection = start_upload(path, {"Content-Length": sum(map(len, parts))})
    # The node may refuse the request and close the connection before the upload ends.
    with suppress(ConnectionError):
        connection.send(parts)
    response = connection.getresponse()
    return response.status, response.read()


def read_peak_memory_mib(cluster):
    """Returns the highest resident memory so far of the buyer's node."""
    status = Path(f"/proc/{cluster.find_node_pid('KAAADEFF')}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def encode_trade(**changes):
    fields = {"trade_id": "T", "trade_date": "2027-01-08", "buyer": "KAAADEFF"}
    fields |= {"seller": "KAABDEFF", "isin": "XS0000000017", "quantity": "1", "amount": "1"}
    return json.dumps(fields | changes, separators=",:").encode()


@pytest.mark.parametrize(
    ("config_path", "table_name"),
    [("replicas/1/replica.toml", "console"), ("members/KAAADEFF/member.toml", "api")],
)
def test_idle_connections_beyond_the_descriptor_limit_are_closed(
    cluster, buyer, build_trade, config_path, table_name
):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    config_path = cluster.network / config_path
    config = tomllib.loads(config_path.read_text())[table_name]
    token = (config_path.parent / config["token_file"]).read_text().strip()
    host, port = config["listen_address"].split(":")

    def request_metrics(connection):
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
        assert b"kairn_" in connection.getresponse().read()

    request_metrics(authenticated := HTTPConnection(host, port, timeout=60))
    with ExitStack() as stack:
        idle_sockets = []
        for index in range(DESCRIPTOR_LIMIT + 50):
            idle_sockets.append(stack.enter_context(socket.create_connection((host, port), 60)))
            if index % 500 == 0:
                request_metrics(authenticated)
        request_metrics(HTTPConnection(host, port, timeout=60))
        buyer.submit_trade(trade := build_trade())
        buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
        assert idle_sockets[0].recv(1) == b""


def test_stalled_upload_delays_no_other_submission(buyer, build_trade, start_upload):
    stalled = start_upload("/v1/trades", {"Transfer-Encoding": "chunked"})
    stalled.send(b'b\r\n{"trades":[\r\n')
    time.sleep(0.2)
    body = b'{"trades":[%s]}' % encode_trade(isin="none")
    other = start_upload("/v1/trades", {"Transfer-Encoding": "chunked"})
    other.send(b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body))
    assert other.getresponse().status == 200
    assert buyer.submit_trade(build_trade()).is_acknowledged
    # Its success shows that the others did not wait for its timeout.
    stalled.send(b"2\r\n]}\r\n0\r\n\r\n")
    assert json.load(stalled.getresponse()) == {"results": []}


def test_huge_string_is_refused_without_an_echo(cluster, start_upload):
    memory_before_mib = read_peak_memory_mib(cluster)
    parts = [b'{"trades":["', *[b"x" * 2**20] * 300, b'"]}']
    status, body = post_parts(start_upload, "/v1/trades", parts)
    assert (status, len(body) < 2000) == (413, True)
    assert read_peak_memory_mib(cluster) - memory_before_mib < 50


def test_too_many_trades_are_refused_in_bounded_memory(cluster, start_upload):
    parts = [b'{"trades":[', *[(encode_trade() + b",") * 10_000] * 220, encode_trade(), b"]}"]
    assert post_parts(start_upload, "/v1/trades", parts)[0] == 413
    assert read_peak_memory_mib(cluster) < 512


@pytest.mark.parametrize(
    ("path", "template"),
    [
        ("/v1/commands", b'{"action": "%s"}'),
        ("/v1/commands", b'{"action": "revoke", "asset": "%s"}'),
        ("/v1/trades", b'{"trades": [{"%s": 1}]}'),
        ("/v1/trades", b'{"trades": [%s]}' % encode_trade(trade_id="%s")),
    ],
)
def test_response_repeats_only_a_part_of_bad_input(start_upload, path, template):
    _, body = post_parts(start_upload, path, [template % (b"x" * 3500)])
    assert b"xxx" in body
    assert len(body) < 2000


def test_unread_responses_delay_no_other_caller(buyer, build_trade, start_upload):
    trade = encode_trade(trade_id="")
    parts = [b'{"trades":[', (trade + b",") * 200_000, trade, b"]}"]
    unread = start_upload("/v1/trades", {"Content-Length": sum(map(len, parts))})
    unread.send(parts)
    response = unread.getresponse()
    assert buyer.submit_trade(build_trade()).is_acknowledged
    assert len(json.load(response)["results"]) == 200_001
