"""An instruction names a trade that a quota keeps queued, and cannot apply to it."""


def test_failed_cancellation_reports_that_the_trade_is_queued(network):
    network.run_command("operator", "parameters", "--max-pending-trades", 4)
    with network.connect_buyer() as buyer:
        buyer.set_funding_enabled(False)
        buyer.submit_trade(network.create_trade("first"))
        assert network.queue_trade(network.create_trade("T1")) == "queued"
    for trade_id in ("T1", "UNKNOWN"):
        (network.directory / "ids.csv").write_text(f"trade_id\n{trade_id}\n")
        for selection in ([trade_id], ["--file", "ids.csv"]):
            output = network.read_output("cancel", *selection, "--as", network.buyer)
            assert ("the trade is still queued" in output) == (trade_id == "T1"), output
