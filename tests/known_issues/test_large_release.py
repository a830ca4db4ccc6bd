"""A conflicting submission is repeated after a release of more trades than the node records."""

import tomllib

from known_issue import check_promise, mark_known_issue
from msgspec.structs import replace
from submission_proxy import start_proxy

import kairn

# The node records 2^19 releases.
TRADE_COUNT = 530_000


@mark_known_issue("F190")
def test_retry_undoes_no_large_bulk_release(network):
    network.run_command("operator", "pause")
    trade = network.create_trade("T0")
    with network.connect_member(network.seller) as seller:
        seller.submit_trades(replace(trade, trade_id=f"T{it}") for it in range(TRADE_COUNT))
    network.wait_for_check(lambda: network.run_command("trade", "T0", "--as", network.buyer))

    def release_trades(forward_request):
        forward_request()
        network.run_command("release", "--counterparty", network.seller, "--as", network.buyer)

    config_path = network.get_config_path(network.buyer_node)
    api = tomllib.loads(config_path.read_text())["api"]
    token = (config_path.parent / api["token_file"]).read_text()
    with start_proxy(api["listen_address"], release_trades) as proxy:
        with kairn.MemberClient(f"http://127.0.0.1:{proxy.server_port}", token) as buyer:
            (result,) = buyer.submit_trades([replace(trade, amount=99)])
        proxy.shutdown()
    check_promise(not result.is_counterparty_trade_held, "the retry held the released trade")
