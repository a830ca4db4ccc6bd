"""Follows a member's events, and tells which of its pending trades are eligible."""

from collections import defaultdict

from kairn import (
    AcceptedTrade,
    Event,
    FundingCalled,
    Instructed,
    MatchChanged,
    Settled,
    SuspensionChanged,
    TradeAccepted,
)
from kairn.events import (
    CancelledByRetirement,
    CancelledWithPredecessor,
    InstrumentsChanged,
    TradeSplit,
)

from .history import History, MemberHistory

COVER_REASON_SUFFIXES = ("_cash", "_securities", "_not_authorised", "_no_answer")


class TradeStates:
    """The state of one member's trades, by number, after a prefix of its events."""

    def __init__(self, member: MemberHistory) -> None:
        self.member = member
        self.pending: dict[int, AcceptedTrade] = {}
        # The trades whose last listing was for a lack of cover, with its reason.
        self.cover_reasons: dict[int, str] = {}
        # The trades that their submitter cancelled while they were unmatched.
        self.cancelled_while_unmatched: set[int] = set()
        self._own_submissions: set[int] = set()
        self._unmatched: set[int] = set()
        # Cancelled or split, though no statement has listed them yet.
        self._ending: set[int] = set()
        # By ISIN.
        self._statuses: dict[str, str] = {}
        # Both are by `is_own`.
        self._held: dict[bool, set[int]] = defaultdict(set)
        self._cancel_requests: dict[bool, set[int]] = defaultdict(set)

    def is_blocked(self, number: int) -> bool:
        """Return whether the trade is unmatched, held, cancelled or split, or its instrument blocked."""
        if self._statuses.get(self.member.trades[number].isin, "active") != "active":
            return True
        groups = (self._unmatched, self._ending, *self._held.values())
        return any(number in group for group in groups)

    def apply_event(self, event: Event) -> list[int]:
        """Return the numbers of the trades that `event` names. A batch's events name none."""
        match event:
            case TradeAccepted(trade=trade):
                self.pending[trade.trade_number] = trade
                if event.is_own_submission:
                    self._own_submissions.add(trade.trade_number)
                return [trade.trade_number]
            case TradeSplit():
                numbers = [child.trade_number for child in event.children]
                self.pending.update((number, self.member.trades[number]) for number in numbers)
                for instructed in (*self._held.values(), *self._cancel_requests.values()):
                    if event.trade_number in instructed:
                        instructed.update(numbers)
                self._ending.add(event.trade_number)
                return [event.trade_number, *numbers]
            case CancelledWithPredecessor() | CancelledByRetirement():
                self._ending.add(event.trade_number)
                return [event.trade_number]
            case InstrumentsChanged():
                self._statuses.update(dict.fromkeys(event.isins, event.status))
                return [number for number, it in self.pending.items() if it.isin in event.isins]
            case Instructed():
                self._apply_instruction(event)
                return [event.trade_number]
            case MatchChanged():
                apply = self._unmatched.difference_update
                (apply if event.is_matched else self._unmatched.update)(event.trade_numbers)
                return event.trade_numbers
            case Settled():
                for number in (*event.retried, *event.cancelled):
                    self.cover_reasons.pop(number, None)
                for group in event.rolled:
                    if group.reason.endswith(COVER_REASON_SUFFIXES):
                        self.cover_reasons.update(dict.fromkeys(group.trade_numbers, group.reason))
                for number in self.member.settled_numbers[event.batch_id].union(event.cancelled):
                    self.pending.pop(number, None)
        return []

    def _apply_instruction(self, event: Instructed) -> None:
        number = event.trade_number
        if event.instruction == "hold":
            self._held[event.is_own].add(number)
        elif event.instruction == "release":
            self._held[event.is_own].discard(number)
        else:
            self._cancel_requests[event.is_own].add(number)
            if number in self._unmatched and event.is_own == (number in self._own_submissions):
                self.cancelled_while_unmatched.add(number)
                self._ending.add(number)
            if number in self._cancel_requests[not event.is_own]:
                self._ending.add(number)


def list_unmatched_cancellations(history: History) -> set[int]:
    """Return the numbers of the trades that their submitter could cancel alone."""
    numbers: set[int] = set()
    for member in history.members.values():
        states = TradeStates(member)
        for event in member.events:
            states.apply_event(event)
        numbers |= states.cancelled_while_unmatched
    return numbers


def list_suspended_members(history: History) -> dict[int, set[str]]:
    """Return the members that were suspended at each batch's freeze."""
    suspended: dict[int, set[str]] = defaultdict(set)
    for bic, member in history.members.items():
        is_suspended = False
        for event in member.events:
            if isinstance(event, SuspensionChanged):
                is_suspended = event.is_suspended
            elif isinstance(event, FundingCalled) and is_suspended:
                suspended[event.batch_id].add(bic)
    return suspended


def list_carried_numbers(history: History) -> dict[tuple[str, int], set[int]]:
    """Return the eligible trades that wait for cover at each call, by member and batch."""
    suspended, carried = list_suspended_members(history), {}
    for bic, member in history.members.items():
        states = TradeStates(member)
        for event in member.events:
            states.apply_event(event)
            if isinstance(event, FundingCalled):
                result = member.settlements.get(event.batch_id)
                is_closed = result is not None and result.is_closed
                numbers = set() if is_closed else states.cover_reasons.keys() - event.retried
                carried[bic, event.batch_id] = {
                    trade.trade_number
                    for trade in member.list_trades(numbers)
                    if not states.is_blocked(trade.trade_number)
                    and suspended[event.batch_id].isdisjoint((trade.buyer, trade.seller))
                }
    return carried
