"""A bulk instruction for one counterparty, while a trade with it is queued at the pair quota."""


def instruct_counterparty_trades(network, instruction):
    """Return the exit code and the output of `instruction`, and the status of the queued trade."""
    network.run_command("operator", "parameters", "--max-pending-trades=4")
    network.run_command("funding", "stop", "--as", network.seller)
    first, second = map(network.create_trade, ("T1", "T2"))
    assert network.submit_trade(first) == "accepted"
    assert network.queue_trade(second) == "queued"
    options = ["--counterparty", network.seller, "--as", network.buyer]
    result = network.run_process(instruction, *options)
    network.run_command("operator", "parameters", "--max-pending-trades=1000")
    network.run_command("funding", "resume", "--as", network.seller)
    with network.connect_buyer() as buyer:
        if buyer.submit_trades([second])[0].status == "rejected":
            return result.returncode, result.stdout, "rejected"
        network.wait_for_batches(4)
        return result.returncode, result.stdout, buyer.get_trade("T2").status


def test_bulk_hold_applies_to_a_queued_trade(network):
    exit_code, output, status = instruct_counterparty_trades(network, "hold")
    assert (exit_code, status) == (0, "pending") and output.startswith("2 held"), output


def test_bulk_cancellation_withdraws_a_queued_trade(network):
    exit_code, output, status = instruct_counterparty_trades(network, "cancel")
    assert (exit_code, status) == (0, "rejected"), output
