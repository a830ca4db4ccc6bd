//! Matched agreements, and conflicting submissions.

use kairn_protocol::*;

use crate::network::*;

const CONFLICT: TradeAck = TradeAck::Rejected(TradeRejection::ConflictingTerms);

/// Returns Alice's funded purchase `T1` from Bob, who has granted `limit`.
fn submit_purchase(limit: AgreementLimit) -> (Network, TradeNumber) {
    let mut network = Network::new(3, 1);
    network.fund(ALICE, CASH, 1);
    network.fund(BOB, BOND, 1_000_000);
    assert_eq!(network.send(BOB, build_agreement(ALICE, limit)), DONE);
    let trade = network.trade(ALICE, build_purchase(BOB, BOND, 1_000_000, 1));
    (network, trade)
}

fn submit_equal_terms(network: &mut Network, trade: TradeNumber) {
    let ack = network.submit_row(BOB, TODAY, "T1", build_sale(ALICE, BOND, 1_000_000, 1));
    assert_eq!(ack, TradeAck::Duplicate(trade));
}

#[test]
fn unmatched_trade_waits_outside_the_batches_for_its_counterparty() {
    let (mut network, trade) = submit_purchase(AgreementLimit::MatchedValue(100));
    network.submit_row(ALICE, TODAY, "T1", build_purchase(BOB, BOND, 1_000_000, 1));
    assert_eq!(network.submit_row(BOB, TODAY, "T1", build_sale(ALICE, BOND, 1, 1)), CONFLICT);
    network.run_batch();
    assert_eq!(network.find_roll_reason(BOB, trade), Some(RollReason::OwnUnmatched));
    assert_eq!(network.find_roll_reason(ALICE, trade), Some(RollReason::CounterpartyUnmatched));
    assert_eq!(network.run_batch().trade_count, 0);
    submit_equal_terms(&mut network, trade);
    assert_eq!(network.run_batch().settled_count, 1);
}

#[test]
fn trade_matched_before_funding_closes_settles_beside_unmatched_ones() {
    let (mut network, trade) = submit_purchase(AgreementLimit::MatchedUnlimited);
    network.submit_trades(ALICE, vec![build_purchase(BOB, BOND, 1, 1); 2049]);
    assert!(network.freeze());
    submit_equal_terms(&mut network, trade);
    let counts = network.finish_batch();
    assert_eq!((counts.settled_count, counts.rolled_count, counts.excluded_count), (1, 2049, 0));
}

#[test]
fn only_the_submitter_of_an_unmatched_trade_cancels_it_alone() {
    for (member, is_matched, is_complete) in
        [(ALICE, false, true), (BOB, false, false), (ALICE, true, false)]
    {
        let (mut network, trade) = submit_purchase(AgreementLimit::MatchedUnlimited);
        if is_matched {
            submit_equal_terms(&mut network, trade);
        }
        let outcome = network.send(member, Command::Cancel { trade });
        assert_eq!(outcome, Outcome::Applied(Receipt::Cancellation { is_complete }));
        submit_equal_terms(&mut network, trade);
        assert_eq!(network.run_batch().settled_count, u64::from(!is_complete));
        assert_eq!(network.run_batch().cancelled_count, u64::from(is_complete));
    }
}

#[test]
fn require_match_stops_a_trusted_trade_that_is_being_retried() {
    let (mut network, trade) = submit_purchase(AgreementLimit::Unlimited);
    network.send(BOB, Command::Hold { trade });
    network.run_batch();
    network.send(BOB, Command::Release { trade });
    assert!(network.freeze());
    for member in [ALICE, CAROL, BOB] {
        assert_eq!(network.send(member, Command::RequireMatch { trades: vec![trade] }), DONE);
    }
    network.finish_batch();
    assert_eq!(network.find_roll_reason(BOB, trade), Some(RollReason::OwnUnmatched));
    submit_equal_terms(&mut network, trade);
    assert_eq!(network.run_batch().settled_count, 1);
}

#[test]
fn conflicting_submission_holds_the_other_partys_trade() {
    let (mut network, trade) = submit_purchase(AgreementLimit::Value(100));
    let ack = network.submit_flagged_row(BOB, "T1", build_sale(ALICE, BOND, 1, 1_000_000));
    assert_eq!(ack, TradeAck::Rejected(TradeRejection::ConflictingTermsHeld));
    network.run_batch();
    assert_eq!(network.find_roll_reason(BOB, trade), Some(RollReason::OwnHold));
    network.send(BOB, Command::Release { trade });
    assert_eq!(network.run_batch().settled_count, 1);
}

#[test]
fn other_conflicts_hold_nothing() {
    let (mut network, _) = submit_purchase(AgreementLimit::Unlimited);
    let other_terms = build_sale(ALICE, BOND, 1, 1);
    assert_eq!(network.submit_row(BOB, TODAY, "T1", other_terms), CONFLICT);
    for (member, counterparty) in [(ALICE, BOB), (BOB, CAROL), (CAROL, ALICE)] {
        let terms = build_sale(counterparty, BOND, 1, 1);
        assert_eq!(network.submit_flagged_row(member, "T1", terms), CONFLICT);
    }
    assert!(network.freeze() && network.close_funding());
    assert_eq!(network.submit_flagged_row(BOB, "T1", other_terms), CONFLICT);
    assert_eq!(network.settle().unwrap().settled_count, 1);
}
