"""A client repeats a conflicting submission after its trade was released."""

import tomllib

import pytest
from msgspec.structs import replace
from submission_proxy import start_proxy

import kairn


def submit_with_python(network, url, token_path, trades):
    with kairn.MemberClient(url, token_path.read_text()) as client:
        assert [it.status for it in client.submit_trades(trades)] == ["rejected"] * len(trades)


def submit_with_command_line(network, url, token_path, trades):
    rows = [
        f"{it.trade_id},{it.trade_date},{it.buyer},{it.seller},{it.isin},{it.quantity},{it.amount}"
        for it in trades
    ]
    path = network.directory / "trades.csv"
    path.write_text("\n".join(["trade_id,trade_date,buyer,seller,isin,quantity,amount", *rows, ""]))
    result = network.run_process("submit", path, f"--url={url}", f"--token-file={token_path}")
    assert result.returncode == 1, result.stderr


@pytest.mark.parametrize(
    ("submit_trades", "is_response_lost"),
    [(submit_with_python, True), (submit_with_python, False), (submit_with_command_line, False)],
)
def test_retry_of_a_conflicting_submission_undoes_no_release(
    network, submit_trades, is_response_lost
):
    """Either the response is lost, or the request is delayed. Only T2 is released meanwhile."""
    trades = [network.create_trade(trade_id) for trade_id in ("T1", "T2", "T3")]
    network.run_command("operator", "pause")
    with kairn.MemberClient.from_config(
        network.get_config_path(f"members/{network.seller}")
    ) as seller:
        seller.submit_trades(trades)
    network.wait_for_check(lambda: network.run_command("hold", "T3", "--as", network.buyer))
    network.run_command("release", "T3", "--as", network.buyer)

    def release_trade(forward_request):
        if is_response_lost:
            forward_request()
        else:
            network.run_command("hold", "T2", "--as", network.buyer)
        network.run_command("release", "T2", "--as", network.buyer)
        return None if is_response_lost else forward_request()

    config_path = network.get_config_path(network.buyer_node)
    api = tomllib.loads(config_path.read_text())["api"]
    with start_proxy(api["listen_address"], release_trade) as proxy:
        url, token_path = f"http://127.0.0.1:{proxy.server_port}", api["token_file"]
        conflicts = [replace(trade, amount=99) for trade in trades]
        submit_trades(network, url, config_path.parent / token_path, conflicts)
        proxy.shutdown()
    network.run_command("operator", "resume")
    network.wait_for_settlement(trades[1])
    network.wait_for_batches(4)
    with network.connect_buyer() as buyer:
        is_settled = [buyer.get_trade(trade.trade_id).status == "settled" for trade in trades]
    assert is_settled == [False, True, False]
