"""Faults of the member nodes."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

from local_network import check_equal

from kairn import KairnError

from .delay_faults import MEMBER_DELAY_FAULTS
from .founding import (
    BROKER,
    DAILY_LIMIT_MEMBER,
    DEALER,
    MATCHING_MEMBER,
    MEMBERS,
    ORDINARY_MEMBERS,
    STANDBY_MEMBERS,
    list_member_nodes,
)
from .injector import Fault, Injector
from .record import CURRENCY, Suspension
from .recorder import map_concurrently


def ensure_active(injector: Injector, bic: str) -> None:
    """Promote the restarted node if docs/member.md lets it start in another role."""
    node = injector.recorder.active_nodes[bic]
    role = injector.recorder.wait_for_node(node).role
    if bic not in STANDBY_MEMBERS:
        injector.record.add_observation("SingleActiveNode", f"the role of {node}", role, "active")
    elif role != "active":
        injector.recorder.promote_node(bic, node)


def sample_active_nodes(injector: Injector) -> dict[str, str]:
    bics = injector.generator.sample(list(ORDINARY_MEMBERS), 3)
    return {bic: injector.recorder.active_nodes[bic] for bic in bics}


def crash_and_pause_members(injector: Injector) -> None:
    paused_node, *crashed_nodes = sample_active_nodes(injector).values()
    with (
        injector.network.pause_nodes(paused_node),
        injector.network.crash_and_restart(*crashed_nodes),
    ):
        injector.sleep_randomly()
    for node in crashed_nodes:
        role = injector.recorder.wait_for_node(node).role
        injector.record.add_observation("SingleActiveNode", f"the role of {node}", role, "active")


def revert_and_erase_member_disks(injector: Injector) -> None:
    nodes = sample_active_nodes(injector)
    erased_node, *reverted_nodes = nodes.values()
    for node in reverted_nodes:
        injector.network.save_disk_image(node)
    time.sleep(4)
    injector.recorder.print_step(f"erasing {erased_node}, and reverting {reverted_nodes}")
    with injector.network.crash_and_restart(*nodes.values()):
        injector.network.erase_disk(erased_node)
        for node in reverted_nodes:
            injector.network.restore_disk_image(node)
    map_concurrently(partial(ensure_active, injector), nodes)


def fail_over(injector: Injector, bic: str) -> None:
    recorder, old_node = injector.recorder, injector.recorder.active_nodes[bic]
    (new_node,) = set(list_member_nodes(bic)) - {old_node}
    with injector.network.pause_nodes(old_node):
        recorder.promote_node(bic, new_node)
        time.sleep(1)
    retire_node(injector, bic, old_node)


def retire_node(injector: Injector, bic: str, old_node: str) -> None:
    """Send the superseded node a withdrawal, and move its queued trades to the active one."""
    recorder = injector.recorder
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


def fail_over_to_standbys(injector: Injector) -> None:
    map_concurrently(partial(fail_over, injector), STANDBY_MEMBERS)


def promote_both_nodes(injector: Injector) -> None:
    recorder, bic = injector.recorder, injector.generator.choice(STANDBY_MEMBERS)
    nodes = list_member_nodes(bic)

    def promote_repeatedly(node: str) -> None:
        for _ in range(4):
            recorder.promote_node(bic, node)
            time.sleep(0.1)

    map_concurrently(promote_repeatedly, nodes)
    old_node, new_node = injector.generator.sample(nodes, 2)

    def promote_last_node() -> None:
        # A node that has not yet learnt of the other's promotion still reports the active role.
        recorder.promote_node(bic, new_node)
        statuses = [recorder.get_node_client(node).get_status() for node in (old_node, new_node)]
        check_equal("the roles", [status.role for status in statuses], ["superseded", "active"])

    recorder.retry_call(f"the last promotion of {new_node}", promote_last_node)
    retire_node(injector, bic, old_node)


def copy_member_disks_partly(injector: Injector) -> None:
    """Restart one node each with an old outbox, an old checkpoint and a corrupt checkpoint."""
    network, nodes = injector.network, sample_active_nodes(injector)
    corrupt_node, *reverted_nodes = nodes.values()
    for node in reverted_nodes:
        network.save_disk_image(node)
    time.sleep(4)
    with network.crash_and_restart(*nodes.values()):
        for node, name in zip(reverted_nodes, ("outbox", "checkpoint"), strict=True):
            data, image = network.get_path(node, "data"), network.get_path(node, "image")
            for source, target in ((data / name, image / "newer"), (image / name, data / name)):
                if source.exists():
                    source.rename(target)
            shutil.rmtree(image)
        for path in network.get_path(corrupt_node, "data").glob("checkpoint"):
            injector.flip_bit(path)
    map_concurrently(partial(ensure_active, injector), nodes)


def skew_member_clock(injector: Injector) -> None:
    """Another date on the node must not renew its daily limit."""
    network, node = injector.network, injector.recorder.active_nodes[DAILY_LIMIT_MEMBER]
    with network.crash_and_restart(node):
        network.set_clock_offset(node, injector.generator.choice((-1, 1, 400)))
    ensure_active(injector, DAILY_LIMIT_MEMBER)
    network.wait_for_batches(3)
    network.set_clock_offset(node, 0)


def crash_every_node(injector: Injector) -> None:
    """Trades that a node has queued must reach the ledger without another submission."""
    recorder, network = injector.recorder, injector.network
    workload = injector.create_workload("queued")
    trades = [workload.build_trade(BROKER, DEALER) for _ in range(20)]
    client = recorder.get_client(BROKER)
    member_nodes = [node for bic in MEMBERS for node in list_member_nodes(bic)]

    def queue_trades() -> None:
        with suppress(KairnError):
            recorder.attempt_submission(BROKER, trades)
        check_equal("the trades not queued", set(trades) - set(client.list_queued_trades()), set())

    with network.crash_and_restart(*network.replicas):
        recorder.retry_call(f"the outbox of {BROKER}", queue_trades)
        with network.crash_and_restart(*member_nodes, *network.gateways):
            pass
    network.wait_for_all_replicas()
    map_concurrently(partial(ensure_active, injector), ORDINARY_MEMBERS)
    # The node sends its outbox in order, so the older trades precede this one.
    recorder.submit_trades(BROKER, [workload.build_trade(BROKER, DEALER)])
    network.wait_for_batches(2)
    statuses = {result.status for result in recorder.submit_trades(DEALER, trades)}
    injector.record.add_observation("Outbox", "the counterparty's results", statuses, {"duplicate"})


def default_dealer(injector: Injector) -> None:
    """Follow the runbook for a default, for the member with the largest share of the trades."""
    recorder, network = injector.recorder, injector.network
    recorder.send_command(DEALER, "stop_funding")
    network.wait_for_batches(3)
    interval = injector.record.begin_interval("suspension")
    network.run_operator_command("suspend", DEALER)
    # The replicas' statuses may lag by a batch.
    first_batch = network.get_last_batch("last_frozen") + 2
    recorder.send_command(DEALER, "resume_funding")
    network.wait_for_batches(4)
    batch_ids = range(first_batch, network.get_last_batch("last_closed") + 1)
    injector.record.suspensions.append(Suspension(DEALER, batch_ids))
    network.run_operator_command("reinstate", DEALER)
    network.wait_for_batches(1)
    interval.end = injector.record.get_time()


def rotate_member_key(injector: Injector) -> None:
    """Kill the node at any point of a rotation."""
    network, node = injector.network, f"members/{BROKER}"
    with ThreadPoolExecutor(1) as executor:
        executor.submit(network.try_command, "rotate-key", f"--as={BROKER}")
        time.sleep(injector.generator.uniform(0, 0.1))
        with network.crash_and_restart(node):
            pass
    ensure_active(injector, BROKER)


def recover_member_key(injector: Injector) -> None:
    network, node = injector.network, f"members/{MATCHING_MEMBER}"
    key_path = network.get_path(node, "key.pem")
    options = ("--recovery-key", key_path.with_name("recovery-key.pem"), "--new-key", key_path)

    def recover_key() -> None:
        result = network.try_command("key", "recover", *options)
        if "already registered" not in result.stderr:
            check_equal(f"the exit code after {result.stderr!r}", result.returncode, 0)

    with network.crash_and_restart(node):
        key_path.unlink()
        network.wait_for_check(recover_key)
    ensure_active(injector, MATCHING_MEMBER)


# These need neither a namespace nor libfaketime.
MEMBER_PROCESS_FAULTS: list[Fault] = [
    *[crash_and_pause_members] * 2,
    *[revert_and_erase_member_disks] * 3,
    *[fail_over_to_standbys] * 3,
    *[copy_member_disks_partly, promote_both_nodes] * 2,
    default_dealer,
    rotate_member_key,
    recover_member_key,
]
MEMBER_FAULTS = [*MEMBER_PROCESS_FAULTS, *MEMBER_DELAY_FAULTS, skew_member_clock]
