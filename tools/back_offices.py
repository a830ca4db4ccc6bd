"""The back offices of a test network: what they instructed, and the books that must follow."""

import threading
from collections import Counter
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime

from local_network import CheckError, check_equal

from kairn import Deposited, MemberClient, Settled, Trade, Withdrawn

CURRENCY = "EUR"


class BackOffices:
    """Threads may share one."""

    def __init__(self, clients: Mapping[str, MemberClient]) -> None:
        self.clients = clients
        self.trade_date = datetime.now(UTC).date()
        self.trades: dict[str, Trade] = {}
        self.cancelled_ids: set[str] = set()
        self._lock = threading.Lock()
        self._trade_numbers: dict[str, int | None] = {}
        # The member and the amount, by idempotency key.
        self._withdrawals: dict[str, tuple[str, int]] = {}
        self._deposits = {bic: Counter(self._get_balances(bic)) for bic in clients}
        self._cursors = dict.fromkeys(clients, 0)
        self._event_balances = {bic: Counter[str]() for bic in clients}

    def build_trade(
        self, trade_id: str, buyer: str, seller: str, isin: str, quantity: int = 1, amount: int = 10
    ) -> Trade:
        return Trade(
            trade_id=trade_id,
            trade_date=self.trade_date,
            buyer=buyer,
            seller=seller,
            isin=isin,
            quantity=quantity,
            amount=amount,
        )

    def submit_trades(self, bic: str, trades: list[Trade]) -> None:
        """Each trade must be acknowledged, and a repeated one with its first number."""
        for trade, result in zip(trades, self.clients[bic].submit_trades(trades), strict=True):
            if not result.is_acknowledged:
                raise CheckError(f"{bic} submitted {trade}, and got {result}")
            with self._lock:
                self.trades[trade.trade_id] = trade
                first_number = self._trade_numbers.setdefault(trade.trade_id, result.trade_number)
            check_equal(f"trade_number of {trade.trade_id}", result.trade_number, first_number)

    def withdraw_cash(self, bic: str, amount: int, idempotency_key: str) -> None:
        self.clients[bic].withdraw(CURRENCY, amount, idempotency_key=idempotency_key)
        with self._lock:
            self._withdrawals[idempotency_key] = (bic, amount)

    def repeat_withdrawals(self) -> int:
        """Send every withdrawal again with its key, and return their number."""
        with self._lock:
            withdrawals = dict(self._withdrawals)
        for idempotency_key, (bic, amount) in withdrawals.items():
            self.withdraw_cash(bic, amount, idempotency_key)
        return len(withdrawals)

    def forget_answers(self) -> None:
        """After a loss of data, accept new trade numbers, and book the events from the start."""
        self._trade_numbers.clear()
        self._cursors = dict.fromkeys(self.clients, 0)
        self._event_balances = {bic: Counter[str]() for bic in self.clients}

    def record_deposit(self, bic: str, asset: str, amount: int) -> None:
        self._deposits[bic][asset] += amount

    def list_pending_ids(self, bic: str) -> set[str]:
        return {pending.trade.trade_id for pending in self.clients[bic].iterate_pending()}

    def check_pending(self, bic: str, trades: Iterable[Trade]) -> None:
        missing_ids = {trade.trade_id for trade in trades} - self.list_pending_ids(bic)
        check_equal(f"the trades of {bic} that ended too early", sorted(missing_ids), [])

    def book_events(self, bic: str) -> None:
        """Continue from the stored cursor, so a repeated or skipped event gives a wrong balance."""
        client, balances = self.clients[bic], self._event_balances[bic]
        last_cursor = client.get_status().cursor
        while self._cursors[bic] < last_cursor:
            page = client.get_events(self._cursors[bic], wait_seconds=1)
            for event in page.events:
                if isinstance(event, Deposited):
                    balances[event.asset] += event.amount
                elif isinstance(event, Withdrawn):
                    balances[event.asset] -= event.amount
                elif isinstance(event, Settled):
                    for transfer in event.transfers:
                        balances[transfer.asset] += transfer.amount
            self._cursors[bic] = page.next_cursor

    def check_books(self, bic: str) -> None:
        """Check that every trade has ended, and that each instruction took effect exactly once."""
        check_equal(f"the pending trades of {bic}", sorted(self.list_pending_ids(bic)), [])
        expected = self._deposits[bic].copy()
        for member, amount in self._withdrawals.values():
            expected[CURRENCY] -= amount * (member == bic)
        for trade in self.trades.values():
            if trade.trade_id not in self.cancelled_ids:
                sign = (trade.buyer == bic) - (trade.seller == bic)
                expected[trade.isin] += sign * trade.quantity
                expected[CURRENCY] -= sign * trade.amount
        check_equal(f"the balances of {bic}", Counter(self._get_balances(bic)), expected)
        self.book_events(bic)
        check_equal(f"the sums of the events of {bic}", self._event_balances[bic], expected)

    def _get_balances(self, bic: str) -> dict[str, int]:
        holdings = self.clients[bic].get_balances().holdings
        return {holding.asset: holding.balance for holding in holdings}
