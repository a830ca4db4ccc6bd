"""Faults of the gateways, and overload."""

import time

from .founding import (
    BROKER,
    DEALER,
)
from .injector import Fault, Injector
from .network import get_node_id
from .record import CURRENCY
from .recorder import map_concurrently
from .workload import Workload

OVERLOAD_REQUEST_COUNT, OVERLOAD_REQUEST_TRADES = 8, 8000


def crash_all_gateways(injector: Injector) -> None:
    with injector.network.crash_and_restart(*injector.network.gateways):
        injector.sleep_randomly()
        injector.recorder.send_command(BROKER, "withdraw", CURRENCY, 100_000)


def pause_gateways(injector: Injector) -> None:
    for node in injector.network.gateways:
        with injector.network.pause_nodes(node):
            time.sleep(injector.generator.uniform(2, 5))


def readmit_gateway(injector: Injector) -> None:
    network = injector.network
    node = injector.generator.choice(network.gateways)
    for command in ("drain-gateway", "remove-gateway"):
        network.run_operator_command(command, get_node_id(node))
        injector.sleep_randomly()
    network.run_operator_command("add-gateway", *network.gateway_options[node])


def partition_gateways_one_way(injector: Injector) -> None:
    first, second = injector.network.gateways
    replicas = injector.list_replicas()
    links = [(first, replicas[0]), *((replica, second) for replica in replicas[1:])]
    with injector.network.drop_packets(links):
        time.sleep(3)


def overload_network(injector: Injector) -> None:
    """Submit several times a batch's quota at once."""
    prefix = f"overload-{injector.generator.getrandbits(32):x}"

    def submit_request(index: int) -> None:
        workload = Workload(injector.recorder, 0, f"{prefix}-{index}")
        trades = [workload.build_trade(DEALER, BROKER) for _ in range(OVERLOAD_REQUEST_TRADES)]
        injector.recorder.submit_trades((DEALER, BROKER)[index % 2], trades)

    injector.network.run_operator_command("parameters", "--max-batch-trades=10000")
    map_concurrently(submit_request, range(OVERLOAD_REQUEST_COUNT))
    injector.network.run_operator_command("parameters", "--max-batch-trades=32000000")


GATEWAY_PROCESS_FAULTS: list[Fault] = [
    *[crash_all_gateways, pause_gateways] * 2,
    readmit_gateway,
    overload_network,
]
GATEWAY_FAULTS = [*GATEWAY_PROCESS_FAULTS, *[partition_gateways_one_way] * 2]
