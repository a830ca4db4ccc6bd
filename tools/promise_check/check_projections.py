"""Recomputes each projection exactly, as docs/member-api.md defines it, from the member's events."""

import itertools
from collections import Counter, defaultdict
from datetime import date
from typing import NamedTuple

from kairn import Event, FundingCalled, Settled, TradeAccepted

from .history import History, MemberHistory, compute_balance_changes, compute_net, get_root_id
from .record import ProjectionRead
from .report import Report
from .trade_states import TradeStates


class Group(NamedTuple):
    """Eligible trades that the projection treats alike."""

    # The batch that can settle them, or the date that has not opened.
    due: int | date
    # "own" or "counterparty" if they last rolled for that party's cover.
    short_party: str
    isin: str
    is_purchase: bool


class ProjectionModel:
    def __init__(self, bic: str, member: MemberHistory) -> None:
        self.bic, self.member, self.states = bic, member, TradeStates(member)
        self.balances = Counter[str]()
        self.last_frozen = self.last_settled = 0
        self._due_date = date.min
        # By trade number: the last batch that it joined.
        self._joined_batches: dict[int, int] = {}
        self._groups: dict[int, Group] = {}
        self._nets: dict[Group, Counter[str]] = defaultdict(Counter)
        self._pending_ids: set[str] = set()

    def apply_event(self, event: Event) -> None:
        numbers = self.states.apply_event(event)
        self.balances.update(compute_balance_changes(event))
        match event:
            case TradeAccepted():
                self._pending_ids.add(event.trade.trade_id)
            case FundingCalled():
                self.last_frozen = event.batch_id
                joined = self.member.new_numbers[event.batch_id].difference(event.withdrawn)
                self._joined_batches.update(
                    dict.fromkeys([*joined, *event.retried], event.batch_id)
                )
                result = self.member.settlements.get(event.batch_id)
                if result and result.business_date and not result.is_closed:
                    self._due_date = result.business_date
            case Settled():
                self.last_settled = event.batch_id
        if isinstance(event, FundingCalled | Settled):
            self._pending_ids = {get_root_id(it.trade_id) for it in self.states.pending.values()}
            self._groups.clear()
            self._nets.clear()
            numbers = list(self.states.pending)
        for number in numbers:
            self._update_group(number)

    def _update_group(self, number: int) -> None:
        if (trade := self.states.pending.get(number)) is None:
            return
        net = compute_net(self.bic, [trade])
        if previous_group := self._groups.pop(number, None):
            self._nets[previous_group].subtract(net)
        if self.states.is_blocked(number):
            return
        reason = self.states.cover_reasons.get(number, "")
        due: int | date = self._joined_batches.get(number, 0)
        if trade.settlement_date and trade.settlement_date > self._due_date:
            due = trade.settlement_date
        elif trade.after in self._pending_ids:
            return
        elif self._joined_batches.get(number, 0) <= self.last_settled:
            # Every close considers the trades that wait for cover.
            due = self.last_settled + 1 if reason else self.last_frozen + 1
        group = Group(due, reason.partition("_")[0], trade.isin, trade.buyer == self.bic)
        self._groups[number] = group
        self._nets[group].update(net)

    def has_possible_chain(self) -> bool:
        """Return whether purchases and sales of one instrument both wait for the own cover.

        The shortfall is then only an upper bound, because a counterparty may be short too.
        """
        groups = [group for group, net in self._nets.items() if any(net.values())]
        sides = {(it.isin, it.is_purchase) for it in groups if it.short_party == "own"}
        return any((isin, not is_purchase) in sides for isin, is_purchase in sides)

    def explains_read(self, read: ProjectionRead) -> bool:
        nets: dict[int | date, Counter[str]] = defaultdict(Counter)
        covered_nets: dict[int | date, Counter[str]] = defaultdict(Counter)
        for group, net in self._nets.items():
            nets[group.due].update(net)
            if group.short_party != "counterparty":
                covered_nets[group.due].update(net)
        batch_ids = range(self.last_settled + 1, self.last_frozen + 2)
        rows = {row.asset: row for row in read.projection.assets}
        if any(nets[it][asset] for it in batch_ids for asset in nets[it].keys() - rows.keys()):
            return False
        for asset, row in rows.items():
            balance, sums = self.balances[asset], [nets[it][asset] for it in batch_ids]
            if (row.balance, row.frozen_net, row.net) != (balance, sum(sums[:-1]), sums[-1]):
                return False
            covered_sums = [covered_nets[it][asset] for it in batch_ids]
            debit = -min(0, *itertools.accumulate(sums), *itertools.accumulate(covered_sums))
            expected = (max(0, debit - balance), max(0, balance - debit))
            is_bound = row.shortfall >= expected[0] and row.surplus <= expected[1]
            if (row.shortfall, row.surplus) != expected and not (
                is_bound and self.has_possible_chain()
            ):
                return False
        return self._explains_dates(read, nets)

    def _explains_dates(self, read: ProjectionRead, nets: dict[int | date, Counter[str]]) -> bool:
        balances = self.balances.copy()
        for due, net in nets.items():
            if not isinstance(due, date):
                balances.update(net)
        listed = {item.settlement_date: item.assets for item in read.projection.dates}
        for due in sorted(listed.keys() | {due for due in nets if isinstance(due, date)}):
            rows = listed.get(due, [])
            balances.update(nets[due])
            if Counter({row.asset: row.net for row in rows}) != nets[due] or any(
                row.shortfall != max(0, -balances[row.asset]) for row in rows
            ):
                return False
        return True


def check_projections(history: History, report: Report) -> None:
    record = history.record
    reads = [
        read
        for read in record.projection_reads
        # The events tell neither of a counterparty's suspension nor of an unconfirmed date.
        if not any(
            record.overlaps_interval(kind, read.start, read.end)
            for kind in ("data_loss", "default", "wrong_majority_clock")
        )
    ]
    for bic in sorted({read.member for read in reads}):
        member, own_reads = history.members[bic], [it for it in reads if it.member == bic]
        unexplained: dict[int, list[ProjectionRead]] = defaultdict(list)
        for read in own_reads:
            unexplained[read.projection.batch_id].append(read)
        model = ProjectionModel(bic, member)
        accepted_ids = {""}
        for event in member.events:
            model.apply_event(event)
            if isinstance(event, TradeAccepted):
                accepted_ids.add(event.trade.trade_id)
            unexplained[model.last_frozen + 1] = [
                read
                for read in unexplained[model.last_frozen + 1]
                if read.acknowledged_id not in accepted_ids or not model.explains_read(read)
            ]
        for read in own_reads:
            is_exact = read not in unexplained[read.projection.batch_id]
            report.check_rule("Projection", "the exact figures", is_exact, read)
            has_shortfall = any(row.shortfall for row in read.projection.assets)
            report.totals["projections with a shortfall"] += has_shortfall
