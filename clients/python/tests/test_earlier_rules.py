"""What the API says on a network that has not activated rules 4."""

import re
from datetime import UTC, datetime

import pytest

import kairn


@pytest.fixture(scope="module")
def cluster(create_cluster):
    cluster = create_cluster()
    for path in cluster.network.rglob("network.toml"):
        path.write_text(re.sub(r"rules_version = \d+", "rules_version = 3", path.read_text()))
    with cluster.start_nodes():
        yield cluster


def test_new_agreement_is_never_trusted_by_default(buyer):
    buyer.set_agreements({"KAABDEFF": 5})
    buyer.set_agreements({"KAABDEFF": "revoked"})
    with pytest.raises(kairn.ApiError, match="rules 4"):
        buyer.set_agreements({"KAABDEFF": 6})
    buyer.set_agreements({"KAABDEFF": 6}, mode="trusted")
    assert buyer.list_agreements() == [kairn.Agreement("KAABDEFF", 6, "trusted")]


def test_verification_says_that_names_are_not_certified(cluster, buyer, create_trade, tmp_path):
    buyer.submit_trade(trade := create_trade())
    buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
    path = tmp_path / "statement.json"
    path.write_bytes(buyer.download_statement(datetime.now(UTC).date()))
    verified = kairn.verify_statement(path.read_bytes(), cluster.network, cluster.executable)
    assert not verified.are_names_certified
    assert "ANY BIC OR ISIN" in cluster.run_command("verify", path)
