"""What the clients sent and received. Times are seconds since `Record.start_time`."""

import math
import time
from dataclasses import dataclass, field
from datetime import date
from typing import Literal

from kairn import Balances, Event, Trade, TradeDetails, TradeResult, TradeWithOptions
from kairn.models import Projection

CURRENCY = "EUR"
BATCH_INTERVAL_MS = 1000
DISTRIBUTION_ID_PREFIX = "KDIST/"

# "refused" is an error of the node, which says nothing about the ledger.
Outcome = Literal["applied", "rejected", "refused", "unknown"]
IntervalKind = Literal[
    "data_loss",
    "no_majority",
    "isolation",
    "wrong_majority_clock",
    "suspension",
    "abandoned_disk",
    "default",
]


@dataclass
class Submission:
    """One attempt. `results` is None if it had no answer."""

    member: str
    trades: list[Trade]
    start: float
    end: float = math.inf
    results: list[TradeResult] | None = None


@dataclass
class Command:
    """One attempt. All attempts of a command have the same `key`."""

    member: str
    action: str
    key: str
    # An asset or a trade id.
    subject: str = ""
    # No two keys have the same non-zero amount, so an event identifies its command. For a split,
    # it is the first child's quantity.
    amount: int = 0
    target: Literal["active", "superseded", "minority"] = "active"
    start: float = 0.0
    end: float = math.inf
    outcome: Outcome = "unknown"
    # The revoked amount, whether a cancellation is complete, the number of new deposits, the first
    # child's number, or the last settled batch after a stop of funding.
    value: int | None = None
    error: str = ""


@dataclass
class Page:
    time: float
    next_cursor: int
    events: list[Event]


@dataclass
class BalanceRead:
    member: str
    end: float
    balances: Balances


@dataclass
class TradeRead:
    """A look-up of an acknowledged trade. `details` is None if it was not found."""

    member: str
    trade_id: str
    start: float
    end: float
    details: TradeDetails | None


@dataclass
class ProjectionRead:
    member: str
    # A trade that was acknowledged before the read, or "".
    acknowledged_id: str
    start: float
    end: float
    projection: Projection


@dataclass
class StatusRead:
    replica: int
    start: float
    end: float
    last_frozen: int
    last_settled: int
    settlement_digest: str
    is_serving: bool = True


@dataclass
class BatchRead:
    """The fields after `positions_digest` are set only for a settled batch."""

    replica: int
    end: float
    batch_id: int
    positions_digest: str
    settlement_digest: str | None = None
    previous_digest: str = ""
    signers: list[int] = field(default_factory=list)
    next_signers: list[int] = field(default_factory=list)
    exclusion_rounds: int = 0
    excluded_members: list[str] = field(default_factory=list)


@dataclass
class Interval:
    """A period in which a fault changes what is promised."""

    kind: IntervalKind
    start: float
    end: float = math.inf
    replicas: list[int] = field(default_factory=list)
    member: str = ""


@dataclass
class DayEnd:
    """The operator's calendar."""

    next_date: date
    cutoff_time: float
    opening_time: float


@dataclass
class Suspension:
    member: str
    # The batches that both collected their trades and closed their funding during it.
    batch_ids: range


@dataclass
class Observation:
    """A result that a runbook or a command's documentation predicts."""

    promise: str
    subject: str
    actual: object
    expected: object


@dataclass
class MemberSettings:
    batch_cash_limit: int | None = 2**62
    daily_cash_limit: int | None = None
    requires_match: bool = False
    sweep_threshold: int | None = None
    # It has no agreement with this member, in either direction.
    unrelated_member: str | None = None


@dataclass
class Record:
    members: dict[str, MemberSettings]
    start_time: float = field(default_factory=time.time)
    monotonic_start_time: float = field(default_factory=time.monotonic)
    submissions: list[Submission] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    # By member: the pages that it read during the run, less those that a restore abandoned.
    pages: dict[str, list[Page]] = field(default_factory=dict)
    # By member: the events from cursor 0, read after the run.
    final_events: dict[str, list[Event]] = field(default_factory=dict)
    final_balances: dict[str, Balances] = field(default_factory=dict)
    balance_reads: list[BalanceRead] = field(default_factory=list)
    trade_reads: list[TradeRead] = field(default_factory=list)
    projection_reads: list[ProjectionRead] = field(default_factory=list)
    status_reads: list[StatusRead] = field(default_factory=list)
    batch_reads: list[BatchRead] = field(default_factory=list)
    intervals: list[Interval] = field(default_factory=list)
    suspensions: list[Suspension] = field(default_factory=list)
    retired_isins: list[str] = field(default_factory=list)
    day_end: DayEnd | None = None
    observations: list[Observation] = field(default_factory=list)
    # For the start and each recovery: a time at which the standing cap on cash was 0, and the last
    # batch that had drawn on it.
    cap_baselines: list[tuple[float, int]] = field(default_factory=lambda: [(-math.inf, 0)])
    audit_totals: dict[str, int] = field(default_factory=dict)
    # What the issuers read after the run. A movement is a member, an asset and a signed amount.
    supplies: dict[str, int] = field(default_factory=dict)
    movements: list[tuple[str, str, int]] = field(default_factory=list)

    def get_time(self) -> float:
        return time.monotonic() - self.monotonic_start_time

    def begin_interval(self, kind: IntervalKind) -> Interval:
        interval = Interval(kind, self.get_time())
        self.intervals.append(interval)
        return interval

    def list_intervals(self, kind: IntervalKind) -> list[Interval]:
        return [interval for interval in self.intervals if interval.kind == kind]

    def overlaps_interval(self, kind: IntervalKind, start: float, end: float) -> bool:
        return any(start <= item.end and item.start <= end for item in self.list_intervals(kind))

    def is_durable(self, response_time: float) -> bool:
        """Whether no restore was permitted to abandon a response of that time."""
        return not self.overlaps_interval("data_loss", response_time, response_time)

    def has_agreement(self, trade: Trade) -> bool:
        return self.members[trade.buyer].unrelated_member != trade.seller

    def add_observation(self, promise: str, subject: str, actual: object, expected: object) -> None:
        subject = f"{subject} at {self.get_time():.1f} s"
        self.observations.append(Observation(promise, subject, actual, expected))


def is_held_row(trade: Trade) -> bool:
    return isinstance(trade, TradeWithOptions) and trade.hold


def is_date_rejection(result: TradeResult) -> bool:
    return result.status == "rejected" and "window" in (result.reason or "")


def is_suspension_rejection(result: TradeResult) -> bool:
    return result.status == "rejected" and "suspended" in (result.reason or "")
