"""Replicas that missed a restore, and return with the disks of the abandoned history."""

import hashlib
import json
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from local_network import check_equal

from .founding import LOG_RETENTION_OPTIONS
from .injector import Injector
from .network import RoutedNetwork, get_node_id
from .readers import read_batch
from .recovery import has_stopped_with, restore_backup

STOP_MESSAGE = "abandoned entries"


def return_replicas_after_restore(injector: Injector) -> None:
    """A replica whose snapshot is abandoned must stop. One with an earlier snapshot may rejoin."""
    network, record = injector.network, injector.record
    # Each is named after the time of its snapshot, relative to the backup.
    early_node = injector.generator.choice(network.replicas)
    late_node = network.replicas[network.replicas.index(early_node) - 1]
    nodes = (early_node, late_node)
    snapshot_index = restore_with_disk_images(injector, early_node, late_node)
    backup = network.run_command("backup", "backup", "--verify-only")
    abandoned_chunks = find_abandoned_chunks(network, early_node, backup["settled_batch"])
    batch_count = injector.generator.choice((0, 12))
    purges_log = batch_count > 0 and injector.generator.random() < 0.7
    if purges_log:
        restart_without_log_retention(network)
    network.wait_for_batches(batch_count)
    interval = record.begin_interval("abandoned_disk")
    interval.replicas = list(map(get_node_id, nodes))
    with read_batches_repeatedly(injector, nodes, sorted(abandoned_chunks.values())):
        with network.crash_and_restart(*nodes):
            for node in nodes:
                network.restore_disk_image(node)
        process = network.detach_process(late_node)
        with network.allow_exit(early_node) as early_process:
            has_stopped = has_stopped_with(network, late_node, process, STOP_MESSAGE)
            record.add_observation("Restore", f"whether {late_node} stopped", has_stopped, True)

            def check_stopped_or_serving() -> None:
                if early_process.poll() is None:
                    check_replica_serving(network, early_node)

            network.wait_for_check(check_stopped_or_serving)
    has_rejoined = early_process.poll() is None
    injector.recorder.print_step(f"{early_node}: {has_rejoined=}, {purges_log=}")
    if has_rejoined:
        subject = f"whether {early_node} rejoined with an abandoned snapshot"
        record.add_observation("Restore", subject, snapshot_index > backup["last_index"], False)
        check_rejoined_replica(injector, early_node, abandoned_chunks)
    else:
        process = network.detach_process(early_node)
        has_stopped = has_stopped_with(network, early_node, process, STOP_MESSAGE)
        record.add_observation("Restore", f"whether {early_node} stopped", has_stopped, True)
    interval.end = record.get_time()
    # A replica that rejoined keeps its disk, so the rest of the run checks it too.
    for node in [late_node] if has_rejoined else nodes:
        network.erase_disk(node)
        network.start_nodes(node)
    network.wait_for_all_replicas()


def restore_with_disk_images(injector: Injector, early_node: str, late_node: str) -> int:
    """Return the index of the snapshot that `early_node` reported before its image was saved."""
    network = injector.network
    snapshot_indexes: dict[str, int] = {}

    def save_disk_image(node: str, min_index: int) -> None:
        indexes = {item["replica"]: item["snapshot_index"] for item in network.list_statuses()}
        index = snapshot_indexes[node] = indexes.get(get_node_id(node), -1)
        check_equal(f"the snapshot_index of {node}", min(index, min_index), min_index)
        network.save_disk_image(node)

    def save_disk_images() -> None:
        network.wait_for_batches(2)
        network.wait_for_check(partial(save_disk_image, early_node, 0))
        applied_index = max(status["applied_index"] for status in network.list_statuses())
        network.wait_for_check(partial(save_disk_image, late_node, applied_index))

    # The next snapshot is then five batches away, so it usually follows the first image.
    network.wait_for_snapshots()
    restore_backup(injector, save_disk_images)
    return snapshot_indexes[early_node]


def restart_without_log_retention(network: RoutedNetwork) -> None:
    """Make the replicas offer a returning one a snapshot, instead of their log."""
    with network.crash_and_restart(*network.replicas):
        for node in network.replicas:
            for key in LOG_RETENTION_OPTIONS:
                network.set_option(node, key, "0")
    network.wait_for_all_replicas()
    # These values apply from each replica's next start.
    for node in network.replicas:
        for key, byte_count in LOG_RETENTION_OPTIONS.items():
            network.set_option(node, key, str(byte_count))


def hash_files(directory: Path, pattern: str) -> dict[Path, str]:
    """Return each file's digest. A file that the replica removes meanwhile is omitted."""
    digests = {}
    for path in directory.glob(pattern):
        with suppress(FileNotFoundError, IsADirectoryError):
            digests[path] = hashlib.sha256(path.read_bytes()).hexdigest()
    return digests


def find_abandoned_chunks(network: RoutedNetwork, node: str, last_batch: int) -> dict[str, int]:
    """Return the batches of the node's image that follow `last_batch`, by file digest."""
    digests = hash_files(network.get_path(node, "image"), "history/*.chunk")
    chunks = {key: int(path.stem) for path, key in digests.items() if int(path.stem) > last_batch}
    check_equal(f"whether the image of {node} has an abandoned batch", bool(chunks), True)
    return chunks


@contextmanager
def read_batches_repeatedly(
    injector: Injector, nodes: tuple[str, ...], batch_ids: list[int]
) -> Iterator[None]:
    """Record what `nodes` serve. `check_replica_reads` compares it with the surviving history."""
    stop_event = threading.Event()

    def read_until_stopped(node: str) -> None:
        while not stop_event.wait(0.02):
            for batch_id in batch_ids:
                if not read_batch(injector.recorder, get_node_id(node), batch_id):
                    break

    with ThreadPoolExecutor(len(nodes)) as executor:
        results = executor.map(read_until_stopped, nodes)
        try:
            yield
        finally:
            stop_event.set()
        list(results)


def check_rejoined_replica(injector: Injector, node: str, abandoned_chunks: dict[str, int]) -> None:
    """It must not use the abandoned chunks that it keeps, even once they are its only copies."""
    network = injector.network
    check_replica_history(injector, node, abandoned_chunks)
    with network.crash_and_restart(node):
        for batch_id in abandoned_chunks.values():
            (network.get_path(node, "data") / f"history/{batch_id:012}.chunk").unlink()
    network.wait_for_check(partial(check_replica_serving, network, node))
    check_replica_history(injector, node, abandoned_chunks)
    # A replica publishes a snapshot only if a majority has the same state.
    network.wait_for_snapshots()


def check_replica_serving(network: RoutedNetwork, node: str) -> None:
    serving = [status["replica"] for status in network.list_statuses()]
    check_equal(f"whether {node} serves", get_node_id(node) in serving, True)


def check_replica_history(injector: Injector, node: str, abandoned_chunks: dict[str, int]) -> None:
    """Audit the events that `node` serves and those that it stores, and search its files."""
    network, record = injector.network, injector.record
    last_batch = max(abandoned_chunks.values())

    def check_batches_replaced() -> None:
        is_settled = read_batch(injector.recorder, get_node_id(node), last_batch + 1)
        check_equal(f"whether {node} has settled batch {last_batch + 1}", is_settled, True)

    network.wait_for_check(check_batches_replaced)
    client = f"auditors/{len(record.observations)}"
    network.create_host(client)
    directory = network.get_path(node, "data")
    other_nodes = [other for other in network.replicas + network.gateways if other != node]
    with network.drop_packets((client, other) for other in other_nodes):
        results = {
            "served": network.try_command("audit", host=client),
            "stored": network.try_command("audit", "--directory", directory),
        }
    peer = min({status["replica"] for status in network.list_statuses()} - {get_node_id(node)})
    for name, result in results.items():
        subject = f"the audit of the history that {node} {name} ({result.stdout}{result.stderr})"
        record.add_observation("Restore", f"the exit code of {subject}", result.returncode, 0)
        if result.returncode == 0:
            audit = json.loads(result.stdout)
            batch_id = max(audit["batch_count"], last_batch)
            batch = network.run_command("batch", batch_id, f"--replica={peer}")
            digests = (audit["settlement_digest"], batch["settlement_digest"])
            record.add_observation("Restore", f"the last digest of {subject}", *digests)
    # Each is kept once, as evidence, in a file such as `history/000000000007.chunk.ID.rejected`.
    actual = sorted(
        (str(path.parent.relative_to(directory)), path.name.partition(".")[0], path.suffix, digest)
        for path, digest in hash_files(directory, "**/*").items()
        if digest in abandoned_chunks
    )
    expected = sorted(
        ("history", f"{batch_id:012}", ".rejected", digest)
        for digest, batch_id in abandoned_chunks.items()
    )
    record.add_observation("Restore", f"the abandoned chunks that {node} stores", actual, expected)
