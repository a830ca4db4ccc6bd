"""Replacements of replicas, by the runbook in docs/runbooks.md."""

from dataclasses import dataclass

from local_network import CheckError, check_equal

from .founding import create_replica
from .injector import Injector
from .network import RoutedNetwork, get_node_id

# It must stay below the timeout of the load's requests.
SETTLEMENT_TIMEOUT_SECONDS = 40.0


@dataclass
class Replacement:
    old_node: str
    new_node: str
    # Of `kairn operator`.
    arguments: tuple[object, ...]


def prepare_replacement(network: RoutedNetwork, old_node: str) -> Replacement:
    """Kill `old_node`, and write the files of its successor."""
    new_id = max(map(get_node_id, network.replicas)) + 1
    new_node = f"replicas/{new_id}"
    network.crash_nodes(old_node)
    address = network.create_host(new_node)
    public_key = create_replica(network, new_node, address)
    options = (f"--id={new_id}", f"--public-key={public_key}", f"--address={address}")
    return Replacement(old_node, new_node, ("replace-replica", get_node_id(old_node), *options))


def start_successor(network: RoutedNetwork, replacement: Replacement) -> None:
    old_node, new_node = replacement.old_node, replacement.new_node
    network.run_operator_command("export-network", "exported.toml")
    (network.directory / "exported.toml").replace(network.directory / "network/network.toml")
    network.replicas = [new_node if node == old_node else node for node in network.replicas]
    network.start_nodes(new_node)
    network.wait_for_all_replicas()

    def check_voters() -> None:
        voters = {frozenset(status["voters"]) for status in network.list_statuses()}
        check_equal("voters", voters, {frozenset(map(get_node_id, network.replicas))})

    network.wait_for_check(check_voters)


def replace_replica(injector: Injector) -> None:
    replacement = prepare_replacement(injector.network, injector.list_replicas()[0])
    injector.network.run_operator_command(*replacement.arguments)
    start_successor(injector.network, replacement)


def replace_replicas_during_pause(injector: Injector) -> None:
    """Whatever replacements the operator's command permits, one more crash must stop nothing."""
    network = injector.network
    crashed_node, first_node, second_node = injector.generator.sample(network.replicas, 3)
    # The signers follow an earlier change of the replicas within two batches.
    network.wait_for_batches(3)
    network.run_operator_command("pause")

    def try_replacement(replacement: Replacement) -> bool:
        result = network.try_command("operator", *replacement.arguments)
        injector.recorder.print_step(f"replacing {replacement.old_node}: {result.stderr or 'done'}")
        return result.returncode == 0

    first = prepare_replacement(network, first_node)
    if not try_replacement(first):
        # As the runbook permits for one stolen key.
        network.run_operator_command(*first.arguments, "--force")
    start_successor(network, first)
    second = prepare_replacement(network, second_node)
    if is_second_replaced := try_replacement(second):
        start_successor(network, second)
    else:
        network.start_nodes(second_node)
        network.wait_for_all_replicas()

    with network.crash_and_restart(crashed_node):
        network.run_operator_command("resume")
        error_message = None
        try:
            network.wait_for_batches(3, SETTLEMENT_TIMEOUT_SECONDS)
        except CheckError as error:
            error_message = str(error)
        subject = f"the wait for three batches without {crashed_node}"
        injector.record.add_observation("ReplicaChanges", subject, error_message, None)
    network.wait_for_all_replicas()
    if not is_second_replaced:
        network.crash_nodes(second_node)
        network.run_operator_command(*second.arguments)
        start_successor(network, second)
