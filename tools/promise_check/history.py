"""Indexes of a record, which the checks share."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable

from kairn import AcceptedTrade, Event, FundingCalled, Settled, Trade, TradeAccepted

from .record import CURRENCY, Command, Record

Terms = tuple[object, ...]


def get_terms(trade: Trade | AcceptedTrade) -> Terms:
    parties = (trade.buyer, trade.seller)
    return (trade.trade_id, trade.trade_date, *parties, trade.isin, trade.quantity, trade.amount)


def compute_net(bic: str, trades: Iterable[AcceptedTrade]) -> Counter[str]:
    net = Counter[str]()
    for trade in trades:
        sign = 1 if trade.buyer == bic else -1
        net[trade.isin] += sign * trade.quantity
        net[CURRENCY] -= sign * trade.amount
    return net


def sum_transfers(event: Settled) -> Counter[str]:
    net = Counter[str]()
    for transfer in event.transfers:
        net[transfer.asset] += transfer.amount
    return net


class MemberHistory:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.accepted_trades = [item.trade for item in events if isinstance(item, TradeAccepted)]
        self.trades = {trade.trade_number: trade for trade in self.accepted_trades}
        self.calls = {item.batch_id: item for item in events if isinstance(item, FundingCalled)}
        self.settlements = {item.batch_id: item for item in events if isinstance(item, Settled)}
        # Trade numbers, by batch.
        self.new_numbers: dict[int, set[int]] = defaultdict(set)
        self.frozen_numbers: dict[int, set[int]] = {}
        self.rolled_numbers: dict[int, set[int]] = {}
        self.settled_numbers: dict[int, set[int]] = {}
        # The status and the final batch, by trade number.
        self.outcomes: dict[int, tuple[str, int]] = {}
        for trade in self.accepted_trades:
            self.new_numbers[trade.batch_id].add(trade.trade_number)
        for batch_id, event in self.settlements.items():
            frozen = self.new_numbers[batch_id].union(event.retried).difference(event.cancelled)
            rolled = {number for group in event.rolled for number in group.trade_numbers}
            self.frozen_numbers[batch_id], self.rolled_numbers[batch_id] = frozen, rolled
            self.settled_numbers[batch_id] = frozen - rolled
            self.outcomes.update(dict.fromkeys(frozen - rolled, ("settled", batch_id)))
            self.outcomes.update(dict.fromkeys(event.cancelled, ("cancelled", batch_id)))

    def list_trades(self, numbers: Iterable[int]) -> list[AcceptedTrade]:
        return [self.trades[number] for number in numbers if number in self.trades]


class History:
    """The history that survived every restore, as the members read it during the run."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.members = {
            bic: MemberHistory([event for page in pages for event in page.events])
            for bic, pages in record.pages.items()
        }
        self.trades: dict[str, AcceptedTrade] = {}
        self.outcomes: dict[int, tuple[str, int]] = {}
        self.digests: dict[int, str] = {}
        for member in self.members.values():
            self.trades.update((trade.trade_id, trade) for trade in member.accepted_trades)
            self.outcomes.update(member.outcomes)
            for batch_id, settlement in member.settlements.items():
                self.digests[batch_id] = settlement.settlement_digest
        # When any client first saw each batch settled, which is after it settled.
        self.settlement_times: dict[int, float] = defaultdict(lambda: math.inf)
        sightings = [
            (event.batch_id, page.time)
            for pages in record.pages.values()
            for page in pages
            for event in page.events
            if isinstance(event, Settled)
        ]
        sightings += [
            (read.last_settled, read.end)
            for read in record.status_reads
            if self.digests.get(read.last_settled) == read.settlement_digest
        ]
        for batch_id, time in sightings:
            self.settlement_times[batch_id] = min(self.settlement_times[batch_id], time)
        for batch_id in sorted(self.settlement_times, reverse=True):
            times = (self.settlement_times[batch_id], self.settlement_times[batch_id + 1])
            self.settlement_times[batch_id] = min(times)
        # When each member first sent each trade.
        self.send_times: dict[tuple[str, Terms], float] = {}
        for submission in sorted(record.submissions, key=lambda item: item.start):
            for trade in submission.trades:
                self.send_times.setdefault((submission.member, get_terms(trade)), submission.start)
        # By key: the first attempt, and the final answers that no restore may have abandoned.
        self.first_attempts: dict[str, Command] = {}
        self.answers: dict[str, list[Command]] = {}
        for command in sorted(record.commands, key=lambda item: item.start):
            self.first_attempts.setdefault(command.key, command)
            if command.outcome in ("applied", "rejected") and record.is_durable(command.end):
                self.answers.setdefault(command.key, []).append(command)

    def list_sent(self, action: str) -> list[Command]:
        return [command for command in self.first_attempts.values() if command.action == action]

    def list_applied(self, action: str) -> list[Command]:
        commands = (answers[0] for answers in self.answers.values())
        return [item for item in commands if item.action == action and item.outcome == "applied"]

    def get_outcome(self, trade_id: str) -> tuple[str, int | None]:
        trade = self.trades.get(trade_id)
        return self.outcomes.get(trade.trade_number if trade else -1, ("pending", None))

    def get_settlement_time(self, trade_id: str) -> float:
        status, batch_id = self.get_outcome(trade_id)
        return self.settlement_times[batch_id] if status == "settled" and batch_id else math.inf
