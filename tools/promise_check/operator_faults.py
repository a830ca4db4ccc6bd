"""The operator's runbooks for the calendar, a default and the quorum, under load."""

import json
import time
from datetime import UTC, datetime, timedelta

from local_network import check_equal

from .founding import MARKET_BUYER, MARKET_MEMBERS, MARKET_SELLER, generate_key
from .injector import Injector
from .record import CURRENCY, DayEnd, Suspension

OFFICERS = ("first-officer", "second-officer", "third-officer")
SECONDS_UNTIL_CUTOFF, CLOSED_SECONDS = 6, 8


def open_next_day(injector: Injector) -> None:
    """End today, and open tomorrow's date. The run does that once."""
    recorder, network, record = injector.recorder, injector.network, injector.record
    if record.day_end:
        return
    today, tomorrow = recorder.trade_date, recorder.trade_date + timedelta(1)
    cutoff = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=SECONDS_UNTIL_CUTOFF)
    opening = cutoff + timedelta(seconds=CLOSED_SECONDS)
    (network.directory / "calendar.csv").write_text(
        f"date,opening,cutoff\n{today},{today}T00:00:00Z,{cutoff.isoformat()}\n"
        f"{tomorrow},{opening.isoformat()},{tomorrow}T23:59:00Z\n"
    )
    network.run_operator_command("calendar", "calendar.csv")
    times = (instant.timestamp() - record.start_time for instant in (cutoff, opening))
    record.day_end = DayEnd(tomorrow, *times)


def crash_leaders_at_day_end(injector: Injector) -> None:
    """The leader and a node with a sweep die near the cut-off, and again near the opening."""
    network, record = injector.network, injector.record
    open_next_day(injector)
    assert record.day_end is not None
    for instant in (record.day_end.cutoff_time, record.day_end.opening_time):
        leader = injector.list_replicas()[0]
        time.sleep(max(0.0, instant - record.get_time() + injector.generator.uniform(-0.3, 1.0)))
        with network.crash_and_restart(leader, injector.recorder.active_nodes[MARKET_BUYER]):
            pass
        network.wait_for_all_replicas()


def close_out_default(injector: Injector) -> None:
    """Only the counterparty can cancel alone, and only until the reinstatement."""
    recorder, network, record = injector.recorder, injector.network, injector.record
    workload = injector.create_workload("default")
    trades = [workload.build_trade(*MARKET_MEMBERS) for _ in range(3)]
    recorder.submit_trades(MARKET_SELLER, trades)
    for trade in trades:
        recorder.send_command(MARKET_SELLER, "hold", trade.trade_id)
    recorder.submit_trades(MARKET_BUYER, trades)

    def cancel_alone(bic: str, index: int, is_complete: bool) -> None:
        command = recorder.send_command(bic, "cancel", trades[index].trade_id)
        subject = f"whether the cancellation of {command.subject} by {bic} is complete"
        record.add_observation("Defaults", subject, command.value, is_complete)

    def withdraw_cash(expected: str) -> None:
        outcome = recorder.send_command(MARKET_BUYER, "withdraw", CURRENCY, 100_000).outcome
        record.add_observation("Defaults", "the defaulter's withdrawal", outcome, expected)

    intervals = [record.begin_interval("suspension"), record.begin_interval("default")]
    intervals[1].member = MARKET_BUYER
    network.run_operator_command("declare-default", MARKET_BUYER)
    # The replicas' statuses may lag by a batch.
    first_batch = network.get_last_batch("last_frozen") + 2
    withdraw_cash("rejected")
    cancel_alone(MARKET_SELLER, 0, True)
    cancel_alone(MARKET_BUYER, 1, False)
    network.wait_for_batches(4)
    batch_ids = range(first_batch, network.get_last_batch("last_closed") + 1)
    record.suspensions.append(Suspension(MARKET_BUYER, batch_ids))
    network.run_operator_command("reinstate", MARKET_BUYER)
    withdraw_cash("applied")
    cancel_alone(MARKET_SELLER, 2, False)
    network.wait_for_batches(3)
    for interval in intervals:
        interval.end = record.get_time()
    for trade in trades:
        recorder.send_command(MARKET_SELLER, "release", trade.trade_id)


def use_operator_quorum(injector: Injector) -> None:
    """No other fault can follow, because the operator's key alone can then only read."""
    network, record = injector.network, injector.record

    def send_proposal(name: str, *arguments: object) -> bool:
        return network.try_command("operator", *arguments, f"--proposal={name}").returncode == 0

    def approve_proposal(name: str, *officers: str) -> None:
        for officer in officers:
            network.run_operator_command("approve", name, f"--key=network/{officer}/key.pem")

    def observe_pause(subject: str, expected: bool) -> None:
        is_paused = json.loads(network.try_command("status").stdout)["is_paused"]
        record.add_observation("Quorum", f"is_paused after {subject}", is_paused, expected)

    def apply_proposal(name: str, *arguments: object) -> None:
        network.wait_for_check(lambda: check_equal(name, send_proposal(name, *arguments), True))

    keys = [generate_key(network, officer) for officer in OFFICERS]
    set_quorum = ("set-quorum", *keys, "--threshold=2")
    send_proposal("quorum.json", *set_quorum)
    approve_proposal("quorum.json", *OFFICERS[:2])
    apply_proposal("quorum.json", *set_quorum)
    with network.crash_and_restart(*network.replicas):
        pass
    network.wait_for_all_replicas()
    network.try_command("operator", "pause")
    observe_pause("a command of the operator's key alone", False)
    send_proposal("pause.json", "pause")
    approve_proposal("pause.json", OFFICERS[0])
    send_proposal("pause.json", "pause")
    observe_pause("one approval", False)
    approve_proposal("pause.json", OFFICERS[2])
    approved_proposal = (network.directory / "pause.json").read_bytes()
    apply_proposal("pause.json", "pause")
    observe_pause("two approvals", True)
    send_proposal("resume.json", "resume")
    approve_proposal("resume.json", *OFFICERS[1:])
    apply_proposal("resume.json", "resume")
    (network.directory / "pause.json").write_bytes(approved_proposal)
    send_proposal("pause.json", "pause")
    observe_pause("a repeat of the earlier proposal", False)
    network.wait_for_batches(2)
