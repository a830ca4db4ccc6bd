"""The node restarts between a release and the retry of a conflicting submission."""

import tomllib

from known_issue import check_promise, mark_known_issue
from msgspec.structs import replace
from submission_proxy import start_proxy

import kairn


@mark_known_issue("F147")
def test_retry_of_a_conflicting_submission_undoes_no_release_across_a_restart(network):
    trade = network.create_trade("T1")
    network.run_command("operator", "pause")
    seller_path = network.get_config_path(f"members/{network.seller}")
    with kairn.MemberClient.from_config(seller_path) as seller:
        seller.submit_trade(trade)

    def release_and_restart(forward_request):
        forward_request()
        network.run_command("release", "T1", "--as", network.buyer)
        network.crash_nodes(network.buyer_node)
        network.start_nodes(network.buyer_node)
        network.wait_for_member(network.buyer)

    path = network.get_config_path(network.buyer_node)
    api = tomllib.loads(path.read_text())["api"]
    token = (path.parent / api["token_file"]).read_text()
    with start_proxy(api["listen_address"], release_and_restart) as proxy:
        with kairn.MemberClient(f"http://127.0.0.1:{proxy.server_port}", token) as client:
            (result,) = client.submit_trades([replace(trade, amount=99)])
        proxy.shutdown()
    check_promise(not result.is_counterparty_trade_held, "the released trade is held again")
