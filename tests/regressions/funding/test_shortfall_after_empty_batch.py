"""A batch without a new trade of the member overlaps the one in which its purchase rolled."""

from local_network import check_equal


def test_shortfall_after_a_batch_without_the_members_trades(network):
    network.run_command("operator", "parameters", "--funding-timeout-ms=3600000")
    with network.connect_buyer() as buyer:

        def check_call(batch_id):
            batch_ids = [it.batch_id for it in buyer.list_funding_calls()]
            check_equal(f"whether batch {batch_id} is called", batch_id in batch_ids, True)

        def check_settlement(batch_id):
            check_equal("the last settled batch", network.get_settled_batch(), batch_id)

        excess = buyer.get_balances().get_balance("EUR") - 65
        buyer.withdraw("EUR", excess, idempotency_key="excess")
        buyer.set_funding_enabled(False)
        batch_id = buyer.submit_trade(network.create_trade("T1")).batch_id
        network.wait_for_check(lambda: check_call(batch_id + 1), 20)
        # The second batch tries the purchase again, and so waits for an answer too.
        for called_batch in (batch_id, batch_id + 1):
            buyer.authorise_batch(called_batch, 1000)
        network.wait_for_check(lambda: check_settlement(batch_id + 1), 20)
        assert buyer.get_projection().assets[0].shortfall == 35
        shortfalls = {it.asset: it.amount for it in buyer.get_pending_page().shortfalls}
    assert shortfalls == {"EUR": 35}
