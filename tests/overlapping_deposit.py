"""A dealer deposits its shortfall while a batch without the backlog awaits funding."""

from local_network import check_equal
from manual_batches import schedule_close
from msgspec.structs import replace
from running_network import KAIRN, Network, choose_first_port

CUSTOMER, OTHER_ISIN = "KAACDEFF", "XS0000000025"


def read_shortfalls_after_deposit(tmp_path, is_restarted):
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=1", "--members=3", "--batch-interval-ms=600000"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    network.provision_ledger()
    purchase = network.create_trade("PURCHASE")
    sale = replace(purchase, trade_id="SALE", amount=90, buyer=CUSTOMER, seller=network.buyer)
    unrelated = replace(purchase, trade_id="OTHER", buyer=CUSTOMER, isin=OTHER_ISIN)
    try:
        network.start_nodes("replicas/1")
        for bic in (network.buyer, network.seller, CUSTOMER):
            network.start_nodes(f"members/{bic}")
            network.wait_for_member(bic)
        network.run_command("operator", "parameters", "--funding-timeout-ms=3600000")
        with network.connect_buyer() as dealer, network.connect_member(CUSTOMER) as customer:

            def wait_for_call(batch_id, is_listed=True):
                def check_call():
                    for member in (dealer, customer):
                        batch_ids = [it.batch_id for it in member.list_funding_calls()]
                        check_equal(
                            f"whether {batch_id} is called", batch_id in batch_ids, is_listed
                        )

                network.wait_for_check(check_call, 20)

            def freeze_batch(batch_id):
                schedule_close(network)
                wait_for_call(batch_id)

            def settle_batch(batch_id):
                customer.authorise_batch(batch_id, 1000)
                wait_for_call(batch_id, is_listed=False)

            def read_shortfalls():
                return {
                    it.asset: it.shortfall for it in dealer.get_projection().assets if it.shortfall
                }

            for asset in ("EUR", sale.isin):
                dealer.withdraw(
                    asset, dealer.get_balances().get_balance(asset), idempotency_key=asset
                )
            customer.set_funding_enabled(False)
            first_batch = dealer.submit_trades([sale, purchase])[0].batch_id
            freeze_batch(first_batch)
            settle_batch(first_batch)
            # This batch carries the chain. The next one overlaps it, and so does not.
            freeze_batch(first_batch + 1)
            assert customer.submit_trade(unrelated).batch_id == first_batch + 2
            freeze_batch(first_batch + 2)
            settle_batch(first_batch + 1)
            assert read_shortfalls() == {"EUR": 10}
            network.run_command("deposit", network.buyer, "EUR", 10)
            settle_batch(first_batch + 2)
            if is_restarted:
                network.stop_node(network.buyer_node)
                network.start_nodes(network.buyer_node)
                network.wait_for_member(network.buyer)
            return read_shortfalls()
    finally:
        network.kill_nodes()
