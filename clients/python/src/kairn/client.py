"""The client of one member node."""

import copy
import functools
import itertools
import os
import ssl
import time
import tomllib
import uuid
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date
from os import PathLike
from pathlib import Path
from typing import Any, Literal, Self

import msgspec
from msgspec.structs import asdict, force_setattr

from .combiner import RequestCombiner
from .errors import (
    ApiError,
    NotFoundError,
    OutcomeUnknownError,
    RejectedError,
    SettlementTimeoutError,
    TradeCancelledError,
    UnavailableError,
)
from .events import EventPage, decode_event_page
from .models import (
    Agreement,
    AgreementLimit,
    AgreementMode,
    Balances,
    ChildTrade,
    DefaultAgreement,
    FailPage,
    FundingCall,
    Instruction,
    InstructionReport,
    NodeStatus,
    PendingPage,
    PendingTrade,
    Projection,
    Trade,
    TradeDetails,
    TradeResult,
    TradeWithOptions,
    check_amount,
    check_date,
    check_trade_id,
    decode_json,
)
from .statements import Statement
from .transport import OrderToken, Transport, iterate_attempts

# Large enough to hide the round trip, and small enough that a retry repeats little.
REQUEST_TRADES = 50_000
SHARED_TIMEOUT_MS = 2000
UNANSWERED_STATUSES = ("queued", "unknown")
YIELD_TRADES = 500
LONG_POLL_SECONDS = 20
DEFAULT_LISTEN_ADDRESS = "127.0.0.1:7300"
_OPTION_FIELDS = [
    it for it in TradeWithOptions.__struct_fields__ if it not in Trade.__struct_fields__
]


@dataclass(frozen=True, slots=True)
class _SubmitResponse:
    results: list[TradeResult]


class _QueuedTrade(TradeWithOptions, frozen=True):
    """An outbox can hold a `quantity` or an `amount` that `Trade` refuses, and the ledger rejects."""

    def __post_init__(self) -> None:
        pass

    def to_trade(self) -> Trade:
        fields = asdict(self)
        is_plain = all(fields[name] in (None, False, "dvp") for name in _OPTION_FIELDS)
        trade_type = Trade if is_plain else TradeWithOptions
        # Valid terms pass the constructor's checks, and are then replaced.
        names = {"trade_id": "", "buyer": "", "seller": "", "isin": "-"}
        trade = trade_type(**names, trade_date=self.trade_date, quantity=1, amount=1)
        for name in trade_type.__struct_fields__:
            force_setattr(trade, name, fields[name])
        return trade


@dataclass(frozen=True, slots=True)
class _QueuedPage:
    trades: list[_QueuedTrade]
    no_conflict_hold_indexes: frozenset[int]


class _EncodedTrade(msgspec.Struct, gc=False, omit_defaults=True):
    trade_id: str
    trade_date: date
    buyer: str
    seller: str
    isin: str
    quantity: str
    amount: str


class _EncodedTradeWithOptions(_EncodedTrade, gc=False, omit_defaults=True):
    settlement_date: date | None = None
    kind: str = "dvp"
    after: str | None = None
    after_trade_date: date | None = None
    allows_partial: bool = False
    hold: bool = False


def _check_trade_fields(trade: object) -> None:
    """Refuse an object with a field that the request would drop, such as a subclass of `Trade`."""
    if not isinstance(trade, Trade):
        raise TypeError(f"a trade must be a kairn.Trade, not {type(trade).__name__}")
    base = TradeWithOptions if isinstance(trade, TradeWithOptions) else Trade
    unknown_fields = [it for it in trade.__struct_fields__ if it not in base.__struct_fields__]
    if unknown_fields:
        raise TypeError(
            f"{type(trade).__name__} has the unknown fields {unknown_fields}, which Kairn would "
            "not act on; pass a kairn.Trade"
        )


def _encode_trade(trade: Trade) -> _EncodedTrade:
    if type(trade) is not Trade:
        _check_trade_fields(trade)
        if isinstance(trade, TradeWithOptions):
            sizes: dict[str, Any] = {"quantity": str(trade.quantity), "amount": str(trade.amount)}
            return _EncodedTradeWithOptions(**asdict(trade) | sizes)
    return _EncodedTrade(
        trade.trade_id,
        trade.trade_date,
        trade.buyer,
        trade.seller,
        trade.isin,
        str(trade.quantity),
        str(trade.amount),
    )


def _take_request(trades: Iterator[_EncodedTrade]) -> list[_EncodedTrade]:
    request: list[_EncodedTrade] = []
    while part := list(itertools.islice(trades, min(YIELD_TRADES, REQUEST_TRADES - len(request)))):
        request += part
        if len(part) < YIELD_TRADES:
            break
        # Otherwise the thread that sends waits 5 ms for the interpreter lock after each socket call.
        time.sleep(0)
    return request


_SubmissionCombiner = RequestCombiner[_EncodedTrade, TradeResult, OrderToken]


def _get_statement_path(statement_date: date) -> str:
    return f"/v1/statements/{check_date('statement_date', statement_date):%Y-%m-%d}"


def _encode_limit(limit: AgreementLimit) -> object:
    return limit if isinstance(limit, str) else {"value": str(check_amount("limit", limit, 0))}


def _decode_limit(item: dict[str, Any]) -> AgreementLimit:
    limit: AgreementLimit | dict[str, str] = item["limit"]
    return int(limit["value"]) if isinstance(limit, dict) else limit


def _decode_agreement(item: dict[str, Any]) -> Agreement:
    return Agreement(item["submitter"], _decode_limit(item), item.get("mode", "trusted"))


class MemberClient:
    """Calls a member node's API. Threads and forked processes may share one client.

    Each request is retried for up to `timeout_seconds`, and applies at most once. Pass an
    `ssl_context` to trust a private certificate authority.
    """

    def __init__(
        self,
        url: str,
        token: str,
        *,
        timeout_seconds: float = 60.0,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        if not timeout_seconds > 0:
            raise ValueError(f"timeout_seconds must be positive, not {timeout_seconds}")
        self._transport = Transport(url, token.strip(), ssl_context)
        self._timeout_seconds = timeout_seconds
        self._combiners: dict[tuple[int, bool | None], _SubmissionCombiner] = {}

    @classmethod
    def from_config(cls, path: str | PathLike[str], *, timeout_seconds: float = 60.0) -> Self:
        """Connect to the node on this machine whose `member.toml` is at `path`."""
        api = tomllib.loads(Path(path).read_text(encoding="utf-8")).get("api")
        if api is None or "tls" in api:
            raise ValueError(f"{path} needs an [api] section without TLS; or pass url and token")
        token = (Path(path).parent / api["token_file"]).read_text(encoding="utf-8")
        address = api.get("listen_address", DEFAULT_LISTEN_ADDRESS)
        return cls(f"http://{address}", token, timeout_seconds=timeout_seconds)

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def submit_trade(self, trade: Trade, *, holds_conflicts: bool | None = None) -> TradeResult:
        """Submit one trade, and raise RejectedError unless the network acknowledges it."""
        (result,) = self.submit_trades([trade], holds_conflicts=holds_conflicts)
        if not result.is_acknowledged:
            raise RejectedError("rejected", f"trade_id {trade.trade_id!r}: {result.reason}")
        return result

    def submit_trades(
        self, trades: Iterable[Trade], *, holds_conflicts: bool | None = None
    ) -> list[TradeResult]:
        """Submit any number of trades, and return their results in the same order.

        Each trade is acknowledged or rejected by itself. After any exception, it is safe to
        submit all of them again.

        A trade whose terms conflict with its counterparty's holds that party's trade, unless
        `holds_conflicts` is False. None takes the node's setting, which is on by default.
        """
        results: list[TradeResult] = []
        encoded = map(_encode_trade, trades)
        request = _take_request(encoded)
        if not request:
            return results
        if len(request) < REQUEST_TRADES:
            return self._submit_until_answered(request, holds_conflicts, is_combined=True)
        # This thread builds the next request while the node handles the current one. Only one is
        # in flight, because the order decides between trades with the same id.
        with ThreadPoolExecutor(max_workers=1) as executor:
            while request:
                response = executor.submit(self._submit_until_answered, request, holds_conflicts)
                request = _take_request(encoded)
                try:
                    results += response.result()
                except (ApiError, UnavailableError) as error:
                    if not results:
                        raise
                    raise OutcomeUnknownError(
                        f"the first {len(results)} trades were answered, then: {error}. "
                        "Submit the trades again"
                    ) from error
        return results

    def _get_combiner(self, holds_conflicts: bool | None) -> _SubmissionCombiner:
        """Each process has its own, because a fork copies the locks and items of other threads."""
        key = (os.getpid(), holds_conflicts)
        if key not in self._combiners:
            send = functools.partial(self._submit_combined, holds_conflicts=holds_conflicts)
            self._combiners.setdefault(key, RequestCombiner(send))
        return self._combiners[key]

    def _submit_combined(
        self, trades: list[_EncodedTrade], is_shared: bool, holds_conflicts: bool | None
    ) -> tuple[list[TradeResult], OrderToken]:
        """A shared request has a short timeout, so that a queued trade blocks no other caller."""
        order = OrderToken(is_renewable=True)
        shared_timeout_ms = int(min(SHARED_TIMEOUT_MS, self._timeout_seconds * 1000 / 2))
        timeout_ms = shared_timeout_ms if is_shared else None
        results = self._send_trades(
            trades, holds_conflicts, order, self._timeout_seconds, timeout_ms
        )
        return results, order

    def _send_trades(
        self,
        trades: list[_EncodedTrade],
        holds_conflicts: bool | None,
        order: OrderToken,
        timeout_seconds: float,
        node_timeout_ms: int | None = None,
    ) -> list[TradeResult]:
        flag = None if holds_conflicts is None else str(holds_conflicts).lower()
        response = self._transport.send_request(
            "POST",
            "/v1/trades",
            timeout_seconds,
            query={"holds_conflicts": flag, "timeout_ms": node_timeout_ms},
            body={"trades": trades},
            is_idempotent=True,
            order=order,
        )
        return decode_json(response, _SubmitResponse).results

    def _submit_until_answered(
        self,
        trades: list[_EncodedTrade],
        holds_conflicts: bool | None,
        *,
        is_combined: bool = False,
    ) -> list[TradeResult]:
        deadline = time.monotonic() + self._timeout_seconds
        if is_combined:
            results, shared_order = self._get_combiner(holds_conflicts).send_items(trades)
            order = copy.copy(shared_order)
        else:
            order = OrderToken(is_renewable=True)
            results = self._send_trades(trades, holds_conflicts, order, self._timeout_seconds)
        unanswered = [
            index
            for index, result in zip(range(len(trades)), results, strict=True)
            if result.status in UNANSWERED_STATUSES
        ]
        if not unanswered:
            return results
        # The first item stands for the attempt above, so each repeat follows a backoff.
        for remaining_seconds in itertools.islice(
            iterate_attempts(deadline - time.monotonic()), 1, None
        ):
            repeats = [trades[index] for index in unanswered]
            try:
                answers = self._send_trades(repeats, holds_conflicts, order, remaining_seconds)
            except (ApiError, UnavailableError):
                break
            for index, answer in zip(unanswered, answers, strict=True):
                results[index] = answer
            unanswered = [it for it in unanswered if results[it].status in UNANSWERED_STATUSES]
            if not unanswered:
                return results
        raise OutcomeUnknownError(
            f"{len(unanswered)} trades have no answer, the first being {results[unanswered[0]]}. "
            "Submit the trades again"
        )

    def get_trade(self, trade_id: str, trade_date: date | None = None) -> TradeDetails:
        """Look up a trade. Without `trade_date`, the node searches the retention window."""
        trade_date = trade_date and check_date("trade_date", trade_date)
        response = self._get("/v1/trade", trade_id=trade_id, trade_date=trade_date)
        return decode_json(response, TradeDetails)

    def wait_for_settlement(
        self, trade_id: str, trade_date: date, *, timeout_seconds: float = 60.0
    ) -> TradeDetails:
        """Return once the node has verified that the trade settled, or each of its children.

        Raises TradeCancelledError if it or a child was cancelled, and NotFoundError if the node no
        longer has a child's outcome. For many trades, use `follow_events`.
        """
        deadline = time.monotonic() + timeout_seconds
        for _ in iterate_attempts(timeout_seconds):
            details = self.get_trade(trade_id, trade_date)
            if details.status == "split":
                for child_id in details.children:
                    remaining_seconds = max(deadline - time.monotonic(), 0)
                    self.wait_for_settlement(
                        child_id, trade_date, timeout_seconds=remaining_seconds
                    )
                if len(details.children) < 2:
                    raise NotFoundError(
                        "not_found",
                        f"a child of trade_id {trade_id!r} became final before the retention "
                        "window; the daily statements say whether it settled",
                    )
                return details
            if details.status == "settled":
                return details
            if details.status == "cancelled":
                raise TradeCancelledError(
                    f"trade_id {trade_id!r} was cancelled in batch {details.final_batch}"
                )
        roll_reason = details.pending.roll_reason if details.pending else None
        raise SettlementTimeoutError(
            f"trade_id {trade_id!r} is pending after {timeout_seconds} s, with {roll_reason=}"
        )

    def get_pending_page(self, *, after: int | None = None, limit: int = 1000) -> PendingPage:
        """Return unsettled trades, oldest first, with their count and the member's shortfalls."""
        return decode_json(self._get("/v1/pending", after=after, limit=limit), PendingPage)

    def iterate_pending(self) -> Iterator[PendingTrade]:
        """Yield every unsettled trade. Pages are read at different times."""
        after = None
        while True:
            page = self.get_pending_page(after=after, limit=REQUEST_TRADES)
            yield from page.trades
            if (after := page.next) is None:
                return

    def get_fail_page(self, *, after: int | None = None, limit: int = 1000) -> FailPage:
        """Return the trades that are due and unsettled, with their age and the party at fault."""
        return decode_json(self._get("/v1/fails", after=after, limit=limit), FailPage)

    def get_status(self) -> NodeStatus:
        return decode_json(self._get("/v1/status"), NodeStatus)

    def get_balances(self) -> Balances:
        return decode_json(self._get("/v1/balances"), Balances)

    def get_projection(self) -> Projection:
        """Return what the member will owe, and lacks, if the collecting batch closes now."""
        return decode_json(self._get("/v1/projection"), Projection)

    def list_funding_calls(self) -> list[FundingCall]:
        return decode_json(self._get("/v1/funding-calls"), list[FundingCall])

    def list_agreements(self) -> list[Agreement]:
        """Return the agreements under which other members may submit trades with this one."""
        items = decode_json(self._get("/v1/agreements"), list[dict[str, Any]])
        return list(map(_decode_agreement, items))

    def get_agreements(self) -> dict[str, AgreementLimit]:
        """Return the limit of each agreement, by the submitter's BIC."""
        return {agreement.submitter: agreement.limit for agreement in self.list_agreements()}

    def get_default_agreement(self) -> DefaultAgreement:
        item = decode_json(self._get("/v1/default-agreement"), dict[str, Any])
        return DefaultAgreement(_decode_limit(item), item["revoked_submitters"])

    def get_events(
        self, after: int, *, wait_seconds: float = 0.0, limit: int | None = None
    ) -> EventPage:
        """Return the next events. A page may be empty while its cursor advances."""
        query = {"after": after, "wait_ms": round(1000 * wait_seconds), "limit": limit}
        timeout_seconds = self._timeout_seconds + wait_seconds
        response = self._transport.send_request("GET", "/v1/events", timeout_seconds, query=query)
        return decode_event_page(response)

    def follow_events(self, after: int) -> Iterator[EventPage]:
        """Yield each non-empty page after the cursor, without end. 0 is the member's admission."""
        while True:
            page = self.get_events(after, wait_seconds=LONG_POLL_SECONDS)
            if page.events:
                yield page
            after = page.next_cursor

    def download_statement(
        self,
        statement_date: date,
        file_format: Literal["json", "csv"] = "json",
        *,
        first_batch: int | None = None,
        last_batch: int | None = None,
    ) -> bytes:
        """Return a business date's statement as a file. Pass the JSON form to `verify_statement`."""
        path = _get_statement_path(statement_date)
        return self._get(path, format=file_format, first_batch=first_batch, last_batch=last_batch)

    def save_statement(
        self,
        statement_date: date,
        output_path: str | PathLike[str],
        file_format: Literal["json", "csv"] = "json",
        *,
        first_batch: int | None = None,
        last_batch: int | None = None,
    ) -> None:
        """Write a business date's statement of any size to a file, which appears once it is complete."""
        path, partial_path = _get_statement_path(statement_date), Path(f"{Path(output_path)}.part")
        query = {"format": file_format, "first_batch": first_batch, "last_batch": last_batch}
        partial_path.touch()
        try:
            self._transport.send_request(
                "GET", path, self._timeout_seconds, query=query, output_path=partial_path
            )
            partial_path.replace(output_path)
        finally:
            partial_path.unlink(missing_ok=True)

    def get_statement(
        self, statement_date: date, *, first_batch: int | None = None, last_batch: int | None = None
    ) -> Statement:
        """Return a business date's statement, trusting the node's own verification."""
        document = self.download_statement(
            statement_date, first_batch=first_batch, last_batch=last_batch
        )
        return decode_json(document, Statement)

    def authorise(self, asset: str, amount: int, *, idempotency_key: str) -> None:
        """Raise the standing cap on `asset` by `amount`, once per `idempotency_key`."""
        encoded = str(check_amount("amount", amount))
        self._execute_command("authorise", idempotency_key, asset=asset, amount=encoded)

    def withdraw(self, asset: str, amount: int, *, idempotency_key: str) -> int:
        """Redeem part of the unreserved balance, once per `idempotency_key`.

        Returns the projected shortfall of `asset` afterwards, which is normally 0.
        """
        encoded = str(check_amount("amount", amount))
        result = self._execute_command("withdraw", idempotency_key, asset=asset, amount=encoded)
        return int(result.get("projected_shortfall", 0))

    def revoke(self, asset: str, *, idempotency_key: str | None = None) -> int:
        """Cancel the undrawn, unreserved part of a standing cap, and return that amount."""
        return int(self._execute_command("revoke", idempotency_key, asset=asset)["revoked_amount"])

    def authorise_batch(
        self, batch_id: int, cash_cap: int, *, idempotency_key: str | None = None
    ) -> None:
        """Answer a funding call: all the batch's deliveries, and cash up to `cash_cap`."""
        cap = str(check_amount("cash_cap", cash_cap, 0))
        self._execute_command("authorise_batch", idempotency_key, batch_id=batch_id, cash_cap=cap)

    def report_ready(self) -> None:
        """After an unanswered funding call, make the next one wait for `authorise_batch`."""
        self._execute_command("report_ready", None)

    def hold_trade(
        self, trade_id: str, trade_date: date, *, idempotency_key: str | None = None
    ) -> None:
        self._instruct_trade("hold", trade_id, trade_date, idempotency_key)

    def release_trade(
        self, trade_id: str, trade_date: date, *, idempotency_key: str | None = None
    ) -> None:
        self._instruct_trade("release", trade_id, trade_date, idempotency_key)

    def cancel_trade(
        self, trade_id: str, trade_date: date, *, idempotency_key: str | None = None
    ) -> bool:
        """Agree irrevocably to cancel a trade, and return whether it is now cancelled."""
        result = self._instruct_trade("cancel", trade_id, trade_date, idempotency_key)
        return bool(result["is_cancellation_complete"])

    def split_trade(
        self, trade_id: str, trade_date: date, quantity: int, *, idempotency_key: str | None = None
    ) -> list[ChildTrade]:
        """Replace a sale that has `allows_partial` with two children. The first has `quantity`."""
        encoded = str(check_amount("quantity", quantity))
        result = self._instruct_trade(
            "split", trade_id, trade_date, idempotency_key, quantity=encoded
        )
        return msgspec.convert(result["children"], list[ChildTrade], strict=False)

    def instruct_trades(
        self, instruction: Instruction, trades: Iterable[tuple[str, date]]
    ) -> InstructionReport:
        """Hold, release or cancel any number of pending trades, each given by its id and date."""
        references = []
        for trade_id, trade_date in trades:
            if trade_date is None:
                raise TypeError(f"the trade_date of {trade_id!r} must be a datetime.date, not None")
            references.append(
                {
                    "trade_id": check_trade_id(trade_id),
                    "trade_date": check_date("trade_date", trade_date),
                }
            )
        reports: list[InstructionReport] = []
        order = OrderToken()
        for start in range(0, len(references), REQUEST_TRADES):
            try:
                reports.append(
                    self._send_instruction(
                        instruction, order, trades=references[start : start + REQUEST_TRADES]
                    )
                )
            except (ApiError, UnavailableError) as error:
                if not reports:
                    raise
                raise OutcomeUnknownError(
                    f"the first {start} trades were answered, then: {error}. Repeat the call"
                ) from error
        return InstructionReport(
            sum(report.applied_count for report in reports),
            sum(report.cancelled_count for report in reports),
            sum(report.failed_count for report in reports),
            [failure for report in reports for failure in report.failures],
            sum(report.withdrawn_count for report in reports),
        )

    def instruct_counterparty_trades(
        self, instruction: Instruction, counterparty: str
    ) -> InstructionReport:
        """Hold, release or cancel all pending trades with the member whose BIC is given."""
        return self._send_instruction(instruction, OrderToken(), counterparty=counterparty)

    def set_agreements(
        self,
        limits: Mapping[str, AgreementLimit],
        *,
        mode: AgreementMode | None = None,
        idempotency_key: str | None = None,
    ) -> None:
        """Set the limits of the given submitters, by BIC. Other agreements do not change.

        Without `mode`, an existing agreement keeps its mode, and a new one is "matched".
        """
        agreements = [
            {"submitter": bic, "limit": _encode_limit(limit)}
            | ({} if mode is None else {"mode": mode})
            for bic, limit in limits.items()
        ]
        self._execute_command("set_agreements", idempotency_key, agreements=agreements)

    def set_default_agreement(
        self, limit: AgreementLimit, *, idempotency_key: str | None = None
    ) -> None:
        """Set the matched agreement with each member, present or future, that has no other."""
        self._execute_command("set_default_agreement", idempotency_key, limit=_encode_limit(limit))

    def set_funding_enabled(self, is_enabled: bool) -> None:
        """Stop or resume the node's automatic answers to funding calls."""
        body = {"is_enabled": is_enabled}
        self._transport.send_request("PUT", "/v1/funding", self._timeout_seconds, body=body)

    def promote_node(self, *, holds_released_trades: bool = False) -> int:
        """Make this node the member's active one, and return its node epoch.

        `holds_released_trades` has no effect: a queued trade never undoes a later release.
        """
        response = self._transport.send_request(
            "POST",
            "/v1/promotion",
            self._timeout_seconds,
            order=OrderToken(is_for_promotion=True),
        )
        return int(decode_json(response, dict[str, Any])["node_epoch"])

    def list_queued_trades(self, *, holds_conflicts: bool | None = None) -> list[Trade]:
        """Return this node's unanswered trades. After a takeover, submit them to the active one.

        With `holds_conflicts`, return only those that were submitted with that value.
        """
        page = decode_json(self._get("/v1/queued"), _QueuedPage)
        if holds_conflicts is None:
            return [trade.to_trade() for trade in page.trades]
        return [
            trade.to_trade()
            for index, trade in enumerate(page.trades)
            if holds_conflicts == (index not in page.no_conflict_hold_indexes)
        ]

    def _get(self, path: str, **query: object) -> bytes:
        return self._transport.send_request("GET", path, self._timeout_seconds, query=query)

    def _send_instruction(
        self, instruction: Instruction, order: OrderToken, **selection: object
    ) -> InstructionReport:
        body = {"instruction": instruction, **selection}
        response = self._transport.send_request(
            "POST", "/v1/instructions", self._timeout_seconds, body=body, order=order
        )
        return decode_json(response, InstructionReport)

    def _instruct_trade(
        self,
        action: str,
        trade_id: str,
        trade_date: date,
        idempotency_key: str | None,
        **fields: object,
    ) -> dict[str, Any]:
        fields |= {
            "trade_id": check_trade_id(trade_id),
            "trade_date": check_date("trade_date", trade_date),
        }
        return self._execute_command(action, idempotency_key, **fields)

    def _execute_command(
        self, action: str, idempotency_key: str | None, **fields: object
    ) -> dict[str, Any]:
        key = str(uuid.uuid4()) if idempotency_key is None else idempotency_key
        if not (key and key.isascii() and key.isprintable() and key == key.strip()):
            raise ValueError(f"idempotency_key must be printable ASCII, and trimmed: {key!r}")
        response = self._transport.send_request(
            "POST",
            "/v1/commands",
            self._timeout_seconds,
            body={"action": action, **fields},
            idempotency_key=key,
        )
        return decode_json(response, dict[str, Any])
