"""A batch without the backlog spends the cash that the shortfall of a rolled trade counts on."""

from local_network import check_equal
from manual_batches import schedule_close
from msgspec.structs import replace


def read_shortfalls(member):
    member.get_projection()
    return {it.asset: it.amount for it in member.get_pending_page().shortfalls}


def test_restart_keeps_the_shortfall_after_overlapping_batches(network):
    # The two trades must be in consecutive batches.
    options = ["--funding-timeout-ms=3600000", "--batch-interval-ms=600000"]
    network.run_command("operator", "parameters", *options)
    network.run_command("operator", "schedule")
    large = network.create_trade("LARGE")
    small = replace(large, trade_id="SMALL", amount=60)
    with network.connect_buyer() as buyer:

        def wait_for_call(batch_id, end_index=None):
            def check_call():
                batch_ids = [it.batch_id for it in buyer.list_funding_calls()]
                check_equal(
                    f"whether batch {batch_id} is called", batch_id in batch_ids[:end_index], True
                )

            network.wait_for_check(check_call, 20)

        excess = buyer.get_balances().get_balance("EUR") - 65
        buyer.withdraw("EUR", excess, idempotency_key="excess")
        buyer.set_funding_enabled(False)
        first_batch = buyer.submit_trade(large).batch_id
        schedule_close(network)
        wait_for_call(first_batch)
        second_batch = buyer.submit_trade(small).batch_id
        schedule_close(network)
        wait_for_call(second_batch)
        for batch_id in (first_batch, second_batch):
            wait_for_call(batch_id, end_index=1)
            buyer.authorise_batch(batch_id, 1000)
        network.wait_for_check(
            lambda: check_equal(
                "whether SMALL's batch has settled",
                network.get_settled_batch() >= second_batch,
                True,
            ),
            20,
        )
        network.run_command("operator", "pause")
        expected = read_shortfalls(buyer)
        network.stop_node(network.buyer_node)
        network.start_nodes(network.buyer_node)
        network.wait_for_member(network.buyer)
        actual = read_shortfalls(buyer)
    assert actual == expected == {"EUR": 95}
