"""Finds the waiting trades that the member API adds to the positions of each funding call."""

from collections import defaultdict

from kairn import FundingCalled, Instructed, MatchChanged, Settled, SuspensionChanged

from .history import History

COVER_REASON_SUFFIXES = ("_cash", "_securities", "_not_authorised", "_no_answer")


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
        # The trades whose last listing was for a lack of cover.
        waiting: set[int] = set()
        unmatched: set[int] = set()
        # Both are by `is_own`.
        held: dict[bool, set[int]] = defaultdict(set)
        cancelled: dict[bool, set[int]] = defaultdict(set)
        for event in member.events:
            match event:
                case Instructed(instruction="hold"):
                    held[event.is_own].add(event.trade_number)
                case Instructed(instruction="release"):
                    held[event.is_own].discard(event.trade_number)
                case Instructed(instruction="cancel"):
                    cancelled[event.is_own].add(event.trade_number)
                case MatchChanged(is_matched=True):
                    unmatched.difference_update(event.trade_numbers)
                case MatchChanged():
                    unmatched.update(event.trade_numbers)
                case Settled():
                    waiting.difference_update(event.retried, event.cancelled)
                    for group in event.rolled:
                        if group.reason.endswith(COVER_REASON_SUFFIXES):
                            waiting.update(group.trade_numbers)
                case FundingCalled():
                    cancelling = cancelled[True] & cancelled[False]
                    numbers = waiting.difference(
                        event.retried, unmatched, cancelling, *held.values()
                    )
                    carried[bic, event.batch_id] = {
                        trade.trade_number
                        for trade in member.list_trades(numbers)
                        if suspended[event.batch_id].isdisjoint((trade.buyer, trade.seller))
                    }
    return carried
