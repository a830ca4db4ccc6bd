"""A revocation reaches the node after an increase of the standing cap that the ledger rejected."""

import pytest
from submission_proxy import start_proxy

import kairn


def get_status_after_revocation(network, has_rejected_increase):
    """Return the status of a purchase that only the revoked standing cap could pay for."""
    network.run_command("funding", "stop", "--as", network.buyer)
    address, token_path = network.read_buyer_api()
    with network.connect_buyer() as buyer:
        buyer.authorise("EUR", 1000, idempotency_key="first")

        def delay_revocation(forward_request):
            if has_rejected_increase:
                with pytest.raises(kairn.RejectedError):
                    buyer.authorise("EUR", 2**63 - 1, idempotency_key="second")
            return forward_request()

        with start_proxy(address, delay_revocation) as proxy:
            url = f"http://127.0.0.1:{proxy.server_port}"
            network.run_process("revoke", "EUR", "--url", url, "--token-file", token_path)
            proxy.shutdown()
        buyer.submit_trade(network.create_trade("T1"))
        network.wait_for_batches(4)
        return buyer.get_trade("T1").status


@pytest.mark.parametrize("has_rejected_increase", [True, False])
def test_rejected_increase_supersedes_no_revocation(network, has_rejected_increase):
    status = get_status_after_revocation(network, has_rejected_increase)
    assert status == "pending", f"the purchase is {status} under the revoked cap"
