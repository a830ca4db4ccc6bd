"""A week of two members, on real processes with a simulated clock. It needs Debian's `faketime`."""

import signal
import time
from collections import Counter
from datetime import UTC, datetime, timedelta

import pytest
from local_network import check_equal
from running_network import KAIRN, LIBFAKETIME, Network

import kairn

BANK, DEALER = Network.buyer, Network.seller
CASH, BOND, NEW_ISSUE = "EUR", "XS0000000017", "DE0001102580"
OPENING_HOUR, CUTOFF_HOUR = 8, 18

pytestmark = pytest.mark.skipif(LIBFAKETIME is None, reason="libfaketime is not installed")


class SimulatedClock:
    """Every process that starts later reads its wall clock's offset from one file."""

    def __init__(self, directory, monkeypatch):
        self.path = directory / "clock-offset"
        self.path.write_text("+0\n")
        monkeypatch.setenv("LD_PRELOAD", str(LIBFAKETIME))
        monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(self.path))
        monkeypatch.setenv("FAKETIME_NO_CACHE", "1")
        monkeypatch.setenv("DONT_FAKE_MONOTONIC", "1")

    def set_time(self, date, hour):
        instant = datetime(date.year, date.month, date.day, hour, tzinfo=UTC)
        new_path = self.path.with_suffix(".new")
        new_path.write_text(f"+{int(instant.timestamp() - time.time()) + 1}\n")
        new_path.replace(self.path)


@pytest.fixture
def clock(tmp_path, monkeypatch):
    return SimulatedClock(tmp_path, monkeypatch)


class Week:
    """Drives the network, and keeps its own record of what must settle on each date."""

    def __init__(self, network, clock, clients):
        self.network, self.clock, self.clients = network, clock, clients
        self.balances = Counter(self.read_balances())
        self.expected_ids = {}

    def read_balances(self):
        self.network.wait_for_books(*self.clients)
        return {
            (bic, holding.asset): holding.balance
            for bic, client in self.clients.items()
            for holding in client.get_balances().holdings
            if holding.balance
        }

    def advance_clock(self, date, hour):
        """Return once a batch has frozen after the jump."""

        def check_problem():
            has_problem = "time_unconfirmed" in self.network.read_output("status", "--json")
            check_equal("whether the status has time_unconfirmed", has_problem, True)

        self.clock.set_time(date, hour)
        self.network.wait_for_check(check_problem)

    def confirm_time(self):
        self.network.run_command("operator", "confirm-time")

    def wait_for_state(self, network_state, business_date, bics=(BANK, DEALER)):
        def check_states():
            for bic in bics:
                status = self.clients[bic].get_status()
                actual = (status.network_state, status.business_date)
                check_equal(f"the state of {bic}", actual, (network_state, business_date))

        self.network.wait_for_check(check_states)

    def open_day(self, date):
        self.advance_clock(date, OPENING_HOUR)
        self.confirm_time()
        self.wait_for_state("running", date)

    def close_day(self, date):
        """Return each member's fails, once its verified statement has the expected trades."""
        self.wait_for_trades(date)
        self.advance_clock(date, CUTOFF_HOUR)
        self.confirm_time()
        self.wait_for_state("closed", date + timedelta(1))
        fails = {}
        for bic, client in self.clients.items():
            document = client.download_statement(date)
            verified = kairn.verify_statement(document, self.network.directory / "network", KAIRN)
            assert verified.statement.is_complete
            lines = verified.statement.trades
            settled_ids = sorted(it.trade.trade_id for it in lines if it.status == "settled")
            assert settled_ids == sorted(trade_id for trade_id, _ in self.expected_ids[date])
            page = client.get_fail_page()
            assert (page.business_date, page.is_final) == (date, True)
            fails[bic] = [(it.trade.trade_id, it.age_days, it.at_fault) for it in page.trades]
        return fails

    def wait_for_trades(self, date):
        for trade_id, trade_date in self.expected_ids[date]:
            for client in self.clients.values():
                client.wait_for_settlement(trade_id, trade_date)

    def submit_trades(self, *trades, bics=(BANK, DEALER)):
        for bic in bics:
            results = self.clients[bic].submit_trades(trades)
            assert all(result.is_acknowledged for result in results), results

    def expect_settlement(self, date, trade, child=None):
        sizes = child or trade
        self.expected_ids.setdefault(date, []).append((sizes.trade_id, trade.trade_date))
        for sender, receiver, asset, amount in [
            (trade.seller, trade.buyer, trade.isin, sizes.quantity),
            (trade.buyer, trade.seller, CASH, sizes.amount),
        ]:
            self.balances[sender, asset] -= amount
            self.balances[receiver, asset] += amount

    def submit_dated_trades(self, trade_date, settlement_date):
        for index, buyer in enumerate([BANK, DEALER, BANK]):
            sizes = {"quantity": 10 * trade_date.day + index, "amount": 1000 * trade_date.day + 7}
            trade_id = f"T-{trade_date:%a}-{index}"
            trade = build_trade(
                trade_id, trade_date, buyer, settlement_date=settlement_date, **sizes
            )
            self.submit_trades(trade)
            self.expect_settlement(settlement_date, trade)

    def deposit_new_issue(self, quantity):
        self.network.run_command("deposit", DEALER, NEW_ISSUE, quantity)
        self.balances[DEALER, NEW_ISSUE] += quantity

    def get_wait_reason(self, trade):
        self.network.wait_for_batches(2)
        return self.clients[BANK].get_trade(trade.trade_id, trade.trade_date).pending.wait_reason

    def open_day_with_leader_crash(self, date):
        """The dealer's node is paused, so the opening batch is still funding at the crash."""
        leader = f"replicas/{self.network.wait_for_leader()}"
        dealer_process = self.network._processes[f"members/{DEALER}"]
        self.advance_clock(date, OPENING_HOUR)
        dealer_process.send_signal(signal.SIGSTOP)
        self.confirm_time()
        self.wait_for_state("running", date, bics=[BANK])
        self.network.crash_nodes(leader)
        dealer_process.send_signal(signal.SIGCONT)
        self.wait_for_trades(date)
        self.network.start_nodes(leader)
        self.network.wait_for_replicas(len(self.network.replicas))


def build_trade(trade_id, trade_date, buyer, **terms):
    parties = {"buyer": buyer, "seller": DEALER if buyer == BANK else BANK}
    terms = parties | {"isin": BOND} | terms
    return kairn.TradeWithOptions(trade_id=trade_id, trade_date=trade_date, **terms)


def set_calendar(network, dates):
    rows = [f"{it},{it}T{OPENING_HOUR:02}:00:00Z,{it}T{CUTOFF_HOUR}:00:00Z\n" for it in dates]
    (network.directory / "calendar.csv").write_text("date,opening,cutoff\n" + "".join(rows))
    network.run_command("operator", "calendar", "calendar.csv")


def play_week(week):
    network, dealer = week.network, week.clients[DEALER]
    today = datetime.now(UTC).date()
    wednesday = today + timedelta(9 - today.weekday())
    thursday, friday, saturday, _, monday, tuesday = (
        wednesday + timedelta(it) for it in range(1, 7)
    )
    set_calendar(network, [wednesday, thursday, friday, monday, tuesday])
    network.run_command("operator", "list-instruments", "--issuer=1", NEW_ISSUE)
    no_fails = {BANK: [], DEALER: []}

    week.open_day(wednesday)
    week.submit_dated_trades(wednesday, thursday)
    # The bank's agreement is trusted, but only the dealer can give its bonds away.
    collateral = build_trade("COLLATERAL", wednesday, BANK, kind="free", quantity=5000)
    week.submit_trades(collateral, bics=[BANK])
    assert week.get_wait_reason(collateral) == "counterparty_unmatched"
    week.submit_trades(collateral, bics=[DEALER])
    week.expect_settlement(wednesday, collateral)
    terms = {"isin": NEW_ISSUE, "quantity": 100, "amount": 10_001, "allows_partial": True}
    short_sale = build_trade("SHORT", wednesday, BANK, settlement_date=thursday, **terms)
    week.submit_trades(short_sale)
    week.deposit_new_issue(80)
    (projected,) = dealer.get_projection().dates
    shortfalls = {it.asset: it.shortfall for it in projected.assets if it.shortfall}
    assert (projected.settlement_date, shortfalls) == (thursday, {NEW_ISSUE: 20})
    assert week.close_day(wednesday) == no_fails

    # A jump of the clocks opens no day until the operator confirms it.
    week.advance_clock(thursday, OPENING_HOUR)
    assert week.get_wait_reason(short_sale) == "not_due"
    week.open_day(thursday)
    week.submit_dated_trades(thursday, friday)
    week.wait_for_trades(thursday)
    delivered, remainder = dealer.split_trade("SHORT", wednesday, 80)
    assert [(it.quantity, it.amount) for it in (delivered, remainder)] == [(80, 8000), (20, 2001)]
    week.expect_settlement(thursday, short_sale, delivered)
    assert dealer.submit_trade(short_sale).status == "duplicate"

    def build_fails(age_days):
        faults = {BANK: "counterparty", DEALER: "own"}
        return {bic: [(remainder.trade_id, age_days, fault)] for bic, fault in faults.items()}

    assert week.close_day(thursday) == build_fails(0)

    week.open_day(friday)
    week.submit_dated_trades(friday, monday)
    repo_start = build_trade("REPO-1", friday, BANK, quantity=700, amount=70_000)
    terms = {"quantity": 700, "amount": 70_021, "settlement_date": monday, "after": "REPO-1"}
    repo_end = build_trade("REPO-2", friday, DEALER, **terms)
    week.submit_trades(repo_start, repo_end)
    week.expect_settlement(friday, repo_start)
    week.expect_settlement(monday, repo_end)
    assert week.close_day(friday) == build_fails(1)

    week.advance_clock(saturday, 12)
    week.confirm_time()
    margin = build_trade("MARGIN", saturday, BANK, kind="payment", isin="", amount=333)
    week.submit_trades(margin)
    week.expect_settlement(monday, margin)
    assert week.get_wait_reason(margin) == "network_closed"
    assert week.clients[BANK].get_status().problems == ()
    assert network.run_process("status").returncode == 0

    week.open_day_with_leader_crash(monday)
    week.submit_dated_trades(monday, tuesday)
    assert week.close_day(monday) == build_fails(2)

    week.open_day(tuesday)
    week.deposit_new_issue(20)
    week.expect_settlement(tuesday, short_sale, remainder)
    assert dealer.wait_for_settlement("SHORT", wednesday).status == "split"
    assert week.close_day(tuesday) == no_fails
    # The node's record of the split has expired by now.
    assert dealer.wait_for_settlement("SHORT", wednesday).status == "split"


def test_removed_calendar_ends_after_its_day_in_progress(clock, network):
    first_date, second_date = (datetime.now(UTC).date() + timedelta(it) for it in (1, 2))
    with network.connect_member(BANK) as bank, network.connect_member(DEALER) as dealer:
        week = Week(network, clock, {BANK: bank, DEALER: dealer})
        set_calendar(network, [first_date, second_date + timedelta(7)])
        week.open_day(first_date)
        network.run_command("operator", "calendar", "--remove")
        week.submit_dated_trades(first_date, first_date)
        week.submit_dated_trades(first_date - timedelta(1), second_date)
        week.close_day(first_date)
        assert network.run_process("status").returncode == 0
        week.advance_clock(second_date, CUTOFF_HOUR + 1)
        week.confirm_time()
        week.wait_for_trades(second_date)
        assert network.run_command("operator", "calendar")["days"] is None
        document = bank.download_statement(second_date)
        verified = kairn.verify_statement(document, network.directory / "network", KAIRN)
        assert sum(it.status == "settled" for it in verified.statement.trades) == 3
        assert week.read_balances() == +week.balances
    assert network.run_command("audit")["settled"] == 6


def test_week_settles_each_trade_once_on_its_date(clock, network):
    with network.connect_member(BANK) as bank, network.connect_member(DEALER) as dealer:
        week = Week(network, clock, {BANK: bank, DEALER: dealer})
        play_week(week)
        assert week.read_balances() == +week.balances
    totals = network.run_command("audit")
    # The audit counts the split parent as settled and as cancelled.
    trade_count = sum(map(len, week.expected_ids.values())) + 1
    assert (totals["settled"], totals["cancelled"], totals["pending"]) == (trade_count, 1, 0)
