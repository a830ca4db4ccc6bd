"""Run a network under load and faults, and check what its clients saw against each promise.

See journal/promise-check.md.
"""

import argparse
import gc
import itertools
import os
import pickle
import queue
import random
import shutil
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from . import readers
from .abandoned_disks import return_replicas_after_restore
from .arguments import parse_arguments
from .checker import check_record
from .control_faults import compute_wrong_result, crash_leaders_at_freeze
from .delay_faults import delay_reinstatement
from .founding import (
    MARKET_MEMBERS,
    MEMBERS,
    create_genesis,
    found_local_network,
    found_remote_network,
    list_member_nodes,
)
from .gateway_faults import GATEWAY_FAULTS, GATEWAY_PROCESS_FAULTS
from .injector import Fault, Injector
from .market_workload import list_market_steps
from .member_faults import (
    MEMBER_FAULTS,
    MEMBER_PROCESS_FAULTS,
    crash_every_node,
    default_dealer,
    fail_over_to_standbys,
    promote_both_nodes,
    rotate_member_key,
)
from .network import RoutedNetwork
from .operator_faults import (
    close_out_default,
    crash_leaders_at_day_end,
    open_next_day,
    use_operator_quorum,
)
from .quota_faults import reach_pair_quota
from .recorder import Recorder, map_concurrently
from .recovery import (
    lose_majority_after_deposing_leader,
    lose_majority_of_disks,
    restore_backup,
)
from .replica_changes import replace_replica, replace_replicas_during_pause
from .replica_faults import (
    REPLICA_FAULTS,
    crash_all_replicas,
    damage_replica_files,
    erase_replica_disks,
    isolate_minority,
    overlap_replica_faults,
)
from .report import Report
from .servicing_faults import redeem_bond
from .takeover_faults import (
    TAKEOVER_FAULTS,
    follow_takeovers,
    lose_active_disk_in_outage,
    pause_until_takeover,
)
from .workload import Workload, end_shortages, list_steps, open_account

# Each sequence has the longest delay before one of its faults, so that all last about equally long.
FAULT_SEQUENCES: list[tuple[list[Fault], float]] = [
    (REPLICA_FAULTS, 1.0),
    (MEMBER_FAULTS, 3.0),
    (GATEWAY_FAULTS, 8.0),
    ([*TAKEOVER_FAULTS, close_out_default], 5.0),
]
# Each starts as soon as the runbook of the one before has ended.
CONSECUTIVE_FAULTS: list[Fault] = [
    reach_pair_quota,
    replace_replicas_during_pause,
    replace_replica,
    redeem_bond,
    crash_leaders_at_day_end,
    lose_active_disk_in_outage,
    restore_backup,
    lose_majority_after_deposing_leader,
    fail_over_to_standbys,
    erase_replica_disks,
    crash_all_replicas,
    crash_every_node,
    damage_replica_files,
    crash_leaders_at_freeze,
    compute_wrong_result,
    use_operator_quorum,
]
DATA_LOSSES: list[Fault] = [
    restore_backup,
    *[lose_majority_of_disks] * 2,
    lose_majority_after_deposing_leader,
    return_replicas_after_restore,
]
FAULTS_AFTER_RECOVERY: list[Fault] = [
    overlap_replica_faults,
    replace_replica,
    damage_replica_files,
    promote_both_nodes,
    rotate_member_key,
    pause_until_takeover,
]
FAULTS_BY_NAME = {
    fault.__name__: fault
    for faults in (*(faults for faults, _ in FAULT_SEQUENCES), CONSECUTIVE_FAULTS, DATA_LOSSES)
    for fault in faults
} | {delay_reinstatement.__name__: delay_reinstatement}


class Run:
    """Runs every node itself, and injects every fault."""

    # The promises that the run's faults cannot test.
    untested_promises: tuple[str, ...] = ()

    def __init__(self, recorder: Recorder, arguments: argparse.Namespace) -> None:
        self.recorder, self.seed = recorder, arguments.seed
        self.duration_seconds, self.rate = arguments.duration, arguments.rate
        self._generator = random.Random(self.seed)
        # The first exception of any thread, or None once the record is complete.
        self._results: queue.Queue[Exception | None] = queue.Queue()

    def record_history(self) -> Exception | None:
        """Return the error that ended the run early, if any."""
        self._start_thread(self._run_phases)
        return self._results.get()

    def list_untested_promises(self, report: Report) -> tuple[str, ...]:
        return self.untested_promises

    def _start_thread(self, function: Callable[[], None]) -> threading.Thread:
        def report_failure() -> None:
            try:
                function()
            except Exception as error:  # noqa: BLE001 - `record_history` returns it.
                self._results.put(error)

        thread = threading.Thread(target=report_failure, daemon=True)
        thread.start()
        return thread

    def _start_loops(self, steps: Sequence[Callable[[], None]]) -> Callable[[], None]:
        """Repeat each step on its own thread, and return a function that stops them."""
        stop_event = threading.Event()

        def repeat_step(step: Callable[[], None]) -> None:
            while not stop_event.is_set():
                step()

        def stop_loops() -> None:
            stop_event.set()
            for thread in threads:
                thread.join()

        threads = [self._start_thread(partial(repeat_step, step)) for step in steps]
        return stop_loops

    def _fork_generator(self) -> random.Random:
        return random.Random(self._generator.getrandbits(64))

    def _run_phases(self) -> None:
        recorder = self.recorder
        self._found_network()
        for bic in MEMBERS:
            map_concurrently(recorder.wait_for_node, list_member_nodes(bic))
        map_concurrently(partial(open_account, recorder), MEMBERS)
        samplers = [readers.read_books] * 3 + [readers.read_replicas] * 2
        samplers += [readers.read_foreign_trade, readers.read_projection]
        stop_samplers = self._start_loops(
            [partial(sampler, recorder, self._fork_generator()) for sampler in samplers]
        )
        stop_readers = self._start_loops(
            [partial(readers.read_events, recorder, bic) for bic in MEMBERS]
            + [partial(follow_takeovers, recorder, bic) for bic in MARKET_MEMBERS]
        )
        stop_load = self._start_loops(
            [
                partial(step, Workload(recorder, self.seed, f"T{index}"))
                for index, step in enumerate(list_steps(self.rate) + list_market_steps(self.rate))
            ]
        )
        deadline = time.monotonic() + self.duration_seconds
        recorder.network.wait_for_batches(2)
        recorder.print_step("the load has started")
        self._inject_faults_until(deadline)
        recorder.print_step("ending the load and the shortages")
        stop_load()
        open_next_day(Injector(recorder, self._fork_generator()))
        end_shortages(recorder)
        recorder.network.wait_for_batches(2)
        map_concurrently(partial(readers.wait_for_settlement, recorder), MEMBERS)
        # The recorded events must include every state that a sampler has read.
        stop_samplers()
        recorder.network.wait_for_batches(2)
        recorder.print_step("reading the final state")
        history_thread = self._start_thread(partial(readers.read_final_history, recorder))
        map_concurrently(partial(readers.read_final_books, recorder), MEMBERS)
        readers.read_final_supply(recorder)
        history_thread.join()
        stop_readers()
        recorder.network.check_nodes_running()
        self._results.put(None)

    def _found_network(self) -> None:
        found_local_network(self.recorder.network)

    def _inject_faults_until(self, deadline: float) -> None:
        # It must precede every replacement of a replica.
        self._inject_faults(
            Injector(self.recorder, self._fork_generator()), [delay_reinstatement], 0
        )
        self._inject_every_fault()
        while time.monotonic() < deadline:
            self._inject_every_fault()
        self._inject_faults(Injector(self.recorder, self._fork_generator()), CONSECUTIVE_FAULTS, 0)

    def _inject_faults(self, injector: Injector, faults: list[Fault], max_delay: float) -> None:
        for fault in faults:
            time.sleep(injector.generator.uniform(0, max_delay))
            self.recorder.print_step(fault.__name__)
            fault(injector)

    def _inject_every_fault(self) -> None:
        """Run the sequences concurrently in three parts, with a loss of data between the parts."""
        generator = self._generator
        losses = generator.sample([return_replicas_after_restore, lose_majority_of_disks], 2)
        sequences = [
            (generator.sample(faults, len(faults)), delay) for faults, delay in FAULT_SEQUENCES
        ]
        part_count = len(losses) + 1
        for index in range(part_count):
            threads = []
            for faults, max_delay in sequences:
                injector = Injector(self.recorder, self._fork_generator())
                part = faults[index::part_count]
                threads.append(
                    self._start_thread(partial(self._inject_faults, injector, part, max_delay))
                )
            for thread in threads:
                thread.join()
            self.recorder.network.wait_for_all_replicas()
            if index < len(losses):
                self._inject_faults(injector, [losses[index]], 0)


class RecoveryRun(Run):
    """Alternates a loss of data with another fault, to repeat the races of a recovery."""

    untested_promises = ("Quotas", "ReplicaChanges", "ActiveSet", "Servicing", "Quorum")

    def _inject_faults_until(self, deadline: float) -> None:
        injector = Injector(self.recorder, self._fork_generator())
        # Some promises are checked only during these.
        faults: list[Fault] = [
            default_dealer,
            close_out_default,
            isolate_minority,
            crash_every_node,
        ]
        self._inject_faults(injector, [*faults, lose_active_disk_in_outage], 0)
        while time.monotonic() < deadline:
            faults = list(map(injector.generator.choice, (DATA_LOSSES, FAULTS_AFTER_RECOVERY)))
            self._inject_faults(injector, faults, 0)


class SelectiveRun(Run):
    """Injects only the faults of `--fault`, one at a time."""

    def __init__(self, recorder: Recorder, arguments: argparse.Namespace) -> None:
        super().__init__(recorder, arguments)
        self._faults = [FAULTS_BY_NAME[name] for name in arguments.fault]

    def _inject_faults_until(self, deadline: float) -> None:
        injector = Injector(self.recorder, self._fork_generator())
        faults = [fault for fault in self._faults if fault is not use_operator_quorum]
        self._inject_faults(injector, faults, 0)
        while time.monotonic() < deadline:
            self._inject_faults(injector, faults, 0)
        if use_operator_quorum in self._faults:
            open_next_day(injector)
            self._inject_faults(injector, [use_operator_quorum], 0)

    def list_untested_promises(self, report: Report) -> tuple[str, ...]:
        return tuple(name for name, check_count in report.check_counts.items() if not check_count)


class RemoteRun(Run):
    """Runs only the members and the gateways. Others run the replicas, and inject their faults."""

    untested_promises = (
        "MinorityRefusal",
        "Outbox",
        "Quotas",
        "ReplicaChanges",
        "ActiveSet",
        "Servicing",
        "Quorum",
        "Takeover",
    )

    def __init__(self, recorder: Recorder, arguments: argparse.Namespace) -> None:
        super().__init__(recorder, arguments)
        self._genesis_directory: Path = arguments.attach

    def _found_network(self) -> None:
        found_remote_network(self.recorder.network, self._genesis_directory)

    def _inject_faults_until(self, deadline: float) -> None:
        def build_step(faults: list[Fault], max_delay: float) -> Callable[[], None]:
            injector = Injector(self.recorder, self._fork_generator())
            shuffled_faults = itertools.cycle(injector.generator.sample(faults, len(faults)))
            return lambda: self._inject_faults(injector, [next(shuffled_faults)], max_delay)

        # Only these faults check a suspension, and a short run might not reach them.
        self._inject_faults(
            Injector(self.recorder, self._fork_generator()), [default_dealer, close_out_default], 0
        )
        steps = [build_step(MEMBER_PROCESS_FAULTS, 5.0), build_step(GATEWAY_PROCESS_FAULTS, 8.0)]
        stop_faults = self._start_loops(steps)
        time.sleep(max(0.0, deadline - time.monotonic()))
        stop_faults()
        self.recorder.network.wait_for_all_replicas()


def main() -> int:
    arguments = parse_arguments(sorted(FAULTS_BY_NAME))
    if arguments.create:
        arguments.create.mkdir(parents=True)
        network = RoutedNetwork(arguments.create.resolve(), arguments.executable.resolve())
        create_genesis(network, arguments.replica)
        return 0
    # Collections of the growing record would stall every client.
    gc.disable()
    directory = Path(tempfile.mkdtemp(prefix="kairn-promises-"))
    print(f"The logs and the record are in {directory}, which a failure keeps.", file=sys.stderr)
    # A build during the run must not change the executable of restarted nodes.
    executable = Path(shutil.copy(arguments.executable, directory / "kairn"))
    recorder = Recorder(RoutedNetwork(directory, executable))
    run_class = RemoteRun if arguments.attach else RecoveryRun if arguments.recoveries else Run
    run = (SelectiveRun if arguments.fault else run_class)(recorder, arguments)
    error = run.record_history()
    if error:
        traceback.print_exception(error)
        print(f"FAILED: the run ended early, so its record was not checked: {error}")
        has_passed = False
    else:
        recorder.network.kill_nodes()
        recorder.print_step("checking the record")
        report = check_record(recorder.record)
        report.omit_promises(run.list_untested_promises(report))
        print(report.format_table())
        has_passed = report.has_passed()
    if has_passed and not arguments.keep:
        shutil.rmtree(directory)
    else:
        (directory / "record.pickle").write_bytes(pickle.dumps(recorder.record))
    recorder.print_step("passed" if has_passed else "failed")
    return 0 if has_passed else 1


if __name__ == "__main__":
    exit_code = main()
    sys.stdout.flush()
    # After a failure, other threads may still be retrying. The nodes end with the PID namespace.
    os._exit(exit_code)
