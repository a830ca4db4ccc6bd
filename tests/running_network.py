"""A running network of three replicas and two members."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import tomllib
from datetime import UTC, datetime
from http.client import HTTPConnection
from pathlib import Path

import httpx
import pytest
from local_network import LocalNetwork, check_equal
from msgspec.structs import asdict

import kairn

KAIRN = Path(os.environ.get("KAIRN_BINARY", Path(__file__).parents[1] / "target/debug/kairn"))
LIBFAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
NEWEST_RULES = 6


def choose_first_port():
    """`scripts/test` gives each concurrent run of pytest its own range."""
    start, end = map(int, os.environ.get("KAIRN_TEST_PORTS", "10000-30000").split("-"))
    return random.randrange(start, end)


def shift_ports(text):
    """Move each loopback address in `text` to another port, as if to another machine."""
    return re.sub(r'(?m)(?<=127.0.0.1:)\d+(?="$)', lambda it: str(int(it[0]) + 15), text)


class Network(LocalNetwork):
    buyer, seller = "KAAADEFF", "KAABDEFF"
    replicas = ("replicas/1", "replicas/2", "replicas/3")
    buyer_node = f"members/{buyer}"

    def start_nodes(self, *nodes):
        for node in nodes:
            self.start_node(node, KAIRN)

    def start_all_nodes(self):
        """Return once every node serves. A member's API listens before its node has started."""
        self.start_nodes(*self.replicas, self.buyer_node, f"members/{self.seller}")
        self.wait_for_replicas(len(self.replicas))
        for bic in (self.buyer, self.seller):
            self.wait_for_member(bic)

    def crash_nodes(self, *nodes):
        processes = [self._processes.pop(node) for node in nodes]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait()

    def restore_replicas(self, backup_name):
        """Kill every node, and start the replicas from a backup."""
        self.kill_nodes()
        for replica in self.replicas:
            shutil.rmtree(self.get_data_directory(replica))
            options = ["--config", self.get_config_path(replica), "--allow-lost-majority"]
            self.run_command("restore", backup_name, *options)
        self.start_nodes(*self.replicas)
        self.wait_for_replicas(len(self.replicas))

    def read_address(self, node):
        return tomllib.loads(self.get_config_path(node).read_text())["listen_address"]

    def read_log(self, node):
        return self.get_config_path(node).with_name("node.log").read_text()

    def wait_for_log(self, node, text, offset=0):
        def check_log():
            check_equal(f"whether {node} logs {text!r}", text in self.read_log(node)[offset:], True)

        self.wait_for_check(check_log)

    def register_address(self, replica_id, node):
        """Send the address in the configuration of `node` to the ledger."""
        key_path = self.get_config_path(node).with_name("key.pem")
        key = self.run_command("key", "show", key_path)["public_key"]
        address = self.read_address(node)
        options = [f"--id={replica_id}", f"--public-key={key}", f"--address={address}"]
        self.wait_for_check(lambda: self.run_command("operator", "add-replica", *options))

    def restore_on_other_ports(self, backup_name):
        """Restore a stopped copy of each replica, as on other machines, and return those nodes."""
        network_file = self.directory / "network/network.toml"
        network_file.write_text(shift_ports(network_file.read_text()))
        nodes = [replica + "-new" for replica in self.replicas]
        for source, node in zip(self.replicas, nodes, strict=True):
            path = self.get_config_path(node)
            ignored = shutil.ignore_patterns("data*", "node.log")
            shutil.copytree(self.get_config_path(source).parent, path.parent, ignore=ignored)
            path.write_text(shift_ports(path.read_text()))
            self.set_option(node, "snapshot_interval_batches", "1000")
            shutil.copy(network_file, path.parent)
            self.run_command("restore", backup_name, "--config", path, "--allow-lost-majority")
        return nodes

    def restore_without_second_replica(self):
        """Restore replicas 1 and 3 on other ports, while the ledger has the old address of 3."""
        self.register_address(3, "replicas/3")
        self.wait_for_snapshots()
        self.run_command("backup", "backup")
        self.kill_nodes()
        first, _, third = self.restore_on_other_ports("backup")
        for node in (first, third):
            self.set_option(node, "lost_replicas", "[2]")
        return first, third

    def activate_newest_rules(self):
        """Return once they are active. Batches must run. Rules 6 can follow only rules 5."""

        def get_version():
            # The exit code is 1 during a pause too.
            return json.loads(self.run_process("status", "--json").stdout)["rules_version"]

        def activate_version(version):
            # The command fails until every replica has reported its rules.
            self.wait_for_check(lambda: self.run_command("operator", "activate-rules", version))
            self.wait_for_check(lambda: check_equal("rules_version", get_version(), version))

        for version in range(max(get_version() + 1, 5), NEWEST_RULES + 1):
            activate_version(version)

    def get_data_directory(self, node):
        return self.get_config_path(node).with_name("data")

    def wait_for_member(self, bic):
        self.wait_for_check(lambda: self.run_command("balances", "--as", bic))

    def rebuild_trusting_members(self):
        """Follow steps 3 to 5 of the loss runbook for the buyer and the seller."""
        for bic, counterparty in [(self.buyer, self.seller), (self.seller, self.buyer)]:
            self.rebuild_member(bic)
            with self.connect_member(bic) as member:
                member.set_agreements({counterparty: "unlimited"}, mode="trusted")

    def rebuild_member(self, bic):
        """Start the stopped node of `bic` on an empty data directory."""
        shutil.rmtree(self.get_data_directory(f"members/{bic}"))
        self.start_nodes(f"members/{bic}")
        self.wait_for_member(bic)

    def connect_member(self, bic):
        return kairn.MemberClient.from_config(self.get_config_path(f"members/{bic}"))

    def connect_buyer(self):
        return self.connect_member(self.buyer)

    def read_buyer_api(self):
        """Return the address of the buyer's API, and the path of its token."""
        path = self.get_config_path(self.buyer_node)
        api = tomllib.loads(path.read_text())["api"]
        return api["listen_address"], path.parent / api["token_file"]

    def start_download(self, path):
        """Return a response of the buyer's node whose body is unread."""
        address, token_path = self.read_buyer_api()
        headers = {"Authorization": f"Bearer {token_path.read_text().strip()}"}
        connection = HTTPConnection(address)
        connection.request("GET", path, headers=headers | {"Connection": "close"})
        response = connection.getresponse()
        assert response.status == 200
        return response

    def submit_trade(self, trade):
        """Return the trade's status at the buyer's node, once the network has answered."""
        with self.connect_buyer() as buyer:
            return buyer.submit_trades([trade])[0].status

    def wait_for_settlement(self, trade):
        """No count of batches suffices: a trade rolls if a member answers its call late."""
        with self.connect_buyer() as buyer:
            buyer.wait_for_settlement(trade.trade_id, trade.trade_date)

    def wait_for_followers(self):
        """Wait until every replica has applied what any has now."""
        last_index = max(status["applied_index"] for status in self.wait_for_statuses())

        def check_indexes():
            indexes = [min(it["applied_index"], last_index) for it in self.list_statuses()]
            check_equal("applied_index", indexes, [last_index] * len(self.replicas))

        self.wait_for_check(check_indexes)

    def wait_for_books(self, *bics):
        """Wait until the members' books show all that the network has applied."""
        for bic in bics:
            with self.connect_member(bic) as member:
                member.get_projection()

    def list_events(self, member):
        """Return the events that the books of the client `member` have now, and perhaps later ones."""
        end_cursor, cursor, events = member.get_status().cursor, 0, []
        while cursor < end_cursor:
            page = member.get_events(cursor, wait_seconds=1)
            cursor, events = page.next_cursor, events + page.events
        return events

    def queue_trade(self, trade, *other_trades):
        """Return the trade's status at the buyer's node, after at most 1 s without an answer."""
        address, token_path = self.read_buyer_api()
        token = token_path.read_text().strip()
        rows = [asdict(it).items() for it in (trade, *other_trades)]
        response = httpx.post(
            f"http://{address}/v1/trades?timeout_ms=1000",
            json={"trades": [{name: str(value) for name, value in row} for row in rows]},
            headers={"Authorization": f"Bearer {token}"},
            trust_env=False,
            timeout=60,
        )
        return response.raise_for_status().json()["results"][0]["status"]

    def create_trade(self, trade_id):
        terms = {"isin": "XS0000000017", "quantity": 1, "amount": 100}
        parties = {"buyer": self.buyer, "seller": self.seller}
        today = datetime.now(UTC).date()
        return kairn.Trade(trade_id=trade_id, trade_date=today, **parties, **terms)


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=3", "--members=2", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    for replica in network.replicas:
        network.set_option(replica, "snapshot_interval_batches", "4")
    network.provision_ledger()
    try:
        network.start_all_nodes()
        yield network
    finally:
        network.kill_nodes()


@pytest.fixture
def rules_4_network(tmp_path):
    yield from run_early_network(tmp_path, 4)


def run_early_network(tmp_path, rules_version):
    """The member nodes wait for the newest rules. Each replica reads its injected faults from `faults.toml`."""
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=3", "--members=2", "--batch-interval-ms=500"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    setting = f"rules_version = {rules_version}"
    for path in tmp_path.rglob("network.toml"):
        path.write_text(re.sub(r"rules_version = \d+", setting, path.read_text()))
    for replica in network.replicas:
        with network.get_config_path(replica).open("a") as config:
            config.write('\n[fault_injection]\ncontrol_file = "faults.toml"\n')
    try:
        network.start_nodes(*network.replicas)
        network.wait_for_replicas(len(network.replicas))
        admissions = tomllib.loads((tmp_path / "network/admissions.toml").read_text())
        network.run_command("operator", "admit-issuer", admissions["depository_key"])
        network.run_command("operator", "admit-auditor", admissions["auditor_key"])
        for member in admissions["members"]:
            lines = [f'{name} = "{value}"\n' for name, value in member.items()]
            (tmp_path / "admission.toml").write_text("".join(lines))
            network.run_command("operator", "admit-member", "admission.toml")
        network.run_command("operator", "list-instruments", "--issuer=1", "XS0000000017")
        network.run_command("operator", "schedule")
        for node in (network.buyer_node, f"members/{network.seller}"):
            network.start_nodes(node)
            network.wait_for_log(node, "waits until the operator runs")
        yield network
    finally:
        network.kill_nodes()


def compile_library(source, path):
    """Compile the C `source` for LD_PRELOAD."""
    command = ["cc", "-shared", "-fPIC", "-o", path, "-xc", "-"]
    subprocess.run(command, input=source, text=True, check=True)
