//! Finding trades by key, and what the books keep with each.

use kairn_books::{Books, LateTrade};
use kairn_protocol::*;

use crate::{
    network::{Network, TODAY, read_stream},
    shortfalls::{BUYER, SELLER, create_network, read_books, run_batch, submit_purchase},
};

fn restart_books(network: &Network) -> Books {
    let checkpoint = encode(read_books(network, BUYER).checkpoint());
    let mut books = Books::from_checkpoint(decode(&checkpoint).unwrap());
    read_stream(&mut books, &network.streams[BUYER.to_index()], None).unwrap();
    books
}

fn run_batch_after_days(network: &mut Network, day_count: u16) {
    let first_close_ms = TradeDate(TODAY.0 + day_count).to_time_ms();
    network.execute_unsigned(Principal::Operator, &Command::SetSchedule { first_close_ms });
    run_batch(network);
}

#[test]
fn trade_that_settles_after_a_long_wait_is_found_for_a_retention_window() {
    let mut network = create_network();
    let keys = [150, 1000].map(|amount| {
        let key = network.get_next_trade_id().compute_key();
        submit_purchase(&mut network, amount);
        key
    });
    run_batch(&mut network);
    // The ledger still has the id of this one.
    network.deposit(BUYER, AssetId::CASH, 50);
    run_batch_after_days(&mut network, 1);
    let trade = read_books(&network, BUYER).find_pending_by_key(TODAY, keys[1]).unwrap().trade;
    network.deposit(BUYER, AssetId::CASH, 1000);
    let late = LateTrade {
        trade,
        root: None,
        final_batch: BatchId(3),
        state: kairn_books::FinalState::Settled,
    };
    for (day_count, expected) in [(9, &[late][..]), (14, &[late]), (15, &[])] {
        run_batch_after_days(&mut network, day_count);
        for books in [read_books(&network, BUYER), restart_books(&network)] {
            assert_eq!(books.list_late_trades(keys[0]), []);
            assert_eq!(books.list_late_trades(keys[1]), expected, "after {day_count} days");
            assert_eq!(books.list_pending_by_key(keys[1]), []);
        }
    }
}

#[test]
fn pending_trade_keeps_the_version_of_the_first_own_row() {
    let mut network = create_network();
    let (side, instrument) = (Side::Sell, AssetId(1));
    let sale = TradeTerms { side, counterparty: BUYER, instrument, quantity: 1, amount: 500 };
    let trade_id = network.get_next_trade_id();
    let number = network.submit_trade(SELLER, sale).unwrap();
    run_batch(&mut network);
    assert_eq!(read_books(&network, BUYER).get_submission_version(number), None);
    let purchase = TradeTerms { side: Side::Buy, counterparty: SELLER, ..sale };
    for version in [7, 9].map(RequestVersion) {
        network.submit_row(BUYER, Row::Terms(TermsRow::new(trade_id, purchase, version)));
        run_batch(&mut network);
        assert_eq!(restart_books(&network).get_submission_version(number), Some(RequestVersion(7)));
    }
}

#[test]
fn optional_terms_that_a_replica_adds_to_a_notice_fail_the_statement() {
    let mut network = create_network();
    let terms = TradeTerms {
        side: Side::Sell,
        counterparty: BUYER,
        instrument: AssetId(1),
        quantity: 1,
        amount: 1,
    };
    network.submit_trade(SELLER, terms).unwrap();
    run_batch(&mut network);
    let (mut books, mut frames) = (kairn_books::Books::new(&network.genesis, BUYER), Vec::new());
    for (log_index, mut event) in network.streams[BUYER.to_index()].clone() {
        if let Event::CounterpartySubmitted(notice) = &mut event {
            notice.optional_terms = OptionalTerms { allows_partial: true, ..Default::default() };
        }
        kairn_protocol::encode_into(
            &kairn_protocol::EventFrame { log_index, event: &kairn_protocol::encode(&event) },
            &mut frames,
        );
    }
    let result = books.apply_page(&frames, u64::MAX, None, &mut Default::default());
    assert_eq!(result, Err(kairn_books::BooksError::TradesMismatch(BatchId(1))));
}

/// A restart reads the call that lists the trade, when the checkpoint no longer has that trade.
#[test]
fn restart_accepts_a_call_whose_trade_an_earlier_batch_has_cancelled() {
    let mut network = create_network();
    let trade = submit_purchase(&mut network, 10);
    network.execute(BUYER, &Command::Hold { trade });
    run_batch(&mut network);
    network.freeze();
    network.execute(BUYER, &Command::Release { trade });
    network.freeze();
    [BUYER, SELLER].into_iter().for_each(|it| _ = network.execute(it, &Command::Cancel { trade }));
    network.close_funding();
    network.settle();
    let books = restart_books(&network);
    assert!(books.list_calls()[0].call.retried.contains(trade));
    assert_eq!(books.count_pending(), 0);
}
