"""Faults that lose data, and their runbooks in docs/backup.md."""

import math
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress

from local_network import check_equal

from .founding import MEMBERS, STANDBY_MEMBERS, STANDING_CAP_MEMBER, list_member_nodes
from .injector import Injector, list_links_between
from .network import RoutedNetwork, get_node_id
from .record import CURRENCY, Interval
from .recorder import REPLAY_THREAD_PREFIX, REQUEST_TIMEOUT_SECONDS, Recorder, map_concurrently
from .workload import grant_permissions

EXIT_TIMEOUT_SECONDS = 30
# How long the load continues on the history that will be lost.
LOSS_SECONDS = 2.5


def restore_backup(injector: Injector, before_crash: Callable[[], None] = lambda: None) -> None:
    """`before_crash` runs after the backup, on the history that will be lost."""
    network = injector.network
    interval = injector.record.begin_interval("data_loss")
    shutil.rmtree(network.directory / "backup", ignore_errors=True)
    network.run_command("backup", "backup")
    # The second backup is incremental, and holds everything that was acknowledged before it.
    interval.start = injector.record.get_time()
    network.run_command("backup", "backup")
    before_crash()
    time.sleep(LOSS_SECONDS)

    def restore_replica(node: str) -> None:
        network.erase_disk(node)
        config_path = network.get_config_path(node)
        # As on separate machines. `kairn restore` locks the directory that it reads.
        backup = shutil.copytree(network.directory / "backup", network.get_path(node, "backup"))
        network.run_command("restore", backup, "--config", config_path, "--allow-lost-majority")
        shutil.rmtree(backup)

    crash_replicas(injector.recorder)
    recover_network(injector, interval, restore_replica)


def has_stopped_with(
    network: RoutedNetwork, node: str, process: subprocess.Popen[bytes], message: str
) -> bool:
    """Return whether `process` exits by itself and logs `message`. Otherwise kill it."""
    with suppress(subprocess.TimeoutExpired):
        process.wait(EXIT_TIMEOUT_SECONDS)
    has_exited = process.poll() is not None
    process.kill()
    process.wait()
    return has_exited and message in network.get_path(node, "node.log").read_text()[-3000:]


def lose_majority_of_disks(injector: Injector) -> None:
    replicas = injector.network.replicas
    lose_last_disks(injector, injector.generator.sample(replicas, len(replicas)))


def lose_majority_after_deposing_leader(injector: Injector) -> None:
    """The surviving log then ends with entries that were never committed."""
    lose_last_disks(injector, injector.list_replicas())


def lose_last_disks(injector: Injector, replicas: list[str]) -> None:
    """Only the first two of `replicas` keep their disks, and a partition has made those stale."""
    network = injector.network
    survivors, lost_nodes = replicas[:2], replicas[2:]
    interval = injector.record.begin_interval("data_loss")
    applied_index = max(status["applied_index"] for status in network.list_statuses())

    def check_survivors_current() -> None:
        statuses = network.list_statuses()
        current = {item["replica"] for item in statuses if item["applied_index"] > applied_index}
        check_equal("the survivors that lag", set(map(get_node_id, survivors)) - current, set())

    def allow_lost_majority(node: str) -> None:
        if node in lost_nodes:
            network.erase_disk(node)
        config_path = network.get_config_path(node)
        network.run_command("restore", "--config", config_path, "--allow-lost-majority")

    network.wait_for_check(check_survivors_current)
    with network.drop_packets(list_links_between(survivors, lost_nodes)):
        time.sleep(LOSS_SECONDS)
        crash_replicas(injector.recorder)
    recover_network(injector, interval, allow_lost_majority)


def crash_replicas(recorder: Recorder) -> None:
    recorder.network.crash_nodes(*recorder.network.replicas)
    recorder.online_event.clear()


def interrupt_recovery(injector: Injector) -> None:
    """Kill some replicas at about the time when they agree on the new history epoch."""
    network, generator = injector.network, injector.generator
    for _ in range(generator.randint(0, 2)):
        delay_seconds = generator.uniform(0.1, 1.5)
        nodes = generator.sample(network.replicas, generator.randint(1, len(network.replicas)))
        time.sleep(delay_seconds)
        injector.recorder.print_step(f"killing {nodes} after {delay_seconds:.2f} s of the recovery")
        with network.crash_and_restart(*nodes):
            pass


def recover_network(
    injector: Injector, interval: Interval, prepare_replica: Callable[[str], None]
) -> None:
    """Restart the replicas, and follow "After a loss of data"."""
    recorder, network, record = injector.recorder, injector.network, injector.record
    recorder.recovery_end_time = math.inf
    # By then, every request that began before the loss has ended.
    request_deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
    nodes = [node for bic in MEMBERS for node in list_member_nodes(bic)]
    statuses = map_concurrently(
        lambda node: recorder.retry_call(node, recorder.get_node_client(node).get_status), nodes
    )
    verified_batches = {
        node: status.settled_batch for node, status in zip(nodes, statuses, strict=True)
    }
    processes = {node: network.detach_process(node) for node in nodes}
    map_concurrently(prepare_replica, network.replicas)
    network.start_nodes(*network.replicas)
    interrupt_recovery(injector)
    network.wait_for_all_replicas()
    status = network.get_status()
    record.add_observation("Restore", "is_paused after a loss of data", status["is_paused"], True)
    last_frozen, last_closed = (
        network.get_last_batch("last_frozen"),
        network.get_last_batch("last_closed"),
    )
    recorder.print_step(f"recovered batch {last_closed} of {max(verified_batches.values())}")

    def rebuild_node(node: str) -> None:
        has_stopped = has_stopped_with(network, node, processes[node], "the cluster has gone back")
        subject = f"whether {node} stopped after a loss of data"
        record.add_observation("Restore", subject, has_stopped, True)
        network.erase_disk(node)
        network.start_nodes(node)
        recorder.wait_for_node(node)

    map_concurrently(rebuild_node, nodes)
    for bic in STANDBY_MEMBERS:
        node = recorder.active_nodes[bic]
        if (role := recorder.wait_for_node(node).role) != "active":
            recorder.print_step(f"promoting {node}, which was rebuilt as {role}")
            recorder.promote_node(bic, node)
    time.sleep(max(0.0, request_deadline - time.monotonic()))
    interval.end = record.get_time()
    recorder.print_step("repeating the requests that may be lost")
    network.run_operator_command("allow-withdrawals")
    withdrawals = recorder.repeat_requests(interval.start)

    def restart_account(bic: str) -> None:
        grant_permissions(recorder, bic)
        if bic == STANDING_CAP_MEMBER:
            # The loss revoked an unknown amount, so the checker counts from a cap of 0.
            recorder.complete_cap_commands()
            recorder.send_command(bic, "revoke", CURRENCY)
            record.cap_baselines.append((record.get_time(), last_closed))
        recorder.send_command(bic, "resume_funding")

    map_concurrently(restart_account, MEMBERS, REPLAY_THREAD_PREFIX)
    subject = "last_frozen before `operator resume`"
    record.add_observation("Restore", subject, network.get_last_batch("last_frozen"), last_frozen)
    network.run_operator_command("resume")
    recorder.online_event.set()

    def check_recovered() -> None:
        batches = [recorder.get_node_client(node).get_status().settled_batch for node in nodes]
        check_equal("whether every node has a new batch", min(batches) > last_frozen, True)

    recorder.retry_call("the first batch of the new history epoch", check_recovered)
    recorder.recovery_end_time = record.get_time()
    map_concurrently(recorder.complete_command, withdrawals)
