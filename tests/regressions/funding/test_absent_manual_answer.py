"""A member that answers funding calls through the API, after it has left one call unanswered."""

import pytest
from local_network import check_equal

import kairn


@pytest.mark.parametrize("has_late_answer", [True, False])
def test_funding_waits_again_for_a_member_that_answers_manually(network, has_late_answer):
    trade = network.create_trade("T1")
    with network.connect_buyer() as member:
        member.set_funding_enabled(False)
        member.submit_trade(trade)

        def check_missed_call():
            pending = member.get_trade("T1").pending
            check_equal("the reason", pending and pending.roll_reason, "own_not_authorised")

        network.wait_for_check(check_missed_call)
        network.run_command("operator", "parameters", "--funding-timeout-ms=60000")
        network.wait_for_batches(3)
        network.run_command("operator", "pause")
        if has_late_answer:
            with pytest.raises(kairn.RejectedError, match="answer the next funding call"):
                member.authorise_batch(1, trade.amount)
        else:
            member.report_ready()
        network.run_command("operator", "resume")

        def answer_call():
            """Answer a call that the counterparty has answered, and that is still open."""
            # A call without positions closes at once.
            batch_ids = [
                it.batch_id for it in member.list_funding_calls() if it.is_open and it.positions
            ]
            calls = network.run_command("funding", "--as", network.seller)["calls"]
            answered_ids = {it["batch_id"] for it in calls if it["authorised_cash"] is not None}
            check_equal("an open, answered call", bool(answered_ids & set(batch_ids)), True)
            member.authorise_batch(batch_ids[0], trade.amount)

        network.wait_for_check(answer_call)
        member.wait_for_settlement(trade.trade_id, trade.trade_date)
