"""Reads a scenario directory (docs/scenarios.md) in which every trade is valid and can settle."""

import csv
import tomllib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

# The asset index of the currency. Instruments follow, in the order of instruments.csv.
CASH = 0

# A member index and an asset index.
Account = tuple[int, int]


class CheckError(Exception):
    """The system under test gave a wrong result, or refused valid input."""


class Trade(NamedTuple):
    time_ms: int
    trade_id: str
    buyer: int
    seller: int
    asset: int
    quantity: int
    amount: int


@dataclass(frozen=True)
class Scenario:
    batch_interval_ms: int
    opening_balances: dict[Account, int]
    trades: list[Trade]

    def compute_closing_balances(self) -> dict[Account, int]:
        """Return the balance of every account in use, zero included, after all trades."""
        balances = Counter(self.opening_balances)
        for trade in self.trades:
            balances[trade.buyer, CASH] -= trade.amount
            balances[trade.seller, CASH] += trade.amount
            balances[trade.seller, trade.asset] -= trade.quantity
            balances[trade.buyer, trade.asset] += trade.quantity
        return dict(balances)


def read_rows(path: Path) -> Iterator[dict[str, str]]:
    with path.open(encoding="utf-8-sig", newline="") as file:
        yield from csv.DictReader(file)


def load_scenario(directory: Path) -> Scenario:
    if (directory / "events.csv").exists():
        raise ValueError(f"{directory} has an events.csv, which the baselines do not support")
    settings = tomllib.loads((directory / "scenario.toml").read_text(encoding="utf-8"))
    bics = [row["member"] for row in read_rows(directory / "members.csv")]
    isins = [row["isin"] for row in read_rows(directory / "instruments.csv")]
    members = {bic: index for index, bic in enumerate(bics)}
    assets = {name: index for index, name in enumerate([settings.get("currency", "EUR"), *isins])}
    opening_balances = {
        (members[row["member"]], assets[row["asset"]]): int(row["amount"])
        for row in read_rows(directory / "balances.csv")
    }
    trades = [
        Trade(
            int(row["time_ms"]),
            row["trade_id"],
            members[row["buyer"]],
            members[row["seller"]],
            assets[row["isin"]],
            int(row["quantity"]),
            int(row["amount"]),
        )
        for row in read_rows(directory / "trades.csv")
    ]
    if not trades:
        raise ValueError(f"{directory / 'trades.csv'} has no rows")
    return Scenario(settings.get("batch_interval_ms", 10_000), opening_balances, trades)


def check_balances(actual: dict[Account, int], expected: dict[Account, int]) -> None:
    """Raise CheckError if an account's balance differs. A missing account has a zero balance."""
    for account in actual.keys() | expected.keys():
        if actual.get(account, 0) != expected.get(account, 0):
            raise CheckError(
                f"(member, asset) {account} has balance {actual.get(account, 0)}, "
                f"expected {expected.get(account, 0)}"
            )
