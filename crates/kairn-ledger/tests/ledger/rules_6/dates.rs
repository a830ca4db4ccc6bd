//! Settlement dates, without a calendar.

use kairn_protocol::*;

use super::network::*;
use crate::network::{ALICE, BOB, BOND, TODAY};

pub const PURCHASE: TradeTerms =
    TradeTerms { side: Side::Buy, counterparty: BOB, instrument: BOND, quantity: 10, amount: 100 };
pub const SALE: TradeTerms = TradeTerms { side: Side::Sell, counterparty: ALICE, ..PURCHASE };

#[test]
fn dated_trade_is_listed_once_and_joins_the_first_batch_of_its_date() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    let [today, tomorrow, later] = [0, 1, 2].map(|day_count| {
        let terms = (PURCHASE, build_dated_terms(day_count));
        market.add_trade_with_terms(ALICE, &format!("T{day_count}"), terms)
    });
    market.run_batch();
    assert!(market.is_settled(today));
    assert_eq!(market.observer.reasons.remove(&(tomorrow, BOB)), Some(RollReason::NotDue));
    assert_eq!(market.ledger.settlement().list_member_backlogs(), []);

    market.advance_to(compute_time_ms(1, 0) - 1);
    assert_eq!(market.observer.reasons.get(&(tomorrow, BOB)), None);
    assert!(!market.is_settled(tomorrow));
    let result = market.run_batch_at(compute_time_ms(1, 0));
    assert_eq!(result.business_day, None);
    assert_eq!([tomorrow, later].map(|it| market.is_settled(it)), [true, false]);
}

#[test]
fn dated_trade_is_held_and_cancelled_as_usual() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    let [held, cancelled] = ["H", "C"]
        .map(|id| market.add_trade_with_terms(ALICE, id, (PURCHASE, build_dated_terms(1))));
    market.run_batch();
    market.instruct(BOB, 2, build_id("H"), TradeInstruction::Hold);
    market.instruct(BOB, 2, build_id("C"), TradeInstruction::Cancel);
    let outcome = market.instruct(ALICE, 2, build_id("C"), TradeInstruction::Cancel);
    assert_eq!(outcome, InstructionOutcome::Cancelled(cancelled));
    market.advance_to(compute_time_ms(1, 0));
    assert_eq!((market.is_settled(held), &market.observer.cancelled), (false, &[cancelled].into()));

    market.instruct(BOB, 3, build_id("H"), TradeInstruction::Release { accepted_terms: None });
    market.run_batch();
    assert!(market.is_settled(held));
}

#[test]
fn each_optional_term_is_matched_and_a_release_must_name_it() {
    let mut market = Market::new(2, AgreementMode::Matched).fund_members();
    market.add_trade(ALICE, "EARLIER", PURCHASE);
    let terms = build_dated_terms(0);
    let number = market.add_trade_with_terms(ALICE, "T", (PURCHASE, terms));
    let row = build_match(BOB, "T", SALE, number);
    assert_eq!(market.submit_rows(BOB, &[row]), [RowResult::Deferred(Deferral::TermsNeeded)]);
    for other in [
        OptionalTerms::default(),
        build_dated_terms(1),
        OptionalTerms { allows_partial: true, ..terms },
        OptionalTerms { after: build_successor_terms("EARLIER").after, ..terms },
    ] {
        let result = market.submit_row(BOB, add_terms(build_row("T", SALE), other));
        assert_eq!(result, RowResult::Rejected(TradeRejection::ConflictingTerms));
    }
    let result = market.submit_row(BOB, add_terms(build_row("T", SALE), terms));
    assert_eq!(result, RowResult::Duplicate(number));

    for (version, accepted, is_settled) in [(2, None, false), (3, Some(&terms), true)] {
        let accepted_terms = Some(SALE.to_trade(BOB, number).compute_terms_digest(accepted));
        market.instruct(BOB, version, build_id("T"), TradeInstruction::Release { accepted_terms });
        market.run_batch();
        assert_eq!(market.is_settled(number), is_settled);
    }
}

#[test]
fn settlement_date_before_the_trade_date_or_too_far_ahead_is_rejected() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    for date in [TODAY.0 - 1, TODAY.0 + limits::MAX_SETTLEMENT_DAYS + 1] {
        let terms = OptionalTerms { settlement_date: Some(TradeDate(date)), ..Default::default() };
        let result = market.submit_row(ALICE, add_terms(build_row("T", PURCHASE), terms));
        assert_eq!(result, RowResult::Rejected(TradeRejection::InvalidSettlementDate));
    }
    let terms = build_dated_terms(limits::MAX_SETTLEMENT_DAYS);
    market.add_trade_with_terms(ALICE, "T", (PURCHASE, terms));
}

#[test]
fn clock_jump_makes_no_date_due_until_the_operator_confirms_it() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    let number = market.add_trade_with_terms(ALICE, "T", (PURCHASE, build_dated_terms(1)));
    market.run_batch();
    // The ledger's own clock catches up with these.
    let times_ms = (0..40).map(|index| compute_time_ms(1, 9) + index * 10_000);
    times_ms.for_each(|time_ms| _ = market.run_batch_at(time_ms));
    assert!(market.ledger.admission().time_ms() > compute_time_ms(1, 9));
    assert!(!market.is_settled(number));

    market.operate(Command::ConfirmTime { time_ms: compute_time_ms(1, 7) });
    market.run_batch();
    assert!(market.ledger.admission().to_calendar_view().unconfirmed_time_ms.is_some());
    market.operate(Command::ConfirmTime { time_ms: compute_time_ms(1, 9) });
    market.run_batch();
    assert!(market.is_settled(number));
}

#[test]
fn opening_nets_all_due_trades_in_one_batch_whatever_the_order_of_their_matches() {
    let mut market = Market::new(2, AgreementMode::Matched);
    // Neither member has any asset, so the trades settle only if all of them are netted.
    let build_rows = |terms: TradeTerms, indexes: Vec<u16>| {
        let rows = indexes.into_iter().map(|index| {
            let side = [Side::Buy, Side::Sell][(terms.side as usize + usize::from(index)) % 2];
            let row = build_row(&format!("T{index}"), TradeTerms { side, ..terms });
            Row::Terms(add_terms(row, build_dated_terms(1 + index % 3)))
        });
        Vec::from_iter(rows)
    };
    for indexes in [0..300, 300..600] {
        market.submit_rows(ALICE, &build_rows(PURCHASE, indexes.collect()));
        market.run_batch();
    }
    market.submit_rows(BOB, &build_rows(SALE, (0..600).map(|it| it * 7 % 600).collect()));
    restart_ledger(&mut market.ledger);
    market.advance_to(compute_time_ms(3, 0));
    assert_eq!(market.observer.settled.len(), 600);
}

#[test]
fn retention_of_an_id_counts_from_its_settlement_date() {
    let mut market = Market::new(2, AgreementMode::Matched).fund_members();
    let parameters = market.ledger.admission().directory().parameters().clone();
    let last_day = 3 + parameters.retention_days;
    market.operate(Command::SetParameters(Parameters {
        max_clock_step_ms: 2 * 86_400_000,
        ..parameters
    }));
    let number = market.add_trade_with_terms(ALICE, "T", (PURCHASE, build_dated_terms(3)));
    let build_sale = |trade_id| add_terms(build_row(trade_id, SALE), build_dated_terms(3));
    (1..=last_day).for_each(|day_count| _ = market.advance_to(compute_time_ms(day_count, 12)));
    restart_ledger(&mut market.ledger);

    let outside = RowResult::Rejected(TradeRejection::DateOutsideWindow);
    assert_eq!(market.submit_row(BOB, build_sale("NEW")), outside);
    assert_eq!(market.submit_row(BOB, build_sale("T")), RowResult::Duplicate(number));
    market.advance_to(compute_time_ms(last_day + 1, 12));
    assert!(market.is_settled(number));
    assert_eq!(market.submit_row(BOB, build_sale("T")), outside);
}

#[test]
fn match_by_command_needs_the_awaited_party_and_the_exact_terms() {
    let mut market = Market::new(2, AgreementMode::Matched).fund_members();
    let terms = build_dated_terms(0);
    let number = market.add_trade_with_terms(ALICE, "T", (PURCHASE, terms));
    let trade = PURCHASE.to_trade(ALICE, number);
    for (party, terms, is_settled) in
        [(ALICE, Some(&terms), false), (BOB, None, false), (BOB, Some(&terms), true)]
    {
        market.send(
            party,
            1,
            Command::MatchTrades(vec![(number, trade.compute_terms_digest(terms))]),
        );
        market.run_batch();
        assert_eq!(market.is_settled(number), is_settled, "{party:?} {terms:?}");
    }
}
