"""Indexes of a record, which the checks share."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import replace

from kairn import (
    AcceptedTrade,
    Deposited,
    Event,
    FundingCalled,
    Settled,
    Trade,
    TradeAccepted,
    Withdrawn,
)
from kairn.events import TradeSplit

from .record import CURRENCY, Command, Record

Terms = tuple[object, ...]
CHILD_SEPARATOR = "·"
DEFAULT_OPTIONS = {"settlement_date": None, "kind": "dvp", "after": None, "allows_partial": False}


def get_terms(trade: Trade | AcceptedTrade) -> Terms:
    parties, sizes = (trade.buyer, trade.seller), (trade.quantity, trade.amount)
    options = (getattr(trade, name, default) for name, default in DEFAULT_OPTIONS.items())
    return (trade.trade_id, trade.trade_date, *parties, trade.isin, *sizes, *options)


def get_root_id(trade_id: str) -> str:
    return trade_id.partition(CHILD_SEPARATOR)[0]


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


def compute_balance_changes(event: Event) -> Counter[str]:
    if isinstance(event, Deposited | Withdrawn):
        return Counter(
            {event.asset: event.amount if isinstance(event, Deposited) else -event.amount}
        )
    return sum_transfers(event) if isinstance(event, Settled) else Counter()


class MemberHistory:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.accepted_trades = [item.trade for item in events if isinstance(item, TradeAccepted)]
        self.trades = {trade.trade_number: trade for trade in self.accepted_trades}
        # By the parent's id.
        self.children: dict[str, list[AcceptedTrade]] = {}
        self._add_children()
        self.calls = {item.batch_id: item for item in events if isinstance(item, FundingCalled)}
        self.settlements = {item.batch_id: item for item in events if isinstance(item, Settled)}
        # Trade numbers, by batch.
        self.new_numbers: dict[int, set[int]] = defaultdict(set)
        self.frozen_numbers: dict[int, set[int]] = {}
        self.rolled_numbers: dict[int, set[int]] = {}
        self.settled_numbers: dict[int, set[int]] = {}
        # The status and the final batch, by trade number.
        self.outcomes: dict[int, tuple[str, int]] = {}
        for trade in self.trades.values():
            self.new_numbers[trade.batch_id].add(trade.trade_number)
        for batch_id, event in self.settlements.items():
            frozen = self.new_numbers[batch_id].union(event.retried).difference(event.cancelled)
            rolled = {number for group in event.rolled for number in group.trade_numbers}
            self.frozen_numbers[batch_id], self.rolled_numbers[batch_id] = frozen, rolled
            self.settled_numbers[batch_id] = frozen - rolled
            self.outcomes.update(dict.fromkeys(frozen - rolled, ("settled", batch_id)))
            for trade in self.list_trades(event.cancelled):
                status = "split" if trade.trade_id in self.children else "cancelled"
                self.outcomes[trade.trade_number] = (status, batch_id)

    def _add_children(self) -> None:
        collecting_batch = 1
        for event in self.events:
            if isinstance(event, FundingCalled):
                collecting_batch = event.batch_id + 1
            elif isinstance(event, TradeSplit):
                parent = self.trades[event.trade_number]
                children = self.children[parent.trade_id] = [
                    replace(
                        parent,
                        trade_id=f"{get_root_id(parent.trade_id)}{CHILD_SEPARATOR}{child.part}",
                        trade_number=child.trade_number,
                        batch_id=collecting_batch,
                        quantity=child.quantity,
                        amount=child.amount,
                        parent_number=parent.trade_number,
                    )
                    for child in event.children
                ]
                self.trades.update((child.trade_number, child) for child in children)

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
        self.children: dict[str, list[AcceptedTrade]] = {}
        self.outcomes: dict[int, tuple[str, int]] = {}
        self.digests: dict[int, str] = {}
        for member in self.members.values():
            self.trades.update((trade.trade_id, trade) for trade in member.trades.values())
            self.children.update(member.children)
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
        # Both are by action.
        self._sent: dict[str, list[Command]] = defaultdict(list)
        self._applied: dict[str, list[Command]] = defaultdict(list)
        for command in self.first_attempts.values():
            self._sent[command.action].append(command)
        for command, *_ in self.answers.values():
            if command.outcome == "applied":
                self._applied[command.action].append(command)

    def list_sent(self, action: str) -> list[Command]:
        return self._sent[action]

    def list_applied(self, action: str) -> list[Command]:
        return self._applied[action]

    def get_outcome(self, trade_id: str) -> tuple[str, int | None]:
        trade = self.trades.get(trade_id)
        return self.outcomes.get(trade.trade_number if trade else -1, ("pending", None))

    def list_leaves(self, trade_id: str) -> list[str]:
        """Return `trade_id`, or the ids of the unsplit trades that have replaced it."""
        children = self.children.get(trade_id, ())
        return [leaf for it in children for leaf in self.list_leaves(it.trade_id)] or [trade_id]

    def list_lineage(self, trade_id: str) -> list[str]:
        """Return `trade_id` and the ids of its ancestors."""
        trade = self.trades.get(trade_id)
        if trade is None or trade.parent_number is None:
            return [trade_id]
        parent = self.members[trade.seller].trades[trade.parent_number]
        return [trade_id, *self.list_lineage(parent.trade_id)]

    def get_settlement_time(self, trade_id: str) -> float:
        """Return when the trade, or the first of its children, was seen to have settled."""
        if children := self.children.get(trade_id):
            return min(self.get_settlement_time(child.trade_id) for child in children)
        status, batch_id = self.get_outcome(trade_id)
        return self.settlement_times[batch_id] if status == "settled" and batch_id else math.inf
