"""Recomputes each batch from the members' trades, and compares the replicas' views of it."""

from collections import Counter, defaultdict

from kairn import FundingCalled, Settled

from .history import History, compute_net, sum_transfers
from .record import BATCH_INTERVAL_MS, CURRENCY, BatchRead
from .report import Report
from .trade_states import COVER_REASON_SUFFIXES, list_carried_numbers

MAX_EXCLUSION_ROUNDS = 17


def check_batch_order(history: History, report: Report) -> None:
    check = report.check_rule
    for bic, member in history.members.items():
        last_frozen = last_settled = 0
        # The trades that have rolled, and are not final.
        backlog: set[int] = set()
        for event in member.events:
            if isinstance(event, FundingCalled):
                evidence = (bic, event.batch_id, last_frozen, last_settled)
                is_next = last_frozen + 1 == event.batch_id <= last_settled + 2
                check("OrderedFinality", "the next freeze", is_next, evidence)
                last_frozen = event.batch_id
            elif isinstance(event, Settled):
                is_next = last_settled + 1 == event.batch_id <= last_frozen
                check("OrderedFinality", "the next settlement", is_next, bic, event.batch_id)
                is_shared = event.settlement_digest == history.digests[event.batch_id]
                check("OrderedFinality", "one digest for all members", is_shared, event.batch_id)
                last_settled = event.batch_id
                for number in event.retried:
                    check("ExactlyOnce", "a retry from the backlog", number in backlog, bic, number)
                    backlog.discard(number)
                for number in set(event.cancelled).difference(event.retried):
                    check(
                        "ExactlyOnce", "a cancellation from the backlog", number in backlog, number
                    )
                    backlog.discard(number)
                extra = member.rolled_numbers[last_settled] - member.frozen_numbers[last_settled]
                check("ExactlyOnce", "rolls from the batch", not extra, bic, last_settled, extra)
                backlog |= member.rolled_numbers[last_settled]


def check_calls(history: History, report: Report) -> None:
    """Check each call's positions, and that its batch settles only its trades and waiting ones."""
    check = report.check_rule
    carried_numbers = list_carried_numbers(history)
    for bic, member in history.members.items():
        # By batch: the trades that joined it.
        joined: dict[int, set[int]] = defaultdict(set)
        # The trades whose last listing was for a lack of cover, and that have not joined since.
        waiting: set[int] = set()
        for event in member.events:
            if isinstance(event, FundingCalled):
                numbers = member.new_numbers[event.batch_id].difference(event.withdrawn)
                joined[event.batch_id] = numbers.union(event.retried)
                carried = member.list_trades(carried_numbers[bic, event.batch_id])
                net = compute_net(bic, member.list_trades(joined[event.batch_id]) + carried)
                is_net = Counter({item.asset: item.net for item in event.positions}) == net
                check("FrozenPositions", "the net of all trades", is_net, bic, event, net)
                expected = (len(carried), compute_net(bic, carried)[CURRENCY])
                is_net = (event.carried_count, event.carried_cash) == expected
                check("FrozenPositions", "the net of the carried trades", is_net, event, expected)
            elif isinstance(event, Settled):
                extra = member.settled_numbers[event.batch_id] - joined[event.batch_id] - waiting
                check("FrozenPositions", "a joined or waiting trade", not extra, bic, event, extra)
                waiting -= joined[event.batch_id].union(event.retried)
                for group in event.rolled:
                    if group.reason.endswith(COVER_REASON_SUFFIXES):
                        waiting.update(group.trade_numbers)


def check_netting(history: History, report: Report) -> None:
    check = report.check_rule
    # The members stopped reading at different batches, after the last that had trades.
    for batch_id in sorted(history.digests):
        position_sums, party_counts = Counter[str](), Counter[str]()
        # By asset: the sender, the receiver and the amount, as each side reports them.
        debits: dict[str, list[tuple[object, ...]]] = defaultdict(list)
        credits: dict[str, list[tuple[object, ...]]] = defaultdict(list)
        for bic, member in history.members.items():
            if batch_id not in member.settlements or batch_id not in member.calls:
                continue
            positions = Counter({item.asset: item.net for item in member.calls[batch_id].positions})
            position_sums.update(positions)
            net = sum_transfers(member.settlements[batch_id])
            expected = compute_net(bic, member.list_trades(member.settled_numbers[batch_id]))
            check("Atomicity", "the settled net", net == expected, bic, batch_id, net, expected)
            party_counts.update(asset for asset, amount in net.items() if amount)
            for item in member.settlements[batch_id].transfers:
                if item.amount < 0:
                    debits[item.asset].append((bic, item.counterparty, -item.amount))
                else:
                    credits[item.asset].append((item.counterparty, bic, item.amount))
        for asset, total in position_sums.items():
            check("FrozenPositions", "a sum of zero", total == 0, batch_id, asset, total)
        for asset in debits.keys() | credits.keys():
            sides = (debits[asset], credits[asset])
            check(
                "Atomicity", "both sides", Counter(sides[0]) == Counter(sides[1]), batch_id, sides
            )
            is_minimal = len(debits[asset]) < party_counts[asset]
            check("Atomicity", "at most k - 1 transfers", is_minimal, batch_id, sides)
    report.totals["batches"] = len(history.digests)


def index_certified_batches(history: History) -> dict[int, BatchRead]:
    reads = (read for read in history.record.batch_reads if history.record.is_durable(read.end))
    return {read.batch_id: read for read in reads if read.settlement_digest}


def check_replica_reads(history: History, report: Report) -> None:
    record, check = history.record, report.check_rule
    certified = index_certified_batches(history)
    for read in record.batch_reads:
        if not record.is_durable(read.end) or read.batch_id not in certified:
            continue
        final = certified[read.batch_id]
        is_unchanged = read.positions_digest == final.positions_digest
        check("FrozenPositions", "one positions digest", is_unchanged, read, final)
        if read.settlement_digest:
            expected = history.digests.get(read.batch_id, final.settlement_digest)
            check(
                "OrderedFinality", "the members' digest", read.settlement_digest == expected, read
            )
        if read.settlement_digest and (previous := certified.get(read.batch_id - 1)):
            is_chained = read.previous_digest == previous.settlement_digest
            check("OrderedFinality", "a chain", is_chained, read, previous)
            signer_count = len(set(read.signers) & set(previous.next_signers))
            has_majority = 2 * signer_count > len(previous.next_signers)
            check("OrderedFinality", "a majority of signers", has_majority, read, previous)
    abandoned_disks = record.list_intervals("abandoned_disk")
    for status in record.status_reads:
        # A replica that does not serve still reports what its own disk holds.
        if not status.is_serving and any(
            status.replica in item.replicas
            and item.start <= status.end
            and status.start <= item.end
            for item in abandoned_disks
        ):
            continue
        if record.is_durable(status.end) and (digest := history.digests.get(status.last_settled)):
            is_equal = status.settlement_digest == digest
            check("OrderedFinality", "no divergent replica", is_equal, status, digest)


def check_exclusion(history: History, report: Report) -> None:
    for batch_id, read in index_certified_batches(history).items():
        is_bounded = read.exclusion_rounds <= MAX_EXCLUSION_ROUNDS
        report.check_rule("Exclusion", "bounded rounds", is_bounded, read)
        excluded = set(read.excluded_members)
        for member in history.members.values():
            settlement = member.settlements.get(batch_id)
            for group in settlement.rolled if settlement else ():
                if group.reason.endswith(COVER_REASON_SUFFIXES):
                    for trade in member.list_trades(group.trade_numbers):
                        has_cause = trade.buyer in excluded or trade.seller in excluded
                        report.check_rule("Exclusion", "an excluded party", has_cause, trade, read)


def check_clocks(history: History, report: Report) -> None:
    """Check that no batch closed in the future, unless a majority's clocks were wrong."""
    record = history.record
    calls = next(iter(history.members.values())).calls
    for batch_id in sorted(calls.keys() & history.digests.keys()):
        end = history.settlement_times[batch_id]
        if not record.overlaps_interval("wrong_majority_clock", end, end):
            close_time = calls[batch_id].close_time_ms / 1000 - record.start_time
            is_past = close_time <= end + BATCH_INTERVAL_MS / 1000
            report.check_rule("Clocks", "a close in the past", is_past, batch_id, close_time, end)
