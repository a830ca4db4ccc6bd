"""Compares the projection and the funding call with a model, and with what the batches then do."""

import os
import random
import signal
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime, timedelta
from itertools import accumulate
from subprocess import CalledProcessError

import pytest

from kairn.transport import iterate_attempts

MEMBER, FIRST, SECOND, BLOCKER = "KAAADEFF", "KAABDEFF", "KAACDEFF", "KAADDEFF"
LONG_TIMEOUT_MS = 3_600_000


def wait_until(condition):
    assert any(condition() for _ in iterate_attempts(120))


class Scenario:
    """A network whose batches close on request, and stay open until `unblock_funding`."""

    def __init__(self, cluster, clients, create_trade):
        self.cluster, self.clients, self.create_trade = cluster, clients, create_trade
        self.member = clients[MEMBER]
        self.blocker_pid = cluster.find_node_pid(BLOCKER)

    def find_call(self, batch_id):
        return next(
            (it for it in self.member.list_funding_calls() if it.batch_id == batch_id), None
        )

    def block_funding(self):
        os.kill(self.blocker_pid, signal.SIGSTOP)
        self.clients[FIRST].submit_trade(self.create_trade(buyer=BLOCKER, seller=FIRST))

    def unblock_funding(self):
        os.kill(self.blocker_pid, signal.SIGCONT)

    def close_batch(self):
        # The command refuses a time that has passed while it started.
        for delay_seconds in (0.5, 2, 8, 32):
            close_time = datetime.now(UTC) + timedelta(seconds=delay_seconds)
            with suppress(CalledProcessError):
                option = f"--first-close={close_time.isoformat(timespec='milliseconds')}"
                self.cluster.run_command("operator", "schedule", option)
                return
        pytest.fail("`operator schedule` failed with every delay")

    def freeze_batch(self, batch_id):
        self.close_batch()
        wait_until(lambda: self.find_call(batch_id))

    def wait_for_batch(self, batch_id):
        wait_until(lambda: self.member.get_status().settled_batch >= batch_id)

    def is_settled(self, trade):
        return self.member.get_trade(trade.trade_id, trade.trade_date).status == "settled"


@contextmanager
def start_scenario(create_cluster, create_trade, interval_ms, balance, funding_settings):
    cluster = create_cluster(member_count=4)
    path = cluster.get_config_path(MEMBER)
    config, _, api = path.read_text().partition("[api]")
    config = config.partition("[funding]")[0]
    path.write_text(f"{config}[funding]\n{funding_settings}\n[api]{api}")
    with cluster.start_nodes(), ExitStack() as stack:
        clients = {
            bic: stack.enter_context(cluster.connect_member(bic)) for bic in (MEMBER, FIRST, SECOND)
        }
        options = [f"--funding-timeout-ms={LONG_TIMEOUT_MS}", f"--batch-interval-ms={interval_ms}"]
        cluster.run_command("operator", "parameters", *options)
        cluster.run_command("operator", "schedule")
        scenario = Scenario(cluster, clients, create_trade)
        projection = scenario.member.get_projection()
        scenario.wait_for_batch(projection.batch_id - 1)
        excess = projection.assets[0].balance - balance
        scenario.member.withdraw("EUR", excess, idempotency_key="excess")
        stack.callback(scenario.unblock_funding)
        scenario.block_funding()
        yield scenario


def get_cash_flow(trade):
    return trade.amount if trade.seller == MEMBER else -trade.amount


def get_counterparty(trade):
    return trade.buyer if trade.seller == MEMBER else trade.seller


@pytest.mark.parametrize("seed", range(12))
def test_projected_amounts_are_the_least_that_settle_every_batch(
    create_cluster, create_trade, long_interval_ms, seed
):
    rng = random.Random(seed)
    balance, batch_limit, daily_limit = rng.randrange(500), rng.randrange(2000), rng.randrange(3000)
    settings = f"batch_cash_limit = {batch_limit}\ndaily_cash_limit = {daily_limit}"
    with start_scenario(
        create_cluster, create_trade, long_interval_ms, balance, settings
    ) as scenario:
        member, batches, caps, held_ids = scenario.member, [], [], set()
        frozen_count, unused_limit = rng.randint(1, 2), daily_limit
        for index in range(frozen_count + 1):
            trades = []
            for _ in range(6):
                parties = [MEMBER, rng.choice([FIRST, FIRST, SECOND])]
                buyer, seller = parties if rng.random() < 0.7 else parties[::-1]
                trades.append(create_trade(buyer=buyer, seller=seller, amount=rng.randint(1, 900)))
            batch_id = member.submit_trades(trades)[0].batch_id
            batches.append(trades)
            if index < frozen_count:
                scenario.freeze_batch(batch_id)
                wait_until(lambda it=batch_id: scenario.find_call(it).authorised_cash is not None)
                purchases = sum(it.amount for it in trades if it.buyer == MEMBER)
                caps.append(min(batch_limit, unused_limit, purchases))
                unused_limit -= caps[-1]
        for trade in rng.sample([trade for trades in batches for trade in trades], 3):
            holder = rng.choice([MEMBER, get_counterparty(trade)])
            scenario.clients[holder].hold_trade(trade.trade_id, trade.trade_date)
            held_ids.add(trade.trade_id)
        suspended = rng.choice([SECOND, None])
        if suspended:
            scenario.cluster.run_command("operator", "suspend", suspended)

        def can_settle(trade):
            return trade.trade_id not in held_ids and get_counterparty(trade) != suspended

        batches = [list(filter(can_settle, trades)) for trades in batches]
        nets = [sum(map(get_cash_flow, trades)) for trades in batches]
        debits = [max(0, -net) for net in nets]
        caps.append(min(batch_limit, max(0, daily_limit - sum(debits[:-1]))))
        expected = Counter(
            shortfall=max(0, -min(accumulate(nets, initial=balance))),
            unauthorised=sum(max(0, debit - cap) for debit, cap in zip(debits, caps, strict=True)),
        )
        cash = member.get_projection().assets[0]
        assert (cash.frozen_net, cash.net) == (sum(nets[:-1]), nets[-1])
        assert Counter(shortfall=cash.shortfall, unauthorised=cash.unauthorised) == expected

        # In two seeds of three, the member provides one unit less of one amount.
        lacking = [None, "shortfall", "unauthorised"][seed % 3]
        provided = expected - Counter({lacking: 1})
        if provided["shortfall"]:
            scenario.cluster.run_command("deposit", MEMBER, "EUR", str(provided["shortfall"]))
        if provided["unauthorised"]:
            member.authorise("EUR", provided["unauthorised"], idempotency_key="cap")
        scenario.unblock_funding()
        is_settled_in_turn = []
        for remaining_count, trades in zip(range(frozen_count, -1, -1), batches, strict=True):
            if remaining_count == 0:
                scenario.close_batch()
            scenario.wait_for_batch(batch_id - remaining_count)
            is_settled_in_turn += map(scenario.is_settled, trades)
        assert all(is_settled_in_turn) == (provided == expected)


def test_worst_case_of_a_call_covers_the_roll_of_an_unmatched_sale(
    create_cluster, create_trade, long_interval_ms
):
    with start_scenario(create_cluster, create_trade, long_interval_ms, 10_000, "") as scenario:
        member, counterparty = scenario.member, scenario.clients[FIRST]
        member.set_agreements({FIRST: "unlimited"}, mode="matched")
        purchase = create_trade(amount=1000)
        sales = [create_trade(buyer=FIRST, seller=MEMBER, amount=it) for it in (100, 700)]
        counterparty.submit_trades([purchase, *sales])
        batch_id = member.submit_trades([purchase, sales[0]])[0].batch_id
        scenario.freeze_batch(batch_id)
        worst_case_cash = scenario.find_call(batch_id).worst_case_cash
        member.authorise_batch(batch_id, worst_case_cash)
        scenario.unblock_funding()
        scenario.wait_for_batch(batch_id)
        assert scenario.is_settled(purchase)
        assert worst_case_cash == 900
