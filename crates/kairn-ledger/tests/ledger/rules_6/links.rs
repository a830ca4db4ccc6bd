//! `after`: repos and other chains of trades.

use kairn_ledger::{SignatureCheck, prepare_entry};
use kairn_protocol::*;

use super::{
    dates::{PURCHASE, SALE},
    network::*,
};
use crate::network::{ALICE, BOB, BOND, CAROL, CASH, TODAY};

pub const RETURN: TradeTerms = TradeTerms { side: Side::Sell, amount: 101, ..PURCHASE };

#[test]
fn closing_leg_joins_only_after_the_opening_leg_has_settled() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    market.deposit(BOB, CASH, 1);
    // Together the legs net to one cent, which Bob has.
    let rows = [
        build_row("OPEN", PURCHASE),
        add_terms(build_row("CLOSE", RETURN), build_successor_terms("OPEN")),
    ];
    let results = market.submit_rows(ALICE, &rows.map(Row::Terms));
    let [opening, closing] = [0, 1].map(|index| get_accepted_number(results[index]));
    market.run_batch();
    assert_eq!(market.observer.reasons[&(closing, BOB)], RollReason::AwaitsPredecessor);

    market.deposit(ALICE, CASH, 100);
    market.deposit(BOB, BOND, 10);
    market.run_batch();
    assert_eq!(market.observer.settled, [opening].into());
    market.run_batch();
    assert!(market.is_settled(closing));
}

#[test]
fn row_with_after_matches_only_by_its_whole_terms() {
    let mut market = Market::new(2, AgreementMode::Matched).fund_members();
    for (party, terms) in [(ALICE, PURCHASE), (BOB, SALE)] {
        market.submit_rows(party, &["A", "B"].map(|id| Row::Terms(build_row(id, terms))));
    }
    let number = market.add_trade_with_terms(ALICE, "T", (PURCHASE, build_successor_terms("A")));
    market.run_batch();

    // An index that returns the hash of the second row stands in for a collision.
    let terms = build_successor_terms("B");
    let signed = market.sign_rows(BOB, 0, 0, &[Row::Terms(add_terms(build_row("T", SALE), terms))]);
    let (mut ledger, key) = (market.ledger.clone(), TradeId::new(b"T").unwrap().compute_key());
    let prepared = prepare_entry(
        Entry::Commands(vec![signed]),
        ledger.admission().directory(),
        SignatureCheck::Verify,
    );
    let digest = SALE.to_trade(BOB, number).compute_match_digest(TODAY, key, Some(&terms));
    let matches = Vec::from_iter(prepared.lookups().iter().map(|&(date, other_key)| {
        let record = ledger.find_record(date, other_key)?;
        let terms_hash = u64::from_le_bytes(digest.0) | 1 << 63;
        Some(if other_key == key { TradeRecord { terms_hash, ..record } } else { record })
    }));
    let (mut output, _) = ledger.apply_with_matches(prepared, &matches, &mut |_| {}).unwrap();
    assert_eq!(list_results(output.replies.remove(0).outcome), [RowResult::Duplicate(number)]);
    assert!(
        !ledger.events().iter().any(|(_, it)| matches!(decode(it), Ok(Event::MatchChanged { .. })))
    );

    market.submit_row(BOB, add_terms(build_row("T", SALE), build_successor_terms("A")));
    market.run_batch();
    assert!(market.is_settled(number));
}

#[test]
fn successor_needs_both_its_date_and_its_predecessor() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    market.add_trade(ALICE, "SETTLED", PURCHASE);
    market.submit_row(ALICE, TermsRow { is_held: true, ..build_row("HELD", PURCHASE) });
    market.run_batch();
    let [first, second] = ["SETTLED", "HELD"].map(|id| {
        let terms =
            OptionalTerms { after: build_successor_terms(id).after, ..build_dated_terms(1) };
        market.add_trade_with_terms(ALICE, &format!("{id}-2"), (RETURN, terms))
    });
    market.run_batch();
    assert!(!market.is_settled(first));
    market.advance_to(compute_time_ms(1, 0));
    assert_eq!([first, second].map(|it| market.is_settled(it)), [true, false]);
}

#[test]
fn cancellation_takes_the_whole_chain_and_any_later_successor() {
    let mut market = Market::new(2, AgreementMode::Matched);
    let first = market.add_trade(ALICE, "A", PURCHASE);
    let second = market.add_trade_with_terms(BOB, "B", (SALE, build_successor_terms("A")));
    let third = market.add_trade_with_terms(ALICE, "C", (RETURN, build_successor_terms("B")));
    market.instruct(ALICE, 2, build_id("A"), TradeInstruction::Cancel);
    let expected = [second, third].map(|trade| Event::CancelledWithPredecessor { trade });
    assert_eq!(market.list_events(BOB)[1..], expected);
    market.run_batch();
    market.run_batch();
    assert_eq!(market.observer.cancelled, [first, second, third].into());

    restart_ledger(&mut market.ledger);
    let trade = market.add_trade_with_terms(ALICE, "D", (RETURN, build_successor_terms("C")));
    assert_eq!(market.list_events(BOB).pop(), Some(Event::CancelledWithPredecessor { trade }));
}

#[test]
fn predecessor_must_be_an_accepted_trade_of_the_same_parties() {
    let mut market = Market::new(4, AgreementMode::Trusted);
    market.add_trade(ALICE, "CAROL", TradeTerms { counterparty: CAROL, ..PURCHASE });
    for trade_id in ["OTHERS", "SHARED"] {
        market.add_trade(CAROL, trade_id, TradeTerms { counterparty: MemberId(3), ..PURCHASE });
    }
    let links =
        [("T", "NONE"), ("T", "T"), ("T", "CAROL"), ("T", "OTHERS"), ("X", "Y"), ("Y", "X")];
    let rows = links.map(|(id, after)| {
        Row::Terms(add_terms(build_row(id, RETURN), build_successor_terms(after)))
    });
    assert_eq!(
        market.submit_rows(ALICE, &rows),
        [RowResult::Rejected(TradeRejection::UnknownPredecessor); 6]
    );

    market.add_trade(ALICE, "SHARED", PURCHASE);
    market.add_trade_with_terms(ALICE, "T", (RETURN, build_successor_terms("SHARED")));
}

#[test]
fn successor_of_a_deferred_row_is_deferred_too() {
    let parameters = Parameters { max_pending_trades: 4, ..Parameters::default() };
    let mut market = Market::from_parameters(parameters).provision(2, AgreementMode::Trusted);
    market.add_trade(ALICE, "FIRST", PURCHASE);
    let rows = [
        build_row("OPEN", PURCHASE),
        add_terms(build_row("CLOSE", RETURN), build_successor_terms("OPEN")),
    ];
    assert_eq!(
        market.submit_rows(ALICE, &rows.map(Row::Terms)),
        [RowResult::Deferred(Deferral::PairQuota); 2]
    );
}
