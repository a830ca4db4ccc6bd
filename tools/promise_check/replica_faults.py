"""Faults of the replicas that may lose nothing."""

import random
import re
import time

from local_network import CheckError, check_equal

from .founding import BROKER
from .injector import Fault, Injector, list_links_between
from .network import get_node_id
from .readers import read_statuses
from .record import CURRENCY, is_date_rejection
from .recorder import map_concurrently
from .replica_changes import SETTLEMENT_TIMEOUT_SECONDS, replace_replica


def crash_leader_and_pause_follower(injector: Injector) -> None:
    leader, follower, *_ = injector.list_replicas()
    with injector.network.pause_nodes(follower), injector.network.crash_and_restart(leader):
        injector.sleep_randomly()
    injector.network.wait_for_all_replicas()


def pause_leader(injector: Injector) -> None:
    with injector.network.pause_nodes(injector.list_replicas()[0]):
        injector.sleep_randomly()


def crash_all_replicas(injector: Injector) -> None:
    """Restart all but the leader, which is declared lost, and then readmit it."""
    network = injector.network
    leader, *others = injector.list_replicas()
    network.crash_nodes(leader, *others)
    for node in others:
        network.set_option(node, "lost_replicas", f"[{get_node_id(leader)}]")
    network.start_nodes(*others)
    network.wait_for_replicas(len(others))
    injector.sleep_randomly()
    with network.crash_and_restart(*others):
        for node in others:
            network.set_option(node, "lost_replicas", "[]")
    network.start_nodes(leader)
    network.wait_for_all_replicas()


def erase_replica_disks(injector: Injector) -> None:
    for node in injector.list_replicas():
        with injector.network.crash_and_restart(node):
            injector.network.erase_disk(node)
        injector.network.wait_for_all_replicas()


def revert_replica_disks(injector: Injector) -> None:
    nodes = injector.list_replicas()[:3]
    for node in nodes:
        injector.network.save_disk_image(node)
    injector.sleep_randomly()
    for node in nodes:
        with injector.network.crash_and_restart(node):
            injector.network.restore_disk_image(node)
        injector.network.wait_for_all_replicas()


def restart_replicas_in_turn(injector: Injector) -> None:
    for node in injector.list_replicas():
        injector.network.terminate_node(node)
        injector.network.start_nodes(node)
        injector.network.wait_for_all_replicas()


def crash_replicas_during_rebuild(injector: Injector) -> None:
    """Kill an erased replica repeatedly while it catches up, and once the leader with it."""
    network = injector.network
    leader, follower, *_ = injector.list_replicas()
    with network.crash_and_restart(follower):
        network.erase_disk(follower)
    for index in range(5):
        time.sleep(injector.generator.uniform(0.05, 0.8))
        with network.crash_and_restart(follower, *([leader] if index == 2 else [])):
            pass
    network.wait_for_all_replicas()


def damage_replica_files(injector: Injector) -> None:
    """Corrupt the files of a stopped replica, and remove another chunk of a running one."""
    network, generator = injector.network, injector.generator
    stopped_node, running_node = generator.sample(network.replicas, 2)
    corrupt_batch, removed_batch = generator.sample(range(1, network.get_settled_batch()), 2)
    other_pattern = generator.choice(("snapshots/files/*", "consensus/log-*/*.segment", "commit-*"))
    with network.crash_and_restart(stopped_node):
        for pattern in (f"history/{corrupt_batch:012}.chunk", other_pattern):
            if paths := sorted(network.get_path(stopped_node, "data").glob(pattern)):
                injector.flip_bit(generator.choice(paths))
    history = network.get_path(running_node, "data") / "history"
    (history / f"{removed_batch:012}.chunk").unlink(missing_ok=True)
    network.wait_for_all_replicas()


def overlap_replica_faults(injector: Injector) -> None:
    """Kill, pause and cut off every replica independently, without waiting for any repair."""
    network = injector.network
    deadline = time.monotonic() + 12
    seeds = {node: injector.generator.getrandbits(64) for node in network.replicas}

    def disturb_replica(node: str) -> None:
        generator = random.Random(seeds[node])
        peers = [peer for peer in network.replicas if peer != node]
        while time.monotonic() < deadline:
            time.sleep(generator.uniform(0.2, 3))
            links = [(node, peer) for peer in generator.sample(peers, generator.randint(1, 4))]
            faults = (
                network.crash_and_restart(node),
                network.pause_nodes(node),
                network.drop_packets(links),
            )
            with generator.choice(faults):
                time.sleep(generator.uniform(0, 1.2))

    map_concurrently(disturb_replica, network.replicas)
    network.wait_for_all_replicas()


def restart_survivors_of_lost_site(injector: Injector) -> None:
    """The leader's site is lost. All three survivors then restart at once, one on an empty disk."""
    network = injector.network
    replicas = injector.list_replicas()
    lost_nodes, survivors = replicas[:2], replicas[2:]

    def check_active_set_reduced() -> None:
        problems = network.get_status().get("problems", [])
        messages = [it["message"] for it in problems if it["code"] == "active_set_reduced"]
        # The warning first lists the replicas that have left the set.
        inactive_ids = [
            re.findall(r"\d+", message.partition("does not vote")[0]) for message in messages
        ]
        expected = [str(node_id) for node_id in sorted(map(get_node_id, lost_nodes))]
        check_equal(f"the inactive replicas in {messages}", inactive_ids[:1], [expected])

    with network.crash_and_restart(*lost_nodes):
        network.wait_for_check(check_active_set_reduced)
        with network.crash_and_restart(*survivors):
            network.erase_disk(survivors[0])
        error_message = None
        try:
            network.wait_for_replicas(len(survivors), SETTLEMENT_TIMEOUT_SECONDS)
            network.wait_for_batches(2, SETTLEMENT_TIMEOUT_SECONDS)
        except CheckError as error:
            error_message = str(error)
        injector.record.add_observation("ActiveSet", "the survivors' restart", error_message, None)
    network.wait_for_all_replicas()


def slow_leader_link(injector: Injector) -> None:
    with injector.network.limit_bandwidth(injector.list_replicas()[0], 2):
        time.sleep(4)


def isolate_minority(injector: Injector) -> None:
    """Cut off the leader and a follower, and send a deposit that reaches only them."""
    recorder, replicas = injector.recorder, injector.list_replicas()
    deposit = recorder.build_command(BROKER, "deposit", CURRENCY, 100_000)
    deposit.target = "minority"
    with injector.network.drop_packets(list_links_between(replicas[:2], replicas[2:])):
        interval = injector.record.begin_interval("isolation")
        interval.replicas = list(map(get_node_id, replicas[:2]))
        read_statuses(recorder)
        recorder.attempt_command(deposit, replicas[0])
        for node in replicas[:2]:
            result = injector.network.try_command("supply", "--timeout-ms=1200", host=node)
            subject = f"whether {node} served the supply"
            injector.record.add_observation("MinorityRefusal", subject, bool(result.stdout), False)
        read_statuses(recorder)
        interval.end = injector.record.get_time()
    recorder.complete_command(deposit)


def partition_without_majority(injector: Injector) -> None:
    replicas = injector.list_replicas()
    links = list_links_between(replicas[:2], replicas[2:])
    with injector.network.drop_packets(links + list_links_between(replicas[2:4], replicas[4:])):
        interval = injector.record.begin_interval("no_majority")
        time.sleep(3)
        interval.end = injector.record.get_time()


def partition_one_way(injector: Injector) -> None:
    """Block the leader's outgoing connections, its incoming ones, and its packets to two."""
    for is_outgoing, peer_count in ((True, 4), (False, 4), (True, 2)):
        leader, *others = injector.list_replicas()
        links = [(leader, peer) if is_outgoing else (peer, leader) for peer in others]
        with injector.network.drop_packets(
            links[:peer_count], keeps_reverse_connections=peer_count == len(others)
        ):
            injector.sleep_randomly()


def restart_with_clock_offset(injector: Injector, nodes: list[str], day_count: int) -> None:
    with injector.network.crash_and_restart(*nodes):
        for node in nodes:
            injector.network.set_clock_offset(node, day_count)
    injector.network.wait_for_all_replicas()


def skew_minority_clocks(injector: Injector) -> None:
    nodes = injector.list_replicas()[-2:]
    restart_with_clock_offset(injector, nodes, injector.generator.choice((-400, 30, 400)))
    pause_leader(injector)
    injector.sleep_randomly()
    for node in nodes:
        injector.network.set_clock_offset(node, 0)
    time.sleep(2)


def skew_majority_clocks(injector: Injector) -> None:
    """Run a majority's clocks ahead until today's trades are rejected."""
    network, nodes = injector.network, injector.list_replicas()[:3]
    network.run_operator_command("parameters", f"--max-clock-step-ms={3 * 86_400_000}")
    interval = injector.record.begin_interval("wrong_majority_clock")
    first_index = len(injector.record.submissions)
    restart_with_clock_offset(injector, nodes, 30)

    def check_date_rejected() -> None:
        submissions = injector.record.submissions[first_index:]
        results = (item.results[0] for item in submissions if item.results)
        check_equal("whether a date was rejected", any(map(is_date_rejection, results)), True)

    def check_clocks_agree() -> None:
        skewed = [it for it in network.replicas if abs(network.read_clock_skew_seconds(it)) > 60]
        check_equal("the replicas with a clock skew", skewed, [])

    network.wait_for_check(check_date_rejected)
    network.run_operator_command("pause")
    for node in nodes:
        network.set_clock_offset(node, 0)
    network.wait_for_check(check_clocks_agree)
    network.run_operator_command("rewind-clock")
    network.run_operator_command("resume")
    network.wait_for_batches(3)
    read_statuses(injector.recorder)
    interval.end = injector.record.get_time()


REPLICA_FAULTS: list[Fault] = [
    crash_leader_and_pause_follower,
    pause_leader,
    crash_all_replicas,
    erase_replica_disks,
    revert_replica_disks,
    restart_replicas_in_turn,
    crash_replicas_during_rebuild,
    damage_replica_files,
    restart_survivors_of_lost_site,
    slow_leader_link,
    overlap_replica_faults,
    replace_replica,
    isolate_minority,
    partition_without_majority,
    partition_one_way,
    skew_minority_clocks,
    skew_majority_clocks,
]
