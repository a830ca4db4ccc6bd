"""The member's events. Only `Settled` is verified against a certificate."""

from dataclasses import dataclass, field
from datetime import date
from typing import Any, Literal

import msgspec

from .models import AcceptedTrade, ChildTrade, Movement, Position, Shortfall, decode_json


class Event:
    """The base class."""

    __slots__ = ()


@dataclass(frozen=True, slots=True)
class TradeAccepted(Event):
    trade: AcceptedTrade
    is_own_submission: bool


@dataclass(frozen=True, slots=True)
class TradeRejected(Event):
    trade_id: str
    trade_date: date
    reason: str


@dataclass(frozen=True, slots=True)
class Deposited(Event):
    asset: str
    amount: int


@dataclass(frozen=True, slots=True)
class Withdrawn(Event):
    asset: str
    amount: int


@dataclass(frozen=True, slots=True)
class Instructed(Event):
    trade_number: int
    instruction: Literal["hold", "release", "cancel"]
    is_own: bool


@dataclass(frozen=True, slots=True)
class SuspensionChanged(Event):
    is_suspended: bool


@dataclass(frozen=True, slots=True)
class MatchChanged(Event):
    """The trades now wait for a second submission, or no longer do."""

    trade_numbers: list[int]
    is_matched: bool


@dataclass(frozen=True, slots=True)
class ConflictHeld(Event):
    """This member submitted other terms for the trade. The `Instructed` of its hold follows."""

    trade_number: int


@dataclass(frozen=True, slots=True)
class TradeSplit(Event):
    """`children` have replaced the trade. A later `Settled` lists it in `cancelled`."""

    trade_number: int
    children: list[ChildTrade]


@dataclass(frozen=True, slots=True)
class CancelledWithPredecessor(Event):
    """The trade that its `after` names was cancelled, and so is this one."""

    trade_number: int


@dataclass(frozen=True, slots=True)
class InstrumentsChanged(Event):
    """The issuer has set the status of these instruments: `active`, `blocked` or `retired`."""

    isins: list[str]
    status: str


@dataclass(frozen=True, slots=True)
class CancelledByRetirement(Event):
    """The trade's instrument is retired. A later `Settled` lists the trade in `cancelled`."""

    trade_number: int


@dataclass(frozen=True, slots=True)
class PauseChanged(Event):
    is_paused: bool


@dataclass(frozen=True, slots=True)
class Restored(Event):
    """The network was restored from a backup whose last settled batch is `settled_batch`."""

    history_epoch: int
    settled_batch: int


@dataclass(frozen=True, slots=True)
class FundingCalled(Event):
    batch_id: int
    close_time_ms: int
    positions: list[Position]
    # A node that is not upgraded yet omits the following fields.
    retried: list[int] = field(default_factory=list)
    withdrawn: list[int] = field(default_factory=list)
    carried_count: int = 0
    carried_cash: int = 0


@dataclass(frozen=True, slots=True)
class RolledTrades:
    reason: str
    trade_numbers: list[int]


@dataclass(frozen=True, slots=True)
class Settled(Event):
    """The batch's own trades and `retried` settled, except those in `rolled` or `cancelled`."""

    batch_id: int
    settlement_digest: str
    transfers: list[Movement]
    retried: list[int]
    rolled: list[RolledTrades]
    cancelled: list[int]
    shortfalls: list[Shortfall]
    # The date of the statement that has the batch, and whether the batch completes it.
    business_date: date | None = None
    is_last_of_day: bool = False
    # Whether the network was closed, so that no trade could settle.
    is_closed: bool = False


@dataclass(frozen=True, slots=True)
class UnknownEvent(Event):
    """An event of a type that a newer node added, as plain JSON values."""

    fields: dict[str, Any]


@dataclass(frozen=True, slots=True)
class EventPage:
    """Store `next_cursor` in the same transaction as the effects of `events`."""

    events: list[Event]
    next_cursor: int


EVENT_TYPES: dict[str, type[Event]] = {
    "trade_accepted": TradeAccepted,
    "trade_rejected": TradeRejected,
    "deposited": Deposited,
    "withdrawn": Withdrawn,
    "instructed": Instructed,
    "suspension_changed": SuspensionChanged,
    "match_changed": MatchChanged,
    "conflict_held": ConflictHeld,
    "trade_split": TradeSplit,
    "cancelled_with_predecessor": CancelledWithPredecessor,
    "instruments_changed": InstrumentsChanged,
    "cancelled_by_retirement": CancelledByRetirement,
    "pause_changed": PauseChanged,
    "restored": Restored,
    "funding_called": FundingCalled,
    "settled": Settled,
}


class _EncodedPage(msgspec.Struct):
    events: list[msgspec.Raw]
    next_cursor: int


class _Tag(msgspec.Struct):
    type: str


def _decode_event(document: msgspec.Raw) -> Event:
    if event_type := EVENT_TYPES.get(decode_json(document, _Tag).type):
        return decode_json(document, event_type)
    return UnknownEvent(msgspec.json.decode(document))


def decode_event_page(document: bytes) -> EventPage:
    page = decode_json(document, _EncodedPage)
    return EventPage([_decode_event(event) for event in page.events], page.next_cursor)
