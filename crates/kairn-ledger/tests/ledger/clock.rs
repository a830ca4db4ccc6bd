//! A ledger whose clock is ahead.

use kairn_protocol::*;

use crate::network::*;

fn run_batch_at(network: &mut Network, time_ms: u64) {
    assert!(network.freeze_at(time_ms));
    network.finish_batch();
}

fn submit_on(network: &mut Network, day_offset: u16, trade_id: &str) -> TradeAck {
    network.submit_row(
        ALICE,
        TradeDate(TODAY.0 + day_offset),
        trade_id,
        build_purchase(BOB, BOND, 1, 1),
    )
}

const TOO_OLD: TradeAck = TradeAck::Rejected(TradeRejection::DateOutsideWindow);

#[test]
fn rewind_accepts_todays_trades_again_and_still_detects_duplicates() {
    let mut network = Network::new(2, 1);
    let trade = network.trade(ALICE, build_purchase(BOB, BOND, 1, 1));
    (0..200).for_each(|index| run_batch_at(&mut network, START_MS + 365 * DAY_MS + index * 10_000));
    run_batch_at(&mut network, START_MS + 10_000);
    assert_eq!(submit_on(&mut network, 0, "T2"), TOO_OLD);
    network.operate(Command::RewindClock);
    run_batch_at(&mut network, START_MS + 20_000);
    run_batch_at(&mut network, 0);
    assert_eq!(network.ledger.admission().time_ms(), START_MS + 20_000);
    assert_eq!(submit_on(&mut network, 0, "T1"), TradeAck::Duplicate(trade));
    assert!(matches!(submit_on(&mut network, 0, "T2"), TradeAck::Accepted(_)));
}

#[test]
fn rewind_never_accepts_a_date_whose_ids_were_dropped() {
    let mut network = Network::new(2, 1);
    network.change_parameters(|parameters| parameters.max_clock_step_ms = DAY_MS);
    for day in 0..7 {
        submit_on(&mut network, day, "T1");
        run_batch_at(&mut network, START_MS + u64::from(day + 1) * DAY_MS);
    }
    assert_eq!(network.ledger.admission().index_checksums().len(), 6);
    network.operate(Command::RewindClock);
    run_batch_at(&mut network, START_MS);
    assert_eq!(submit_on(&mut network, 0, "T1"), TOO_OLD);
    assert!(matches!(submit_on(&mut network, 1, "T1"), TradeAck::Duplicate(_)));
}

#[test]
fn one_freeze_with_a_wrong_time_dates_no_batch_ahead() {
    let mut network = Network::new(2, 1);
    for time_ms in [START_MS + 365 * DAY_MS, START_MS + 20_000, START_MS + 30_000] {
        assert!(network.freeze_at(time_ms) && network.close_funding());
        let close_time_ms = network.ledger.settlement().proposal().unwrap().result.close_time_ms;
        assert_eq!(TradeDate::from_time_ms(close_time_ms), TODAY);
        network.settle();
    }
}

#[test]
fn rewind_corrects_a_genesis_time_that_is_ahead() {
    let genesis = Genesis { time_ms: START_MS + 365 * DAY_MS, ..build_genesis() };
    let mut network = Network::from_genesis(genesis, 2, 1, Default::default());
    assert_eq!(submit_on(&mut network, 0, "T1"), TOO_OLD);
    network.operate(Command::RewindClock);
    run_batch_at(&mut network, START_MS + 10_000);
    assert!(matches!(submit_on(&mut network, 0, "T1"), TradeAck::Accepted(_)));
}

/// Returns a network under rules 5 whose clock follows each `Freeze` by up to a day.
fn create_network_with_daily_step() -> Network {
    let mut network = Network::with_rules(RULES_5, 2, 1);
    network.change_parameters(|parameters| parameters.max_clock_step_ms = DAY_MS);
    network
}

#[test]
fn trades_under_a_wrong_clock_close_no_date_for_six_hours_of_batches() {
    for (interval_ms, is_today_open) in [(10_000, true), (6 * 3_600_000, false)] {
        let mut network = create_network_with_daily_step();
        network.change_parameters(|parameters| parameters.batch_interval_ms = interval_ms);
        for day in 0..12 {
            assert!(matches!(submit_on(&mut network, day, "T1"), TradeAck::Accepted(_)));
            run_batch_at(&mut network, START_MS + u64::from(day + 1) * DAY_MS);
            network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
        }
        network.operate(Command::RewindClock);
        run_batch_at(&mut network, START_MS);
        let [repeat, new] = ["T1", "T2"].map(|trade_id| submit_on(&mut network, 0, trade_id));
        match is_today_open {
            true => {
                assert!(matches!([repeat, new], [TradeAck::Duplicate(_), TradeAck::Accepted(_)]))
            }
            false => assert_eq!([repeat, new], [TOO_OLD; 2]),
        }
    }
}

#[test]
fn clock_jump_alone_drops_no_date_of_a_full_window() {
    let mut network = create_network_with_daily_step();
    network.change_parameters(|parameters| parameters.batch_interval_ms = 6 * 3_600_000);
    let submit_trades = |network: &mut Network| {
        let dates = (TODAY.0 - 5..=TODAY.0 + 1).map(TradeDate);
        let terms = build_purchase(BOB, BOND, 1, 1);
        dates.map(|date| network.submit_row(ALICE, date, "T1", terms)).collect::<Vec<_>>()
    };
    submit_trades(&mut network);
    (1..=4).for_each(|day| run_batch_at(&mut network, START_MS + day * DAY_MS));
    network.operate(Command::RewindClock);
    run_batch_at(&mut network, START_MS);
    let acks = submit_trades(&mut network);
    assert!(acks.iter().all(|ack| matches!(ack, TradeAck::Duplicate(_))), "{acks:?}");
}

#[test]
fn batch_that_freezes_after_midnight_has_the_later_date() {
    for (rules_version, expected) in [(RULES_4, TODAY), (RULES_5, TradeDate(TODAY.0 + 1))] {
        let mut network = Network::with_rules(rules_version, 2, 1);
        assert!(network.freeze_at(START_MS + DAY_MS) && network.close_funding());
        let close_time_ms = network.ledger.settlement().proposal().unwrap().result.close_time_ms;
        assert_eq!(TradeDate::from_time_ms(close_time_ms), expected);
    }
}

#[test]
fn rules_5_need_a_clock_step_that_catches_up() {
    let mut network = Network::new(2, 1);
    let slow = Parameters { max_clock_step_ms: 19_999, ..Parameters::default() };
    network.operate(Command::SetParameters(slow.clone()));
    network.report_replica_rules(RULES_5);
    for member in [ALICE, BOB] {
        network.send(member, Command::ReportRules { version: RULES_5 });
    }
    // Until rules 5 are active, each outcome is that of release 0.5.0.
    network.operate(Command::ActivateRules { version: RULES_5, first_batch: BatchId(1) });
    network.operate(Command::SetParameters(slow.clone()));
    network.run_batch();
    network.change_parameters(|parameters| parameters.max_clock_step_ms = 20_000);
    assert_invalid(network.execute(Principal::Operator, Command::SetParameters(slow)));
}

#[test]
fn repeated_match_is_never_rejected_for_its_date() {
    let mut network = Network::new(2, 1);
    network.change_parameters(|parameters| parameters.max_clock_step_ms = 7 * DAY_MS);
    submit_on(&mut network, 0, "T1");
    let group = build_group(TODAY, &[("T1", build_sale(ALICE, BOND, 1, 1))]);
    let signed = network.sign(Principal::Member(BOB), &group);
    let first_outcome = network.submit(&signed);
    run_batch_at(&mut network, START_MS + 7 * DAY_MS);
    assert_eq!(network.submit(&signed), first_outcome);

    (2..=8).for_each(|day| _ = submit_on(&mut network, day, "T1"));
    run_batch_at(&mut network, START_MS + 7 * DAY_MS + 10_000);
    let outcome = network.submit(&signed);
    assert!(
        matches!(outcome, Outcome::Rejected(Rejection::SequenceOutsideWindow { .. })),
        "{outcome:?}"
    );
}

#[test]
fn repeat_of_a_trade_that_a_wrong_clock_admitted_is_a_duplicate_after_the_rewind() {
    let mut network = create_network_with_daily_step();
    (1..=3).for_each(|day| run_batch_at(&mut network, START_MS + day * DAY_MS));
    let TradeAck::Accepted(trade) = submit_on(&mut network, 3, "T1") else { panic!() };
    network.operate(Command::RewindClock);
    run_batch_at(&mut network, START_MS);
    assert_eq!(submit_on(&mut network, 3, "T1"), TradeAck::Duplicate(trade));
    assert_eq!(submit_on(&mut network, 3, "T2"), TOO_OLD);
    let other_terms = build_purchase(BOB, BOND, 1, 2);
    assert_eq!(network.submit_row(ALICE, TradeDate(TODAY.0 + 3), "T1", other_terms), TOO_OLD);
}
