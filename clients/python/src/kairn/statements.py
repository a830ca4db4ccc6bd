"""The daily statement, and its offline verification."""

import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import date
from os import PathLike
from pathlib import Path
from typing import Literal

import msgspec

from .errors import KairnError, VerificationError
from .models import AcceptedTrade, Fault, Movement, decode_json


@dataclass(frozen=True, slots=True)
class BalanceLine:
    asset: str
    asset_id: int
    opening: int
    closing: int


@dataclass(frozen=True, slots=True)
class PendingLine:
    trade: AcceptedTrade
    roll_reason: str
    # Present if the trade was due at the date's cut-off.
    age_days: int | None = None
    at_fault: Fault | None = None
    wait_reason: str | None = None


@dataclass(frozen=True, slots=True)
class FinalTrade:
    trade: AcceptedTrade
    status: Literal["settled", "cancelled", "split"]
    final_batch: int


@dataclass(frozen=True, slots=True)
class Statement:
    """A member's account over the batches of one business date."""

    network_id: str
    bic: str
    member_id: int
    date: date
    first_batch: int
    last_batch: int
    balances: list[BalanceLine]
    movements: list[Movement]
    # None if the date has batches after `last_batch`.
    pending: list[PendingLine] | None
    trades: list[FinalTrade] = field(default_factory=list)
    # False if `trades` omits those of batches that release 0.4.0 stored.
    has_all_trades: bool = False
    # Whether the date has ended, and the statement has all its batches.
    is_complete: bool = False


@dataclass(frozen=True, slots=True)
class VerifiedStatement:
    statement: Statement
    # The digest of `statement.last_batch`, which covers all earlier batches.
    settlement_digest: str
    # The assets without a transfer, whose balances no certificate of these batches states.
    uncertified_assets: list[str]
    # False before rules 4, whose certificates cover `member_id` and `asset_id` but no BIC or ISIN.
    are_names_certified: bool
    # False if a trade may have been accepted before rules 4.
    are_trades_certified: bool


@dataclass(frozen=True, slots=True)
class VerificationReport:
    """What `kairn verify` has shown. `VerifiedStatement` describes the fields that it shares."""

    settlement_digest: str
    uncertified_assets: list[str]
    # None before rules 4.
    certified_bic: str | None = None
    trade_count: int = 0
    are_trades_certified: bool = False
    # False if the date may have batches that the statement does not list.
    is_complete: bool = False
    # None if the statement does not list the pending trades.
    pending_count: int | None = None
    # The first and the last of each omitted range of batches, which closed on other dates.
    gaps: list[tuple[int, int]] = field(default_factory=list)
    # None before rules 4.
    history_epoch: int | None = None
    # False if the statement claims to start at the member's admission, after batch 1.
    is_start_certified: bool = False


def verify_statement_file(
    path: str | PathLike[str],
    network: str | PathLike[str],
    executable: str | PathLike[str] = "kairn",
) -> VerificationReport:
    """Check a JSON statement of any size against the replicas' signatures.

    `network` is a `network.toml`, or its directory. The check is `kairn verify`, so that the
    cryptography has one implementation; it contacts no node.
    """
    command = (executable, "verify", "--network", network, "--json", "--", path)
    try:
        process = subprocess.run(command, check=False, capture_output=True)
    except OSError as error:
        raise KairnError(f"cannot run executable {str(executable)!r}: {error}") from error
    if process.returncode != 0:
        raise VerificationError(process.stderr.decode(errors="replace").strip())
    return decode_json(process.stdout, VerificationReport)


def verify_statement(
    document: bytes, network: str | PathLike[str], executable: str | PathLike[str] = "kairn"
) -> VerifiedStatement:
    """Like `verify_statement_file`, for a statement in memory, whose contents it also returns."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "statement.json")
        path.write_bytes(document)
        report = verify_statement_file(path, network, executable)
    return VerifiedStatement(
        decode_json(document, Statement),
        report.settlement_digest,
        report.uncertified_assets,
        report.certified_bic is not None,
        report.are_trades_certified,
    )


def iterate_statement_trades(path: str | PathLike[str]) -> Iterator[FinalTrade]:
    """Yield the settled, cancelled and split trades of a JSON statement, as the node wrote it.

    A file that `verify_statement_file` accepts has the key `trades` only once, so these are the
    verified trades. One with another layout raises `ValueError`.
    """
    decoder = msgspec.json.Decoder(FinalTrade, strict=False)
    with open(path, "rb") as file:
        if b'"trades":[\n' in file:
            for line in file:
                if line.startswith(b"]"):
                    return
                try:
                    trade = decoder.decode(line.rstrip(b",\n"))
                except msgspec.DecodeError as error:
                    raise ValueError(f"{path} has a line that is not one trade: {error}") from error
                yield trade
    raise ValueError(f"{path} has no complete array of trades with one trade per line")
