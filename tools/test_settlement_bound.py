"""Checks the bound against enumeration, and the handling of malformed input."""

import itertools
import random
from collections import Counter
from pathlib import Path

import pytest
from settlement_bound import CASH, Account, Trade, compute_bound, main


def enumerate_optimum(trades: list[Trade], covers: dict[Account, int]) -> float:
    best_value = 0
    for selection in itertools.product([False, True], repeat=len(trades)):
        settled = list(itertools.compress(trades, selection))
        balances = Counter(covers)
        for trade in settled:
            balances[trade.buyer, CASH] -= trade.amount
            balances[trade.seller, CASH] += trade.amount
            balances[trade.seller, trade.instrument] -= trade.quantity
            balances[trade.buyer, trade.instrument] += trade.quantity
        if min(balances.values()) >= 0 and all(trade.is_eligible for trade in settled):
            best_value = max(best_value, sum(trade.amount for trade in settled))
    return 100 * best_value / sum(trade.amount for trade in trades)


@pytest.mark.parametrize("seed", range(20))
def test_optimum_matches_enumeration_and_is_within_the_bound(seed: int) -> None:
    rng = random.Random(seed)
    trades = []
    for _ in range(9):
        buyer, seller = rng.sample(range(3), 2)
        quantity, amount = rng.randint(1, 9), rng.randint(1, 9)
        trades.append(Trade(buyer, seller, rng.randint(1, 2), quantity, amount, rng.random() < 0.9))
    covers = {(member, asset): rng.randint(0, 8) for member in range(3) for asset in range(3)}
    expected = enumerate_optimum(trades, covers)
    assert compute_bound(trades, covers, is_exact=True, timeout_s=60) == pytest.approx(expected)
    assert compute_bound(trades, covers, is_exact=False, timeout_s=60) >= expected - 1e-4


def write_problem(directory: Path, trade_row: str) -> None:
    header = "buyer,seller,instrument,quantity,amount,is_eligible"
    (directory / "trades.csv").write_text(f"{header}\n{trade_row}\n")
    (directory / "cover.csv").write_text("member,asset,cover\n0,0,100\n1,1,4\n")


def test_only_the_relaxation_settles_part_of_a_trade(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    write_problem(tmp_path, "0,1,1,10,100,1")
    assert main([str(tmp_path)]) == 0
    assert capsys.readouterr().out.endswith(",40.00\n")
    for option in ["--exact", "--integer-bound"]:
        assert main([option, str(tmp_path)]) == 0
        assert capsys.readouterr().out.endswith(",0.00\n")


@pytest.mark.parametrize("trade_row", ["0,1,1,ten,100,1", "0,1,1", "0,0,1,10,100,1"])
def test_malformed_row_is_reported_with_its_line(
    trade_row: str, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    write_problem(tmp_path, trade_row)
    assert main([str(tmp_path)]) == 1
    assert "trades.csv, line 2" in capsys.readouterr().err
