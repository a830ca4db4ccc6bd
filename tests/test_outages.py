"""Each outage shows at the top of the pages, in `kairn status` and in the metrics."""

import os
import random
import re
import signal
import ssl
import subprocess
import tomllib
from datetime import UTC, datetime, timedelta
from pathlib import Path

import httpx
import pytest
from local_network import CommandError, LocalNetwork, check_equal
from playwright.sync_api import expect

import kairn

KAIRN = Path(os.environ.get("KAIRN_BINARY", Path(__file__).parent.parent / "target/debug/kairn"))
BUYER, SELLER = "KAAADEFF", "KAABDEFF"
REPLICAS = ["replicas/1", "replicas/2", "replicas/3"]
CONSOLE, MEMBER = REPLICAS[0], f"members/{BUYER}"
TRADE_ID = "549300KAAADEFF0000001A2B3C4D5E6F7A8B"


class Network(LocalNetwork):
    def start_nodes(self):
        for node in [*REPLICAS, MEMBER, f"members/{SELLER}"]:
            self.start_node(node, KAIRN)
        for bic in (BUYER, SELLER):
            self.wait_for_check(lambda bic=bic: self.run_command("balances", "--as", bic))

    def signal_node(self, node, signal_number):
        self._processes[node].send_signal(signal_number)

    def append_config(self, node, text):
        with self.get_config_path(node).open("a") as file:
            file.write(f"\n{text}\n")

    def read_endpoint(self, node):
        path = self.get_config_path(node)
        table = tomllib.loads(path.read_text())["console" if node in REPLICAS else "api"]
        url = f"{'https' if 'tls' in table else 'http'}://{table['listen_address']}"
        return url, (path.parent / table["token_file"]).read_text().strip()

    def open_page(self, page, node):
        page.goto("{}/#token={}".format(*self.read_endpoint(node)))
        expect(page.locator("main")).to_be_visible()

    def send_request(self, node, path, body=None):
        url, token = self.read_endpoint(node)
        options = {
            "headers": {"Authorization": f"Bearer {token}"},
            "trust_env": False,
            "timeout": 60,
        }
        return httpx.request(
            "POST" if body else "GET", url + path, json=body, **options
        ).raise_for_status()

    def submit_trade(self, amount=5, timeout_ms=30_000, trade_id=TRADE_ID):
        trade = {
            "trade_id": trade_id,
            "trade_date": str(datetime.now(UTC).date()),
            "buyer": BUYER,
            "seller": SELLER,
        }
        trade |= {"isin": "XS0000000017", "quantity": "1", "amount": str(amount)}
        response = self.send_request(
            MEMBER, f"/v1/trades?timeout_ms={timeout_ms}", {"trades": [trade]}
        )
        return response.json()["results"][0]["status"]


@pytest.fixture
def create_network(tmp_path):
    """Provisions a network whose nodes do not run yet."""
    network = Network(tmp_path, KAIRN)

    def create(replica_count):
        options = [f"--replicas={replica_count}", "--members=2", "--batch-interval-ms=500"]
        network.run_command("init", *options, f"--first-port={random.randrange(10_000, 30_000)}")
        network.provision_ledger()
        return network

    yield create
    network.kill_nodes()


@pytest.fixture
def network(create_network):
    return create_network(3)


def expect_outage(page, text):
    expect(page.locator("#problems .outage").first).to_contain_text(
        re.compile(rf"since .*UTC.*{text}")
    )
    expect(page.locator("#problems .outage").first).to_be_in_viewport()
    expect(page.locator("#identity .good:visible")).to_have_count(0)
    expect(page).to_have_title(re.compile("OUTAGE"))


def expect_network_outage(network, page, text):
    for node in [MEMBER, CONSOLE]:
        network.open_page(page, node)
        expect_outage(page, text)
    expect(page.locator("#summary")).not_to_contain_text("%")
    with pytest.raises(CommandError, match=f"exited with 1.*{text}"):
        network.run_command("status")


def expect_outage_metric(network, code):
    for node in [MEMBER, CONSOLE]:
        pattern = rf'outage_start_time_seconds{{reason="{code}"}} [1-9]'
        assert re.search(pattern, network.send_request(node, "/metrics").text)


def test_lost_majority_shows_with_the_queued_trades(network, page, tmp_path):
    network.start_nodes()
    network.open_page(page, CONSOLE)
    network.signal_node(REPLICAS[2], signal.SIGSTOP)
    expect(page.locator("#problems .warning")).to_contain_text("no answer from replica 3")
    network.signal_node(REPLICAS[1], signal.SIGSTOP)
    expect_network_outage(network, page, "[Nn]o majority")
    expect(page.locator("body")).to_have_class("stale")
    page.screenshot(path=tmp_path / "console.png")
    assert network.submit_trade(timeout_ms=500) == "queued"
    network.open_page(page, MEMBER)
    expect(page.locator("#queued")).to_contain_text(TRADE_ID)
    expect(page.locator("section:has(#queued)")).to_have_css("opacity", "1")
    expect(page.locator("section:has(#pending)")).not_to_have_css("opacity", "1")
    page.screenshot(path=tmp_path / "member.png")
    empty_file = tmp_path / "empty.csv"
    empty_file.write_text("trade_id,buyer,seller,isin,quantity,amount")
    for command in [["pending"], ["balances"], ["submit", empty_file]]:
        arguments = [KAIRN, *command, "--config", network.get_config_path(MEMBER)]
        result = subprocess.run(arguments, capture_output=True, text=True, check=True)
        assert re.match(r"OUTAGE since .*no majority.*queued \(1 now", result.stderr)
    for node in REPLICAS[1:]:
        network.signal_node(node, signal.SIGCONT)
    expect(page.locator("#problems")).to_be_empty()


def test_node_that_starts_during_an_outage_shows_its_queued_trades(create_network, page):
    network = create_network(1)
    for node in (CONSOLE, MEMBER):
        network.start_node(node, KAIRN)
    network.wait_for_check(lambda: network.run_command("balances", "--as", BUYER))
    network.kill_nodes()
    network.start_node(MEMBER, KAIRN)
    network.wait_for_check(lambda: network.run_command("queued", "--as", BUYER))
    assert network.submit_trade(timeout_ms=0) == "queued"
    network.open_page(page, MEMBER)
    expect(page.locator("#queued")).to_contain_text(TRADE_ID)
    expect(page.locator("#problems .outage")).to_contain_text("waiting for the cluster")


def test_partitioned_replica_does_not_show_its_figures_as_live(network, page, tmp_path):
    control_file = tmp_path / "faults.toml"
    network.append_config(CONSOLE, f'[fault_injection]\ncontrol_file = "{control_file}"')
    network.start_nodes()
    network.open_page(page, CONSOLE)
    expect(page.locator("#problems")).to_be_empty()
    control_file.write_text("blocked_peers = [2, 3]")
    expect_outage(page, "reaches 1 of 3 replicas")
    expect(page.locator("body")).to_have_class("stale")

    def check_warning():
        problems = network.run_command("status")["problems"]
        check_equal("is_outage", {problem["is_outage"] for problem in problems}, {False})

    network.wait_for_check(check_warning)
    control_file.unlink()
    expect(page.locator("#problems")).to_be_empty()


def test_page_of_a_paused_or_killed_node_says_that_it_has_no_data(network, page):
    network.start_nodes()
    for node, signal_number in [(MEMBER, signal.SIGKILL), (CONSOLE, signal.SIGSTOP)]:
        network.open_page(page, node)
        network.signal_node(node, signal_number)
        expect_outage(page, "does not answer.*out of date")


def test_pause_and_distant_schedule_are_outages(network, page):
    network.start_nodes()
    network.run_command("operator", "pause")
    expect_network_outage(network, page, "settlement is paused")
    expect_outage_metric(network, "paused")
    network.run_command("operator", "resume")
    close_date = (datetime.now(UTC) + timedelta(days=365)).date()
    network.run_command("operator", "schedule", f"--first-close={close_date}T09:00:00Z")
    expect_network_outage(network, page, f"closes only on {close_date} at 09:00")
    expect_outage_metric(network, "schedule_ahead")


def test_full_disks_are_an_outage(network, page):
    for node in REPLICAS:
        network.set_option(node, "min_free_disk_bytes", str(2**60))
    network.start_nodes()
    expect_network_outage(network, page, "Every trade is refused")
    expect_outage_metric(network, "disk_full")


def test_node_without_a_limit_does_not_claim_to_fund(network, page):
    path = network.get_config_path(MEMBER)
    path.write_text(re.sub("batch_cash_limit = .*", "", path.read_text()))
    network.start_nodes()
    assert not network.run_command("funding", "--as", BUYER)["node"]["is_funding_enabled"]
    network.open_page(page, MEMBER)
    expect_outage(page, "has no funding.batch_cash_limit")


def test_reason_of_a_pending_trade_is_current_and_fits_a_phone(network, page, tmp_path):
    network.start_nodes()
    page.set_viewport_size({"width": 375, "height": 700})
    network.open_page(page, MEMBER)
    network.run_command("funding", "stop", "--as", BUYER)
    network.submit_trade()
    expect_outage(page, "authorises no batch")
    reason = page.locator("#pending td:has(.badge)").first.locator(".badge").last
    for arguments, expected in [
        (["pending", "--as", BUYER], "not authorised by us"),
        (["hold", TRADE_ID, "--as", BUYER], "held by us"),
        (["operator", "suspend", SELLER], "held by us"),
        (["release", TRADE_ID, "--as", BUYER], "a party is suspended"),
        (["cancel", TRADE_ID, "--as", SELLER], "they ask to cancel"),
    ]:
        network.run_command(*arguments)
        expect(reason).to_have_text(expected)
        box = reason.bounding_box()
        assert box["x"] + box["width"] <= 375
    page.screenshot(path=tmp_path / "phone.png", full_page=True)


def test_console_says_when_a_default_has_ended(network, page):
    network.start_nodes()
    network.open_page(page, CONSOLE)
    network.submit_trade(amount=2**62)
    expect(page.locator("#cascade")).to_contain_text(re.compile(r"Ongoing since .*:\d\d UTC"))
    expect(page.locator("#member-backlog tbody tr")).to_have_count(2)
    for bic in [BUYER, SELLER]:
        network.run_command("cancel", TRADE_ID, "--as", bic)
    expect(page.locator("#cascade")).to_contain_text("Ended")


def record_default_states(page):
    """Makes the page append each text of the default's badge to `window.defaultStates`."""
    page.evaluate("""() => {
        window.defaultStates = [];
        const record = () => defaultStates.push(document.querySelector("#cascade p").textContent);
        new MutationObserver(record).observe(document.getElementById("cascade"), {childList: true});
    }""")


def start_overlapping_default(network, page):
    """Returns the first batch of a default, whose funding outlasts the next batch's freeze."""
    network.start_nodes()
    network.open_page(page, CONSOLE)
    record_default_states(page)
    network.run_command("operator", "parameters", "--funding-timeout-ms=1200")
    network.run_command("funding", "stop", "--as", BUYER)
    network.submit_trade()
    network.wait_for_batches(8)
    return network.run_command("trade", TRADE_ID, "--as", BUYER)["acknowledged_batch"]


def test_default_has_one_start_and_no_end_while_its_trade_is_unpaid(network, page):
    first_batch = start_overlapping_default(network, page)
    network.run_command("operator", "suspend", BUYER)
    expect(page.locator("#cascade")).to_contain_text(f"{BUYER} is suspended with unsettled trades")
    states = page.evaluate("defaultStates")
    pattern = f"(Ongoing|Unresolved) since batch {first_batch} "
    assert states[0].startswith(f"Ongoing since batch {first_batch} ")
    assert all(re.match(pattern, state) for state in states), states


def test_start_of_a_default_survives_a_restart_of_the_replica(network, page):
    for node in REPLICAS:
        network.set_option(node, "snapshot_interval_batches", "2")
    first_batch = start_overlapping_default(network, page)
    banner = page.locator("#problems p", has_text="does not fund").locator("strong")
    heading = banner.inner_text()
    network.run_command("operator", "pause")
    network.stop_node(CONSOLE)
    network.start_node(CONSOLE, KAIRN)
    network.wait_for_check(lambda: network.run_command("batch", "--replica=1"))
    page.reload()
    expect(page.locator("#cascade")).to_contain_text(f"Ongoing since batch {first_batch} ")
    network.run_command("operator", "resume")
    expect(banner).to_have_text(heading)


def test_console_follows_overlapping_defaults_for_more_than_60_batches(network, page):
    network.start_nodes()
    network.open_page(page, CONSOLE)
    network.run_command("operator", "parameters", "--batch-interval-ms=100")
    rows = page.locator("#defaults tbody tr")

    def get_first_batch(trade_id):
        return network.run_command("trade", trade_id, "--as", BUYER)["acknowledged_batch"]

    network.submit_trade(amount=2**62)
    expect(rows).to_contain_text([f"Ongoing since batch {get_first_batch(TRADE_ID)} "])
    network.wait_for_batches(2)
    network.run_command("funding", "stop", "--as", SELLER)
    expect(rows).to_have_count(2)
    expect(rows.filter(has_text=SELLER)).not_to_contain_text(f"batch {get_first_batch(TRADE_ID)} ")

    # The seller's default ends, because its only trade now waits for the suspended buyer.
    network.run_command("operator", "declare-default", BUYER)
    network.run_command("funding", "resume", "--as", SELLER)
    network.wait_for_batches(65)
    expect(page.locator("#cascade")).to_contain_text("No recent batch has excluded a member")
    unresolved = rf"Unresolved since batch {get_first_batch(TRADE_ID)} .*{BUYER} is declared"
    expect(page.locator("#cascade .badge")).to_contain_text(re.compile(unresolved))
    expect(rows).to_contain_text([re.compile(unresolved), re.compile(f"Ended .*{SELLER}")])

    network.run_command("cancel", "--counterparty", BUYER, "--as", SELLER)
    expect(page.locator("#member-backlog tbody tr")).to_have_count(0)
    expect(page.locator("#cascade .badge")).to_contain_text(re.compile(unresolved))
    network.run_command("operator", "reinstate", BUYER)
    expect(page.locator("#cascade .badge")).to_contain_text(re.compile(f"Ended .*{BUYER}"))
    for bic in (BUYER, SELLER):
        assert network.run_command("trade", TRADE_ID, "--as", bic)["status"] == "cancelled"


def test_pages_stay_current_during_a_pause(network, page):
    network.start_nodes()
    network.submit_trade(amount=2**62, trade_id="two  spaces")
    network.open_page(page, CONSOLE)
    expect(page.locator("#member-backlog tbody tr")).to_have_count(2)
    network.run_command("operator", "pause")
    expect_outage(page, "settlement is paused")
    for action, badge_count in [("suspend", 1), ("reinstate", 0)]:
        network.run_command("operator", action, BUYER)
        expect(page.locator("#member-backlog .badge")).to_have_count(badge_count)
    network.open_page(page, MEMBER)
    expect(page.locator("#projection")).to_contain_text("closes once settlement resumes")
    for width in [1280, 375]:
        page.set_viewport_size({"width": width, "height": 700})
        assert page.locator("#pending td.trade-id").inner_text() == "two  spaces"


def test_title_of_a_hidden_tab_follows_an_outage(network, page):
    network.start_nodes()
    network.open_page(page, CONSOLE)
    page.evaluate("Object.defineProperty(document, 'hidden', {value: true})")
    network.run_command("operator", "pause")
    expect(page).to_have_title(re.compile("OUTAGE"))
    expect(page.locator("body")).to_have_class("stale")
    assert "OUTAGE" in page.title()


def test_no_majority_names_the_replicas_that_cannot_vote_yet(create_network, page):
    network = create_network(5)
    others = ["replicas/4", "replicas/5"]
    for node in others:
        network.start_node(node, KAIRN)
    network.start_nodes()
    network.wait_for_replicas(5)
    network.open_page(page, CONSOLE)
    for node in [*others, REPLICAS[2]]:
        network.stop_node(node)
    network.start_node(REPLICAS[2], KAIRN)
    expect_outage(page, "reaches 3 of 5 replicas, but 1 of its peers cannot vote")


def test_cash_has_the_minor_units_of_iso_4217(network, page):
    network.start_nodes()
    network.open_page(page, MEMBER)
    script = "async (code) => (await import('/assets/format.js')).formatCash('125000', code)"
    expected = {"HUF": "1,250.00", "IDR": "1,250.00", "IQD": "125.000", "JPY": "125,000"}
    actual = {code: re.search(r"[\d.,]+", page.evaluate(script, code))[0] for code in expected}
    assert actual == expected


def test_outage_lasts_until_a_trade_settles(network, page):
    network.start_nodes()
    network.run_command("funding", "stop", "--as", BUYER)

    def wait_for_batches(batch_count):
        with kairn.MemberClient(*network.read_endpoint(MEMBER)) as client:
            batch_id = client.get_status().settled_batch + batch_count
            attempts = kairn.transport.iterate_attempts(60)
            assert any(client.get_status().settled_batch >= batch_id for _ in attempts)

    for index in range(3):
        network.submit_trade(trade_id=f"T{index}")
        wait_for_batches(4)
    expect_network_outage(network, page, "Nothing settles: the last .* settled no trade")
    expect_outage_metric(network, "nothing_settles")
    network.run_command("funding", "resume", "--as", BUYER)
    expect(page.locator("#problems")).to_be_empty()


def test_pages_and_python_client_work_over_tls(network, page, tmp_path):
    certificate, key = tmp_path / "node.crt", tmp_path / "node.key"
    options = "-x509 -newkey rsa:2048 -nodes -subj /CN=kairn -addext subjectAltName=IP:127.0.0.1"
    options += " -addext basicConstraints=CA:FALSE"
    command = ["openssl", "req", *options.split(), "-keyout", key, "-out", certificate]
    subprocess.run(command, check=True, capture_output=True)
    for node, table in [(CONSOLE, "console"), (MEMBER, "api")]:
        network.append_config(
            node, f'[{table}.tls]\ncertificate_file = "{certificate}"\nkey_file = "{key}"'
        )
    network.start_nodes()
    for node, text in [(CONSOLE, "serving"), (MEMBER, "active")]:
        network.open_page(page, node)
        assert page.url.startswith("https://")
        expect(page.locator("#identity .good")).to_have_text(text)
    context = ssl.create_default_context(cafile=certificate)
    with kairn.MemberClient(*network.read_endpoint(MEMBER), ssl_context=context) as client:
        assert [client.get_status().bic for _ in range(2)] == [BUYER, BUYER]
    with (
        kairn.MemberClient(*network.read_endpoint(MEMBER), timeout_seconds=1) as client,
        pytest.raises(kairn.UnavailableError),
    ):
        client.withdraw("EUR", 1, idempotency_key="untrusted")
