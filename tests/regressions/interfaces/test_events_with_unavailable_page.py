"""A request of `kairn events` gets 503, as while the node rotates its key."""

import httpx
from submission_proxy import start_proxy


def test_events_repeats_the_request(network):
    address, token_path = network.read_buyer_api()
    responses = [httpx.Response(503, json={"code": "unavailable", "message": "the node starts"})]
    with start_proxy(address, lambda _: responses.pop(), prefix="GET /v1/events") as proxy:
        options = [f"--url=http://127.0.0.1:{proxy.server_port}", f"--token-file={token_path}"]
        try:
            # The command first reads the status, and fails if the node is not ready.
            while "try again" in (result := network.run_process("events", *options)).stderr:
                network.wait_for_books(network.buyer)
        finally:
            proxy.shutdown()
    assert result.returncode == 0, result.stderr
    assert "deposited" in result.stdout
    assert not responses
