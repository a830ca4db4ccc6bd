"""A request of the client or the command line arrives after a later one was confirmed."""

import subprocess
from contextlib import contextmanager

import pytest

import kairn

BUYER, SELLER = "KAAADEFF", "KAABDEFF"
STALE_TOKEN_RESPONSE = (409, {"code": "stale_order_token", "message": "stale_order_token"})


@contextmanager
def suspend_seller(cluster):
    cluster.run_command("operator", "suspend", SELLER)
    try:
        yield
    finally:
        cluster.run_command("operator", "reinstate", SELLER)


def deliver_delayed_request(proxy):
    """Return the node's error code, or None."""
    return proxy.upstream.send(proxy.delayed_requests.pop()).json().get("code")


def test_rejected_trade_is_not_accepted_from_a_delayed_attempt(cluster, proxy, build_trade):
    trade = build_trade()
    proxy.faults.append("delay")
    with proxy.connect() as client:
        with suspend_seller(cluster), pytest.raises(kairn.RejectedError):
            client.submit_trade(trade)
        assert deliver_delayed_request(proxy) == "stale_order_token"
        assert client.submit_trade(trade).status == "accepted"


def test_delayed_funding_stop_undoes_no_resumption(proxy, buyer):
    proxy.faults.append("delay")
    with proxy.connect() as client, pytest.raises(kairn.OutcomeUnknownError):
        client.set_funding_enabled(False)
    buyer.set_funding_enabled(True)
    assert deliver_delayed_request(proxy) == "superseded"


@pytest.mark.parametrize(
    ("earlier", "later"),
    [
        (["funding", "stop"], ["funding", "resume"]),
        (["authorise", "EUR", "9"], ["revoke", "EUR"]),
        (["release", "--counterparty", SELLER], ["release", "--counterparty", SELLER]),
    ],
)
def test_delayed_request_of_the_command_line_is_superseded(proxy, earlier, later):
    proxy.faults.append("delay")
    with pytest.raises(subprocess.CalledProcessError):
        proxy.run_command(*earlier)
    proxy.run_command(*later)
    assert deliver_delayed_request(proxy) == "superseded"


def test_request_with_a_stale_token_is_not_repeated_with_a_new_one(proxy):
    proxy.faults.append(STALE_TOKEN_RESPONSE)
    with pytest.raises(subprocess.CalledProcessError) as caught:
        proxy.run_command("funding", "resume")
    assert caught.value.returncode == 1
    with proxy.connect() as client:
        proxy.faults.append(STALE_TOKEN_RESPONSE)
        with pytest.raises(kairn.UnavailableError, match="stale_order_token"):
            client.set_funding_enabled(True)
        proxy.faults += ["delay", STALE_TOKEN_RESPONSE]
        with pytest.raises(kairn.OutcomeUnknownError, match="stale_order_token"):
            client.set_agreements({SELLER: "unlimited"})
    assert proxy.request_paths == ["/v1/funding"] * 2 + ["/v1/commands"] * 2


def test_delayed_submission_of_the_command_line_is_refused(cluster, proxy, create_trade):
    trade = create_trade()
    path = cluster.directory / "delayed.csv"
    path.write_text(
        "trade_id,trade_date,buyer,seller,isin,quantity,amount\n"
        f"{trade.trade_id},{trade.trade_date},{BUYER},{SELLER},{trade.isin},1,100\n"
    )
    # The command reads the node's status first.
    proxy.faults += [None, "delay"]
    with suspend_seller(cluster):
        for expected_code in (3, 1):
            with pytest.raises(subprocess.CalledProcessError) as caught:
                proxy.run_command("submit", path)
            assert caught.value.returncode == expected_code
    assert deliver_delayed_request(proxy) == "stale_order_token"
