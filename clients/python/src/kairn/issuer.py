"""An issuer's reads. An issuer has no node, so they run `kairn`, which asks the replicas."""

import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import date
from os import PathLike
from typing import Literal

from .errors import KairnError
from .models import decode_json


@dataclass(frozen=True, slots=True)
class AssetSupply:
    asset: str
    supply: int


@dataclass(frozen=True, slots=True)
class Supply:
    assets: list[AssetSupply]
    # The supply includes exactly the movements up to this cursor.
    cursor: int


@dataclass(frozen=True, slots=True)
class SupplyMovement:
    id: str
    kind: Literal["deposit", "redemption"]
    member: str
    asset: str
    amount: int
    reference: str | None


@dataclass(frozen=True, slots=True)
class MovementPage:
    """Store `next_cursor` in the same transaction as the effects of `movements`."""

    movements: list[SupplyMovement]
    next_cursor: int


@dataclass(frozen=True, slots=True)
class Holder:
    member: str
    balance: int


@dataclass(frozen=True, slots=True)
class PendingTransfer:
    """What a matched trade has yet to move of the asset, from `sender` to `receiver`."""

    trade_number: int
    sender: str
    receiver: str
    quantity: int
    settlement_date: date | None
    is_due: bool


@dataclass(frozen=True, slots=True)
class Holders:
    """The balances of `holders` are those after `batch_id`, and sum to `supply`."""

    asset: str
    batch_id: int
    business_date: date
    supply: int
    holders: list[Holder]
    pending_trades: list[PendingTransfer]


@dataclass(frozen=True, slots=True)
class IssuerClient:
    """`network` is a `network.toml` or its directory, and `key_file` the issuer's private key."""

    network: str | PathLike[str]
    key_file: str | PathLike[str]
    executable: str | PathLike[str] = "kairn"

    def get_supply(self) -> Supply:
        return decode_json(b"".join(self._run_command("supply")), Supply)

    def iterate_movements(self, after: int) -> Iterator[MovementPage]:
        """Yield the deposits and redemptions from the cursor up to now. 0 is the genesis."""
        for line in self._run_command("movements", f"--after={after}"):
            yield decode_json(line, MovementPage)

    def get_holders(
        self, asset: str, *, batch_id: int | None = None, business_date: date | None = None
    ) -> Holders:
        """Return the holders after a recorded batch, a date's last batch, or else the latest."""
        values = {"batch": batch_id, "date": business_date}
        options = [f"--{name}={value}" for name, value in values.items() if value is not None]
        return decode_json(b"".join(self._run_command("holders", asset, *options)), Holders)

    def _run_command(self, *arguments: str) -> Iterator[bytes]:
        options = ("--json", "--network", self.network, "--key", self.key_file)
        try:
            process = subprocess.Popen(
                [self.executable, *arguments, *options],
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
            )
        except OSError as error:
            raise KairnError(f"cannot run executable {str(self.executable)!r}: {error}") from error
        with process:
            yield from process.stdout or ()
            message = process.communicate()[1]
        if process.returncode != 0:
            raise KairnError(message.decode(errors="replace").strip())
