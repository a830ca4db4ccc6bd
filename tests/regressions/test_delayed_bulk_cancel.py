"""A cancellation for one counterparty reaches the node after a later submission."""

import tomllib

from submission_proxy import start_proxy


def get_later_trade_status(network, is_delayed):
    network.run_command(
        "agreements", network.buyer, "unlimited", "--mode=matched", "--as", network.seller
    )
    path = network.get_config_path(network.buyer_node)
    api = tomllib.loads(path.read_text())["api"]
    delayed_requests = []
    with start_proxy(api["listen_address"], delayed_requests.append) as proxy:
        url = f"http://127.0.0.1:{proxy.server_port}"
        options = ["--url", url, "--token-file", path.parent / api["token_file"]]
        result = network.run_process("cancel", "--counterparty", network.seller, *options)
        proxy.shutdown()
    assert result.returncode == 3, result.stderr
    (forward_request,) = delayed_requests
    if not is_delayed:
        forward_request().raise_for_status()

    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        assert buyer.submit_trade(trade).status == "accepted"
        if is_delayed:
            forward_request()
        assert seller.submit_trade(trade).status == "duplicate"
        network.wait_for_batches(4)
        return buyer.get_trade("T1", trade.trade_date).status


def test_delayed_bulk_cancellation_skips_a_later_submission(network):
    status = get_later_trade_status(network, is_delayed=True)
    assert status == "settled", f"the later trade is {status}"


def test_bulk_cancellation_that_is_not_delayed_skips_a_later_submission(network):
    assert get_later_trade_status(network, is_delayed=False) == "settled"
