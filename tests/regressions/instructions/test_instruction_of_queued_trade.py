"""An instruction names a trade that a quota keeps queued."""


def test_cancellation_tells_a_queued_trade_from_an_unknown_one(network):
    network.run_command("operator", "parameters", "--max-pending-trades", 4)
    with network.connect_buyer() as buyer:
        buyer.set_funding_enabled(False)
        buyer.submit_trade(network.create_trade("first"))
        assert network.queue_trade(*map(network.create_trade, ("T1", "T2"))) == "queued"
    for trade_id, listed_id, exit_code in [("T1", "T2", 0), ("UNKNOWN", "UNKNOWN", 1)]:
        (network.directory / "ids.csv").write_text(f"trade_id\n{listed_id}\n")
        for selection in ([trade_id], ["--file", "ids.csv"]):
            result = network.run_process("cancel", *selection, "--as", network.buyer)
            assert result.returncode == exit_code, result
    with network.connect_buyer() as buyer:
        assert buyer.list_queued_trades() == []
