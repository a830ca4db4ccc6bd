"""Processes, disks, clocks and links. Each replica and gateway has its own network namespace."""

import json
import re
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from local_network import TIMEOUT_SECONDS, CheckError, LocalNetwork, check_equal

PORT = 7400
CONSOLE_ADDRESS = "127.0.0.1:7500"
# It runs in a replica's namespace, and takes the console's token on standard input.
METRICS_SCRIPT = f"""
import http.client
connection = http.client.HTTPConnection("{CONSOLE_ADDRESS}")
connection.request("GET", "/metrics", headers={{"Authorization": "Bearer " + input()}})
print(connection.getresponse().read().decode())
"""


def find_faketime_library() -> Path:
    for path in Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"):
        return path
    raise CheckError("libfaketimeMT.so.1 is missing; install the package libfaketime")


def get_node_id(node: str) -> int:
    return int(node.partition("/")[2])


def run_ip_commands(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class RoutedNetwork(LocalNetwork):
    """The caller's namespace has the member nodes and the clients, and routes between the others.

    A node for which `create_host` was not called runs in the caller's namespace.
    Threads may share one, if each node is controlled by one thread at a time.
    """

    def __init__(self, directory: Path, executable: Path) -> None:
        super().__init__(directory, executable)
        self.replicas: list[str] = []
        self.gateways: list[str] = []
        # The options of `kairn operator add-gateway`, by node.
        self.gateway_options: dict[str, list[str]] = {}
        self._hosts: dict[str, str] = {}
        self._namespace_holders: dict[str, subprocess.Popen[bytes]] = {}
        self._process_lock = threading.Lock()

    def _enable_routing(self) -> None:
        links = json.loads(subprocess.check_output(["ip", "-json", "link", "show", "up"]))
        check_equal("the active links of the new namespace", [link for link in links if link], [])
        run_ip_commands(["link set lo up"])
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def create_host(self, node: str) -> str:
        """Create the node's namespace, and return its `host:port`."""
        if not self._hosts:
            self._enable_routing()
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        assert holder.stdout is not None
        holder.stdout.readline()
        link, subnet = f"host{len(self._hosts)}", f"10.78.{len(self._hosts)}"
        self._namespace_holders[node], self._hosts[node] = holder, f"{subnet}.2"
        run_ip_commands(
            [
                f"link add {link} type veth peer name eth0 netns {holder.pid}",
                f"address add {subnet}.1/24 dev {link}",
                f"link set {link} up",
            ]
        )
        run_ip_commands(
            [
                "link set lo up",
                f"address add {subnet}.2/24 dev eth0",
                "link set eth0 up",
                f"route add default via {subnet}.1",
            ],
            self._get_namespace_prefix(node),
        )
        return f"{subnet}.2:{PORT}"

    def _get_namespace_prefix(self, node: str) -> list[str]:
        holder = self._namespace_holders.get(node)
        return ["nsenter", f"--net=/proc/{holder.pid}/ns/net"] if holder else []

    @contextmanager
    def drop_packets(
        self, links: Iterable[tuple[str, str]], *, keeps_reverse_connections: bool = False
    ) -> Iterator[None]:
        """Drop the packets from each link's first node to its second.

        With `keeps_reverse_connections`, the connections that the second node opens still work.
        """
        selector = f"ipproto tcp dport {PORT}" if keeps_reverse_connections else ""
        rules = [
            f"priority 100 from {self._hosts[source]} to {self._hosts[target]} {selector} blackhole"
            for source, target in links
        ]
        run_ip_commands(f"rule add {rule}" for rule in rules)
        try:
            yield
        finally:
            run_ip_commands(f"rule del {rule}" for rule in rules)

    @contextmanager
    def limit_bandwidth(self, node: str, megabits_per_second: int) -> Iterator[None]:
        """Limit what the node sends."""
        command = [*self._get_namespace_prefix(node), "tc", "qdisc"]
        limit = f"tbf rate {megabits_per_second}mbit burst 32k latency 200ms"
        subprocess.run([*command, *f"add dev eth0 root {limit}".split()], check=True)
        try:
            yield
        finally:
            subprocess.run([*command, "del", "dev", "eth0", "root"], check=True)

    def get_config_path(self, node: str) -> Path:
        return self.directory / "network" / node / f"{node.partition('s/')[0]}.toml"

    def get_path(self, node: str, name: str) -> Path:
        return self.get_config_path(node).with_name(name)

    def try_command(self, *arguments: object, host: str = "") -> subprocess.CompletedProcess[str]:
        """Run `kairn` in the namespace of the node `host`, and accept any exit code."""
        command = (*self._get_namespace_prefix(host), self.executable, *arguments, "--json")
        return subprocess.run(
            list(map(str, command)),
            check=False,
            capture_output=True,
            cwd=self.directory,
            timeout=TIMEOUT_SECONDS,
            text=True,
        )

    def format_console_config(self, node: str) -> str:
        """Only a replica with a namespace gets a console, because all have the same address."""
        config = f'[console]\nlisten_address = "{CONSOLE_ADDRESS}"\ntoken_file = "console-token"\n'
        return config if node in self._hosts else ""

    def read_clock_skew_seconds(self, node: str) -> float:
        result = subprocess.run(
            [*self._get_namespace_prefix(node), sys.executable, "-c", METRICS_SCRIPT],
            input=self.get_path(node, "console-token").read_text(),
            check=False,
            capture_output=True,
            timeout=TIMEOUT_SECONDS,
            text=True,
        )
        match = re.search(r"(?m)^kairn_replica_clock_skew_seconds (\S+)", result.stdout)
        if match is None:
            raise CheckError(f"{node} reports no clock skew: {result.stderr}")
        return float(match[1])

    def run_operator_command(self, *arguments: object) -> None:
        self.wait_for_check(lambda: self.run_command("operator", *arguments))

    def start_nodes(self, *nodes: str) -> None:
        for node in nodes:
            config_path, offset_path = self.get_config_path(node), self.get_path(node, "faketime")
            command = self._get_namespace_prefix(node)
            if offset_path.exists() and offset_path.read_text() != "+0d":
                command += ["env", f"LD_PRELOAD={find_faketime_library()}"]
                command += [f"FAKETIME_TIMESTAMP_FILE={offset_path}", "FAKETIME_CACHE_DURATION=1"]
                command += ["FAKETIME_DONT_FAKE_MONOTONIC=1"]
            command += [str(self.executable), config_path.stem, "--config", str(config_path)]
            with self.get_path(node, "node.log").open("ab") as log, self._process_lock:
                self._processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def set_clock_offset(self, node: str, day_count: int) -> None:
        """A non-zero offset applies from the node's next start, and zero within two seconds."""
        temporary_path = self.get_path(node, "faketime.new")
        temporary_path.write_text(f"{day_count:+}d")
        temporary_path.replace(self.get_path(node, "faketime"))

    def detach_process(self, node: str) -> subprocess.Popen[bytes]:
        """Return the node's process, whose exit is then no error."""
        with self._process_lock:
            return self._processes.pop(node)

    @contextmanager
    def allow_exit(self, node: str) -> Iterator[subprocess.Popen[bytes]]:
        """Detach the node's process for the duration of the block."""
        process = self.detach_process(node)
        yield process
        with self._process_lock:
            self._processes[node] = process

    def crash_nodes(self, *nodes: str) -> None:
        self.check_nodes_running()
        processes = [self.detach_process(node) for node in nodes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def terminate_node(self, node: str) -> None:
        process = self.detach_process(node)
        process.terminate()
        check_equal(f"the exit code of {node} after SIGTERM", process.wait(TIMEOUT_SECONDS), 0)

    def check_nodes_running(self) -> None:
        with self._process_lock:
            super().check_nodes_running()

    @contextmanager
    def pause_nodes(self, *nodes: str) -> Iterator[None]:
        for node in nodes:
            self._processes[node].send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for node in nodes:
                self._processes[node].send_signal(signal.SIGCONT)

    @contextmanager
    def crash_and_restart(self, *nodes: str) -> Iterator[None]:
        self.crash_nodes(*nodes)
        yield
        self.start_nodes(*nodes)

    def erase_disk(self, node: str) -> None:
        shutil.rmtree(self.get_path(node, "data"))

    def save_disk_image(self, node: str) -> None:
        tasks = Path(f"/proc/{self._processes[node].pid}/task")

        def check_stopped() -> None:
            states = {path.read_text().rpartition(") ")[2][0] for path in tasks.glob("*/stat")}
            check_equal(f"the thread states of {node}", states, {"T"})

        with self.pause_nodes(node):
            self.wait_for_check(check_stopped)
            shutil.copytree(self.get_path(node, "data"), self.get_path(node, "image"))

    def restore_disk_image(self, node: str) -> None:
        self.erase_disk(node)
        self.get_path(node, "image").rename(self.get_path(node, "data"))

    def get_status(self) -> dict[str, Any]:
        output = self.try_command("status", "--timeout-ms=700").stdout
        return dict(json.loads(output)) if output else {"replicas": []}

    def list_statuses(self) -> list[dict[str, Any]]:
        statuses = (replica["status"] for replica in self.get_status()["replicas"])
        return [status for status in statuses if status and status["is_serving"]]

    def get_settled_batch(self) -> int:
        return self.get_last_batch("last_settled")

    def get_last_batch(self, phase: str) -> int:
        """Return the highest batch in `phase`, once a majority of the replicas answers."""
        batch_ids: list[int] = []

        def read_majority() -> None:
            batch_ids[:] = [status["pipeline"][phase] for status in self.list_statuses()]
            check_equal("whether a majority serves", 2 * len(batch_ids) > len(self.replicas), True)

        self.wait_for_check(read_majority)
        return max(batch_ids)

    def wait_for_all_replicas(self) -> None:
        def check_serving() -> None:
            serving = {f"replicas/{status['replica']}" for status in self.list_statuses()}
            check_equal("the replicas that do not serve", set(self.replicas) - serving, set())

        self.wait_for_check(check_serving)
