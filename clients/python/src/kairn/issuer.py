"""An issuer's reads. An issuer has no node, so they run `kairn`, which asks the replicas."""

import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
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
