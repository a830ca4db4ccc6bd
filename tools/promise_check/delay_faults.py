"""Requests that are delayed in transit, and arrive after a later one has been confirmed."""

import re
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from local_network import check_equal
from msgspec.structs import asdict

from kairn import MemberClient, Trade, TradeResult, TradeWithOptions

from .founding import BROKER, MATCHING_MEMBER, STOPPING_MEMBER
from .injector import Fault, Injector
from .proxies import HttpDelayProxy, TlsDelayProxy
from .record import Record, Submission, is_suspension_rejection
from .recorder import REQUEST_TIMEOUT_SECONDS

# Without an order among the operator's commands, a delayed one applies in about a third of trials.
OPERATOR_TRIAL_COUNT = 12
# The load retries during a suspension, which must end before its timeout.
TRIALS_PER_SUSPENSION = 3
UNKNOWN_OUTCOME_EXIT_CODE = 3
# The signed `reinstate` takes about 110 bytes. Queries take less, and the first headers more.
# A trial counts only if its exit code shows that the command was in transit.
COMMAND_RECORD_LENGTHS = range(100, 165)


@contextmanager
def delay_request(
    injector: Injector, bic: str, send_request: Callable[[MemberClient], object]
) -> Iterator[None]:
    """Repeat `send_request` until it succeeds. Its first copy reaches the node after the block."""
    recorder, network = injector.recorder, injector.network
    node = recorder.active_nodes[bic]
    api = tomllib.loads(network.get_config_path(node).read_text())["api"]
    token = network.get_path(node, api["token_file"]).read_text()
    with (
        HttpDelayProxy(api["listen_address"]) as proxy,
        MemberClient(proxy.url, token, timeout_seconds=REQUEST_TIMEOUT_SECONDS) as client,
    ):
        recorder.retry_call(f"a delayed request of {bic}", lambda: send_request(client))
        check_equal("whether a request is in transit", bool(proxy.delayed_request), True)
        yield
        recorder.print_step(f"the delayed request of {bic} got {proxy.deliver_request()}")


def submit_recorded_trades(
    record: Record, trades: list[Trade], client: MemberClient
) -> list[TradeResult]:
    """`client` must be the broker's."""
    submission = Submission(BROKER, trades, record.get_time())
    record.submissions.append(submission)
    results = client.submit_trades(trades)
    submission.end, submission.results = record.get_time(), results
    return results


def delay_funding_resume(injector: Injector) -> None:
    """`check_funding_stops` reports any debit between the stop and the last resumption."""
    recorder, bic = injector.recorder, MATCHING_MEMBER
    with delay_request(injector, bic, lambda client: client.set_funding_enabled(True)):
        recorder.send_command(bic, "stop_funding")
    injector.network.wait_for_batches(4)
    recorder.send_command(bic, "resume_funding")


def delay_bulk_release(injector: Injector) -> None:
    """`check_holds` reports the trade if it settles before its own release."""
    recorder = injector.recorder
    trade = injector.create_workload("held").build_trade(BROKER, MATCHING_MEMBER)

    def release_trades(client: MemberClient) -> None:
        client.instruct_counterparty_trades("release", MATCHING_MEMBER)

    with delay_request(injector, BROKER, release_trades):
        # It cannot settle before its match, so the hold is never late.
        recorder.submit_trades(BROKER, [trade])
        recorder.send_command(BROKER, "hold", trade.trade_id)
        recorder.submit_trades(MATCHING_MEMBER, [trade])
        injector.network.wait_for_batches(2)
    injector.network.wait_for_batches(4)
    recorder.send_command(BROKER, "release", trade.trade_id)


def delay_held_row(injector: Injector) -> None:
    """A copy of a row with `hold` arrives after the release of its trade."""
    recorder, record = injector.recorder, injector.record
    trade = injector.create_workload("held").build_trade(BROKER, MATCHING_MEMBER)
    rows: list[Trade] = [TradeWithOptions(**asdict(trade), hold=True)]

    def submit_row(client: MemberClient) -> None:
        (result,) = submit_recorded_trades(record, rows, client)
        check_equal(f"whether {result} is acknowledged", result.is_acknowledged, True)

    with delay_request(injector, BROKER, submit_row):
        recorder.send_command(BROKER, "release", trade.trade_id)
    injector.network.wait_for_batches(2)
    get_trade = partial(recorder.get_client(BROKER).get_trade, trade.trade_id, trade.trade_date)
    pending = recorder.retry_call(f"the look-up of {trade.trade_id}", get_trade).pending
    record.add_observation(
        "Order", "is_held after a delayed row", pending and pending.is_held, False
    )
    recorder.send_command(BROKER, "release", trade.trade_id)
    recorder.submit_trades(MATCHING_MEMBER, [trade])


@contextmanager
def suspend_member(injector: Injector, bic: str) -> Iterator[None]:
    interval = injector.record.begin_interval("suspension")
    injector.network.run_operator_command("suspend", bic)
    yield
    injector.network.run_operator_command("reinstate", bic)
    injector.network.wait_for_batches(1)
    interval.end = injector.record.get_time()


def delay_rejected_trade(injector: Injector) -> None:
    """`check_rejected_trades` reports the trade if its first copy is accepted."""
    record, network = injector.record, injector.network
    trades = [injector.create_workload("rejected").build_trade(BROKER, STOPPING_MEMBER)]
    submit_trades = partial(submit_recorded_trades, record, trades)
    with suspend_member(injector, STOPPING_MEMBER), delay_request(injector, BROKER, submit_trades):
        network.run_operator_command("reinstate", STOPPING_MEMBER)


def submit_once(injector: Injector, bic: str, trade: Trade) -> TradeResult:
    """Return the first answer, even if it is a rejection that the load would repeat."""
    recorder = injector.recorder
    submission = recorder.retry_call(
        f"the submission of {trade.trade_id}", lambda: recorder.attempt_submission(bic, [trade])
    )
    assert submission.results is not None
    return submission.results[0]


def delay_reinstatement(injector: Injector) -> None:
    """The operator's `reinstate` times out in transit, and arrives after the next `suspend`.

    It needs the genesis replicas: the ledger has the address of any other, which bypasses the proxy.
    """
    network, workload = injector.network, injector.create_workload("suspended")
    network_file = (network.directory / "network/network.toml").read_text()
    trial_count = 0

    def run_trial(expected_count: int) -> None:
        nonlocal trial_count
        with TlsDelayProxy(COMMAND_RECORD_LENGTHS) as proxy:
            proxied_file = re.sub(
                r'(?m)(?<=^address = ")[^"]+',
                lambda match: proxy.add_listener(match[0]),
                network_file,
            )
            (network.directory / "proxied.toml").write_text(proxied_file)
            options = (
                "--network=proxied.toml",
                "--key=network/operator/key.pem",
                "--timeout-ms=1000",
            )
            result = network.try_command("operator", "reinstate", STOPPING_MEMBER, *options)
            network.run_operator_command("suspend", STOPPING_MEMBER)
            if result.returncode == UNKNOWN_OUTCOME_EXIT_CODE:
                proxy.deliver_records()
                trial_count += 1
                trade = workload.build_trade(BROKER, STOPPING_MEMBER)
                is_rejected = is_suspension_rejection(submit_once(injector, BROKER, trade))
                subject = f"whether {trade.trade_id} was rejected after a delayed `reinstate`"
                injector.record.add_observation("Suspension", subject, is_rejected, True)
        check_equal(f"the delayed commands ({result.stderr})", trial_count, expected_count)

    while trial_count < OPERATOR_TRIAL_COUNT:
        with suspend_member(injector, STOPPING_MEMBER):
            network.wait_for_check(partial(run_trial, trial_count + TRIALS_PER_SUSPENSION))


MEMBER_DELAY_FAULTS: list[Fault] = [
    delay_funding_resume,
    delay_bulk_release,
    delay_held_row,
    delay_rejected_trade,
]
