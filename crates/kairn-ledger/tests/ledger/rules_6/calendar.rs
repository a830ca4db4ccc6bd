//! The calendar: openings, cut-offs and the closed network.

use kairn_ledger::AnswerState;
use kairn_protocol::*;

use super::{dates::PURCHASE, network::*};
use crate::network::{ALICE, BOB, BOND, CASH, TODAY};

/// Returns the day that is `day_count` after today. Today's opens before the network starts.
pub fn build_day(day_count: u16) -> CalendarDay {
    CalendarDay {
        date: TradeDate(TODAY.0 + day_count),
        opening_ms: compute_time_ms(day_count, if day_count == 0 { 0 } else { 7 }),
        cutoff_ms: compute_time_ms(day_count, 22),
    }
}

fn build_batch(day_count: u16, is_open: bool, is_last: bool) -> Option<BusinessDay> {
    Some(BusinessDay { date: TradeDate(TODAY.0 + day_count), is_open, is_last })
}

/// Returns an open network with today and the days 3 and 4, as around a weekend.
fn open_market() -> Market {
    let mut market = Market::new(2, AgreementMode::Trusted);
    market.operate(Command::SetCalendar([0, 3, 4].map(build_day).into()));
    market.run_batch();
    market
}

fn set_calendar(market: &mut Market, days: &[CalendarDay]) -> Outcome {
    let command = Command::SetCalendar(days.to_vec());
    market.execute(Principal::Operator, &command, &CommandFields::default())
}

#[test]
fn batches_follow_the_calendar_across_a_weekend_and_past_its_end() {
    let mut market = open_market();
    for (time_ms, expected) in [
        (compute_time_ms(0, 22) - 1, build_batch(0, true, false)),
        (compute_time_ms(0, 22), build_batch(0, true, true)),
        (compute_time_ms(0, 23), build_batch(1, false, false)),
        (compute_time_ms(2, 12), build_batch(2, false, false)),
        (compute_time_ms(3, 7) - 1, build_batch(3, false, false)),
        (compute_time_ms(3, 7), build_batch(3, true, false)),
        // An outage has covered the cut-off and the next opening.
        (compute_time_ms(4, 8), build_batch(3, false, true)),
        (compute_time_ms(4, 9), build_batch(4, true, false)),
        (compute_time_ms(4, 22), build_batch(4, true, true)),
        (compute_time_ms(6, 8), build_batch(6, false, false)),
    ] {
        restart_ledger(&mut market.ledger);
        assert_eq!(market.advance_to(time_ms).business_day, expected);
    }
}

#[test]
fn closed_network_accepts_and_cancels_trades_but_settles_none_and_awaits_nobody() {
    let mut market = open_market();
    let failed = market.add_trade(ALICE, "FAILED", PURCHASE);
    market.advance_to(compute_time_ms(0, 22));
    let [new, cancelled] = ["NEW", "C"].map(|id| market.add_trade(ALICE, id, PURCHASE));
    for party in [ALICE, BOB] {
        market.instruct(party, 2, build_id("C"), TradeInstruction::Cancel);
    }
    market.deposit(ALICE, CASH, 200);
    market.deposit(BOB, BOND, 20);

    let batch_id = market.freeze_batch();
    let call = market.observer.get_call(batch_id, ALICE);
    assert_eq!((call.positions.len(), call.worst_case_cash), (0, 0));
    assert!(market.ledger.is_funding_ready());
    market.settle_batch(batch_id);
    market.run_batch();
    assert_eq!(market.observer.reasons[&(new, BOB)], RollReason::NetworkClosed);
    assert_eq!(
        (market.observer.settled.len(), &market.observer.cancelled),
        (0, &[cancelled].into())
    );

    market.operate(Command::SetSchedule { first_close_ms: compute_time_ms(3, 7) });
    let batch_id = market.freeze_batch();
    let awaited = [ALICE, BOB].map(|member| (member, AnswerState::Awaited));
    assert_eq!(market.ledger.settlement().list_answer_states(), [(batch_id, awaited.into())]);
    market.answer_calls(batch_id);
    market.settle_batch(batch_id);
    assert_eq!(market.observer.settled, [failed, new].into());
}

#[test]
fn trade_dated_on_a_holiday_settles_at_the_next_opening() {
    let mut market = open_market().fund_members();
    let [holiday, later] = [1, 4].map(|day_count| {
        let terms = (PURCHASE, build_dated_terms(day_count));
        market.add_trade_with_terms(ALICE, &format!("T{day_count}"), terms)
    });
    for time_ms in [compute_time_ms(0, 22), compute_time_ms(1, 12)] {
        market.advance_to(time_ms);
    }
    assert!(!market.is_settled(holiday));
    market.advance_to(compute_time_ms(3, 7));
    assert_eq!([holiday, later].map(|it| market.is_settled(it)), [true, false]);
}

#[test]
fn unconfirmed_jump_neither_ends_nor_opens_a_day_and_ends_when_the_clocks_return() {
    let mut market = open_market().fund_members();
    market.advance_to(compute_time_ms(0, 21));
    let number = market.add_trade(ALICE, "T", PURCHASE);
    let result = market.run_batch_at(compute_time_ms(3, 8));
    assert_eq!(
        (result.business_day, market.is_settled(number)),
        (build_batch(0, false, false), false)
    );
    let result = market.run_batch_at(compute_time_ms(0, 21) + 20_000);
    assert_eq!(
        (result.business_day, market.is_settled(number)),
        (build_batch(0, true, false), true)
    );

    market.run_batch_at(compute_time_ms(0, 22));
    assert_eq!(
        market.run_batch_at(compute_time_ms(3, 8)).business_day,
        build_batch(1, false, false)
    );
    assert_eq!(market.advance_to(compute_time_ms(3, 9)).business_day, build_batch(3, true, false));
}

#[test]
fn new_calendar_moves_the_current_cutoff_but_reopens_no_ended_day() {
    let mut market = open_market();
    let extended = CalendarDay { cutoff_ms: compute_time_ms(0, 23), ..build_day(0) };
    market.operate(Command::SetCalendar(vec![extended, build_day(3)]));
    // A calendar that omits the day in progress leaves it.
    market.operate(Command::SetCalendar(vec![build_day(3)]));
    assert_eq!(market.advance_to(compute_time_ms(0, 22)).business_day, build_batch(0, true, false));
    assert_eq!(market.advance_to(compute_time_ms(0, 23)).business_day, build_batch(0, true, true));

    let reopened = CalendarDay { cutoff_ms: compute_time_ms(1, 1), ..extended };
    assert!(matches!(
        set_calendar(&mut market, &[reopened]),
        Outcome::Rejected(Rejection::Invalid(_))
    ));
    market.operate(Command::SetCalendar(vec![extended, build_day(1)]));
    assert_eq!(market.advance_to(compute_time_ms(1, 7)).business_day, build_batch(1, true, false));
}

#[test]
fn invalid_calendar_is_rejected_and_only_the_operator_may_set_one() {
    let (mut market, day) = (open_market(), build_day(1));
    let view = market.ledger.admission().to_calendar_view();
    for days in [
        vec![day, day],
        vec![CalendarDay { cutoff_ms: day.opening_ms, ..day }],
        vec![CalendarDay { date: TradeDate(TODAY.0 + 3), ..day }],
        vec![CalendarDay { cutoff_ms: u64::MAX, ..day }],
        vec![CalendarDay { cutoff_ms: compute_time_ms(2, 8), ..day }, build_day(2)],
    ] {
        let outcome = set_calendar(&mut market, &days);
        assert!(matches!(outcome, Outcome::Rejected(Rejection::Invalid(_))), "{days:?}");
    }
    for command in [Command::SetCalendar(vec![day]), Command::ConfirmTime { time_ms: u64::MAX }] {
        assert_eq!(market.send(ALICE, 2, command), Outcome::Rejected(Rejection::NotPermitted));
    }
    assert_eq!(market.ledger.admission().to_calendar_view(), view);
}

#[test]
fn sweep_follows_the_last_open_batch_once_and_skips_a_member_in_default() {
    let mut market = open_market();
    market.deposit(ALICE, CASH, 500);
    market.deposit(BOB, BOND, 10);
    market.send(ALICE, 1, Command::SetSweepThreshold(Some(0)));
    market.send(BOB, 2, Command::SetSweepThreshold(Some(30)));
    market.send(BOB, 1, Command::SetSweepThreshold(Some(70)));
    let get_supply = |market: &Market| market.ledger.settlement().get_supply(CASH);
    let number = market.add_trade(ALICE, "T", PURCHASE);
    assert_eq!(market.advance_to(compute_time_ms(0, 22)).business_day, build_batch(0, true, false));
    assert_eq!((market.is_settled(number), get_supply(&market)), (true, 500));

    market.operate(Command::DeclareDefault { member: ALICE });
    restart_ledger(&mut market.ledger);
    let last = market.run_batch_at(compute_time_ms(0, 22) + 10_000);
    assert_eq!((last.business_day, get_supply(&market)), (build_batch(0, false, true), 400 + 30));
    market.deposit(BOB, CASH, 5);
    market.advance_to(compute_time_ms(3, 8));
    assert_eq!(get_supply(&market), 435);

    // After an outage over the cut-off, the first batch ends the day.
    assert_eq!(market.advance_to(compute_time_ms(4, 8)).business_day, build_batch(3, false, true));
    assert_eq!(get_supply(&market), 430);
}
