"""Records what members and auditors read, during the faults and after them."""

import json
import random
import time
from contextlib import suppress
from datetime import timedelta
from functools import partial
from pathlib import Path

from local_network import check_equal

from kairn import CursorAbandonedError, Event, KairnError, NotFoundError

from .founding import MARKET_MEMBERS, MEMBERS, list_member_nodes
from .network import get_node_id
from .record import BalanceRead, BatchRead, Page, ProjectionRead, StatusRead, TradeRead
from .recorder import RETRY_INTERVAL_SECONDS, Recorder, map_concurrently

# The command line's default. Reads of history have a low priority, so a busy host delays them.
HISTORY_TIMEOUT_MS = 10_000
CONNECT_TIMEOUT_MESSAGE = "deadline has elapsed"


def get_cursor(pages: list[Page]) -> int:
    return pages[-1].next_cursor if pages else 0


def read_events(recorder: Recorder, bic: str) -> None:
    record, pages = recorder.record, recorder.record.pages[bic]
    try:
        page = recorder.get_client(bic).get_events(get_cursor(pages), wait_seconds=0.5)
        pages.append(Page(record.get_time(), page.next_cursor, page.events))
    except CursorAbandonedError as error:
        recorder.print_step(f"{bic} reverses its events after batch {error.settled_batch}")
        # Events have no cursors of their own, so a page that spans the cursor is reversed whole.
        while get_cursor(pages) > error.resume_cursor:
            is_durable = record.is_durable(pages.pop().time)
            subject = f"whether an abandoned page of {bic} was read before the backup"
            record.add_observation("Restore", subject, is_durable, False)
    except KairnError:
        time.sleep(RETRY_INTERVAL_SECONDS)
    time.sleep(0.02)


def read_books(recorder: Recorder, generator: random.Random) -> None:
    """Read the balances and a recently acknowledged trade, from any node of either party."""
    record = recorder.record
    time.sleep(0.05)
    recorder.online_event.wait()
    answered = [item for item in record.submissions[-30:] if item.results]
    if not answered:
        return
    submission = max(answered, key=lambda item: item.end)
    trade = submission.trades[0]
    bic = generator.choice((trade.buyer, trade.seller))
    client = recorder.get_node_client(generator.choice(list_member_nodes(bic)))
    with suppress(KairnError):
        results = submission.results
        if results and results[0].is_acknowledged and record.is_durable(submission.end):
            start, details = record.get_time(), None
            with suppress(NotFoundError):
                details = client.get_trade(trade.trade_id, trade.trade_date)
            read = TradeRead(bic, trade.trade_id, start, record.get_time(), details)
            record.trade_reads.append(read)
        balances = client.get_balances()
        record.balance_reads.append(BalanceRead(bic, record.get_time(), balances))


def read_projection(recorder: Recorder, generator: random.Random) -> None:
    """Read from any node of a market member, after the latest answer to either of them."""
    record, bic = recorder.record, generator.choice(MARKET_MEMBERS)
    time.sleep(0.3)
    recorder.online_event.wait()
    acknowledgements = [
        (item.end, item.results[-1].trade_id)
        for item in record.submissions[-200:]
        if item.member in MARKET_MEMBERS and item.results and item.results[-1].is_acknowledged
        if record.is_durable(item.end)
    ]
    _, trade_id = max(acknowledgements, default=(0.0, ""))
    client = recorder.get_node_client(generator.choice(list_member_nodes(bic)))
    with suppress(KairnError):
        start, projection = record.get_time(), client.get_projection()
        read = ProjectionRead(bic, trade_id, start, record.get_time(), projection)
        record.projection_reads.append(read)


def read_foreign_trade(recorder: Recorder, generator: random.Random) -> None:
    time.sleep(0.3)
    if submissions := [item for item in recorder.record.submissions[-30:] if item.results]:
        trade = generator.choice(submissions).trades[0]
        bic = generator.choice([bic for bic in MEMBERS if bic not in (trade.buyer, trade.seller)])
        with suppress(KairnError):
            details = None
            with suppress(NotFoundError):
                details = recorder.get_client(bic).get_trade(trade.trade_id, trade.trade_date)
            recorder.record.add_observation("Privacy", f"a look-up by {bic}", details, None)


def read_batch(recorder: Recorder, replica: int, batch_id: int, is_final: bool = False) -> bool:
    """Return whether the replica has the batch's certificate.

    With `is_final`, a connection that times out is no answer, and raises CheckError.
    """
    timeout_ms = HISTORY_TIMEOUT_MS if is_final else 3000
    result = recorder.network.try_command(
        "batch", batch_id, f"--replica={replica}", "--as=auditor", f"--timeout-ms={timeout_ms}"
    )
    if is_final and result.returncode != 0:
        recorder.print_step(f"reading batch {batch_id}: {result.stderr.strip()}")
        check_equal("whether it timed out", CONNECT_TIMEOUT_MESSAGE in result.stderr, False)
    batch = json.loads(result.stdout) if result.returncode == 0 else {}
    if not batch.get("positions_digest"):
        return False
    read = BatchRead(replica, recorder.record.get_time(), batch_id, batch["positions_digest"])
    if certificate := batch.get("certificate"):
        read.settlement_digest = batch["settlement_digest"]
        read.previous_digest = certificate["result"]["previous_digest"]
        read.signers = [attestation["replica"] for attestation in certificate["attestations"]]
        read.next_signers = [signer["id"] for signer in certificate["result"]["next_signers"]]
        exclusions = batch["report"]["exclusions"]
        read.exclusion_rounds = max((exclusion["round"] for exclusion in exclusions), default=0)
        read.excluded_members = [list(MEMBERS)[exclusion["member"]] for exclusion in exclusions]
    recorder.record.batch_reads.append(read)
    return bool(certificate)


def read_statuses(recorder: Recorder) -> list[StatusRead]:
    record, start = recorder.record, recorder.record.get_time()
    reads = [
        StatusRead(
            status["replica"],
            start,
            record.get_time(),
            status["pipeline"]["last_frozen"],
            status["pipeline"]["last_settled"],
            status["settled_digest"],
            status["is_serving"],
        )
        for replica in recorder.network.get_status()["replicas"]
        if (status := replica["status"])
    ]
    record.status_reads.extend(reads)
    return reads


def read_replicas(recorder: Recorder, generator: random.Random) -> None:
    if reads := read_statuses(recorder):
        read = generator.choice(reads)
        read_batch(recorder, read.replica, read.last_frozen)
    time.sleep(0.3)


def wait_for_settlement(recorder: Recorder, bic: str) -> None:
    def check_nothing_pending() -> None:
        page = recorder.get_client(bic).get_pending_page(limit=3)
        check_equal(f"the first of {page.total_count} pending trades", page.trades, [])

    recorder.retry_call(f"the settlement of the trades of {bic}", check_nothing_pending)


def read_final_books(recorder: Recorder, bic: str) -> None:
    record, network = recorder.record, recorder.network
    node = list_member_nodes(bic)[-1]
    client = recorder.get_node_client(node)
    last_cursor = recorder.wait_for_node(recorder.active_nodes[bic]).cursor

    def read_all_events() -> list[Event]:
        cursor, events = 0, []
        while cursor < last_cursor:
            page = client.get_events(cursor, wait_seconds=10)
            cursor = page.next_cursor
            events += page.events
        return events

    def check_cursor() -> None:
        check_equal(f"the cursor of {bic}", get_cursor(record.pages[bic]) >= last_cursor, True)

    record.final_events[bic] = recorder.retry_call(f"the events of {node}", read_all_events)
    record.final_balances[bic] = recorder.retry_call(f"the balances of {node}", client.get_balances)
    network.wait_for_check(check_cursor)
    for day_count in range(2):
        statement_date = recorder.trade_date + timedelta(day_count)
        statement = network.try_command("statement", statement_date, f"--as={bic}")
        statement_path = network.get_path(node, "statement.json")
        statement_path.write_text(statement.stdout)
        result = network.try_command("verify", statement_path)
        subject = f"the exit code of `kairn verify` for {bic} ({statement.stderr}{result.stderr})"
        record.add_observation("Audit", subject, result.returncode, 0)


def read_final_supply(recorder: Recorder) -> None:
    record, network = recorder.record, recorder.network
    for issuer in ("central-bank", "depository"):
        supply = network.run_command("supply", f"--as={issuer}")
        record.supplies.update((item["asset"], int(item["supply"])) for item in supply["assets"])
        for line in network.try_command("movements", f"--as={issuer}").stdout.splitlines():
            for item in json.loads(line)["movements"]:
                sign = 1 if item["kind"] == "deposit" else -1
                record.movements.append((item["member"], item["asset"], sign * int(item["amount"])))


def read_final_history(recorder: Recorder) -> None:
    """Run the audit, read every batch from every replica, and audit each local replica's files."""
    record, network = recorder.record, recorder.network
    audit = network.run_command("audit")
    record.audit_totals = {name: audit[name] for name in ("accepted", "cancelled", "pending")}
    restore_count = len(record.list_intervals("data_loss"))
    record.add_observation("Restore", "restore_count", audit["restore_count"], restore_count)

    def read_batches(node: str) -> None:
        for batch_id in range(1, audit["batch_count"] + 1):
            read = partial(read_batch, recorder, get_node_id(node), batch_id, is_final=True)
            is_present = recorder.retry_call(f"batch {batch_id} on {node}", read)
            record.add_observation("History", f"batch {batch_id} on {node}", is_present, True)
        if (directory := network.get_path(node, "data")).exists():
            network.wait_for_check(partial(audit_directory, directory))

    def audit_directory(directory: Path) -> None:
        """It fails until the replica's scrub has found and repaired any damaged chunk."""
        accepted_count = network.run_command("audit", "--directory", directory)["accepted"]
        subject = f"the accepted trades in {directory}"
        record.add_observation("History", subject, accepted_count, audit["accepted"])

    map_concurrently(read_batches, network.replicas)
