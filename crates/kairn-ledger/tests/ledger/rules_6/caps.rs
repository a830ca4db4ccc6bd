//! Standing caps under delayed requests.

use kairn_protocol::*;

use super::network::*;
use crate::network::{ALICE, BOB, BOND, CASH, DONE, build_purchase};

fn build_increase(amount: u64) -> Command {
    Command::Authorise(vec![AssetAmount { asset: CASH, amount }])
}

#[test]
fn delayed_revocation_takes_what_remains_of_earlier_increases_and_leaves_later_ones() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    assert_eq!(market.send(ALICE, 1, build_increase(1_000)), DONE);
    assert_eq!(market.send(ALICE, 3, build_increase(5_000)), DONE);
    let number = market.add_trade(ALICE, "T", build_purchase(BOB, BOND, 1, 300));
    let batch_id = market.freeze_batch();
    market.answer_call(BOB, batch_id, 0, Vec::new());
    market.settle_batch(batch_id);
    assert!(market.is_settled(number));

    restart_ledger(&mut market.ledger);
    let revoked = market.send(ALICE, 2, Command::Revoke { asset: CASH });
    assert_eq!(revoked, Outcome::Applied(Receipt::Revoked { amount: 700 }));
    assert_eq!(market.get_standing_cap(ALICE, CASH), 5_000);
    market.send(ALICE, 4, Command::Revoke { asset: CASH });
    assert_eq!(market.get_standing_cap(ALICE, CASH), 0);
}

#[test]
fn delayed_increase_is_superseded_by_a_later_revocation() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    market.send(ALICE, 2, Command::Revoke { asset: CASH });
    assert_eq!(
        market.send(ALICE, 1, build_increase(1_000)),
        Outcome::Rejected(Rejection::Superseded)
    );
    assert_eq!(market.get_standing_cap(ALICE, CASH), 0);
}

#[test]
fn stop_of_funding_withdraws_an_automatic_answer_and_funding_waits_for_an_absent_member_once() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    let number = market.add_trade(ALICE, "T", build_purchase(BOB, BOND, 1, 300));
    let batch_id = market.freeze_batch();
    market.answer_calls(batch_id);
    assert!(market.ledger.is_funding_ready());
    assert_eq!(market.send(ALICE, 1, Command::ReportFundingEnabled { is_enabled: false }), DONE);
    assert!(!market.ledger.is_funding_ready());
    market.settle_batch(batch_id);
    assert!(!market.is_settled(number));

    let batch_id = market.freeze_batch();
    assert_eq!(
        market.answer_call(ALICE, batch_id, 300, Vec::new()),
        Outcome::Rejected(Rejection::FundingStopped)
    );
    market.answer_call(BOB, batch_id, 0, Vec::new());
    assert!(market.ledger.is_funding_ready());
}

#[test]
fn revocation_takes_a_delayed_increase_that_arrived_after_a_later_one_was_drawn() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    assert_eq!(market.send(ALICE, 3, build_increase(5_000)), DONE);
    let number = market.add_trade(ALICE, "T", build_purchase(BOB, BOND, 1, 4_900));
    let batch_id = market.freeze_batch();
    market.answer_call(BOB, batch_id, 0, Vec::new());
    market.settle_batch(batch_id);
    assert!(market.is_settled(number));

    assert_eq!(market.send(ALICE, 1, build_increase(1_000)), DONE);
    let revoked = market.send(ALICE, 2, Command::Revoke { asset: CASH });
    assert_eq!(revoked, Outcome::Applied(Receipt::Revoked { amount: 1_000 }));
    assert_eq!(market.get_standing_cap(ALICE, CASH), 100);
}
