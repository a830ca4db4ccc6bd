"""Requests and responses. Amounts are ints in minor units; `/openapi.json` has every field."""

from dataclasses import dataclass
from datetime import date, datetime
from typing import Literal, TypeVar

import msgspec

MAX_AMOUNT = 2**63 - 1

Model = TypeVar("Model")
# The most that the submitter's unsettled trades with this member may be worth.
AgreementLimit = int | Literal["unlimited", "revoked"]
# A "matched" trade settles once both parties have submitted it, and a "trusted" one needs only one.
AgreementMode = Literal["matched", "trusted"]
Instruction = Literal["hold", "release", "cancel"]


def decode_json(document: bytes | msgspec.Raw, model: type[Model]) -> Model:
    # Without strict mode, the API's decimal strings decode to ints of any size.
    return msgspec.json.decode(document, type=model, strict=False)


def check_amount(name: str, value: int, minimum: int = 1) -> int:
    """Return `value` if it is an int in range. A float may already have lost digits."""
    if type(value) is not int:
        raise TypeError(f"{name} must be an int in minor units, not {value!r}")
    if not minimum <= value <= MAX_AMOUNT:
        raise ValueError(f"{name} must be from {minimum} to 2**63 - 1, not {value}")
    return value


def check_trade_id(trade_id: str) -> str:
    """Return `trade_id` unless it is binary, which JSON would carry in Base64, as another id."""
    if isinstance(trade_id, bytes | bytearray | memoryview):
        raise TypeError(f"trade_id must be a str, not {trade_id!r}")
    return trade_id


def check_date(name: str, value: date) -> date:
    """Return `value` unless it is a datetime, whose date depends on its time zone."""
    if isinstance(value, datetime):
        raise TypeError(f"{name} must be a datetime.date without a time, not {value!r}")
    return value


# `Trade` and `TradeResult` come in millions. As structs that the garbage collector does not track,
# they take a fraction of the time of a dataclass; see journal/interfaces.md.
class Trade(msgspec.Struct, frozen=True, kw_only=True, gc=False, forbid_unknown_fields=True):
    """A trade to submit. `trade_date` and `trade_id` identify it; `amount` is the total cash."""

    trade_id: str
    trade_date: date
    buyer: str
    seller: str
    isin: str
    quantity: int
    amount: int

    def __post_init__(self) -> None:
        check_trade_id(self.trade_id)
        if type(self.trade_date) is not date:
            raise TypeError(f"trade_date must be a datetime.date, not {self.trade_date!r}")
        check_amount("quantity", self.quantity)
        check_amount("amount", self.amount)


class TradeWithOptions(Trade, frozen=True, kw_only=True):
    """A trade with optional fields. `Trade` lacks them, so that its `asdict` keeps its keys."""

    # Whether the member holds the trade from its submission on. It is no term of the trade.
    hold: bool = False

    def __post_init__(self) -> None:
        Trade.__post_init__(self)
        if type(self.hold) is not bool:
            raise TypeError(f"hold must be a bool, not {self.hold!r}")


class TradeResult(msgspec.Struct, frozen=True, gc=False):
    trade_id: str
    # `MemberClient.submit_trades` retries `queued` and `unknown`, and never returns them.
    status: Literal["accepted", "duplicate", "rejected", "queued", "unknown"]
    batch_id: int | None
    trade_number: int | None
    reason: str | None
    # The counterparty submitted other terms, and its trade is held until `release_trade`.
    is_counterparty_trade_held: bool = False

    @property
    def is_acknowledged(self) -> bool:
        """Whether the network has the trade. After a retry, a new trade can be a `duplicate`."""
        return self.status in ("accepted", "duplicate")


@dataclass(frozen=True, slots=True)
class AcceptedTrade:
    trade_id: str
    trade_date: date
    trade_number: int
    batch_id: int
    buyer: str
    seller: str
    isin: str
    quantity: int
    amount: int


@dataclass(frozen=True, slots=True)
class PendingTrade:
    trade: AcceptedTrade
    roll_reason: str | None
    is_held: bool
    is_held_by_counterparty: bool
    is_cancel_requested: bool
    is_cancel_requested_by_counterparty: bool
    has_own_record: bool
    is_held_for_conflict: bool = False
    awaits_own_submission: bool = False
    awaits_counterparty_submission: bool = False
    # Why the trade waits now: a value of `roll_reason`, or "next_batch".
    wait_reason: str = ""


@dataclass(frozen=True, slots=True)
class TradeDetails:
    trade_id: str
    trade_date: date
    trade_number: int
    buyer: str
    seller: str
    status: Literal["pending", "settled", "cancelled"]
    acknowledged_batch: int
    final_batch: int | None
    pending: PendingTrade | None
    # The terms, unless the node does not have them.
    trade: AcceptedTrade | None = None


@dataclass(frozen=True, slots=True)
class Shortfall:
    asset: str
    amount: int


@dataclass(frozen=True, slots=True)
class PendingPage:
    trades: list[PendingTrade]
    next: int | None
    total_count: int
    shortfalls: list[Shortfall]


@dataclass(frozen=True, slots=True)
class Problem:
    code: str
    # Whether the member's trades cannot settle, or are refused. Otherwise it is a warning.
    is_outage: bool
    since_ms: int | None
    message: str


@dataclass(frozen=True, slots=True)
class NodeStatus:
    bic: str
    member_id: int
    currency: str
    network_id: str
    is_ready: bool
    is_suspended: bool
    is_funding_enabled: bool
    settled_batch: int
    pending_count: int
    cursor: int
    role: Literal["active", "standby", "superseded"] = "active"
    node_epoch: int = 0
    history_epoch: int = 0
    network_state: Literal["running", "paused", "unreachable"] = "running"
    problems: tuple[Problem, ...] = ()


@dataclass(frozen=True, slots=True)
class Agreement:
    submitter: str
    limit: AgreementLimit
    mode: AgreementMode


@dataclass(frozen=True, slots=True)
class DefaultAgreement:
    """The matched agreement with each member for which this one has set none."""

    # "revoked" if the member has no default agreement.
    limit: AgreementLimit
    revoked_submitters: list[str]


@dataclass(frozen=True, slots=True)
class Holding:
    asset: str
    balance: int
    standing_cap: int


@dataclass(frozen=True, slots=True)
class Balances:
    settled_batch: int
    holdings: list[Holding]

    def get_balance(self, asset: str) -> int:
        return next((holding.balance for holding in self.holdings if holding.asset == asset), 0)


@dataclass(frozen=True, slots=True)
class Position:
    """`net` is negative for a debit."""

    asset: str
    net: int


@dataclass(frozen=True, slots=True)
class FundingCall:
    batch_id: int
    close_time_ms: int
    positions: list[Position]
    worst_case_cash: int
    cash_headroom: int
    authorised_cash: int | None
    is_open: bool


@dataclass(frozen=True, slots=True)
class Movement:
    """`amount` is negative for a debit."""

    batch_id: int
    kind: Literal["deposit", "withdrawal", "transfer", "other_dates"]
    asset: str
    counterparty: str | None
    amount: int


@dataclass(frozen=True, slots=True)
class ProjectedAsset:
    """The nets are negative for a debit."""

    asset: str
    balance: int
    frozen_net: int
    net: int
    worst_case_debit: int
    shortfall: int
    worst_case_shortfall: int
    surplus: int
    unauthorised: int


@dataclass(frozen=True, slots=True)
class Limit:
    kind: Literal["batch_cash", "daily_cash", "standing_cap", "agreement"]
    # The asset, or the submitter of an agreement.
    subject: str
    limit: int
    used: int
    remaining: int


@dataclass(frozen=True, slots=True)
class Projection:
    batch_id: int
    close_time_ms: int | None
    trade_count: int
    withheld_count: int
    # Cash is first.
    assets: list[ProjectedAsset]
    limits: list[Limit]


@dataclass(frozen=True, slots=True)
class TradeReference:
    trade_id: str
    trade_date: date


@dataclass(frozen=True, slots=True)
class InstructionFailure:
    trade: TradeReference
    reason: str


@dataclass(frozen=True, slots=True)
class InstructionReport:
    applied_count: int
    # The applied cancellations to which both parties have now agreed.
    cancelled_count: int
    failed_count: int
    # Empty for a counterparty's trades, which fail only if they are settling or still queued.
    failures: list[InstructionFailure]
    # The applied cancellations that withdrew a trade which was queued during a pause.
    withdrawn_count: int = 0
