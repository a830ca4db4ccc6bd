"""A hold file with a title, while two slow clients download large responses."""

from contextlib import ExitStack

from local_network import check_equal
from msgspec.structs import replace


def test_hold_file_does_not_wait_for_statement_downloads(network):
    trade = network.create_trade("T1")
    with network.connect_member(network.seller) as seller:
        seller.submit_trades([replace(trade, trade_id=f"S{index}") for index in range(60_000)])
        # The seller's balance is then final, and the buyer's statement has every trade.
        network.wait_for_books(network.seller)
        network.wait_for_check(lambda: check_equal("pending", seller.get_status().pending_count, 0))
        network.wait_for_books(network.buyer)
        seller.withdraw(
            trade.isin, seller.get_balances().get_balance(trade.isin), idempotency_key="all"
        )
        seller.submit_trade(trade)
    network.wait_for_batches(2)
    (network.directory / "holds.csv").write_text(
        f"Holds\ntrade_id,trade_date\nT1,{trade.trade_date}\n"
    )
    with ExitStack() as stack:
        path = f"/v1/statements/{trade.trade_date}"
        downloads = [stack.enter_context(network.start_download(path)) for _ in range(2)]
        network.run_command("hold", "--as", network.buyer, "--file", "holds.csv")
        # The node closes a stalled download after 20 s, so complete ones show that the hold did not wait.
        for download in downloads:
            download.read()
