#!/usr/bin/env python3
"""Runs `kairn load` across three emulated sites on this machine, and prints its report. Needs root.

Each site, and each site's region of members, is a network namespace with one TUN device of MTU
1,500. A process per device delays and drops its packets, so the kernel needs no netem.
"""

import argparse
import fcntl
import heapq
import json
import multiprocessing
import os
import random
import select
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

SITE_COUNT = 3
# Indexes 0 to 2 are the sites, and 3 to 5 their regions of members.
NAMESPACE_COUNT = 2 * SITE_COUNT
SITE_ROUND_TRIPS_MS = [[0, 10, 30], [10, 0, 20], [30, 20, 0]]
MEMBER_ROUND_TRIP_MS = 15
REPLICA_SITES = [0, 0, 1, 1, 2]
GATEWAY_SITES = [0, 0, 1, 1, 2, 2]
BATCH_SECONDS = 10
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def format_address(index: int) -> str:
    """The addresses exist only inside the namespaces, and are reserved for benchmarks."""
    return f"198.18.{index}.1"


def compute_round_trip_ms(source: int, target: int) -> int:
    region_count = (source >= SITE_COUNT) + (target >= SITE_COUNT)
    site_ms = SITE_ROUND_TRIPS_MS[source % SITE_COUNT][target % SITE_COUNT]
    return site_ms + region_count * MEMBER_ROUND_TRIP_MS


class Sites:
    """`cleanup` removes the namespaces and ends every process."""

    def __init__(self, cleanup: ExitStack, kairn: Path, loss_share: float) -> None:
        self._cleanup, self._kairn, self._loss_share = cleanup, kairn, loss_share
        self.directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.lost_site = multiprocessing.RawValue("i", -1)
        # The bytes from each source to each target, with one row per source.
        self._byte_counts = multiprocessing.RawArray("Q", NAMESPACE_COUNT**2)
        self._names = [f"kairn-{os.getpid()}-{index}" for index in range(NAMESPACE_COUNT)]
        self._devices = list(map(self._create_namespace, range(NAMESPACE_COUNT)))
        for index in range(NAMESPACE_COUNT):
            context = multiprocessing.get_context("fork")
            router = context.Process(target=self._route_packets, args=[index])
            router.start()
            cleanup.callback(router.kill)

    def _create_namespace(self, index: int) -> int:
        name, device_name = self._names[index], f"k{os.getpid()}-{index}"
        subprocess.run(["ip", "netns", "add", name], check=True)
        self._cleanup.callback(subprocess.run, ["ip", "netns", "delete", name])
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        request = struct.pack("16sH", device_name.encode(), IFF_TUN | IFF_NO_PI)
        fcntl.ioctl(device, TUNSETIFF, request)
        for command in (
            f"link set {device_name} netns {name}",
            f"-n {name} link set lo up",
            f"-n {name} address add {format_address(index)}/16 dev {device_name}",
            f"-n {name} link set {device_name} mtu 1500 txqueuelen 10000 up",
        ):
            subprocess.run(["ip", *command.split()], check=True)
        return device

    def _route_packets(self, source: int) -> None:
        generator = random.Random(source)
        queue: list[tuple[float, int, bytes]] = []
        while True:
            now = time.monotonic()
            while queue and queue[0][0] <= now:
                _, target, packet = heapq.heappop(queue)
                os.write(self._devices[target], packet)
            try:
                packet = os.read(self._devices[source], 2048)
            except BlockingIOError:
                select.select([self._devices[source]], [], [], queue[0][0] - now if queue else None)
                continue
            # Byte 18 of an IPv4 header is the third byte of the destination address.
            is_ipv4, target = packet[0] >> 4 == 4, packet[18]
            if not is_ipv4 or self.lost_site.value in (source, target):
                continue
            self._byte_counts[source * NAMESPACE_COUNT + target] += len(packet)
            if max(source, target) < SITE_COUNT or generator.random() >= self._loss_share:
                due_time = now + compute_round_trip_ms(source, target) / 2000
                heapq.heappush(queue, (due_time, target, packet))

    def count_member_bytes(self) -> tuple[int, int]:
        """Return the bytes that the members have sent to their nearest site, and in all."""
        rows = self._byte_counts[SITE_COUNT * NAMESPACE_COUNT :]
        return sum(rows[:: NAMESPACE_COUNT + 1]), sum(rows)

    def start_command(self, index: int, command: str) -> subprocess.Popen[bytes]:
        with (self.directory / "errors.log").open("ab") as log:
            process = subprocess.Popen(
                ["ip", "netns", "exec", self._names[index], self._kairn, *command.split()],
                cwd=self.directory,
                stdout=subprocess.PIPE,
                stderr=log,
            )
        self._cleanup.callback(process.wait)
        self._cleanup.callback(process.kill)
        return process

    def wait_for_output(self, process: subprocess.Popen[bytes]) -> bytes:
        output = process.communicate()[0]
        if process.returncode != 0:
            log = (self.directory / "errors.log").read_text()[-3000:]
            raise SystemExit(f"exit code {process.returncode}: {output.decode()}\n{log}")
        return output

    def run_command(self, command: str) -> bytes:
        return self.wait_for_output(self.start_command(0, command))


def start_network(sites: Sites, arguments: argparse.Namespace) -> Iterable[subprocess.Popen[bytes]]:
    """Start every node, and return the members' processes."""
    nodes = enumerate(REPLICA_SITES + GATEWAY_SITES)
    hosts = "".join(f"{format_address(site)}:{7400 + 10 * index}\n" for index, site in nodes)
    (sites.directory / "hosts").write_text(hosts)
    sites.run_command(
        f"init --hosts hosts --gateways {len(GATEWAY_SITES)} --members {arguments.members} "
        f"--instruments 60000 --rate {arguments.rate} --batches {arguments.batches}"
    )
    for role, node_sites in (("replica", REPLICA_SITES), ("gateway", GATEWAY_SITES)):
        for node_id, site in enumerate(node_sites, 1):
            sites.start_command(site, f"{role} --config network/{role}s/{node_id}/{role}.toml")
    names = sorted(os.listdir(sites.directory / "network/members"))
    paths = [f"network/members/{name}" for name in names]
    regions = (" ".join(paths[site::SITE_COUNT]) for site in range(SITE_COUNT))
    return [
        sites.start_command(index, f"load members {region} --output summaries")
        for index, region in enumerate(regions, SITE_COUNT)
    ]


def run_load(sites: Sites, arguments: argparse.Namespace) -> dict[str, object]:
    members = start_network(sites, arguments)
    sites.run_command("load provision")
    start_counts = sites.count_member_bytes()
    time.sleep(arguments.batches * BATCH_SECONDS / 2)
    counts = zip(sites.count_member_bytes(), start_counts, strict=True)
    near_bytes, total_bytes = (end - start for end, start in counts)
    statuses = json.loads(sites.run_command("status --json"))["replicas"]
    leader_site = REPLICA_SITES[statuses[0]["status"]["leader"] - 1]
    if arguments.lose_site:
        sites.lost_site.value = leader_site
        time.sleep(BATCH_SECONDS)
        sites.lost_site.value = -1
    for process in members:
        sites.wait_for_output(process)
    sites.run_command("load merge summaries --output results --allow-rolls")
    sites.run_command("load verify summaries")
    report: dict[str, object] = json.loads((sites.directory / "results/report.json").read_text())
    return report | {"leader_site": leader_site, "near_share": round(near_bytes / total_bytes, 3)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kairn", type=Path)
    parser.add_argument("--members", type=int, default=320)
    parser.add_argument("--rate", type=int, default=40_000)
    parser.add_argument("--batches", type=int, default=4)
    parser.add_argument("--loss-percent", type=float, default=1, help="each way, for members")
    parser.add_argument("--lose-site", action="store_true", help="isolate the leader's for 10 s")
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        sites = Sites(cleanup, arguments.kairn.resolve(), arguments.loss_percent / 100)
        print(json.dumps(run_load(sites, arguments)))


if __name__ == "__main__":
    main()
