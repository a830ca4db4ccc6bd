#!/usr/bin/env python3
"""Fill the default quotas with unpayable trades under a memory cap, then kill and restart all.

One member buys from four others at prices above its balance, until each pair is at its quota. The
replica runs on one core. Linux only. Prints each node's peak resident MiB per phase as JSON, and
fails if a node exits or a trade is missing. RLIMIT_DATA also counts memory that the allocator has
mapped and not touched, so a cap must be higher than the expected resident size.
"""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import kairn
from cluster_session import Session

SELLER_COUNT = 4
TIMEOUT_SECONDS = 600


class Nodes:
    def __init__(self, session: Session, bics: list[str], caps_mib: dict[str, int]) -> None:
        self.session = session
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        core = str(max(os.sched_getaffinity(0)))
        replica = ["replica", "--config", "network/replicas/1/replica.toml"]
        commands = {"replica": ["taskset", "-c", core, str(session.executable), *replica]}
        for bic in bics:
            config_path = str(session.get_config_path(bic))
            commands[bic] = [str(session.executable), "member", "--config", config_path]
        for name, cap_mib in caps_mib.items():
            commands[name] = ["prlimit", f"--data={cap_mib << 20}", *commands[name]]
        self.commands = commands

    def start_all(self) -> None:
        for name, command in self.commands.items():
            with (self.session.directory / f"{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    command, cwd=self.session.directory, stdout=log, stderr=log
                )

    def kill_all(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def check_running(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                log = (self.session.directory / f"{name}.log").read_text()
                raise RuntimeError(f"{name} exited with {process.returncode}: {log[-500:]}")

    def read_peaks_mib(self) -> dict[str, int]:
        self.check_running()
        peaks = {}
        for name, process in self.processes.items():
            status = Path(f"/proc/{process.pid}/status").read_text()
            peaks[name] = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10
        return peaks

    def connect(self, bic: str) -> kairn.MemberClient:
        return kairn.MemberClient.from_config(self.session.get_config_path(bic))

    def wait_until(self, bic: str, predicate: Callable[[kairn.NodeStatus], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            self.check_running()
            with suppress(kairn.KairnError), self.connect(bic) as client:
                if predicate(client.get_status()):
                    return
            time.sleep(0.2)
        raise TimeoutError(f"{bic} did not reach the expected state in {TIMEOUT_SECONDS} s")

    def wait_for_backlog(self, sellers: list[str], batch_count: int) -> None:
        """Return once each seller has verified `batch_count` more batches, with all its trades."""
        with self.connect(sellers[0]) as client:
            last_batch = client.get_status().settled_batch + batch_count
        expected_count = self.session.trade_count
        for seller in sellers:
            self.wait_until(
                seller,
                lambda it: it.settled_batch >= last_batch and it.pending_count == expected_count,
            )


def provision_network(session: Session, first_port: int) -> list[str]:
    options = [f"--members={SELLER_COUNT + 1}", "--instruments=60000", "--replicas=1"]
    session.run_kairn("init", *options, f"--first-port={first_port}")
    command = [str(session.executable), "cluster", "up", "--json"]
    with subprocess.Popen(command, cwd=session.directory, stdout=subprocess.PIPE) as process:
        assert process.stdout
        network = json.loads(process.stdout.readline())
        process.send_signal(signal.SIGINT)
    return [member["bic"] for member in network["members"]]


def submit_flood(nodes: Nodes, buyer: str, seller: str) -> None:
    session, rng = nodes.session, random.Random(seller)
    with nodes.connect(buyer) as client:
        balances = {item.asset: item.balance for item in client.get_balances().holdings}
    amount = balances.pop("EUR") + 1
    with (session.directory / "trades.csv").open("w") as file:
        file.write("trade_id,buyer,seller,isin,quantity,amount\n")
        file.writelines(
            f"549300{buyer}000000{rng.getrandbits(64):016X},{buyer},{seller},{isin},1,{amount}\n"
            for isin in rng.choices(list(balances), k=session.trade_count)
        )
    try:
        session.run_kairn("submit", "trades.csv", f"--trade-date={session.today}", f"--as={buyer}")
    finally:
        nodes.check_running()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="a release build of kairn")
    parser.add_argument("--trades", type=int, default=3_000_000, help="trades per seller")
    parser.add_argument("--replica-mib", type=int, default=3072, help="the replica's RLIMIT_DATA")
    parser.add_argument("--member-mib", type=int, default=1536, help="each seller's RLIMIT_DATA")
    parser.add_argument("--first-port", type=int, default=7400, help="as for kairn init")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        session = Session(arguments.executable.resolve(), Path(directory), arguments.trades)
        buyer, *sellers = bics = provision_network(session, arguments.first_port)
        caps_mib = {"replica": arguments.replica_mib} | dict.fromkeys(sellers, arguments.member_mib)
        nodes = Nodes(session, bics, caps_mib)
        report: dict[str, object] = {"buyer": buyer, "seconds": session.seconds}
        try:
            nodes.start_all()
            nodes.wait_until(buyer, lambda status: status.is_ready)
            with session.measure("flood"):
                for seller in sellers:
                    submit_flood(nodes, buyer, seller)
            nodes.wait_for_backlog(sellers, 4)
            report["flood"] = nodes.read_peaks_mib()
            nodes.kill_all()
            with session.measure("restart"):
                nodes.start_all()
                for bic in bics:
                    nodes.wait_until(bic, lambda status: status.is_ready)
            nodes.wait_for_backlog(sellers, 2)
            report["restart"] = nodes.read_peaks_mib()
            with session.measure("statement"):
                session.run_kairn("statement", "--json", f"--as={sellers[0]}")
            report["statement"] = nodes.read_peaks_mib()
        finally:
            nodes.kill_all()
            print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
