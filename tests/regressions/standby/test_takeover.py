"""A standby takes over by itself, with and without a link to the active node."""

import re
import shutil
import signal
import tomllib

import httpx
import pytest
from local_network import check_equal
from msgspec.structs import asdict
from second_node import SECOND_NODE, copy_node


def restart_with_standby(network, has_link):
    """Give the buyer a standby whose lease timeout is 2 s."""
    network.crash_nodes(network.buyer_node)
    copy_node(network, "data*", "node.log")
    network.set_option(SECOND_NODE, "standby", "true\nlease_timeout_ms = 2000")
    port = int(network.read_buyer_api()[0].rpartition(":")[2])
    nodes, ports = (network.buyer_node, SECOND_NODE), (port + 20, port + 21)
    for node, own_port, other_port in zip(nodes, ports, ports[::-1], strict=True):
        if has_link:
            with network.get_config_path(node).open("a") as config:
                config.write(f'\n[peer]\nlisten_address = "127.0.0.1:{own_port}"\n')
                config.write(f'address = "127.0.0.1:{other_port}"\n')
    network.start_nodes(network.buyer_node)
    network.wait_for_member(network.buyer)
    network.start_nodes(SECOND_NODE)
    network.wait_for_member("second")
    network.wait_for_check(lambda: check_equal("problems", list_link_problems(network), []))


def list_link_problems(network):
    with network.connect_buyer() as buyer:
        return [it.code for it in buyer.get_status().problems if it.code == "peer_unreachable"]


def send_request(network, method, path, body, node=None):
    config_path = network.get_config_path(node or network.buyer_node)
    api = tomllib.loads(config_path.read_text())["api"]
    address, token_path = api["listen_address"], config_path.parent / api["token_file"]
    headers = {"Authorization": f"Bearer {token_path.read_text().strip()}"}
    url = f"http://{address}/v1/{path}"
    return httpx.request(method, url, json=body, headers=headers, trust_env=False, timeout=60)


def wait_for_takeover(network):
    with network.connect_member("second") as standby:
        network.wait_for_check(lambda: check_equal("role", standby.get_status().role, "active"))


def test_standby_takes_over_from_a_paused_node_which_is_then_superseded(network):
    restart_with_standby(network, has_link=False)
    process = network._processes[network.buyer_node]
    process.send_signal(signal.SIGSTOP)
    trade = network.create_trade("T1")
    with network.connect_member(network.seller) as seller:
        seller.submit_trade(trade)
        seller.wait_for_settlement(trade.trade_id, trade.trade_date)
    process.send_signal(signal.SIGCONT)
    with network.connect_buyer() as buyer:
        network.wait_for_check(lambda: check_equal("role", buyer.get_status().role, "superseded"))


@pytest.mark.parametrize("has_link", [False, True])
def test_answers_in_an_outage_say_what_survives_the_loss_of_the_active_node(network, has_link):
    restart_with_standby(network, has_link)
    network.crash_nodes(*network.replicas)
    row = {name: value for name, value in asdict(network.create_trade("T1")).items() if value}
    body = {"trades": [{name: str(value) for name, value in row.items()}]}
    result = send_request(network, "POST", "trades?timeout_ms=200", body).json()["results"][0]
    assert (result["status"], result["copy_count"]) == ("queued", 1 + has_link)
    response = send_request(network, "PUT", "funding", {"is_enabled": False})
    expected = "its peer have stored it" if has_link else "NOT in effect: .* neither the ledger nor"
    assert response.is_error
    assert re.search(expected, response.text)

    network.crash_nodes(network.buyer_node)
    shutil.rmtree(network.get_data_directory(network.buyer_node))
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(len(network.replicas))
    wait_for_takeover(network)
    network.wait_for_batches(3)
    summary = network.run_command("audit")
    assert (summary["accepted"], summary["settled"]) == (int(has_link), 0)
    with network.connect_member("second") as standby:
        assert standby.get_status().is_funding_enabled == (not has_link)


def test_replaced_node_does_not_report_the_new_nodes_earlier_stop_as_its_own(network):
    """F428. The first node runs only while the replicas are down, so it misses the takeover."""

    def request_stop(node):
        return send_request(network, "PUT", "funding", {"is_enabled": False}, node).text

    restart_with_standby(network, has_link=True)
    process = network._processes[network.buyer_node]
    process.send_signal(signal.SIGSTOP)
    wait_for_takeover(network)
    network.crash_nodes(*network.replicas)
    process.send_signal(signal.SIGCONT)
    assert "its peer have stored it" in request_stop(SECOND_NODE)

    process.send_signal(signal.SIGSTOP)
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(len(network.replicas))
    with network.connect_member("second") as second:
        second.set_funding_enabled(True)
    network.crash_nodes(*network.replicas)
    process.send_signal(signal.SIGCONT)
    assert "the stop is NOT in effect" in request_stop(network.buyer_node)
