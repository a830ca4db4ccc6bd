"""What the back offices and the issuers send. Each step runs in a loop on its own thread."""

import itertools
import random
import time
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from kairn import Trade

from .founding import (
    BROKER,
    DAILY_LIMIT_MEMBER,
    DEALER,
    FUNDED_ISINS,
    LOW_BALANCE_MEMBER,
    MARKET_MEMBERS,
    MARKET_SELLER,
    MATCHING_MEMBER,
    MEMBERS,
    ORDINARY_MEMBERS,
    SCARCE_ISIN,
    STANDING_CAP_MEMBER,
    STOPPING_MEMBER,
    UNFUNDED_ISIN,
)
from .record import CURRENCY, is_held_row
from .recorder import Recorder

AMPLE_AMOUNT = 10**13
MEMBER_SHARES = dict(zip(ORDINARY_MEMBERS, (0.42, 0.3, 0.12, 0.04, 0.04, 0.04, 0.04), strict=True))
ISIN_WEIGHTS = [1 / (index + 1) for index in range(len(FUNDED_ISINS))]
# These buy more than they sell, so that their limits bind.
NET_BUYERS = (DAILY_LIMIT_MEMBER, STANDING_CAP_MEMBER, LOW_BALANCE_MEMBER)
REQUEST_INTERVAL_SECONDS = 0.2


def list_counterparties(bic: str) -> list[str]:
    members = MARKET_MEMBERS if bic in MARKET_MEMBERS else ORDINARY_MEMBERS
    return [other for other in members if other not in (bic, MEMBERS[bic].unrelated_member)]


def grant_permissions(recorder: Recorder, bic: str) -> None:
    set_agreements = partial(
        recorder.get_client(bic).set_agreements,
        dict.fromkeys(list_counterparties(bic), "unlimited"),
        mode="matched" if MEMBERS[bic].requires_match else "trusted",
    )
    recorder.retry_call(f"the agreements of {bic}", set_agreements)
    if bic == STANDING_CAP_MEMBER:
        for isin in FUNDED_ISINS:
            recorder.send_command(bic, "authorise", isin, AMPLE_AMOUNT)


def open_account(recorder: Recorder, bic: str) -> None:
    grant_permissions(recorder, bic)
    if bic != LOW_BALANCE_MEMBER:
        for asset in (CURRENCY, *FUNDED_ISINS):
            recorder.send_command(bic, "deposit", asset, AMPLE_AMOUNT)


def end_shortages(recorder: Recorder) -> None:
    for asset in (CURRENCY, *FUNDED_ISINS, UNFUNDED_ISIN):
        recorder.send_command(LOW_BALANCE_MEMBER, "deposit", asset, AMPLE_AMOUNT)
    recorder.send_command(MARKET_SELLER, "deposit", SCARCE_ISIN, AMPLE_AMOUNT)
    for bic in NET_BUYERS:
        recorder.send_command(bic, "authorise", CURRENCY, AMPLE_AMOUNT)


class Workload:
    """One thread's requests. `name` is the prefix of its trade ids."""

    def __init__(self, recorder: Recorder, seed: int, name: str) -> None:
        self.recorder = recorder
        self.generator = random.Random(f"{seed}-{name}")
        self._trade_ids = (f"{name}-{index}" for index in itertools.count())

    def build_trade(self, submitter: str, counterparty: str) -> Trade:
        generator = self.generator
        buyer, seller = generator.sample((submitter, counterparty), 2)
        if seller in NET_BUYERS and generator.random() < 0.15:
            buyer, seller = seller, buyer
        (isin,) = generator.choices(FUNDED_ISINS, ISIN_WEIGHTS)
        if seller == LOW_BALANCE_MEMBER and generator.random() < 0.1:
            isin = UNFUNDED_ISIN
        quantity = min(int(10 * generator.paretovariate(1.3)), 10_000)
        return Trade(
            trade_id=next(self._trade_ids),
            trade_date=self.recorder.trade_date,
            isin=isin,
            quantity=quantity,
            amount=quantity * generator.randint(300, 500),
            buyer=buyer,
            seller=seller,
        )

    def send_trades(self, bic: str, rate: int) -> None:
        """Submit new trades. The matching member and one other counterparty submit theirs too."""
        deadline = time.monotonic() + REQUEST_INTERVAL_SECONDS
        others = list_counterparties(bic)
        trade_count = max(1, round(rate * MEMBER_SHARES[bic] * REQUEST_INTERVAL_SECONDS))
        weights = [MEMBER_SHARES[other] for other in others]
        counterparties = self.generator.choices(others, weights, k=trade_count)
        trades = [self.build_trade(bic, counterparty) for counterparty in counterparties]
        self.recorder.submit_trades(bic, trades)
        for party in sorted({MATCHING_MEMBER, self.generator.choice(list(ORDINARY_MEMBERS))}):
            if duplicates := [trade for trade in trades if party in (trade.buyer, trade.seller)]:
                self.recorder.submit_trades(party, duplicates)
        time.sleep(max(0.0, deadline - time.monotonic()))

    def sleep_randomly(self, max_seconds: float = 3.0) -> None:
        time.sleep(self.generator.uniform(0, max_seconds))

    def block_trade(self, uses_conflict: bool) -> None:
        """Hold a trade, by a command or by other terms, and then release or cancel it."""
        recorder = self.recorder
        submitter, counterparty = self.generator.sample((DEALER, BROKER), 2)
        trade = self.build_trade(submitter, counterparty)
        recorder.submit_trades(submitter, [trade])
        if uses_conflict:
            recorder.submit_trades(counterparty, [replace(trade, amount=trade.amount + 1)])
        else:
            recorder.send_command(counterparty, "hold", trade.trade_id)
        # Neither the other party's release nor one party's cancellation may have an effect.
        recorder.send_command(submitter, "release", trade.trade_id)
        self.sleep_randomly(5.0)
        for party in (submitter, counterparty)[: self.generator.randint(0, 2)]:
            recorder.send_command(party, "cancel", trade.trade_id)
        recorder.send_command(counterparty, "release", trade.trade_id)

    def delay_match(self) -> None:
        trade = self.build_trade(DEALER, MATCHING_MEMBER)
        self.recorder.submit_trades(DEALER, [trade])
        self.sleep_randomly(5.0)
        if self.generator.random() < 0.3:
            self.recorder.send_command(DEALER, "cancel", trade.trade_id)
        self.recorder.submit_trades(MATCHING_MEMBER, [trade])

    def send_trade_without_agreement(self) -> None:
        parties = self.generator.sample((DAILY_LIMIT_MEMBER, STANDING_CAP_MEMBER), 2)
        self.recorder.submit_trades(parties[0], [self.build_trade(*parties)])
        self.sleep_randomly(1.0)

    def move_cash(self, action: str) -> None:
        bic = self.generator.choice([*ORDINARY_MEMBERS, *[LOW_BALANCE_MEMBER] * 3])
        self.recorder.send_command(bic, action, CURRENCY, 100_000 * self.generator.randint(1, 3))
        self.sleep_randomly(0.4)

    def change_standing_cap(self) -> None:
        self.recorder.send_command(STANDING_CAP_MEMBER, "authorise", CURRENCY, 100_000)
        self.sleep_randomly(1.0)
        if self.generator.random() < 0.3:
            self.recorder.send_command(STANDING_CAP_MEMBER, "revoke", CURRENCY)

    def toggle_funding(self) -> None:
        for action in ("stop_funding", "resume_funding"):
            self.recorder.send_command(STOPPING_MEMBER, action)
            time.sleep(self.generator.uniform(1, 5))

    def repeat_old_request(self) -> None:
        """Repeat an answered command and an acknowledged submission, of any age."""
        record = self.recorder.record
        self.sleep_randomly(0.4)
        command = self.generator.choice(record.commands)
        if command.outcome in ("applied", "rejected") and not command.action.endswith("_funding"):
            self.recorder.complete_command(command)
        if record.submissions:
            submission = self.generator.choice(record.submissions)
            is_acknowledged = all(result.is_acknowledged for result in submission.results or ())
            # The repeat of a held row would hold its trade again.
            if submission.results and is_acknowledged and not is_held_row(submission.trades[0]):
                self.recorder.submit_trades(submission.member, submission.trades[:200])


def list_steps(rate: int) -> list[Callable[[Workload], None]]:
    return [
        *(partial(Workload.send_trades, bic=bic, rate=rate) for bic in ORDINARY_MEMBERS),
        *(partial(Workload.block_trade, uses_conflict=flag) for flag in (False, True) * 4),
        *(partial(Workload.move_cash, action=name) for name in ("deposit", "withdraw") * 2),
        *[Workload.delay_match] * 2,
        *[Workload.repeat_old_request] * 2,
        Workload.change_standing_cap,
        Workload.toggle_funding,
        Workload.send_trade_without_agreement,
    ]
