//! The checks of optional terms, the calendar and splits can fail.

use kairn_audit::{Auditor, TradeStep, ViolationKind::*};
use kairn_protocol::*;

use crate::{
    history::{audit_chunks, audit_last_edit, audit_last_outcome},
    network::{BUYER, FIRST_TRADE, Network, SELLER, TRADE_DATE},
    rules_6::*,
    tampered_streams::{assert_last_result, audit_last_result, build_acceptance},
};

const UNKNOWN_PREDECESSOR: RowResult = RowResult::Rejected(TradeRejection::UnknownPredecessor);

fn submit_purchase(
    network: &mut Network,
    trade_id: &str,
    terms: TradeTerms,
    optional: OptionalTerms,
) {
    let Row::Terms(row) = build_row(trade_id, terms) else { unreachable!("the row has terms") };
    let row = TermsRow { optional_terms: Some(Box::new(optional)), ..row };
    network.submit_rows(BUYER, 0, &[Row::Terms(row)]);
}

/// `T1` has settled, and left the auditor's memory.
fn build_settled_network() -> Network {
    let mut network = build_network(6, 100);
    network.submit_row(BUYER, "T1", PURCHASE);
    network.run_batch();
    network
}

fn build_split_network() -> Network {
    let mut network = build_network(6, 100);
    let optional = OptionalTerms { allows_partial: true, ..OptionalTerms::default() };
    submit_purchase(&mut network, "T1", PURCHASE, optional);
    network.execute(
        SELLER,
        &Command::SplitTrades(vec![SplitRequest { trade: FIRST_TRADE, quantity: 2 }]),
    );
    network
}

#[test]
fn detects_a_free_delivery_that_its_receiver_binds_alone() {
    let mut network = build_network(6, 100);
    let optional = OptionalTerms { kind: TradeKind::Free, ..OptionalTerms::default() };
    submit_purchase(&mut network, "T1", TradeTerms { amount: 0, ..PURCHASE }, optional);
    let [unmatched, matched] = [true, false].map(|it| build_acceptance(FIRST_TRADE, it));
    assert_last_result(network, unmatched, matched);
}

#[test]
fn detects_a_repeat_with_other_optional_terms_that_passes_as_a_duplicate() {
    let mut network = build_settled_network();
    let optional = OptionalTerms { settlement_date: Some(TRADE_DATE), ..OptionalTerms::default() };
    submit_purchase(&mut network, "T1", PURCHASE, optional);
    let kind = audit_last_result(network, RowResult::Duplicate(FIRST_TRADE));
    assert!(matches!(kind, WrongAck { .. }), "{kind:?}");
}

#[test]
fn detects_a_wrong_answer_about_a_predecessor_that_is_not_pending() {
    let acceptance = build_acceptance(TradeNumber::new(BatchId(2), 0), false);
    for (after, counterparty, wrong_result, expected) in [
        ("T1", MemberId(1), UNKNOWN_PREDECESSOR, true),
        ("T1", MemberId(2), acceptance, false),
        ("T2", MemberId(1), acceptance, false),
    ] {
        let mut network = build_settled_network();
        let after = Some((TRADE_DATE, TradeId::new(after.as_bytes()).unwrap()));
        let optional = OptionalTerms { after, ..OptionalTerms::default() };
        submit_purchase(&mut network, "T2", TradeTerms { counterparty, ..PURCHASE }, optional);
        let kind = audit_last_result(network, wrong_result);
        assert!(
            matches!(kind, WrongPredecessor { has_trade, .. } if has_trade == expected),
            "{kind:?}"
        );
    }
}

#[test]
fn detects_the_settlement_of_a_trade_before_its_date_and_of_a_split_one() {
    let mut dated_network = build_network(6, 100);
    let settlement_date = Some(TradeDate(TRADE_DATE.0 + 1));
    let optional = OptionalTerms { settlement_date, ..OptionalTerms::default() };
    submit_purchase(&mut dated_network, "T1", PURCHASE, optional);
    for network in [dated_network, build_split_network()] {
        let kind = audit_last_edit(network, |chunk, _| {
            chunk.certify_edit(|statements, _| {
                statements.iter_mut().for_each(|it| it.rolled.clear())
            })
        });
        assert_eq!(kind, WrongWithholding(FIRST_TRADE));
    }
}

#[test]
fn detects_a_certificate_of_a_day_that_has_not_opened() {
    let mut network = build_network(6, 100);
    let opening_ms = TRADE_DATE.to_time_ms() + 60_000;
    let day = CalendarDay { date: TRADE_DATE, opening_ms, cutoff_ms: opening_ms + 60_000 };
    network.execute(Principal::Operator, &Command::SetCalendar(vec![day]));
    let kind = audit_last_edit(network, |chunk, _| {
        chunk.certify_edit(|_, result| result.business_day.as_mut().unwrap().is_open = true)
    });
    assert_eq!(kind, WrongReport("business_day"));
}

#[test]
fn detects_a_wrong_answer_to_a_split() {
    let outcome = Outcome::Applied(Receipt::Splits(vec![Err(SplitRejection::NotPending)]));
    let kind = audit_last_outcome(build_split_network(), outcome);
    assert!(matches!(kind, WrongReceipt { .. }), "{kind:?}");
}

#[test]
fn trace_follows_both_children_of_a_split() {
    let mut network = build_split_network();
    network.run_batch();
    let auditor = Auditor::new(&network.genesis).with_traced_trade(TradeId::new(b"T1").unwrap());
    let trace = audit_chunks(auditor, network.get_settled_chunks()).unwrap().trace;
    let TradeStep::Split { children } = trace[1].step else { panic!("{trace:?}") };
    assert_eq!(children.map(|child| (child.quantity, child.amount)), [(2, 20), (3, 30)]);
    let settled = trace.iter().filter(|entry| matches!(entry.step, TradeStep::Settled { .. }));
    assert!(settled.map(|entry| entry.trade_number).eq(children.map(|child| Some(child.number))));
}

#[test]
fn child_of_an_overdue_trade_is_overdue() {
    let mut network = build_network(6, 1);
    let optional = OptionalTerms { allows_partial: true, ..OptionalTerms::default() };
    submit_purchase(&mut network, "older", PURCHASE, optional);
    (0..6).for_each(|_| network.run_batch());
    let split = SplitRequest { trade: FIRST_TRADE, quantity: 2 };
    network.execute(SELLER, &Command::SplitTrades(vec![split]));
    network.submit_row(BUYER, "newer", TradeTerms { quantity: 2, amount: 20, ..PURCHASE });
    network.execute(BUYER, &build_increase(AssetId::CASH, 19));
    let [child, rest, newer] = [0, 1, 2].map(|index| TradeNumber::new(BatchId(7), index));
    let kind = audit_last_edit(network, |chunk, _| {
        chunk.certify_edit(|statements, _| {
            for statement in &mut statements[..2] {
                assert!(statement.rolled[0].1.iter().eq([rest, newer]), "the child settles");
                statement.rolled[0].1 = TradeNumberSet::from_iter([child, rest]);
                statement.extension.backlog.add_trade(newer, -1);
                statement.extension.backlog.add_trade(child, 1);
            }
        })
    });
    assert_eq!(kind, OverdueTradeRolled(child));
}
