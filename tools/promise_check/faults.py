"""Faults that may lose nothing. The three sequences at the end of the file run concurrently."""

import itertools
import random
import time
from collections.abc import Callable

from local_network import check_equal

from .founding import (
    BROKER,
    DEALER,
    MATCHING_MEMBER,
    MEMBERS,
    STANDBY_MEMBERS,
    create_replica,
    list_member_nodes,
)
from .network import get_node_id
from .readers import read_statuses
from .record import CURRENCY, is_date_rejection
from .recorder import Recorder, map_concurrently
from .workload import Workload

OVERLOAD_REQUEST_COUNT, OVERLOAD_REQUEST_TRADES = 8, 8000


def list_links_between(first: list[str], second: list[str]) -> list[tuple[str, str]]:
    return [*itertools.product(first, second), *itertools.product(second, first)]


class Injector:
    """One thread's faults. Each public method injects one, and repairs it by its runbook."""

    def __init__(self, recorder: Recorder, generator: random.Random) -> None:
        self.recorder, self.generator = recorder, generator
        self.network, self.record = recorder.network, recorder.record

    def _sleep_randomly(self) -> None:
        time.sleep(self.generator.uniform(1.0, 2.5))

    def list_replicas(self) -> list[str]:
        """Return the leader, if there is one, and then the others in a random order."""
        leaders = {status["leader"] for status in self.network.list_statuses()}
        replicas = self.generator.sample(self.network.replicas, len(self.network.replicas))
        return sorted(replicas, key=lambda node: get_node_id(node) not in leaders)

    def crash_leader_and_pause_follower(self) -> None:
        leader, follower, *_ = self.list_replicas()
        with self.network.pause_nodes(follower), self.network.crash_and_restart(leader):
            self._sleep_randomly()
        self.network.wait_for_all_replicas()

    def pause_leader(self) -> None:
        with self.network.pause_nodes(self.list_replicas()[0]):
            self._sleep_randomly()

    def crash_all_replicas(self) -> None:
        """Restart all but the leader, which is declared lost, and then readmit it."""
        network = self.network
        leader, *others = self.list_replicas()
        network.crash_nodes(leader, *others)
        for node in others:
            network.set_option(node, "lost_replicas", f"[{get_node_id(leader)}]")
        network.start_nodes(*others)
        network.wait_for_replicas(len(others))
        self._sleep_randomly()
        with network.crash_and_restart(*others):
            for node in others:
                network.set_option(node, "lost_replicas", "[]")
        network.start_nodes(leader)
        network.wait_for_all_replicas()

    def erase_replica_disks(self) -> None:
        for node in self.list_replicas():
            with self.network.crash_and_restart(node):
                self.network.erase_disk(node)
            self.network.wait_for_all_replicas()

    def revert_replica_disks(self) -> None:
        nodes = self.list_replicas()[:3]
        for node in nodes:
            self.network.save_disk_image(node)
        self._sleep_randomly()
        for node in nodes:
            with self.network.crash_and_restart(node):
                self.network.restore_disk_image(node)
            self.network.wait_for_all_replicas()

    def replace_replica(self) -> None:
        network, old_node = self.network, self.list_replicas()[0]
        new_id = max(map(get_node_id, network.replicas)) + 1
        new_node = f"replicas/{new_id}"
        network.crash_nodes(old_node)
        address = network.create_host(new_node)
        public_key = create_replica(network, new_node, address)
        options = (f"--id={new_id}", f"--public-key={public_key}", f"--address={address}")
        network.run_operator_command("replace-replica", get_node_id(old_node), *options)
        network.run_operator_command("export-network", "exported.toml")
        (network.directory / "exported.toml").replace(network.directory / "network/network.toml")
        network.replicas = [new_node if node == old_node else node for node in network.replicas]
        network.start_nodes(new_node)
        network.wait_for_all_replicas()

        def check_voters() -> None:
            voters = {frozenset(status["voters"]) for status in network.list_statuses()}
            check_equal("voters", voters, {frozenset(map(get_node_id, network.replicas))})

        network.wait_for_check(check_voters)

    def isolate_minority(self) -> None:
        """Cut off the leader and a follower, and send a deposit that reaches only them."""
        recorder, replicas = self.recorder, self.list_replicas()
        deposit = recorder.build_command(BROKER, "deposit", CURRENCY, 100_000)
        deposit.target = "minority"
        with self.network.drop_packets(list_links_between(replicas[:2], replicas[2:])):
            interval = self.record.begin_interval("isolation")
            interval.replicas = list(map(get_node_id, replicas[:2]))
            read_statuses(recorder)
            recorder.attempt_command(deposit, replicas[0])
            time.sleep(2.5)
            read_statuses(recorder)
            interval.end = self.record.get_time()
        recorder.complete_command(deposit)

    def partition_without_majority(self) -> None:
        replicas = self.list_replicas()
        links = list_links_between(replicas[:2], replicas[2:])
        with self.network.drop_packets(links + list_links_between(replicas[2:4], replicas[4:])):
            interval = self.record.begin_interval("no_majority")
            time.sleep(3)
            interval.end = self.record.get_time()

    def partition_one_way(self) -> None:
        """Block the leader's outgoing connections, its incoming ones, and its packets to two."""
        for is_outgoing, peer_count in ((True, 4), (False, 4), (True, 2)):
            leader, *others = self.list_replicas()
            links = [(leader, peer) if is_outgoing else (peer, leader) for peer in others]
            with self.network.drop_packets(
                links[:peer_count], keeps_reverse_connections=peer_count == len(others)
            ):
                self._sleep_randomly()

    def _restart_with_clock_offset(self, nodes: list[str], day_count: int) -> None:
        with self.network.crash_and_restart(*nodes):
            for node in nodes:
                self.network.set_clock_offset(node, day_count)
        self.network.wait_for_all_replicas()

    def skew_minority_clocks(self) -> None:
        nodes = self.list_replicas()[-2:]
        self._restart_with_clock_offset(nodes, self.generator.choice((-400, 30, 400)))
        self.pause_leader()
        self._sleep_randomly()
        for node in nodes:
            self.network.set_clock_offset(node, 0)
        time.sleep(2)

    def skew_majority_clocks(self) -> None:
        """Run a majority's clocks ahead until today's trades are rejected."""
        network, nodes = self.network, self.list_replicas()[:3]
        network.run_operator_command("parameters", f"--max-clock-step-ms={3 * 86_400_000}")
        interval = self.record.begin_interval("wrong_majority_clock")
        first_index = len(self.record.submissions)
        self._restart_with_clock_offset(nodes, 30)

        def check_date_rejected() -> None:
            submissions = self.record.submissions[first_index:]
            results = (item.results[0] for item in submissions if item.results)
            check_equal("whether a date was rejected", any(map(is_date_rejection, results)), True)

        network.wait_for_check(check_date_rejected)
        network.run_operator_command("pause")
        for node in nodes:
            network.set_clock_offset(node, 0)
        time.sleep(2.5)
        network.run_operator_command("rewind-clock")
        network.run_operator_command("resume")
        network.wait_for_batches(3)
        read_statuses(self.recorder)
        interval.end = self.record.get_time()

    def _ensure_active(self, bic: str) -> None:
        """Promote the restarted node if docs/member.md lets it start in another role."""
        node = self.recorder.active_nodes[bic]
        role = self.recorder.wait_for_node(node).role
        if bic not in STANDBY_MEMBERS:
            self.record.add_observation("SingleActiveNode", f"the role of {node}", role, "active")
        elif role != "active":
            self.recorder.promote_node(bic, node)

    def _sample_active_nodes(self) -> dict[str, str]:
        bics = self.generator.sample(list(MEMBERS), 3)
        return {bic: self.recorder.active_nodes[bic] for bic in bics}

    def crash_and_pause_members(self) -> None:
        paused_node, *crashed_nodes = self._sample_active_nodes().values()
        with self.network.pause_nodes(paused_node), self.network.crash_and_restart(*crashed_nodes):
            self._sleep_randomly()
        for node in crashed_nodes:
            role = self.recorder.wait_for_node(node).role
            self.record.add_observation("SingleActiveNode", f"the role of {node}", role, "active")

    def revert_and_erase_member_disks(self) -> None:
        nodes = self._sample_active_nodes()
        erased_node, *reverted_nodes = nodes.values()
        for node in reverted_nodes:
            self.network.save_disk_image(node)
        time.sleep(4)
        self.recorder.print_step(f"erasing {erased_node}, and reverting {reverted_nodes}")
        with self.network.crash_and_restart(*nodes.values()):
            self.network.erase_disk(erased_node)
            for node in reverted_nodes:
                self.network.restore_disk_image(node)
        map_concurrently(self._ensure_active, nodes)

    def _fail_over(self, bic: str) -> None:
        recorder, old_node = self.recorder, self.recorder.active_nodes[bic]
        (new_node,) = set(list_member_nodes(bic)) - {old_node}
        with self.network.pause_nodes(old_node):
            recorder.promote_node(bic, new_node)
            time.sleep(1)
        withdrawal = recorder.build_command(bic, "withdraw", CURRENCY, 100_000)
        withdrawal.target = "superseded"
        recorder.attempt_command(withdrawal, old_node)
        client = recorder.get_node_client(old_node)
        recorder.retry_call(
            old_node, lambda: check_equal("role", client.get_status().role, "superseded")
        )
        if trades := recorder.retry_call(f"the outbox of {old_node}", client.list_queued_trades):
            for result in recorder.submit_trades(bic, trades):
                if result.is_counterparty_trade_held:
                    recorder.send_command(bic, "release", result.trade_id)

    def fail_over_to_standbys(self) -> None:
        map_concurrently(self._fail_over, STANDBY_MEMBERS)

    def recover_member_key(self) -> None:
        network, node = self.network, f"members/{MATCHING_MEMBER}"
        key_path = network.get_path(node, "key.pem")
        options = ("--recovery-key", key_path.with_name("recovery-key.pem"), "--new-key", key_path)

        def recover_key() -> None:
            result = network.try_command("key", "recover", *options)
            if "already registered" not in result.stderr:
                check_equal(f"the exit code after {result.stderr!r}", result.returncode, 0)

        with network.crash_and_restart(node):
            key_path.unlink()
            network.wait_for_check(recover_key)
        self._ensure_active(MATCHING_MEMBER)

    def crash_all_gateways(self) -> None:
        with self.network.crash_and_restart(*self.network.gateways):
            self._sleep_randomly()
            self.recorder.send_command(BROKER, "withdraw", CURRENCY, 100_000)

    def pause_gateways(self) -> None:
        for node in self.network.gateways:
            with self.network.pause_nodes(node):
                time.sleep(self.generator.uniform(2, 5))

    def partition_gateways_one_way(self) -> None:
        first, second = self.network.gateways
        replicas = self.list_replicas()
        links = [(first, replicas[0]), *((replica, second) for replica in replicas[1:])]
        with self.network.drop_packets(links):
            time.sleep(3)

    def overload_network(self) -> None:
        """Submit several times a batch's quota at once."""
        prefix = f"overload-{self.generator.getrandbits(32):x}"

        def submit_request(index: int) -> None:
            workload = Workload(self.recorder, 0, f"{prefix}-{index}")
            trades = [workload.build_trade(DEALER, BROKER) for _ in range(OVERLOAD_REQUEST_TRADES)]
            self.recorder.submit_trades((DEALER, BROKER)[index % 2], trades)

        self.network.run_operator_command("parameters", "--max-batch-trades=10000")
        map_concurrently(submit_request, range(OVERLOAD_REQUEST_COUNT))
        self.network.run_operator_command("parameters", "--max-batch-trades=32000000")


Fault = Callable[[Injector], None]
REPLICA_FAULTS: list[Fault] = [
    Injector.crash_leader_and_pause_follower,
    Injector.pause_leader,
    Injector.crash_all_replicas,
    Injector.erase_replica_disks,
    Injector.revert_replica_disks,
    Injector.replace_replica,
    Injector.isolate_minority,
    Injector.partition_without_majority,
    Injector.partition_one_way,
    Injector.skew_minority_clocks,
    Injector.skew_majority_clocks,
]
MEMBER_FAULTS: list[Fault] = [
    *[Injector.crash_and_pause_members] * 2,
    *[Injector.revert_and_erase_member_disks] * 3,
    *[Injector.fail_over_to_standbys] * 3,
    Injector.recover_member_key,
]
GATEWAY_PROCESS_FAULTS: list[Fault] = [
    *[Injector.crash_all_gateways, Injector.pause_gateways] * 2,
    Injector.overload_network,
]
GATEWAY_FAULTS = [*GATEWAY_PROCESS_FAULTS, *[Injector.partition_gateways_one_way] * 2]
