"""A test network on loopback, in which each node can run another `kairn` executable."""

import json
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from kairn import KairnError

TIMEOUT_SECONDS = 90.0
POLL_INTERVAL_SECONDS = 0.1


class CheckError(Exception):
    """The network did not behave as its documentation says."""


class CommandError(CheckError):
    """A `kairn` command exited with a non-zero code."""


def check_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise CheckError(f"{name}: got {actual!r:.2000}, expected {expected!r:.2000}")


@contextmanager
def create_rehearsal_directory(prefix: str) -> Iterator[tuple[Path, ExitStack]]:
    """Yield a temporary directory, and a stack that unwinds before the directory is removed.

    A failed check keeps the directory, and exits with 1.
    """
    directory = Path(tempfile.mkdtemp(prefix=prefix))
    print(f"The network is in {directory}, which a failure keeps.", file=sys.stderr)
    try:
        with ExitStack() as stack:
            yield directory, stack
    except (CheckError, KairnError) as error:
        sys.exit(f"error: {type(error).__name__}: {error}")
    shutil.rmtree(directory)


class LocalNetwork:
    """A node's name is its directory in the network, such as `replicas/1` or `members/KAAADEFF`."""

    def __init__(self, directory: Path, executable: Path) -> None:
        self.directory = directory
        # Runs the commands of the operator, the issuers and the auditor.
        self.executable = executable
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def get_config_path(self, node: str) -> Path:
        return self.directory / "network" / node / f"{get_role(node)}.toml"

    def set_option(self, node: str, key: str, value: str) -> None:
        path = self.get_config_path(node)
        config, match_count = re.subn(f"(?m)^{key} = .*", f"{key} = {value}", path.read_text())
        check_equal(f"the occurrences of {key} in {path}", match_count, 1)
        path.write_text(config)

    def run_process(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [str(part) for part in (self.executable, *arguments)],
            cwd=self.directory,
            capture_output=True,
            check=False,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )

    def run_command(self, *arguments: object) -> Any:
        """Return the command's JSON output."""
        result = self.run_process(*arguments, "--json")
        if result.returncode != 0:
            raise CommandError(
                f"{' '.join(result.args)} exited with {result.returncode}: {result.stderr.strip()}"
            )
        return json.loads(result.stdout)

    def read_output(self, *arguments: object) -> str:
        """Return what the command prints on both streams, whatever its exit code."""
        result = self.run_process(*arguments)
        return result.stdout + result.stderr

    def provision_ledger(self) -> None:
        """Admit and fund the members that `kairn init` planned. No node runs afterwards."""
        command = [str(self.executable), "cluster", "up", "--json"]
        with (
            (self.directory / "provisioning.log").open("wb") as log,
            subprocess.Popen(
                command, cwd=self.directory, stdout=subprocess.PIPE, stderr=log
            ) as process,
        ):
            assert process.stdout is not None
            is_ready = bool(process.stdout.readline())
            process.send_signal(signal.SIGINT)
            process.communicate()
        if not is_ready:
            raise CheckError("`kairn cluster up` exited before it was ready; see provisioning.log")

    def start_node(self, node: str, executable: Path) -> None:
        config_path = self.get_config_path(node)
        with config_path.with_name("node.log").open("ab") as log:
            command = [str(executable), get_role(node), "--config", str(config_path)]
            self._processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_node(self, node: str) -> None:
        self.check_nodes_running()
        self._processes[node].terminate()
        exit_code = self._processes[node].wait(TIMEOUT_SECONDS)
        del self._processes[node]
        check_equal(f"the exit code of {node} after SIGTERM", exit_code, 0)

    def wait_for_failure(self, node: str, expected_message: str) -> None:
        """Wait until `node` logs `expected_message` and exits with a non-zero code."""
        with suppress(subprocess.TimeoutExpired):
            self._processes[node].wait(TIMEOUT_SECONDS)
        check_equal(f"whether {node} has failed", bool(self._processes[node].returncode), True)
        del self._processes[node]
        log_tail = self.get_config_path(node).with_name("node.log").read_text()[-2000:]
        if expected_message not in log_tail:
            raise CheckError(f"expected {expected_message!r} in the log of {node}: {log_tail}")

    def kill_nodes(self) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()
        self._processes.clear()

    def check_nodes_running(self) -> None:
        for node, process in self._processes.items():
            if process.poll() is not None:
                lines = self.get_config_path(node).with_name("node.log").read_text().splitlines()
                raise CheckError(f"{node} exited with {process.returncode}: {lines[-5:]}")

    def wait_for_check(
        self, check: Callable[[], object], timeout_seconds: float = TIMEOUT_SECONDS
    ) -> None:
        """Repeat `check` until it raises no CheckError. At the timeout, raise its last one."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            self.check_nodes_running()
            try:
                check()
                return
            except CheckError:
                if time.monotonic() > deadline:
                    raise
            time.sleep(POLL_INTERVAL_SECONDS)

    def list_statuses(self) -> list[dict[str, Any]]:
        """Return the status of each replica that serves."""
        # The exit code is 1 during a pause too.
        status = json.loads(self.run_process("status", "--json").stdout or '{"replicas": []}')
        statuses = [replica["status"] for replica in status["replicas"]]
        return [status for status in statuses if status and status["is_serving"]]

    def wait_for_replicas(
        self, replica_count: int, timeout_seconds: float = TIMEOUT_SECONDS
    ) -> None:
        self.wait_for_check(
            lambda: check_equal("serving replicas", len(self.list_statuses()), replica_count),
            timeout_seconds,
        )

    def wait_for_statuses(self) -> list[dict[str, Any]]:
        """Return the status of each replica that serves. During an election, none may."""
        statuses: list[dict[str, Any]] = []

        def check_statuses() -> None:
            statuses.extend(self.list_statuses())
            check_equal("whether a replica serves", bool(statuses), True)

        self.wait_for_check(check_statuses)
        return statuses

    def wait_for_leader(self) -> int:
        """Return the id of the leader, once every serving replica names it."""
        leader_ids: list[int] = []

        def check_leader() -> None:
            leader_ids[:] = {status["leader"] for status in self.list_statuses()}
            check_equal("whether there is one leader", list(map(bool, leader_ids)), [True])

        self.wait_for_check(check_leader)
        return leader_ids[0]

    def get_settled_batch(self) -> int:
        batch_ids = [status["pipeline"]["last_settled"] for status in self.list_statuses()]
        check_equal("whether a replica serves", bool(batch_ids), True)
        return int(max(batch_ids))

    def wait_for_snapshots(self) -> None:
        """Wait until each replica has a new snapshot, and so agrees with a majority's state."""
        applied_index = max(status["applied_index"] for status in self.wait_for_statuses())

        def check_snapshots() -> None:
            indexes = [status["snapshot_index"] for status in self.wait_for_statuses()]
            check_equal("the oldest snapshot_index", min(*indexes, applied_index), applied_index)

        self.wait_for_check(check_snapshots)

    def wait_for_batches(self, batch_count: int, timeout_seconds: float = TIMEOUT_SECONDS) -> None:
        batch_ids = [status["pipeline"]["last_settled"] for status in self.wait_for_statuses()]
        last_batch = max(batch_ids) + batch_count
        self.wait_for_check(
            lambda: check_equal(
                "the last settled batch", min(self.get_settled_batch(), last_batch), last_batch
            ),
            timeout_seconds,
        )


def get_role(node: str) -> str:
    return node.split("/")[0].removesuffix("s")
