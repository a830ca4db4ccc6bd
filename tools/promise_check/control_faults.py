"""Faults that only a replica's `[fault_injection]` control file can cause."""

from collections.abc import Iterator
from contextlib import contextmanager

from local_network import TIMEOUT_SECONDS, check_equal

from .injector import Injector
from .replica_faults import restart_replicas_in_turn

CONTROL_FILE = "faults"


@contextmanager
def enable_control_files(injector: Injector) -> Iterator[None]:
    network = injector.network
    configs = {path: path.read_text() for path in map(network.get_config_path, network.replicas)}
    for path, config in configs.items():
        path.write_text(f'{config}[fault_injection]\ncontrol_file = "{CONTROL_FILE}"\n')
    restart_replicas_in_turn(injector)
    yield
    for path, config in configs.items():
        path.write_text(config)
        for control_path in path.parent.glob(f"{CONTROL_FILE}*"):
            control_path.unlink()


def crash_leaders_at_freeze(injector: Injector) -> None:
    """With three batches in flight, a leader dies after a `Freeze` commits, and another before."""
    network = injector.network
    with enable_control_files(injector):
        for crash_point in ("after_commit", "before_commit"):
            leader = injector.list_replicas()[0]
            process, path = network.detach_process(leader), network.get_path(leader, CONTROL_FILE)
            path.write_text(f'delay_settle = true\ncrash_at_freeze = "{crash_point}"\n')
            process.wait(TIMEOUT_SECONDS)
            # The marker is missing if the leader exited for another reason.
            path.with_suffix(".fired").unlink()
            path.unlink()
            network.start_nodes(leader)
            network.wait_for_all_replicas()
            network.wait_for_batches(3)


def compute_wrong_result(injector: Injector) -> None:
    """The majority must outvote the leader. The checker shows that no member booked its result."""
    network = injector.network
    with enable_control_files(injector):
        leader = injector.list_replicas()[0]
        path, log_path = (network.get_path(leader, name) for name in (CONTROL_FILE, "node.log"))
        log_offset = log_path.stat().st_size

        def check_outvoted() -> None:
            is_outvoted = b"differs from the majority" in log_path.read_bytes()[log_offset:]
            check_equal(f"whether {leader} was outvoted", is_outvoted, True)

        path.write_text("wrong_result = true\n")
        network.wait_for_check(check_outvoted)
    network.wait_for_batches(2)
    network.wait_for_all_replicas()
    network.wait_for_snapshots()
