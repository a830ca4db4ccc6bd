"""A hold file that has the id of a queued trade above its header."""


def test_queued_id_above_the_header_refuses_the_file(network):
    network.run_command("operator", "pause")
    network.run_command("operator", "parameters", "--max-batch-trades=1")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(network.create_trade("EQ:2"))
    assert network.queue_trade(network.create_trade("EQ:1")) == "queued"
    path = network.directory / "holds.csv"
    path.write_text("EQ:1\ntrade_id\nEQ:2\n")
    result = network.run_process("hold", "--file", path, "--as", network.buyer)
    assert result.returncode == 1
    assert 'line 1: "EQ:1" is the id of a trade' in result.stderr
