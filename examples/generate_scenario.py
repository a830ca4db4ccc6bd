#!/usr/bin/env python3
"""Write a scenario of any size, in which every trade can settle. See docs/scenarios.md."""

import argparse
import csv
import itertools
import random
import string
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

CURRENCY = "EUR"
BATCH_INTERVAL_MS = 10_000
DEALER_SHARE = 0.3
BATCH_CASH_LIMIT = 10**15

Row = Sequence[object]
# For each member and asset, the sum of its debits.
Debits = Counter[tuple[str, str]]


def build_bic(index: int) -> str:
    letters = (string.ascii_uppercase[index // 26**power % 26] for power in (2, 1, 0))
    return f"B{''.join(letters)}DEFF"


def build_isin(index: int) -> str:
    """Return an ISIN with its Luhn check digit."""
    body = f"XS{index:09d}"
    digits = "".join(str(int(character, 36)) for character in body)
    terms = (int(digit) * (2 - position % 2) for position, digit in enumerate(reversed(digits)))
    return f"{body}{-sum(term // 10 + term % 10 for term in terms) % 10}"


def accumulate_zipf_weights(count: int, exponent: float) -> list[float]:
    return list(itertools.accumulate(rank**-exponent for rank in range(1, count + 1)))


def generate_trades(
    arguments: argparse.Namespace, bics: list[str], isins: list[str], debits: Debits
) -> Iterator[Row]:
    """Yield the rows of trades.csv, and add each trade to `debits`."""
    rng = random.Random(arguments.seed)
    dealer, *others = bics
    member_weights = accumulate_zipf_weights(len(others), 0.8)
    instrument_weights = accumulate_zipf_weights(len(isins), 1.0)
    prices = {isin: rng.randrange(500, 20_000) for isin in isins}
    for index in range(arguments.rate * arguments.batches * BATCH_INTERVAL_MS // 1000):
        parties = rng.choices(others, cum_weights=member_weights, k=2)
        if parties[0] == parties[1] or rng.random() < DEALER_SHARE:
            parties[rng.getrandbits(1)] = dealer
        buyer, seller = parties
        (isin,) = rng.choices(isins, cum_weights=instrument_weights)
        quantity = min(int(100 * rng.paretovariate(1.3)), 1_000_000)
        amount = quantity * prices[isin]
        debits[buyer, CURRENCY] += amount
        debits[seller, isin] += quantity
        submitter = rng.choice(parties)
        trade_id = f"549300{submitter}000000{rng.getrandbits(64):016X}"
        time_ms = index * 1000 // arguments.rate
        yield time_ms, trade_id, submitter, buyer, seller, isin, quantity, amount


def write_table(path: Path, header: str, rows: Iterable[Row]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(header.split(","))
        writer.writerows(rows)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="a new or empty directory")
    parser.add_argument("--rate", type=int, default=40_000, help="trades per second")
    parser.add_argument("--batches", type=int, default=6, help="batches with new trades")
    parser.add_argument("--members", type=int, default=320, help="members, with the dealer")
    parser.add_argument("--instruments", type=int, default=60_000, help="instruments")
    parser.add_argument("--seed", type=int, default=0, help="seed of the random generator")
    arguments = parser.parse_args()
    if min(arguments.rate, arguments.batches, arguments.instruments, arguments.members - 1) < 1:
        parser.error("--rate, --batches and --instruments must be at least 1, and --members 2")
    if arguments.directory.exists() and any(arguments.directory.iterdir()):
        parser.error(f"{arguments.directory} is not empty")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    directory: Path = arguments.directory
    directory.mkdir(parents=True, exist_ok=True)
    bics = [build_bic(index) for index in range(arguments.members)]
    isins = [build_isin(index) for index in range(arguments.instruments)]
    debits: Debits = Counter()

    (directory / "scenario.toml").write_text(
        f'currency = "{CURRENCY}"\nbatch_interval_ms = {BATCH_INTERVAL_MS}\n', encoding="utf-8"
    )
    members = ([bic, BATCH_CASH_LIMIT] for bic in bics)
    write_table(directory / "members.csv", "member,batch_cash_limit", members)
    write_table(directory / "instruments.csv", "isin", ([isin] for isin in isins))
    header = "time_ms,trade_id,submitter,buyer,seller,isin,quantity,amount"
    write_table(directory / "trades.csv", header, generate_trades(arguments, bics, isins, debits))
    balances = ([*account, amount] for account, amount in debits.items())
    write_table(directory / "balances.csv", "member,asset,amount", balances)


if __name__ == "__main__":
    main()
