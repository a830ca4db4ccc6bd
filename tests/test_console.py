"""A replica's health checks, metrics and console, and a member's page, on real processes."""

import json
import os
import random
import re
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

import pytest
from playwright.sync_api import expect

REPOSITORY = Path(__file__).parent.parent
KAIRN = os.environ.get("KAIRN_BINARY", REPOSITORY / "target/debug/kairn")
TIMEOUT_SECONDS = 60
MARKUP_TRADE_ID = "<img/src=x>&amp;"
# No member can pay it, and a JavaScript number cannot hold it.
LARGE_AMOUNT = 2**62 + 1


def run_kairn(directory, *arguments, check=True):
    command = [KAIRN, *arguments]
    return subprocess.run(command, cwd=directory, check=check, capture_output=True, text=True)


@contextmanager
def start_kairn(directory, *arguments):
    with subprocess.Popen([KAIRN, *arguments], cwd=directory, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.terminate()


def create_network(directory):
    first_port = random.randrange(10_000, 30_000)
    options = f"--replicas 3 --members 2 --batch-interval-ms 500 --first-port {first_port}"
    run_kairn(directory, "init", *options.split())


def send_request(url, token=None):
    """Returns the status and the body. The status is None if nothing listens yet."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, headers=headers), timeout=10) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except urllib.error.URLError as error:
        return None, str(error)


def wait_until(get_value, condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition(value := get_value()):
        assert time.monotonic() < deadline, value
        time.sleep(0.1)
    return value


def scrape_metrics(console_url):
    url, token = console_url.split("/#token=")
    lines = send_request(f"{url}/metrics", token)[1].splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if line.startswith("kairn_replica_"))
    return {name.removeprefix("kairn_replica_"): float(value) for name, value in samples}


@pytest.fixture
def cluster(tmp_path):
    """A running network with two trades, one of which excludes its buyer from every batch."""
    create_network(tmp_path)
    with start_kairn(tmp_path, "cluster", "up", "--json") as process:
        network = json.loads(process.stdout.readline())
        buyer, seller = (member["bic"] for member in network["members"])
        terms = f"{buyer},{seller},{network['isins'][0]},1"
        (tmp_path / "trades.csv").write_text(
            "trade_id,buyer,seller,isin,quantity,amount\n"
            f"small,{terms},500\n{MARKUP_TRADE_ID},{terms},{LARGE_AMOUNT}\n"
        )
        today = time.strftime("%Y-%m-%d", time.gmtime())
        run_kairn(tmp_path, "submit", "trades.csv", "--trade-date", today, "--as", buyer)
        yield network


def test_metrics_need_the_token_and_report_the_backlog(cluster):
    urls = cluster["console_urls"]
    url, token = urls[0].split("/#token=")
    other_token = urls[1].split("/#token=")[1]
    assert send_request(f"{url}/readyz") == (200, "ok\n")
    for path in ["metrics", "v1/overview", "v1/batches/1/exclusions"]:
        for wrong_token in [None, other_token]:
            assert send_request(f"{url}/{path}", wrong_token)[0] == 401
    assert send_request(f"{url}/v1/batches/999999/exclusions", token)[0] == 404

    expected = {
        "serving": 1,
        "accepted_trades_total": 2,
        "settled_trades_total": 1,
        "backlog_trades": 1,
        "excluded_members": 1,
        "digest_matches": 3,
        "digest_mismatches": 0,
        "unreachable_peers": 0,
        "missing_history_chunks": 0,
    }
    wait_until(lambda: scrape_metrics(urls[0]), lambda values: expected.items() <= values.items())
    scrapes = [scrape_metrics(url) for url in urls]
    assert sum(values['ack_latency_seconds_bucket{le="+Inf"}'] for values in scrapes) >= 2
    assert scrapes[0]["finality_seconds_count"] > 0

    alerts = (REPOSITORY / "packaging/alerts.yml").read_text()
    alerted_names = set(re.findall(r"kairn_replica_(\w+)", alerts))
    assert alerted_names <= {name.partition("{")[0] for name in scrapes[0]}


def test_replica_without_peers_is_live_and_says_why_it_is_not_ready(tmp_path):
    create_network(tmp_path)
    config_file = tmp_path / "network/replicas/1/replica.toml"
    url = "http://" + tomllib.loads(config_file.read_text())["console"]["listen_address"]
    with start_kairn(tmp_path, "replica", "--config", config_file):
        response = wait_until(lambda: send_request(f"{url}/readyz"), lambda it: "rejoin" in it[1])
        assert response[0] == 503
        assert send_request(f"{url}/livez") == (200, "ok\n")


def test_console_needs_tls_beyond_loopback(tmp_path):
    create_network(tmp_path)
    config_file = tmp_path / "network/replicas/1/replica.toml"
    config = config_file.read_text()
    port = tomllib.loads(config)["console"]["listen_address"].rsplit(":")[1]
    config_file.write_text(config.replace(f"127.0.0.1:{port}", f"0.0.0.0:{port}"))
    result = run_kairn(tmp_path, "replica", "--config", config_file, check=False)
    assert result.returncode != 0
    assert "console.tls is required" in result.stderr


def check_console(page, cluster):
    page.goto(cluster["console_urls"][0])
    expect(page.locator("#cascade")).to_contain_text("excluded 1 member in 1 round")
    expect(page.locator("#cascade .round .badge")).to_contain_text(cluster["members"][0]["bic"])
    expect(page.locator("#cascade")).to_contain_text("Ongoing since")
    expect(page.locator("#cascade")).to_contain_text("rolled €46,116,860,184,273,879.05")
    expect(page.locator("#pipeline .batch")).to_have_count(3)
    expect(page.locator("#replicas").get_by_text("agrees")).to_have_count(3)
    expect(page.locator("#backlog .legend")).to_have_text("trades 1")
    expect(page.locator("main .legend + svg")).to_have_count(6)
    assert "token" not in page.url


def check_member_page(page, member, directory):
    page.goto(f"http://{member['address']}/")
    token = (directory / "network/members" / member["bic"] / "api-token").read_text()
    page.get_by_label("Token").fill("wrong")
    page.get_by_role("button").click()
    expect(page.locator("form")).to_contain_text("refused the token")
    expect(page.locator("main")).to_be_hidden()
    page.get_by_label("Token").fill(token.strip())
    page.get_by_role("button").click()
    expect(page.locator("#pending tbody tr")).to_have_count(1)
    for text in [MARKUP_TRADE_ID, "our cash was short", "€46,116,860,184,273,879.05"]:
        expect(page.locator("#pending")).to_contain_text(text)
    expect(page.locator("#pending img")).to_have_count(0)
    expect(page.locator("#final-trades tbody tr")).to_contain_text("smallsettled")
    expect(page.locator("#balances")).to_contain_text("EUR")
    expect(page.locator("#batches tbody tr")).to_have_count(10)


def check_member_states(page, cluster, directory):
    buyer, seller = (member["bic"] for member in cluster["members"])
    expect(page.locator("#agreements")).to_contain_text("trusted")
    run_kairn(directory, "agreements", seller, "unlimited", "--mode=matched", "--as", buyer)
    expect(page.locator("#agreements")).to_contain_text("matched")
    today = time.strftime("%Y-%m-%d", time.gmtime())
    for submitter, amount, expected in [
        (seller, 5, "awaiting our submission"),
        (buyer, 6, "our terms differ"),
    ]:
        (directory / "trades.csv").write_text(
            "trade_id,trade_date,buyer,seller,isin,quantity,amount\n"
            f"disputed,{today},{buyer},{seller},{cluster['isins'][0]},1,{amount}\n"
        )
        run_kairn(directory, "submit", "trades.csv", "--as", submitter, check=False)
        expect(page.locator("#pending")).to_contain_text(expected)
    run_kairn(directory, "operator", "pause")
    expect(page.locator("#problems")).to_contain_text("settlement is paused")
    expect(page.locator("#identity .good")).to_have_count(0)


def test_pages_show_a_default_in_a_browser(cluster, page, tmp_path):
    member = cluster["members"][0]
    origins = (cluster["console_urls"][0].partition("#")[0], f"http://{member['address']}/")
    requested_urls, errors = [], []
    page.on("request", lambda request: requested_urls.append(request.url))
    page.on("pageerror", lambda error: errors.append(error.message))
    page.on("console", lambda message: errors.append(message.text))
    check_console(page, cluster)
    page.screenshot(path=tmp_path / "console.png", full_page=True)
    check_member_page(page, member, tmp_path)
    check_member_states(page, cluster, tmp_path)
    page.screenshot(path=tmp_path / "member.png", full_page=True)
    assert [error for error in errors if "401" not in error] == []
    assert [url for url in requested_urls if not url.startswith(origins)] == []

    page.context.set_offline(True)
    expect(page.locator("#problems")).to_contain_text("No data since")
    page.context.set_offline(False)
    expect(page.locator("#problems")).not_to_contain_text("No data")
