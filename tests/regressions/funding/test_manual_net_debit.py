"""A back office that answers each funding call with exactly the net debit of its positions."""

import pytest
from local_network import CheckError, check_equal

import kairn


def get_cash_debit(call):
    return -sum(it.net for it in call.positions if it.asset == "EUR")


def iterate_called_events(member, after=0):
    for page in member.follow_events(after):
        yield from (it for it in page.events if isinstance(it, kairn.FundingCalled))


def roll_purchase(network, member):
    """Return a purchase that has rolled because the member did not authorise it."""
    trade = network.create_trade("T1")
    member.set_funding_enabled(False)
    member.submit_trade(trade)

    def check_rolled():
        pending = member.get_trade(trade.trade_id).pending
        check_equal("roll_reason", pending and pending.roll_reason, "own_not_authorised")

    network.wait_for_check(check_rolled)
    return trade


@pytest.mark.parametrize("source", ["events", "funding_calls"])
def test_net_debit_of_a_call_settles_a_rolled_purchase(network, source):
    with network.connect_buyer() as member:
        trade = roll_purchase(network, member)
        network.run_command("operator", "parameters", "--funding-timeout-ms=60000")
        member.report_ready()

        def answer_call():
            calls = [it for it in member.list_funding_calls() if it.is_open]
            check_equal("an open call", bool(calls), True)
            call = calls[0]
            if source == "events":
                events = iterate_called_events(member)
                call = next(it for it in events if it.batch_id == calls[0].batch_id)
            try:
                member.authorise_batch(call.batch_id, get_cash_debit(call))
            except kairn.RejectedError as error:
                raise CheckError(f"batch {call.batch_id} closed first") from error

        def check_settled():
            if member.get_trade(trade.trade_id).pending:
                answer_call()
            check_equal("the status", member.get_trade(trade.trade_id).status, "settled")

        network.wait_for_check(check_settled)


def test_calls_omit_a_held_purchase_and_count_a_released_one_once(network):
    with network.connect_buyer() as member:
        trade = roll_purchase(network, member)
        events = iterate_called_events(member)
        call = next(it for it in events if it.carried_count)
        assert (call.carried_count, call.carried_cash) == (1, -trade.amount)
        assert get_cash_debit(call) == trade.amount

        member.hold_trade(trade.trade_id, trade.trade_date)
        assert next(it for it in events if not it.carried_count).positions == []

        member.release_trade(trade.trade_id, trade.trade_date)
        call = next(it for it in events if it.positions)
        assert (len(call.retried), call.carried_count) == (1, 0)
        assert get_cash_debit(call) == trade.amount
        assert get_cash_debit(next(it for it in events if it.carried_count)) == trade.amount
