//! The choice of retried trades under rules 3: a valid history, in which one batch retries other trades.

use kairn_audit::{Auditor, ViolationKind, ViolationKind::*};
use kairn_protocol::*;

use crate::{
    history::audit_chunks,
    network::{BOND, Network, build_purchase},
};

/// Batch 1 rolls 12 trades of the absent member 0, with the indexes `0..12`, and then 3 between two
/// members that have standing caps. Batch 2 may retry 10. `prepare` runs between the batches.
fn audit_retries(prepare: impl FnOnce(&mut Network), indexes: &[u32]) -> ViolationKind {
    let mut network = Network::with_genesis(
        3,
        3,
        3,
        100,
        Parameters { max_retry_trades: 10, ..Default::default() },
    );
    let cap = Command::Authorise(vec![AssetAmount { asset: AssetId::CASH, amount: 1 }]);
    for member in [1, 2] {
        network.execute(Principal::Member(MemberId(member)), &cap);
    }
    for index in 0..15 {
        let (buyer, terms) = (MemberId(u16::from(index >= 12)), build_purchase(2, BOND, 5, 50));
        network.submit_trades(buyer, &[(&index.to_string(), terms)]);
    }
    network.run_batch();
    prepare(&mut network);
    network.run_batch();
    let mut chunks = network.get_settled_chunks().to_vec();
    audit_chunks(Auditor::new(&network.genesis), &chunks).expect("the unedited history passes");
    for member in 0..3 {
        chunks[1].get_call_mut(member).retried = indexes.iter().copied().map(get_number).collect();
    }
    audit_chunks(Auditor::new(&network.genesis), &chunks).unwrap_err().kind
}

fn get_number(index: u32) -> TradeNumber {
    TradeNumber::new(BatchId(1), index)
}

#[test]
fn detects_more_retries_than_the_limit() {
    assert_eq!(audit_retries(|_| {}, &Vec::from_iter(0..11)), ExcessRetries(11));
}

#[test]
fn detects_a_slice_that_omits_a_trade_without_an_absent_party() {
    assert_eq!(audit_retries(|_| {}, &[0, 12, 13]), MissingRetries(1));
}

#[test]
fn detects_too_many_retries_of_an_absent_member_until_it_reports_ready() {
    let indexes = [0, 1, 12, 13, 14];
    assert_eq!(audit_retries(|_| {}, &indexes), ExcessAbsentRetries(2));
    let report_ready = |network: &mut Network| {
        network.execute(Principal::Member(MemberId(0)), &Command::ReportReady);
    };
    // The slice is now allowed, so the audit reaches the edited calls.
    assert!(matches!(audit_retries(report_ready, &indexes), WrongFundingCall { .. }));
}

#[test]
fn detects_the_retry_of_a_held_trade() {
    let trade = get_number(14);
    let hold_trade = |network: &mut Network| {
        network.execute(Principal::Member(MemberId(1)), &Command::Hold { trade });
    };
    assert_eq!(audit_retries(hold_trade, &[0, 12, 13, 14]), WithheldRetry(trade));
}

#[test]
fn detects_the_retry_of_a_trade_that_did_not_roll() {
    assert_eq!(audit_retries(|_| {}, &[15]), InvalidRetry(get_number(15)));
}
