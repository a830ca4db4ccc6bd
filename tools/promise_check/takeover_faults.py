"""Faults of the members whose standby takes over by itself."""

import json
import time
import tomllib
from contextlib import closing, suppress
from http.client import HTTPConnection

from local_network import TIMEOUT_SECONDS, check_equal
from msgspec.structs import asdict

from kairn import KairnError, NodeStatus, Trade

from .founding import LEASE_TIMEOUT_SECONDS, MARKET_MEMBERS, MARKET_SELLER, list_member_nodes
from .injector import Fault, Injector
from .record import CURRENCY, Submission
from .recorder import Recorder


def get_other_node(recorder: Recorder, bic: str) -> str:
    (node,) = set(list_member_nodes(bic)) - {recorder.active_nodes[bic]}
    return node


def try_status(recorder: Recorder, node: str) -> NodeStatus | None:
    with suppress(KairnError):
        return recorder.get_node_client(node).get_status()
    return None


def follow_takeovers(recorder: Recorder, bic: str) -> None:
    """Point the back office at the node that has taken over."""
    time.sleep(0.2)
    node = get_other_node(recorder, bic)
    if (status := try_status(recorder, node)) and status.role == "active":
        current = try_status(recorder, recorder.active_nodes[bic])
        if not current or current.role != "active" or current.node_epoch < status.node_epoch:
            recorder.active_nodes[bic] = node


def wait_for_role(injector: Injector, node: str, *roles: str) -> None:
    def check_role() -> None:
        role = injector.recorder.get_node_client(node).get_status().role
        check_equal(f"whether {role} is one of {roles}", role in roles, True)

    injector.recorder.retry_call(f"the role of {node}", check_role)


def list_nodes_by_role(injector: Injector, bic: str) -> tuple[str, str]:
    """Return the active node and the other one, once both are ready."""
    recorder = injector.recorder

    def read_roles() -> tuple[str, str]:
        nodes = (recorder.active_nodes[bic], get_other_node(recorder, bic))
        are_active = [recorder.wait_for_node(node).role == "active" for node in nodes]
        check_equal(f"which of {nodes} is active", are_active, [True, False])
        return nodes

    return recorder.retry_call(f"the roles of {bic}", read_roles)


def pause_until_takeover(injector: Injector) -> None:
    """The old node resumes with requests in its sockets, and then gets a withdrawal."""
    recorder, bic = injector.recorder, injector.generator.choice(MARKET_MEMBERS)
    old_node, new_node = list_nodes_by_role(injector, bic)
    with injector.network.pause_nodes(old_node):
        wait_for_role(injector, new_node, "active")
    withdrawal = recorder.build_command(bic, "withdraw", CURRENCY, 100_000)
    withdrawal.target = "superseded"
    recorder.attempt_command(withdrawal, old_node)
    wait_for_role(injector, old_node, "superseded")


def crash_until_takeover(injector: Injector) -> None:
    network, bic = injector.network, injector.generator.choice(MARKET_MEMBERS)
    old_node, new_node = list_nodes_by_role(injector, bic)
    with network.crash_and_restart(old_node):
        if injector.generator.random() < 0.5:
            network.erase_disk(old_node)
        wait_for_role(injector, new_node, "active")
    role = injector.recorder.wait_for_node(old_node).role
    subject = f"whether {old_node} is active after the takeover"
    injector.record.add_observation("Takeover", subject, role == "active", False)


def queue_with_copies(injector: Injector, node: str, trades: list[Trade]) -> None:
    """The Python client does not return `copy_count`."""
    network, record = injector.network, injector.record
    api = tomllib.loads(network.get_config_path(node).read_text())["api"]
    token = network.get_path(node, api["token_file"]).read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    rows = [{name: str(value) for name, value in asdict(trade).items()} for trade in trades]
    record.submissions.append(Submission(MARKET_SELLER, trades, record.get_time()))
    with closing(HTTPConnection(api["listen_address"], timeout=TIMEOUT_SECONDS)) as connection:
        connection.request(
            "POST", "/v1/trades?timeout_ms=1000", json.dumps({"trades": rows}), headers
        )
        results = json.load(connection.getresponse())["results"]
    answers = {(result["status"], result.get("copy_count")) for result in results}
    check_equal("the statuses and their copy_count", answers, {("queued", 2)})


def lose_active_disk_in_outage(injector: Injector) -> None:
    """An outage alone causes no takeover, and a trade with two copies survives the loss of one."""
    recorder, network, record = injector.recorder, injector.network, injector.record
    workload = injector.create_workload("copied")
    trades = [workload.build_trade(*MARKET_MEMBERS) for _ in range(20)]
    (buyer,) = set(MARKET_MEMBERS) - {MARKET_SELLER}
    buyer_nodes = list_nodes_by_role(injector, buyer)
    old_node, new_node = list_nodes_by_role(injector, MARKET_SELLER)
    with network.crash_and_restart(*network.replicas):
        recorder.retry_call("the copies", lambda: queue_with_copies(injector, old_node, trades))
        network.crash_nodes(old_node)
        network.erase_disk(old_node)
        time.sleep(2 * LEASE_TIMEOUT_SECONDS)
    wait_for_role(injector, new_node, "active")
    network.start_nodes(old_node)
    # The node sends its outbox in order, so the copies precede this trade.
    recorder.submit_trades(MARKET_SELLER, [last_trade := workload.build_trade(*MARKET_MEMBERS)])
    results = recorder.submit_trades(buyer, [*trades, last_trade])
    statuses = {result.status for result in results}
    record.add_observation("Takeover", "the counterparty's results", statuses, {"duplicate"})
    nodes = list_nodes_by_role(injector, buyer)
    record.add_observation("Takeover", "the roles after an outage", nodes, buyer_nodes)


TAKEOVER_FAULTS: list[Fault] = [*[pause_until_takeover] * 4, *[crash_until_takeover] * 3]
