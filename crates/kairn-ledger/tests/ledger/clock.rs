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
