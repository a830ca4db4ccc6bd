"""The clients. They retry as the documentation says, and record every attempt."""

import itertools
import json
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial
from typing import TypeVar

from local_network import TIMEOUT_SECONDS, CheckError, check_equal

from kairn import ApiError, KairnError, MemberClient, NodeStatus, RejectedError, Trade, TradeResult

from .founding import MEMBERS
from .network import RoutedNetwork
from .record import (
    CURRENCY,
    Command,
    Record,
    Submission,
    is_date_rejection,
    is_suspension_rejection,
)

REQUEST_TIMEOUT_SECONDS = 3.0
RETRY_INTERVAL_SECONDS = 0.2
REPLAY_THREAD_PREFIX = "replay"

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_concurrently(
    function: Callable[[Item], Result], items: Iterable[Item], thread_prefix: str = ""
) -> list[Result]:
    with ThreadPoolExecutor(32, thread_prefix) as executor:
        return list(executor.map(function, items))


class Recorder:
    """Threads may share one."""

    def __init__(self, network: RoutedNetwork) -> None:
        self.network = network
        self.record = Record(MEMBERS, pages={bic: [] for bic in MEMBERS})
        self.trade_date = datetime.now(UTC).date()
        self.active_nodes = {bic: f"members/{bic}" for bic in MEMBERS}
        # Cleared from a loss of data until the back offices have repeated their requests.
        self.online_event = threading.Event()
        self.online_event.set()
        self._clients: dict[str, MemberClient] = {}
        self._command_counter = itertools.count(1)
        # By thread: the time of each answer, and a function that repeats the request.
        self._requests: dict[int, list[tuple[float, Callable[[], object]]]] = defaultdict(list)
        self._postponed_withdrawals: list[Command] = []
        # When every member node had settled a batch that froze after the last loss of data.
        self.recovery_end_time = 0.0

    def print_step(self, message: str) -> None:
        clock = f"{datetime.now(UTC):%H:%M:%S}"
        sys.stderr.write(f"{clock} {self.record.get_time():5.1f} s: {message}\n")

    def get_node_client(self, node: str) -> MemberClient:
        if node not in self._clients:
            self._clients[node] = MemberClient.from_config(
                self.network.get_config_path(node), timeout_seconds=REQUEST_TIMEOUT_SECONDS
            )
        return self._clients[node]

    def get_client(self, bic: str) -> MemberClient:
        return self.get_node_client(self.active_nodes[bic])

    def retry_call(self, description: str, call: Callable[[], Result]) -> Result:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                return call()
            except (KairnError, CheckError, FileNotFoundError) as error:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{description}: {error}") from error
            time.sleep(RETRY_INTERVAL_SECONDS)

    def wait_for_node(self, node: str) -> NodeStatus:
        def get_ready_status() -> NodeStatus:
            status = self.get_node_client(node).get_status()
            check_equal(f"is_ready in {status}", status.is_ready, True)
            return status

        return self.retry_call(f"the start of {node}", get_ready_status)

    def promote_node(self, bic: str, node: str) -> None:
        self.retry_call(f"the promotion of {node}", self.get_node_client(node).promote_node)
        self.active_nodes[bic] = node

    def _wait_until_online(self) -> None:
        if not threading.current_thread().name.startswith(REPLAY_THREAD_PREFIX):
            self.online_event.wait()

    def repeat_requests(self, start: float) -> list[Command]:
        """Repeat the requests that were answered from `start` on, in each thread's order.

        Return the withdrawals that must wait until settlement has resumed.
        """

        def repeat_sequence(requests: list[tuple[float, Callable[[], object]]]) -> None:
            for response_time, repeat_request in requests:
                if response_time >= start:
                    repeat_request()

        sequences = [list(requests) for requests in list(self._requests.values())]
        self._postponed_withdrawals = []
        map_concurrently(repeat_sequence, sequences, REPLAY_THREAD_PREFIX)
        return self._postponed_withdrawals

    def complete_cap_commands(self) -> None:
        """Repeat the changes of standing caps that have no answer."""
        attempts = [item for item in self.record.commands if item.action in ("authorise", "revoke")]
        answered_keys = {item.key for item in attempts if item.outcome in ("applied", "rejected")}
        for command in attempts:
            if command.target == "active" and command.key not in answered_keys:
                self.complete_command(command)

    def attempt_submission(self, bic: str, trades: list[Trade]) -> Submission:
        submission = Submission(bic, trades, self.record.get_time())
        self.record.submissions.append(submission)
        results = self.get_client(bic).submit_trades(trades)
        submission.end, submission.results = self.record.get_time(), results
        return submission

    def submit_trades(self, bic: str, trades: list[Trade]) -> list[TradeResult]:
        """Submit until each trade has an answer, and none is rejected for a date or suspension."""

        def get_final_results() -> list[TradeResult]:
            self._wait_until_online()
            submission = self.attempt_submission(bic, trades)
            results = submission.results or []
            check_equal("rejected dates", sum(map(is_date_rejection, results)), 0)
            check_equal("suspended parties", sum(map(is_suspension_rejection, results)), 0)
            repeat_request = partial(self._repeat_submission, bic, trades)
            self._requests[threading.get_ident()].append((submission.end, repeat_request))
            return results

        return self.retry_call(f"a submission of {bic}", get_final_results)

    def _repeat_submission(self, bic: str, trades: list[Trade]) -> None:
        """In the pause after a loss of data, a trade needs a submission by each party."""
        results = self.submit_trades(bic, trades)
        by_counterparty: dict[str, list[Trade]] = defaultdict(list)
        for trade, result in zip(trades, results, strict=True):
            counterparty = trade.seller if trade.buyer == bic else trade.buyer
            if result.is_acknowledged and not MEMBERS[counterparty].requires_match:
                by_counterparty[counterparty].append(trade)
        for counterparty, matches in by_counterparty.items():
            self.submit_trades(counterparty, matches)

    def build_command(self, bic: str, action: str, subject: str = "", amount: int = 0) -> Command:
        """Add the command's number to a non-zero `amount`, which must be a multiple of 100,000."""
        number = next(self._command_counter)
        return Command(bic, action, f"key-{number}", subject, amount and amount + number)

    def send_command(self, bic: str, action: str, subject: str = "", amount: int = 0) -> Command:
        return self.complete_command(self.build_command(bic, action, subject, amount))

    def complete_command(self, command: Command) -> Command:
        """Send `command` with its key until it is applied or rejected."""

        def get_final_attempt() -> Command:
            self._wait_until_online()
            node = self.active_nodes[command.member]
            attempt = self.attempt_command(replace(command, target="active"), node)
            if attempt.outcome not in ("applied", "rejected"):
                raise CheckError(attempt.error)
            repeat_request = partial(self._repeat_command, command)
            self._requests[threading.get_ident()].append((attempt.end, repeat_request))
            return attempt

        start = self.record.get_time()
        attempt = self.retry_call(str(command), get_final_attempt)
        is_incomplete = attempt.action == "cancel" and attempt.value is False
        if is_incomplete and start < self.recovery_end_time:
            # During a recovery, an incomplete cancellation holds its trade.
            self.send_command(command.member, "release", command.subject)
        return attempt

    def _repeat_command(self, command: Command) -> None:
        if command.action == "withdraw":
            node = self.active_nodes[command.member]
            attempt = self.attempt_command(replace(command, target="active"), node)
            if attempt.outcome not in ("applied", "rejected"):
                self._postponed_withdrawals.append(command)
                return
        self.complete_command(command)
        if command.action == "release":
            # A repeated conflicting row holds its trade again; see docs/backup.md.
            self.send_command(command.member, "release", command.subject)

    def attempt_command(self, command: Command, node: str) -> Command:
        """Send a member's command to `node`, or a deposit from the namespace of `node`."""
        attempt = replace(
            command, start=self.record.get_time(), outcome="unknown", value=None, error=""
        )
        try:
            if command.action == "deposit":
                attempt.value = self._execute_deposit(command, node)
            else:
                attempt.value = self._execute_command(command, self.get_node_client(node))
            attempt.outcome = "applied"
        except KairnError as error:
            attempt.error = str(error)
            if isinstance(error, ApiError):
                attempt.outcome = "rejected" if isinstance(error, RejectedError) else "refused"
        attempt.end = self.record.get_time()
        self.record.commands.append(attempt)
        return attempt

    def _execute_deposit(self, command: Command, host: str) -> int:
        result = self.network.try_command(
            *("deposit", command.member, command.subject, command.amount),
            f"--as={'central-bank' if command.subject == CURRENCY else 'depository'}",
            f"--reference={command.key}",
            "--timeout-ms=1500",
            host=host,
        )
        if result.returncode != 0:
            raise KairnError(f"exit code {result.returncode}: {result.stderr.strip()}")
        return int(json.loads(result.stdout)["deposit_count"])

    def _execute_command(self, command: Command, client: MemberClient) -> int | None:
        subject, key = command.subject, command.key
        match command.action:
            case "withdraw":
                client.withdraw(subject, command.amount, idempotency_key=key)
            case "authorise":
                client.authorise(subject, command.amount, idempotency_key=key)
            case "revoke":
                return client.revoke(subject, idempotency_key=key)
            case "hold":
                client.hold_trade(subject, self.trade_date, idempotency_key=key)
            case "release":
                client.release_trade(subject, self.trade_date, idempotency_key=key)
            case "cancel":
                return client.cancel_trade(subject, self.trade_date, idempotency_key=key)
            case "split":
                children = client.split_trade(
                    subject, self.trade_date, command.amount, idempotency_key=key
                )
                return children[0].trade_number
            case "resume_funding":
                client.set_funding_enabled(True)
            case "stop_funding":
                client.set_funding_enabled(False)
                status = client.get_status()
                return status.settled_batch if status.is_ready else None
            case _:
                raise ValueError(f"unknown action {command.action!r}")
        return None
