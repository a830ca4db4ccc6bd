"""An issuer's supply, and its feed of deposits and redemptions."""

import pytest

import kairn


def connect_issuer(cluster, role):
    return kairn.IssuerClient(
        cluster.network, cluster.network / role / "key.pem", cluster.executable
    )


def read_movements(issuer, cursor):
    pages = list(issuer.iterate_movements(cursor))
    return [movement for page in pages for movement in page.movements], pages[-1].next_cursor


def test_feed_has_each_change_of_the_supply_once(cluster, buyer, seller):
    bank = connect_issuer(cluster, "central-bank")
    cursor = bank.get_supply().cursor
    for _ in range(2):
        cluster.run_command("deposit", "KAAADEFF", "EUR", "70", "--reference=PAY-1")
        buyer.withdraw("EUR", 30, idempotency_key="redemption")
    seller.withdraw("XS0000000017", 1, idempotency_key="other-issuer")
    with pytest.raises(kairn.RejectedError):
        buyer.withdraw("EUR", 2**63 - 1, idempotency_key="rejected-redemption")
    movements, cursor = read_movements(bank, cursor)
    assert [(it.kind, it.member, it.asset, it.amount, it.reference) for it in movements] == [
        ("deposit", "KAAADEFF", "EUR", 70, "PAY-1"),
        ("redemption", "KAAADEFF", "EUR", 30, None),
    ]
    assert read_movements(bank, cursor)[0] == []

    history, _ = read_movements(bank, 0)
    assert history[-2:] == movements
    assert len({movement.id for movement in history}) == len(history)
    total = sum(it.amount if it.kind == "deposit" else -it.amount for it in history)
    assert bank.get_supply().assets == [kairn.AssetSupply("EUR", total)]


def test_feed_refuses_a_member_and_a_foreign_cursor(cluster):
    member = connect_issuer(cluster, "members/KAAADEFF")
    for read in [member.get_supply, lambda: read_movements(member, 0)]:
        with pytest.raises(kairn.KairnError, match="not an issuer"):
            read()
    for cursor in [2**60, 7 << 64]:
        with pytest.raises(kairn.KairnError, match="not in this network's history"):
            read_movements(connect_issuer(cluster, "depository"), cursor)
