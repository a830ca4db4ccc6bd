//! Partial settlement.

use kairn_protocol::*;

use super::{
    dates::{PURCHASE, SALE},
    links::RETURN,
    network::*,
};
use crate::network::{ALICE, BOB, BOND, CAROL, CASH};

fn build_partial_terms() -> OptionalTerms {
    OptionalTerms { allows_partial: true, ..Default::default() }
}

/// Returns a market in which Bob has 8 of the 10 bonds that he sells for 105, and that trade.
fn build_short_market() -> (Market, TradeNumber) {
    let mut market = Market::new(3, AgreementMode::Trusted);
    market.deposit(ALICE, CASH, 1_000);
    market.deposit(BOB, BOND, 8);
    let terms = (TradeTerms { amount: 105, ..PURCHASE }, build_partial_terms());
    let number = market.add_trade_with_terms(ALICE, "T", terms);
    (market, number)
}

#[test]
fn children_replace_the_parent_and_each_settles_once() {
    let (mut market, parent) = build_short_market();
    market.run_batch();
    let children = market.split_trade(BOB, parent, 7).unwrap();
    assert_eq!(children.map(|it| (it.part, it.quantity, it.amount)), [(1, 7, 73), (2, 3, 32)]);
    assert_eq!(market.list_events(ALICE), [Event::TradeSplit(TradeSplit { parent, children })]);
    assert_eq!(market.split_trade(BOB, parent, 7), Err(SplitRejection::AlreadySplit));
    market.run_batch();
    assert_eq!(market.observer.settled, [children[0].number].into());
    assert!(market.ledger.settlement().is_trade_pending(parent));

    let grandchildren = market.split_trade(BOB, children[1].number, 1).unwrap();
    assert_eq!(grandchildren.map(|it| (it.part, it.amount)), [(3, 10), (4, 22)]);
    market.deposit(BOB, BOND, 2);
    market.run_batch();
    assert_eq!(market.observer.list_pending_trades(), []);
    assert_eq!(market.observer.cancelled, [parent, children[1].number].into());
    let row = add_terms(build_row("T", TradeTerms { amount: 105, ..SALE }), build_partial_terms());
    assert_eq!(market.submit_row(BOB, row), RowResult::Duplicate(parent));
}

#[test]
fn split_withdraws_the_parent_from_a_frozen_batch_but_not_from_a_closed_one() {
    let (mut market, parent) = build_short_market();
    market.deposit(BOB, BOND, 2);
    let batch_id = market.freeze_batch();
    let [child, _] = market.split_trade(BOB, parent, 8).unwrap();
    market.answer_calls(batch_id);
    market.settle_batch(batch_id);
    assert_eq!(market.observer.reasons[&(parent, ALICE)], RollReason::Split);
    assert_eq!(market.observer.settled.len(), 0);

    let batch_id = market.freeze_batch();
    market.answer_calls(batch_id);
    market.apply(Entry::CloseFunding { batch_id });
    assert_eq!(market.split_trade(BOB, child.number, 1), Err(SplitRejection::Reserved));
}

#[test]
fn children_keep_the_age_of_their_parent() {
    let (mut market, parent) = build_short_market();
    let row = TermsRow { is_held: true, ..build_row("NEWER", TradeTerms { quantity: 8, ..SALE }) };
    market.submit_row(BOB, row);
    market.run_batch();
    market.instruct(BOB, 2, build_id("NEWER"), TradeInstruction::Release { accepted_terms: None });
    let [child, _] = market.split_trade(BOB, parent, 8).unwrap();
    market.run_batch();
    assert!(market.is_settled(child.number));
}

#[test]
fn invalid_split_changes_nothing() {
    use SplitRejection::*;
    let (mut market, parent) = build_short_market();
    let plain = market.add_trade(ALICE, "PLAIN", PURCHASE);
    let cheap_terms = (TradeTerms { amount: 1, ..PURCHASE }, build_partial_terms());
    let cheap = market.add_trade_with_terms(ALICE, "CHEAP", cheap_terms);
    let free_terms = OptionalTerms { kind: TradeKind::Free, ..build_partial_terms() };
    let unmatched = market.add_trade_with_terms(
        ALICE,
        "FREE",
        (TradeTerms { amount: 0, ..PURCHASE }, free_terms),
    );
    for (party, number, quantity, expected) in [
        (CAROL, parent, 1, NotPending),
        (BOB, TradeNumber(u64::MAX), 1, NotPending),
        (ALICE, parent, 1, NotSeller),
        (BOB, plain, 1, PartialNotAllowed),
        (BOB, unmatched, 1, Unmatched),
        (BOB, parent, 0, InvalidQuantity),
        (BOB, parent, 10, InvalidQuantity),
        (BOB, cheap, 9, ChildWithoutCash),
    ] {
        assert_eq!(market.split_trade(party, number, quantity), Err(expected));
    }
    market.deposit(BOB, BOND, 100);
    market.run_batch();
    assert_eq!(market.observer.settled, [parent, plain, cheap].into());
}

#[test]
fn one_submitted_trade_is_split_a_limited_number_of_times() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    let terms = (TradeTerms { quantity: 1_000, amount: 1_000, ..PURCHASE }, build_partial_terms());
    let mut number = market.add_trade_with_terms(ALICE, "T", terms);
    for _ in 0..limits::MAX_SPLITS {
        number = market.split_trade(BOB, number, 1).unwrap()[1].number;
    }
    assert_eq!(market.split_trade(BOB, number, 1), Err(SplitRejection::TooManySplits));
}

#[test]
fn instruction_that_names_the_parent_binds_every_child() {
    let (mut market, parent) = build_short_market();
    market.deposit(BOB, BOND, 2);
    market.instruct(ALICE, 2, build_id("T"), TradeInstruction::Hold);
    let children = market.split_trade(BOB, parent, 8).unwrap().map(|child| child.number);
    market.run_batch();
    market.run_batch();
    assert_eq!(market.observer.settled.len(), 0);

    let (instruction, version) =
        (TradeInstruction::Release { accepted_terms: None }, RequestVersion(3));
    let reference = TradeReference::Number(parent);
    assert_eq!(market.instruct(CAROL, 3, reference, instruction), InstructionOutcome::NotPending);
    assert_eq!(market.list_events(CAROL).len(), 1);
    assert_eq!(
        market.instruct(ALICE, 3, build_id("T"), instruction),
        InstructionOutcome::Applied(parent)
    );
    let expected = children.map(|trade| Event::ChildInstructed {
        trade,
        instruction,
        version,
        outcome: InstructionOutcome::Applied(trade),
    });
    assert_eq!(market.list_events(ALICE)[1..], expected);
    market.run_batch();
    assert_eq!(market.observer.settled, children.into());
}

#[test]
fn successor_of_the_parent_waits_for_every_child_and_is_cancelled_with_any() {
    for is_cancelled in [false, true] {
        let (mut market, parent) = build_short_market();
        let successor =
            market.add_trade_with_terms(ALICE, "RETURN", (RETURN, build_successor_terms("T")));
        let [_, rest] = market.split_trade(BOB, parent, 8).unwrap();
        (0..3).for_each(|_| _ = market.run_batch());
        assert_eq!(market.observer.settled.len(), 1);

        for party in [ALICE, BOB].into_iter().filter(|_| is_cancelled) {
            market.instruct(
                party,
                2,
                TradeReference::Number(rest.number),
                TradeInstruction::Cancel,
            );
        }
        market.deposit(BOB, BOND, 2);
        (0..2).for_each(|_| _ = market.run_batch());
        assert_eq!(market.is_settled(successor), !is_cancelled);
        assert_eq!(market.observer.cancelled.contains(&successor), is_cancelled);
    }
}
