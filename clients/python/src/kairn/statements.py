"""The daily statement, and its offline verification."""

import subprocess
import tempfile
from dataclasses import dataclass
from datetime import date
from os import PathLike
from pathlib import Path

from .errors import KairnError, VerificationError
from .models import AcceptedTrade, Movement, decode_json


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


@dataclass(frozen=True, slots=True)
class Statement:
    """A member's account over the batches that closed on one UTC date."""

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


@dataclass(frozen=True, slots=True)
class VerifiedStatement:
    statement: Statement
    # The digest of `statement.last_batch`, which covers all earlier batches.
    settlement_digest: str
    # The assets without a transfer, whose balances no certificate of these batches states.
    uncertified_assets: list[str]
    # False before rules 4, whose certificates cover `member_id` and `asset_id` but no BIC or ISIN.
    are_names_certified: bool


@dataclass(frozen=True, slots=True)
class _Report:
    settlement_digest: str
    uncertified_assets: list[str]
    certified_bic: str | None = None


def verify_statement(
    document: bytes, network: str | PathLike[str], executable: str | PathLike[str] = "kairn"
) -> VerifiedStatement:
    """Check a JSON statement against the replicas' signatures, and return its contents.

    `network` is a `network.toml`, or its directory. The check is `kairn verify`, so that the
    cryptography has one implementation; it contacts no node.
    """
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "statement.json")
        path.write_bytes(document)
        try:
            process = subprocess.run(
                [executable, "verify", path, "--network", network, "--json"],
                check=False,
                capture_output=True,
            )
        except OSError as error:
            raise KairnError(f"cannot run executable {str(executable)!r}: {error}") from error
    if process.returncode != 0:
        raise VerificationError(process.stderr.decode(errors="replace").strip())
    report = decode_json(process.stdout, _Report)
    statement = decode_json(document, Statement)
    return VerifiedStatement(
        statement,
        report.settlement_digest,
        report.uncertified_assets,
        report.certified_bic is not None,
    )
