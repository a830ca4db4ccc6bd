//! Each test shows a bug from the README's "Known issues", and must fail with that bug's id.

use kairn_protocol::*;

use crate::network::*;

fn create_network(instrument_count: usize) -> Network {
    Network::with_rules(RULES_VERSION, 2, instrument_count)
}

#[test]
#[should_panic(expected = "known issue K12")]
fn request_keys_take_bounded_space() {
    let mut network = create_network(1);
    network.change_parameters(|parameters| parameters.max_clock_step_ms = u64::MAX);
    assert_eq!(network.send_with_key(ALICE, "key", &Command::ReportReady), DONE);
    for year in 1..=10 {
        assert!(network.freeze_at(START_MS + year * 365 * DAY_MS));
        network.finish_batch();
    }
    let is_stored = network.ledger.admission().index_checksums().contains_key(&PERMANENT_DATE);
    assert!(!is_stored, "known issue K12: the index holds a key after ten years");
}

#[test]
#[should_panic(expected = "known issue K21")]
fn limit_of_a_trusted_agreement_bounds_the_securities_delivered() {
    let mut network = create_network(1);
    network.fund(ALICE, BOND, 1_000_000);
    network.fund(BOB, CASH, 1);
    assert_eq!(network.send(ALICE, build_agreement(BOB, AgreementLimit::Value(100))), DONE);
    network.trade(BOB, build_purchase(ALICE, BOND, 1_000_000, 1));
    network.run_batch();
    let balance = network.get_holding(ALICE, BOND).balance;
    assert!(balance > 0, "known issue K21: the whole holding was sold for one cent");
}

#[test]
#[should_panic(expected = "known issue K24")]
fn another_party_can_replace_a_lost_key_of_the_operator() {
    let mut network = create_network(1);
    let new_key = derive_key("new operator").public_key();
    let signers = [CENTRAL_BANK, Principal::Replica(ReplicaId(1)), Principal::Recovery(ALICE)];
    let is_replaced = signers.into_iter().any(|signer| {
        network.execute(signer, Command::RecoverKey { new_key });
        network.ledger.admission().directory().get_key(Principal::Operator) == Some(new_key)
    });
    assert!(is_replaced, "known issue K24: no role can recover the operator's key");
}

#[test]
#[should_panic(expected = "known issue K26")]
fn transfers_grow_with_pairs_of_members_and_not_with_instruments() {
    let mut network = create_network(100);
    network.fund(ALICE, CASH, 100);
    for instrument in (1..=100).map(AssetId) {
        network.fund(BOB, instrument, 1);
        network.trade(ALICE, build_purchase(BOB, instrument, 1, 1));
    }
    let counts = network.run_batch();
    assert_eq!(counts.settled_count, 100);
    assert!(counts.transfer_count <= 2, "known issue K26: {} transfers", counts.transfer_count);
}
