"""Matched and trusted agreements, and conflicting submissions."""

import msgspec
import pytest

import kairn

SELLER = "KAABDEFF"


@pytest.fixture(autouse=True)
def restore_trust(buyer):
    yield
    buyer.set_agreements({SELLER: "unlimited"}, mode="trusted")


def wait_for_roll(client, trade):
    """Returns the state of `trade` once it has rolled."""
    for _ in client.follow_events(client.get_status().cursor):
        details = client.get_trade(trade.trade_id, trade.trade_date)
        assert details.status == "pending"
        if details.pending and details.pending.roll_reason:
            return details.pending


def test_new_agreement_is_matched_and_a_new_limit_keeps_the_mode(buyer):
    buyer.set_agreements({SELLER: "revoked"})
    for limit, mode, expected in [
        (5, None, "matched"),
        (6, None, "matched"),
        (7, "trusted", "trusted"),
        ("unlimited", None, "trusted"),
    ]:
        buyer.set_agreements({SELLER: limit}, mode=mode)
        assert buyer.list_agreements() == [kairn.Agreement(SELLER, limit, expected)]


def test_command_line_sets_and_lists_the_mode(cluster, tmp_path):
    def set_agreement(*arguments):
        return cluster.run_command("agreements", *arguments, "--as=KAAADEFFXXX").split()[-3:]

    assert set_agreement(SELLER, "9", "--mode=matched") == [SELLER, "9", "matched"]
    path = tmp_path / "agreements.csv"
    for mode, expected in [("", "matched"), ("Trusted", "trusted")]:
        path.write_text(f"submitter,limit,mode\n{SELLER},8,{mode}\n")
        assert set_agreement("--file", path) == [SELLER, "8", expected]


def test_unmatched_trade_settles_after_the_second_submission(cluster, buyer, seller, create_trade):
    buyer.set_agreements({SELLER: "unlimited"}, mode="matched")
    cursor, trade, mistake = buyer.get_status().cursor, create_trade(), create_trade()
    number = seller.submit_trade(trade).trade_number
    pending = wait_for_roll(buyer, trade)
    assert (pending.roll_reason, pending.awaits_own_submission) == ("own_unmatched", True)
    assert wait_for_roll(seller, trade).awaits_counterparty_submission
    assert "awaits this member's submission" in cluster.run_command("pending", "--as=KAAADEFF")
    assert buyer.submit_trade(trade).status == "duplicate"
    buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
    events, end_cursor = [], buyer.get_status().cursor
    while cursor < end_cursor:
        page = buyer.get_events(cursor)
        events, cursor = events + page.events, page.next_cursor
    changes = [event for event in events if isinstance(event, kairn.MatchChanged)]
    assert changes == [kairn.MatchChanged([number], False), kairn.MatchChanged([number], True)]

    seller.submit_trade(mistake)
    assert seller.cancel_trade(mistake.trade_id, mistake.trade_date)


def test_conflicting_submission_holds_the_trade_while_paused(cluster, buyer, seller, create_trade):
    theirs = create_trade()
    ours = msgspec.structs.replace(theirs, amount=theirs.amount + 1)
    cursor = buyer.get_status().cursor
    cluster.run_command("operator", "pause")
    try:
        assert buyer.get_status().network_state == "paused"
        assert "paused" in cluster.run_command("funding", "--as=KAAADEFF")
        number = seller.submit_trade(theirs).trade_number
        for holds_conflicts, expected in [(False, False), (None, True)]:
            (result,) = buyer.submit_trades([ours], holds_conflicts=holds_conflicts)
            assert (result.status, result.is_counterparty_trade_held) == ("rejected", expected)
    finally:
        cluster.run_command("operator", "resume")
    pending = wait_for_roll(buyer, theirs)
    assert (pending.roll_reason, pending.is_held_for_conflict) == ("own_hold", True)
    events = cluster.run_command("events", f"--after={cursor}", "--as=KAAADEFF")
    for text in ["is paused", f"trade {number} conflicts", f"hold of trade {number}", "resumed"]:
        assert text in events
    buyer.release_trade(theirs.trade_id, theirs.trade_date)
    buyer.wait_for_settlement(theirs.trade_id, theirs.trade_date)


def test_default_agreement_is_set_and_listed(cluster, buyer):
    assert buyer.get_default_agreement() == kairn.DefaultAgreement("revoked", [])
    buyer.set_default_agreement(5)
    buyer.set_agreements({SELLER: "revoked"})
    assert buyer.get_default_agreement() == kairn.DefaultAgreement(5, [SELLER])
    expected = f"default agreement: unlimited, matched; revoked for {SELLER}"
    for arguments in (["--default", "unlimited"], []):
        assert expected in cluster.run_command("agreements", *arguments, "--as=KAAADEFF")
    buyer.set_default_agreement("revoked")


@pytest.mark.parametrize("interface", ["python", "file"])
def test_trade_that_is_submitted_on_hold_settles_after_its_release(
    cluster, buyer, create_trade, tmp_path, interface
):
    trade = kairn.TradeWithOptions(**msgspec.structs.asdict(create_trade()), hold=True)
    if interface == "python":
        buyer.submit_trade(trade)
    else:
        fields, path = msgspec.structs.asdict(trade), tmp_path / "trades.csv"
        fields = {name: value for name, value in fields.items() if value is not None}
        path.write_text(f"{','.join(fields)}\n{','.join(map(str, fields.values()))}\n")
        cluster.run_command("submit", path, "--as=KAAADEFF")
    assert wait_for_roll(buyer, trade).roll_reason == "own_hold"
    buyer.release_trade(trade.trade_id, trade.trade_date)
    buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
