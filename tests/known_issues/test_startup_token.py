"""Order tokens that a member node issues before it has reached the cluster."""

import shutil
import signal
import socket
import tomllib

import httpx
from known_issue import check_promise, mark_known_issue
from local_network import CheckError, check_equal

import kairn

SECOND_NODE = "members/second"


def create_second_node(network, is_standby):
    source_directory = network.get_config_path(network.buyer_node).parent
    directory = network.get_config_path(SECOND_NODE).parent
    directory.mkdir()
    for name in ("network.toml", "key.pem", "member.toml", "api-token"):
        shutil.copy(source_directory / name, directory)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    network.set_option(SECOND_NODE, "listen_address", f'"127.0.0.1:{port}"')
    network.set_option(SECOND_NODE, "standby", str(is_standby).lower())


def send_request(network, node, method, path, order_token=None, body=None):
    config_path = network.get_config_path(node)
    api = tomllib.loads(config_path.read_text())["api"]
    token = (config_path.parent / api["token_file"]).read_text().strip()
    headers = {"Authorization": f"Bearer {token}"}
    if order_token:
        headers["Order-Token"] = order_token
    url = f"http://{api['listen_address']}/v1/{path}"
    try:
        return httpx.request(method, url, json=body, headers=headers, trust_env=False, timeout=60)
    except httpx.ConnectError as error:
        raise CheckError(f"{node} does not listen on {api['listen_address']}") from error


def get_node_role(network, node):
    return send_request(network, node, "GET", "status").json().get("role")


def wait_for_role(network, node, role):
    network.wait_for_check(
        lambda: check_equal(f"the role of {node}", get_node_role(network, node), role)
    )


def fetch_token_during_outage(network, node, query=""):
    """Start `node` while no replica runs. It remains under SIGSTOP after the replicas' restart."""
    network.crash_nodes(*network.replicas)
    network.start_nodes(node)
    network.wait_for_check(lambda: send_request(network, node, "GET", "order-token"))
    response = send_request(network, node, "GET", f"order-token{query}")
    order_token = response.raise_for_status().json()["order_token"]
    network._processes[node].send_signal(signal.SIGSTOP)
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(len(network.replicas))
    return order_token


@mark_known_issue("F113")
def test_delayed_promotion_does_not_undo_a_later_takeover(network):
    create_second_node(network, is_standby=True)
    network.start_nodes(SECOND_NODE)
    wait_for_role(network, SECOND_NODE, "standby")
    network.crash_nodes(network.buyer_node)
    order_token = fetch_token_during_outage(network, network.buyer_node, "?is_for_promotion=true")
    network.run_command("promote", "--config", network.get_config_path(SECOND_NODE))
    network._processes[network.buyer_node].send_signal(signal.SIGCONT)
    wait_for_role(network, network.buyer_node, "superseded")

    response = send_request(network, network.buyer_node, "POST", "promotion", order_token)
    check_promise(
        response.json().get("code") == "stale_order_token",
        f"a promotion with a token from before the takeover got {response.text}",
    )


@mark_known_issue("F113")
def test_delayed_resumption_does_not_lift_a_later_stop_on_another_node(network):
    create_second_node(network, is_standby=False)
    order_token = fetch_token_during_outage(network, SECOND_NODE)
    network.wait_for_member(network.buyer)
    network.run_command("funding", "stop", "--as", network.buyer)
    network._processes[SECOND_NODE].send_signal(signal.SIGCONT)
    wait_for_role(network, SECOND_NODE, "active")

    send_request(network, SECOND_NODE, "PUT", "funding", order_token, {"is_enabled": True})
    config_path = network.get_config_path(SECOND_NODE)
    with kairn.MemberClient.from_config(config_path) as buyer:
        buyer.submit_trade(network.create_trade("T1"))
    network.wait_for_batches(6)
    status = network.run_command("trade", "T1", "--config", config_path)["status"]
    check_promise(status == "pending", f"the trade is {status} after `funding stop`")
