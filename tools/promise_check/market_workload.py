"""Market traffic between two matching members, and trades with optional terms."""

import string
import time
from collections.abc import Callable
from datetime import timedelta
from functools import partial
from typing import Any

from msgspec.structs import asdict, replace

from kairn import Trade, TradeWithOptions

from .founding import BROKER, DEALER, MARKET_MEMBERS, MARKET_SELLER, SCARCE_ISIN
from .recorder import map_concurrently
from .workload import Workload

MARKET_THREAD_COUNT = 6
MAX_MATCH_DELAY_SECONDS = 4.0
# The share of the rate that the market members add.
MARKET_SHARE = 0.1
ID_CHARACTERS, MAX_ID_LENGTH = string.ascii_letters + string.digits, 52


def build_market_trade(workload: Workload) -> Trade:
    """Half of the ids are long and random, and 5% of the trades lack securities."""
    generator, trade = workload.generator, workload.build_trade(*MARKET_MEMBERS)
    if generator.random() < 0.5:
        suffix = generator.choices(ID_CHARACTERS, k=MAX_ID_LENGTH - len(trade.trade_id) - 1)
        trade = replace(trade, trade_id=f"{''.join(suffix)}-{trade.trade_id}")
    if trade.seller == MARKET_SELLER and generator.random() < 0.1:
        trade = replace(trade, isin=SCARCE_ISIN, quantity=generator.randint(1, 20_000))
    return trade


def send_market_trades(workload: Workload, rate: int) -> None:
    """Both parties submit at once, except that one omits a tenth until later."""
    recorder, deadline = workload.recorder, time.monotonic() + MAX_MATCH_DELAY_SECONDS
    trade_count = round(rate * MARKET_SHARE * MAX_MATCH_DELAY_SECONDS / MARKET_THREAD_COUNT)
    trades = [build_market_trade(workload) for _ in range(max(10, trade_count))]
    early_party, late_party = workload.generator.sample(MARKET_MEMBERS, 2)
    late_count = len(trades) // 10
    submissions = [(early_party, trades), (late_party, trades[late_count:])]
    map_concurrently(lambda submission: recorder.submit_trades(*submission), submissions)
    workload.sleep_randomly(MAX_MATCH_DELAY_SECONDS)
    recorder.submit_trades(late_party, trades[:late_count])
    time.sleep(max(0.0, deadline - time.monotonic()))


def cure_market_fails(workload: Workload) -> None:
    workload.recorder.send_command(MARKET_SELLER, "deposit", SCARCE_ISIN, 100_000)
    workload.sleep_randomly(8.0)


def build_trade_with_options(workload: Workload, **terms: Any) -> TradeWithOptions:
    """Its parties have either matched agreements or trusted ones."""
    parties = workload.generator.choice([MARKET_MEMBERS, (DEALER, BROKER)])
    return TradeWithOptions(**asdict(workload.build_trade(*parties)) | terms)


def submit_from_both_parties(workload: Workload, trade: Trade) -> None:
    for bic in workload.generator.sample((trade.buyer, trade.seller), 2):
        workload.recorder.submit_trades(bic, [trade])


def cancel_by_both_parties(workload: Workload, trade: Trade, trade_id: str) -> None:
    for bic in workload.generator.sample((trade.buyer, trade.seller), 2):
        workload.recorder.send_command(bic, "cancel", trade_id)


def send_held_row(workload: Workload) -> None:
    recorder, trade = workload.recorder, workload.build_trade(*MARKET_MEMBERS)
    holder, other_party = workload.generator.sample(MARKET_MEMBERS, 2)
    rows = [(holder, TradeWithOptions(**asdict(trade), hold=True)), (other_party, trade)]
    for bic, row in workload.generator.sample(rows, 2):
        recorder.submit_trades(bic, [row])
    workload.sleep_randomly(4.0)
    recorder.send_command(holder, "release", trade.trade_id)


def send_dated_trade(workload: Workload) -> None:
    """A run opens tomorrow's date, but not the next."""
    day_count = workload.generator.randint(0, 2)
    settlement_date = workload.recorder.trade_date + timedelta(day_count)
    trade = build_trade_with_options(workload, settlement_date=settlement_date)
    submit_from_both_parties(workload, trade)
    workload.sleep_randomly(3.0 if day_count == 2 else 0.3)
    if day_count == 2:
        cancel_by_both_parties(workload, trade, trade.trade_id)


def send_one_sided_trade(workload: Workload) -> None:
    """The credited party submits a free delivery or a payment long before the debited one."""
    if workload.generator.random() < 0.5:
        trade = build_trade_with_options(workload, kind="free", amount=0)
        credited_party, debited_party = trade.buyer, trade.seller
    else:
        trade = build_trade_with_options(workload, kind="payment", isin="", quantity=0)
        credited_party, debited_party = trade.seller, trade.buyer
    workload.recorder.submit_trades(credited_party, [trade])
    workload.sleep_randomly(5.0)
    workload.recorder.submit_trades(debited_party, [trade])


def send_repo(workload: Workload) -> None:
    """The first leg is held, and may be split, before it or a part is cancelled or released."""
    recorder, generator = workload.recorder, workload.generator
    first_leg = build_trade_with_options(workload, allows_partial=True)
    second_leg = replace(
        first_leg,
        trade_id=f"{first_leg.trade_id}-back",
        buyer=first_leg.seller,
        seller=first_leg.buyer,
        amount=first_leg.amount + 7,
        after=first_leg.trade_id,
    )
    submit_from_both_parties(workload, first_leg)
    recorder.send_command(first_leg.buyer, "hold", first_leg.trade_id)
    submit_from_both_parties(workload, second_leg)
    trade_id, quantity = first_leg.trade_id, first_leg.quantity
    for split_index in range(generator.randint(0, 2)):
        workload.sleep_randomly(1.5)
        first_quantity = generator.randint(1, quantity // 2)
        command = recorder.build_command(first_leg.seller, "split", trade_id)
        command.amount = first_quantity
        if recorder.complete_command(command).outcome != "applied":
            break
        trade_id = f"{first_leg.trade_id}·{2 * split_index + 2}"
        quantity -= first_quantity
    workload.sleep_randomly(3.0)
    if generator.random() < 0.3:
        cancel_by_both_parties(
            workload, first_leg, generator.choice((first_leg.trade_id, trade_id))
        )
    recorder.send_command(first_leg.buyer, "release", first_leg.trade_id)


def list_market_steps(rate: int) -> list[Callable[[Workload], None]]:
    return [
        *[partial(send_market_trades, rate=rate)] * MARKET_THREAD_COUNT,
        *[send_repo] * 4,
        *[send_held_row, send_dated_trade, send_one_sided_trade] * 2,
        cure_market_fails,
    ]
