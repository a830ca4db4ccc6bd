"""`kairn submit` repeats a file whose ids have trailing spaces, as release 0.4.0 accepted them."""

import json
import re

from submission_proxy import start_proxy


def test_submit_sends_at_most_1000_padded_ids_in_a_request(network):
    trade = network.create_trade("P0")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(trade)
    terms = f"{trade.trade_date},{trade.buyer},{trade.seller},{trade.isin},1,100"
    rows = [f'"P{index} ",{terms}\n' for index in range(2500)]
    header = "trade_id,trade_date,buyer,seller,isin,quantity,amount\n"
    (network.directory / "trades.csv").write_text(header + "".join(rows))
    row_counts = []

    def count_rows(forward_request):
        response = forward_request()
        row_counts.append(len(json.loads(response.request.content)["trades"]))
        return response

    def remove_padding(path):
        """The command sends padded ids only if the network has the first."""
        return re.sub(r"(?<=trade_id=P0)(\+|%20)", "", path)

    address, token_path = network.read_buyer_api()
    with start_proxy(address, count_rows, remove_padding) as proxy:
        options = [f"--url=http://127.0.0.1:{proxy.server_port}", "--token-file", token_path]
        output = network.read_output("submit", "trades.csv", *options)
        proxy.shutdown()
    assert row_counts == [1000], output
