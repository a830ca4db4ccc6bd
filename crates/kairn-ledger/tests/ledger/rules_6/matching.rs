//! Matches by terms and by number, and the default agreement.

use kairn_protocol::*;

use super::network::*;
use crate::network::{ALICE, BOB, BOND, CAROL, DONE, START_MS, build_agreement};

const PURCHASE: TradeTerms =
    TradeTerms { side: Side::Buy, counterparty: BOB, instrument: BOND, quantity: 10, amount: 100 };
const SALE: TradeTerms = TradeTerms { side: Side::Sell, counterparty: ALICE, ..PURCHASE };

#[test]
fn unmatched_trade_is_in_no_position_and_is_listed_only_by_the_batch_that_accepted_it() {
    let mut market = Market::new(2, AgreementMode::Matched).fund_members();
    let number = market.add_trade(ALICE, "T", PURCHASE);
    let batch_id = market.run_batch();
    assert_eq!(market.observer.get_call(batch_id, BOB).positions, []);
    assert_eq!(market.observer.reasons.remove(&(number, BOB)), Some(RollReason::OwnUnmatched));
    market.run_batch();
    assert_eq!(market.observer.reasons.get(&(number, BOB)), None);

    assert_eq!(market.submit_row(BOB, build_row("T", SALE)), RowResult::Duplicate(number));
    assert_eq!(
        market.list_events(ALICE),
        [Event::MatchChanged { trades: vec![number], is_matched: true }]
    );
    market.run_batch();
    assert!(market.is_settled(number));
}

#[test]
fn match_before_the_freeze_settles_in_that_batch_and_a_later_one_in_the_next() {
    let mut market = Market::new(2, AgreementMode::Matched).fund_members();
    let [early, late] =
        ["EARLY", "LATE"].map(|trade_id| market.add_trade(ALICE, trade_id, PURCHASE));
    market.submit_rows(BOB, &[build_match(BOB, "EARLY", SALE, early)]);
    let batch_id = market.freeze_batch();
    market.submit_rows(BOB, &[build_match(BOB, "LATE", SALE, late)]);
    market.answer_calls(batch_id);
    market.settle_batch(batch_id);
    assert_eq!([early, late].map(|number| market.is_settled(number)), [true, false]);
    market.run_batch();
    assert!(market.is_settled(late));
}

#[test]
fn match_by_number_needs_the_awaited_party_and_its_exact_id_and_terms() {
    let mut market = Market::new(3, AgreementMode::Matched).fund_members();
    let number = market.add_trade(ALICE, "T", PURCHASE);
    for (party, row) in [
        (ALICE, build_match(ALICE, "T", PURCHASE, number)),
        (CAROL, build_match(BOB, "T", SALE, number)),
        (BOB, build_match(BOB, "OTHER", SALE, number)),
        (BOB, build_match(BOB, "T", TradeTerms { amount: 101, ..SALE }, number)),
        (BOB, build_match(BOB, "T", SALE, TradeNumber(number.0 + 1))),
    ] {
        assert_eq!(market.submit_rows(party, &[row]), [RowResult::Deferred(Deferral::TermsNeeded)]);
    }
    assert_eq!(market.submit_row(ALICE, build_row("T", PURCHASE)), RowResult::Duplicate(number));
    market.run_batch();
    assert!(!market.is_settled(number));
}

#[test]
fn trade_that_is_over_ten_minutes_old_is_matched_by_its_terms() {
    let mut market = Market::new(2, AgreementMode::Matched).fund_members();
    let number = market.add_trade(ALICE, "T", PURCHASE);
    while market.ledger.admission().is_match_expected(number) {
        market.run_batch();
    }
    assert_eq!(market.ledger.admission().time_ms() - START_MS, 620_000);
    let rows = [build_match(BOB, "T", SALE, number), Row::Terms(build_row("T", SALE))];
    assert_eq!(
        market.submit_rows(BOB, &rows),
        [RowResult::Deferred(Deferral::TermsNeeded), RowResult::Duplicate(number)]
    );
    market.run_batch();
    assert!(market.is_settled(number));
}

#[test]
fn required_match_stops_a_trusted_trade_until_the_party_submits_it() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    let number = market.add_trade(ALICE, "T", PURCHASE);
    assert_eq!(market.send(BOB, 2, Command::RequireMatch { trades: vec![number] }), DONE);
    market.run_batch();
    assert!(!market.is_settled(number));
    market.submit_row(BOB, build_row("T", SALE));
    market.run_batch();
    assert!(market.is_settled(number));
}

#[test]
fn default_agreement_is_matched_covers_later_members_and_yields_to_a_revocation() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    assert_eq!(market.send(BOB, 1, build_agreement(ALICE, AgreementLimit::Revoked)), DONE);
    assert_eq!(market.send(BOB, 2, Command::SetDefaultAgreement(AgreementLimit::Unlimited)), DONE);
    market.operate(Command::AdmitMembers(vec![crate::network::build_admission(2)]));
    let result = market.submit_row(CAROL, build_row("T", PURCHASE));
    assert!(matches!(result, RowResult::Accepted { is_unmatched: true, .. }), "got {result:?}");
    assert_eq!(
        market.submit_row(ALICE, build_row("U", PURCHASE)),
        RowResult::Rejected(TradeRejection::NoAgreement)
    );
}

#[test]
fn padded_id_is_rejected_unless_the_row_ignores_conflicts() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    market.add_trade(ALICE, "T", PURCHASE);
    for trade_id in ["T ", " T"] {
        let result = market.submit_row(BOB, build_row(trade_id, SALE));
        assert_eq!(result, RowResult::Rejected(TradeRejection::PaddedTradeId));
    }
    let row = TermsRow { ignores_conflict: true, ..build_row("T ", SALE) };
    get_accepted_number(market.submit_row(BOB, row));
}

#[test]
fn no_match_is_expected_for_a_cancelled_trade() {
    let mut market = Market::new(2, AgreementMode::Matched);
    let number = market.add_trade(ALICE, "T", PURCHASE);
    for (party, is_expected) in [(BOB, true), (ALICE, false)] {
        market.instruct(party, 2, build_id("T"), TradeInstruction::Cancel);
        assert_eq!(market.ledger.admission().is_match_expected(number), is_expected);
    }
    market.run_batch();
    market.run_batch();
    assert_eq!(market.observer.cancelled, [number].into());
}
