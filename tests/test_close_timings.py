"""The console, the metrics and `kairn batch` name the member that delayed a close."""

import re
import signal
import time
import tomllib
from contextlib import contextmanager

import httpx
from local_network import check_equal
from playwright.sync_api import expect

PAUSE_SECONDS = 1.5


@contextmanager
def pause_buyer_at_a_close(network, trade_id):
    """Yield the id of a batch that needs an answer of the buyer, whose node is paused meanwhile."""
    process = network._processes[network.buyer_node]
    process.send_signal(signal.SIGSTOP)
    try:
        with network.connect_member(network.seller) as seller:
            yield seller.submit_trades([network.create_trade(trade_id)])[0].batch_id
    finally:
        process.send_signal(signal.SIGCONT)


def read_console(network):
    """Return the address and the token of a console."""
    path = network.get_config_path(network.replicas[0])
    console = tomllib.loads(path.read_text())["console"]
    token = (path.parent / console["token_file"]).read_text().strip()
    return f"http://{console['listen_address']}", token


def read_metric(network, name):
    url, token = read_console(network)
    headers = {"Authorization": f"Bearer {token}"}
    text = httpx.get(f"{url}/metrics", headers=headers, trust_env=False).text
    return float(re.search(rf"(?m)^kairn_replica_{re.escape(name)} (.+)$", text)[1])


def wait_for_verifications(network, batch_id):
    def check_timeline():
        timeline = network.run_command("batch", batch_id)["timeline"]
        check_equal("verifications", (timeline["members"]["verifications"] or {}).get("count"), 2)

    network.wait_for_check(check_timeline)
    return network.run_command("batch", batch_id)


def check_late_answer(network, page):
    buyer = network.buyer
    network.run_command("operator", "parameters", "--funding-timeout-ms=60000")
    with pause_buyer_at_a_close(network, "late") as batch_id:
        row = page.locator("#closes tr", has=page.get_by_text(str(batch_id), exact=True))
        expect(row.locator(".badge.active")).to_have_text(buyer)
        time.sleep(PAUSE_SECONDS)
    batch = wait_for_verifications(network, batch_id)
    timeline = batch["timeline"]
    answers = timeline["members"]["answers"]
    assert timeline["bics"][str(answers["last_member"])] == buyer
    assert answers["last_us"] >= PAUSE_SECONDS * 1e6
    assert timeline["steps"][-1]["name"] == "verification"
    assert sum(step["duration_us"] for step in timeline["steps"]) == timeline["total_us"]
    assert re.search(rf"last to answer +{buyer} at", network.read_output("batch", batch_id))
    seen_by_seller = network.run_command("batch", batch_id, "--as", network.seller)["timeline"]
    assert (seen_by_seller["members"], seen_by_seller["bics"]) == (None, {})

    page.get_by_label("Timed batch").select_option(str(batch_id))
    expect(page.locator("#steps")).to_contain_text(f"Last to answer{buyer} at")
    expect(page.locator("#steps")).to_contain_text("2 of 2 members")
    expect(row.locator("td").nth(3)).to_have_text(buyer)
    assert read_metric(network, f'last_answer_delay_seconds_total{{member="{buyer}"}}') >= 1.5
    assert read_metric(network, 'close_step_seconds_sum{step="funding"}') >= PAUSE_SECONDS


def check_missing_answer(network, page):
    buyer = network.buyer
    network.run_command("operator", "parameters", "--funding-timeout-ms=1000")
    with pause_buyer_at_a_close(network, "unanswered") as batch_id:
        expect(page.locator("#cascade")).to_contain_text(f"{buyer} did not answer")
        expect(page.locator("#closes .bad").first).to_contain_text(buyer)
        text = network.read_output("batch", batch_id)
    assert re.search(rf"{buyer} +no answer", text), text
    assert re.search(rf"no answer by the timeout +{buyer}", text), text
    assert read_metric(network, f'funding_timeouts_total{{member="{buyer}"}}') == 1


def test_console_names_a_member_that_was_paused_at_a_close(network, page, tmp_path):
    errors = []
    page.on("pageerror", lambda error: errors.append(error.message))
    page.goto("{}/#token={}".format(*read_console(network)))
    check_late_answer(network, page)
    page.screenshot(path=tmp_path / "late.png", full_page=True)
    check_missing_answer(network, page)
    page.screenshot(path=tmp_path / "unanswered.png", full_page=True)
    assert errors == []
