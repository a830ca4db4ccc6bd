"""Computes the most value that any subset of a batch's trades can settle, with HiGHS.

By default it solves the linear relaxation, in which a trade may settle in part. That is an upper
bound. With --exact it solves the integer problem, which is practical for small batches only. With
--integer-bound it does so until the timeout, and prints the upper bound that it has proved. In a
sparse batch, that is far below the linear one.

Each problem is a directory with two CSV files of non-negative integers, as written by
`cargo run --release -p kairn-netting --example evaluate -- share --export-directory DIR`:

- trades.csv: buyer,seller,instrument,quantity,amount,is_eligible
- cover.csv: member,asset,cover (asset 0 is cash; a missing row is zero)

The solver uses floating point, so amounts above 2^53 are rounded.
"""

import argparse
import csv
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import highspy

CASH = 0
TRADE_COLUMNS = ["buyer", "seller", "instrument", "quantity", "amount", "is_eligible"]
COVER_COLUMNS = ["member", "asset", "cover"]

Account = tuple[int, int]
"""A member and an asset."""


class BoundError(Exception):
    """The input is malformed, or the solver did not finish."""


@dataclass(frozen=True)
class Trade:
    """A trade. One that is not eligible counts towards the total value but cannot settle."""

    buyer: int
    seller: int
    instrument: int
    quantity: int
    amount: int
    is_eligible: bool = True


def read_rows(path: Path, columns: list[str]) -> list[list[int]]:
    """Reads a CSV file whose header is `columns` and whose fields are non-negative integers."""
    with path.open(newline="", encoding="utf-8-sig", errors="replace") as file:
        reader = csv.reader(file)
        if next(reader, None) != columns:
            raise BoundError(f"{path}, line 1: expected the header {','.join(columns)}")
        rows = []
        for row in reader:
            if len(row) != len(columns) or not all(field.isdecimal() for field in row):
                raise BoundError(
                    f"{path}, line {reader.line_num}: expected {len(columns)} non-negative integers"
                )
            rows.append([int(field) for field in row])
        return rows


def read_problem(directory: Path) -> tuple[list[Trade], dict[Account, int]]:
    """Returns the trades and the cover of the problem in `directory`."""
    trades = []
    trades_path = directory / "trades.csv"
    for line, row in enumerate(read_rows(trades_path, TRADE_COLUMNS), start=2):
        buyer, seller, instrument, quantity, amount, is_eligible = row
        if buyer == seller or 0 in (instrument, quantity, amount):
            raise BoundError(
                f"{trades_path}, line {line}: buyer must differ from seller, "
                "and instrument, quantity and amount must be positive"
            )
        trades.append(Trade(buyer, seller, instrument, quantity, amount, bool(is_eligible)))
    cover_rows = read_rows(directory / "cover.csv", COVER_COLUMNS)
    return trades, {(member, asset): cover for member, asset, cover in cover_rows}


def build_model(trades: list[Trade], covers: dict[Account, int]) -> highspy.HighsLp:
    """Builds the model: one column per trade, and one row per account that can be short.

    Each row is divided by its mean coefficient and the objective by the mean amount, so that the
    solver's tolerances apply to numbers near 1.
    """
    debits: dict[Account, list[tuple[int, int]]] = defaultdict(list)
    for column, trade in enumerate(trades):
        debits[trade.buyer, CASH].append((column, trade.amount))
        debits[trade.seller, CASH].append((column, -trade.amount))
        debits[trade.seller, trade.instrument].append((column, trade.quantity))
        debits[trade.buyer, trade.instrument].append((column, -trade.quantity))

    starts, columns, coefficients, limits = [0], list[int](), list[float](), list[float]()
    for account, row in debits.items():
        cover = covers.get(account, 0)
        if sum(max(debit, 0) for _, debit in row) > cover:
            scale = len(row) / sum(abs(debit) for _, debit in row)
            columns.extend(column for column, _ in row)
            coefficients.extend(debit * scale for _, debit in row)
            starts.append(len(columns))
            limits.append(cover * scale)

    mean_amount = sum(trade.amount for trade in trades) / len(trades)
    model = highspy.HighsLp()
    model.sense_ = highspy.ObjSense.kMaximize
    model.num_col_, model.num_row_ = len(trades), len(limits)
    model.col_cost_ = [trade.amount / mean_amount for trade in trades]
    model.col_lower_, model.col_upper_ = [0.0] * len(trades), [1.0] * len(trades)
    model.row_lower_, model.row_upper_ = [-highspy.kHighsInf] * len(limits), limits
    model.a_matrix_.format_ = highspy.MatrixFormat.kRowwise
    model.a_matrix_.start_ = starts
    model.a_matrix_.index_ = columns
    model.a_matrix_.value_ = coefficients
    return model


def compute_bound(
    trades: list[Trade],
    covers: dict[Account, int],
    *,
    is_exact: bool,
    timeout_s: float,
    is_timeout_allowed: bool = False,
) -> float:
    """Returns the greatest percentage of the value of `trades` that can settle within `covers`.

    If `is_timeout_allowed`, an exact search that reaches `timeout_s` returns its upper bound.
    """
    eligible = [trade for trade in trades if trade.is_eligible]
    if not eligible:
        return 0.0
    model = build_model(eligible, covers)
    solver = highspy.Highs()  # type: ignore[no-untyped-call]
    solver.setOptionValue("output_flag", False)
    solver.setOptionValue("threads", 1)
    solver.setOptionValue("time_limit", timeout_s)
    if is_exact:
        model.integrality_ = [highspy.HighsVarType.kInteger] * len(eligible)
        solver.setOptionValue("mip_rel_gap", 1e-5)
        solver.setOptionValue("mip_feasibility_tolerance", 1e-9)
    else:
        # Only the objective value is needed, so crossover to a vertex would be wasted.
        solver.setOptionValue("solver", "ipm")
        solver.setOptionValue("run_crossover", "choose")
    solver.passModel(model)
    solver.run()
    status = solver.getModelStatus()
    if status == highspy.HighsModelStatus.kOptimal:
        value = solver.getObjectiveValue()
    elif is_exact and is_timeout_allowed and status == highspy.HighsModelStatus.kTimeLimit:
        value = min(solver.getInfo().mip_dual_bound, len(eligible))
    else:
        raise BoundError(f"HiGHS stopped with status: {solver.modelStatusToString(status)}")
    mean_amount = sum(trade.amount for trade in eligible) / len(eligible)
    total_amount = sum(trade.amount for trade in trades)
    return float(100 * value * mean_amount / total_amount)


def main(arguments: list[str]) -> int:
    """Prints one CSV row per problem, and returns the exit status."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directories", nargs="+", type=Path, metavar="DIRECTORY")
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument("--exact", action="store_true", help="settle whole trades only")
    modes.add_argument(
        "--integer-bound", action="store_true", help="like --exact, until the timeout"
    )
    parser.add_argument("--timeout-s", type=float, default=1800.0, help="per problem (1800)")
    options = parser.parse_args(arguments)
    print("problem,optimum_value" if options.exact else "problem,bound_value")
    exit_status = 0
    for directory in options.directories:
        try:
            trades, covers = read_problem(directory)
            bound = compute_bound(
                trades,
                covers,
                is_exact=options.exact or options.integer_bound,
                timeout_s=options.timeout_s,
                is_timeout_allowed=options.integer_bound,
            )
            print(f"{directory.name},{bound:.2f}", flush=True)
        except (BoundError, OSError, csv.Error) as error:
            print(f"{directory.name}: {error}", file=sys.stderr)
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
