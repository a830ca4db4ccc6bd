"""A hold file with a title, while two slow clients download a large outbox."""

from contextlib import ExitStack
from http.client import IncompleteRead

from known_issue import check_promise, mark_known_issue
from msgspec.structs import replace


@mark_known_issue("F310")
def test_hold_file_does_not_wait_for_outbox_downloads(network):
    network.run_command("operator", "pause")
    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(trade)
    network.run_command("operator", "parameters", "--max-batch-trades", 1)
    others = [replace(trade, trade_id=f"Q{index}") for index in range(60_000)]
    assert network.queue_trade(*others) == "queued"
    (network.directory / "holds.csv").write_text("Holds\ntrade_id\nT1\n")
    with ExitStack() as stack:
        downloads = [stack.enter_context(network.start_download("/v1/queued")) for _ in range(2)]
        network.run_command("hold", "--as", network.buyer, "--file", "holds.csv")
        # The node closes a stalled download after 20 s, so complete ones show that the hold did not wait.
        is_complete = True
        try:
            for download in downloads:
                download.read()
        except (IncompleteRead, ConnectionResetError):
            is_complete = False
    check_promise(is_complete, "the hold waited until the node closed a download")
