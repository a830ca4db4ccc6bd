"""Requests and responses. Amounts are ints in minor units; `/openapi.json` has every field."""

from dataclasses import dataclass, field
from datetime import date, datetime
from typing import Literal, TypeVar, get_args

import msgspec

MAX_AMOUNT = 2**63 - 1

Model = TypeVar("Model")
# The most that the submitter's unsettled trades with this member may be worth.
AgreementLimit = int | Literal["unlimited", "revoked"]
# A "matched" trade settles once both parties have submitted it, and a "trusted" one needs only one.
AgreementMode = Literal["matched", "trusted"]
Instruction = Literal["hold", "release", "cancel"]
# A "free" delivery has no amount. In a "payment" the buyer pays, and gets no securities.
TradeKind = Literal["dvp", "free", "payment"]
# The party that keeps a due trade from settling.
Fault = Literal["own", "counterparty", "both", "none"]
TRADE_KINDS = get_args(TradeKind)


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
    """A trade with optional fields. `Trade` lacks them, so that its `asdict` keeps its keys.

    Both parties must submit equal values of every field but `hold`.
    """

    # Only a payment omits the first two, and only a free delivery the third.
    isin: str = ""
    quantity: int = 0
    amount: int = 0
    # Without it, the trade is due at once.
    settlement_date: date | None = None
    kind: TradeKind = "dvp"
    # The id of an earlier trade of the same two parties, which must settle first.
    after: str | None = None
    # The default is `trade_date`.
    after_trade_date: date | None = None
    # Whether the seller may split the trade.
    allows_partial: bool = False
    # Whether the member holds the trade from its submission on. It is no term of the trade.
    hold: bool = False

    def __post_init__(self) -> None:
        check_trade_id(self.trade_id)
        if self.kind not in TRADE_KINDS:
            raise ValueError(f"kind must be one of {TRADE_KINDS}, not {self.kind!r}")
        for name, value, value_type in [
            ("trade_date", self.trade_date, date),
            ("settlement_date", self.settlement_date, date),
            ("after", self.after, str),
            ("after_trade_date", self.after_trade_date, date),
            ("allows_partial", self.allows_partial, bool),
            ("hold", self.hold, bool),
        ]:
            is_omitted = value is None and value_type is not bool and name != "trade_date"
            if type(value) is not value_type and not is_omitted:
                raise TypeError(f"{name} must be a {value_type.__name__}, not {value!r}")
        for name, size, is_unused in [
            ("quantity", self.quantity, self.kind == "payment"),
            ("amount", self.amount, self.kind == "free"),
        ]:
            if check_amount(name, size, 0 if is_unused else 1) and is_unused:
                raise ValueError(f"{name} must be 0 for the kind {self.kind!r}, not {size}")
        if (self.kind == "payment") == bool(self.isin):
            raise ValueError(f"isin must be empty exactly for a payment, but is {self.isin!r}")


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
    settlement_date: date | None = None
    kind: TradeKind = "dvp"
    after: str | None = None
    after_trade_date: date | None = None
    allows_partial: bool = False
    # The trade whose split created this one.
    parent_number: int | None = None


@dataclass(frozen=True, slots=True)
class ChildTrade:
    """One of the two trades that replace a split one. Its other terms are the parent's."""

    trade_number: int
    part: int
    quantity: int
    amount: int
    # The submitted id, "·" and `part`. An event has none.
    trade_id: str | None = None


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
    # The business days since the one on which the trade was due. Both are None before that day.
    age_days: int | None = None
    at_fault: Fault | None = None


@dataclass(frozen=True, slots=True)
class TradeDetails:
    trade_id: str
    trade_date: date
    trade_number: int
    buyer: str
    seller: str
    status: Literal["pending", "settled", "cancelled", "split"]
    acknowledged_batch: int
    final_batch: int | None
    pending: PendingTrade | None
    # The terms, unless the node does not have them.
    trade: AcceptedTrade | None = None
    # The ids of the two trades that replaced it.
    children: list[str] = field(default_factory=list)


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
class FailPage:
    """Trades that are due and have not settled."""

    trades: list[PendingTrade]
    next: int | None
    total_count: int
    # The last business date that has opened, and whether its last batch has settled.
    business_date: date
    is_final: bool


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
    network_state: Literal["running", "paused", "closed", "unreachable"] = "running"
    problems: tuple[Problem, ...] = ()
    business_date: date | None = None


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
class DatedAsset:
    """`shortfall` is the deposit, in all, that covers `net` after every earlier date's trades."""

    asset: str
    net: int
    shortfall: int


@dataclass(frozen=True, slots=True)
class ProjectedDate:
    settlement_date: date
    trade_count: int
    withheld_count: int
    assets: list[DatedAsset]


@dataclass(frozen=True, slots=True)
class Projection:
    batch_id: int
    close_time_ms: int | None
    trade_count: int
    withheld_count: int
    # Cash is first.
    assets: list[ProjectedAsset]
    limits: list[Limit]
    # The settlement dates that have not opened. No other field counts their trades.
    dates: list[ProjectedDate] = field(default_factory=list)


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
