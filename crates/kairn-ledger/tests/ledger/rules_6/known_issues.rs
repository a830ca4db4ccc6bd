//! Each test shows a bug from docs/known-issues.md, and must fail with that bug's id.

use kairn_protocol::*;

use super::network::*;
use crate::network::{
    ALICE, BOB, BOND, CASH, CENTRAL_BANK, DONE, START_MS, build_agreement, build_purchase,
    derive_key,
};

#[test]
#[should_panic(expected = "known issue K12")]
fn request_keys_take_bounded_space() {
    let parameters = Parameters { max_clock_step_ms: u64::MAX, ..Parameters::default() };
    let mut market = Market::from_parameters(parameters).provision(2, AgreementMode::Matched);
    let request_key = Some(RequestKey::new(b"key", &()));
    let fields = CommandFields { request_key, ..CommandFields::default() };
    assert_eq!(market.execute(Principal::Member(ALICE), &Command::ReportReady, &fields), DONE);
    for year in 1..=10 {
        let batch_id = BatchId(year);
        market.apply(Entry::Freeze { batch_id, time_ms: START_MS + year * 365 * DAY_MS });
        market.settle_batch(batch_id);
    }
    let is_stored = market.ledger.admission().index_checksums().contains_key(&PERMANENT_DATE);
    assert!(!is_stored, "known issue K12: the index holds a key after ten years");
}

#[test]
#[should_panic(expected = "known issue K21")]
fn limit_of_a_trusted_agreement_bounds_the_securities_delivered() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    assert_eq!(market.send(ALICE, 1, build_agreement(BOB, AgreementLimit::Value(100))), DONE);
    let number = market.add_trade(BOB, "T", build_purchase(ALICE, BOND, 1_000_000, 1));
    market.run_batch();
    assert!(!market.is_settled(number), "known issue K21: the whole holding was sold for one cent");
}

#[test]
#[should_panic(expected = "known issue K24")]
fn another_party_can_replace_a_lost_key_of_the_operator() {
    let mut market = Market::new(2, AgreementMode::Matched);
    let new_key = derive_key("new operator").public_key();
    let signers = [CENTRAL_BANK, Principal::Replica(ReplicaId(1)), Principal::Recovery(ALICE)];
    let is_replaced = signers.into_iter().any(|signer| {
        market.execute(signer, &Command::RecoverKey { new_key }, &CommandFields::default());
        market.ledger.admission().directory().get_key(Principal::Operator) == Some(new_key)
    });
    assert!(is_replaced, "known issue K24: no role can recover the operator's key");
}

#[test]
#[should_panic(expected = "known issue K26")]
fn transfers_grow_with_pairs_of_members_and_not_with_instruments() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    market.deposit(ALICE, CASH, 60);
    for instrument in (1..=60).map(AssetId) {
        market.deposit(BOB, instrument, 1);
        market.add_trade(
            ALICE,
            &format!("T{}", instrument.0),
            build_purchase(BOB, instrument, 1, 1),
        );
    }
    let batch_id = market.freeze_batch();
    market.answer_calls(batch_id);
    market.apply(Entry::CloseFunding { batch_id });
    let output = market.apply(market.ledger.build_settle_entry().unwrap());
    let Some(kairn_ledger::Progress::Settled { report, .. }) = output.progress else {
        panic!("the batch did not settle")
    };
    let BatchCounts { settled_count, transfer_count, .. } = report.counts;
    assert_eq!(settled_count, 60);
    assert!(transfer_count <= 2, "known issue K26: {transfer_count} transfers");
}
