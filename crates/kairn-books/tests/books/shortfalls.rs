//! A shortfall is the further cover that would settle the trades that can settle.

use std::collections::BTreeMap;

use kairn_books::Books;
use kairn_protocol::{limits::MAX_AMOUNT, *};

use crate::{
    network::{Network, iter_members, read_stream},
    rules_4::generate_history,
};

pub const BUYER: MemberId = MemberId(0);
pub const SELLER: MemberId = MemberId(1);

pub fn freeze_and_authorise(network: &mut Network) {
    network.freeze();
    iter_members().for_each(|member| network.authorise_batch(member, MAX_AMOUNT, Vec::new()));
}

pub fn settle_batch(network: &mut Network) {
    network.close_funding();
    network.settle();
}

pub fn run_batch(network: &mut Network) {
    freeze_and_authorise(network);
    settle_batch(network);
}

pub fn read_books(network: &Network, member: MemberId) -> Books {
    let mut books = Books::new(&network.genesis, member);
    read_stream(&mut books, &network.streams[member.to_index()], None).unwrap();
    books
}

/// The buyer has 100 in cash.
pub fn create_network() -> Network {
    let mut network = Network::new(Parameters::default());
    network.deposit(BUYER, AssetId::CASH, 100);
    network.deposit(SELLER, AssetId(1), 10);
    network
}

pub fn submit_purchase(network: &mut Network, amount: u64) -> TradeNumber {
    let (side, instrument) = (Side::Buy, AssetId(1));
    let terms = TradeTerms { side, counterparty: SELLER, instrument, quantity: 1, amount };
    network.submit_trade(BUYER, terms).unwrap()
}

#[test]
fn held_trade_leaves_the_shortfall_whether_or_not_a_batch_has_carried_it() {
    for batch_count in [1, 2, 8] {
        let mut network = create_network();
        let trade = submit_purchase(&mut network, 150);
        (0..batch_count).for_each(|_| run_batch(&mut network));
        assert_eq!(read_books(&network, BUYER).shortfalls(), [(AssetId::CASH, 50)]);
        for (command, expected) in [
            (Command::Hold { trade }, &[][..]),
            (Command::Release { trade }, &[(AssetId::CASH, 50)]),
        ] {
            network.execute(SELLER, &command);
            run_batch(&mut network);
            assert_eq!(read_books(&network, BUYER).shortfalls(), expected, "{batch_count} batches");
        }
    }
}

#[test]
fn shortfall_includes_the_trades_of_a_batch_that_was_in_flight_at_the_freeze() {
    let mut network = create_network();
    for amount in [150, 200] {
        submit_purchase(&mut network, amount);
        freeze_and_authorise(&mut network);
    }
    (0..2).for_each(|_| settle_batch(&mut network));
    assert_eq!(read_books(&network, BUYER).shortfalls(), [(AssetId::CASH, 250)]);
}

/// Nets the trades that wait only for the member's cover, and compares that with its balances.
pub fn compute_expected(
    network: &Network,
    member: MemberId,
    books: &Books,
) -> Vec<(AssetId, u128)> {
    let mut balances: BTreeMap<_, _> =
        books.compute_holdings().iter().map(|it| (it.asset, i128::from(it.balance))).collect();
    let suspended: Vec<_> =
        iter_members().filter(|member| read_books(network, *member).is_suspended()).collect();
    for pending in books.iter_pending(TradeNumber(0)) {
        let (terms, instructions) =
            (pending.trade.terms, books.get_instructions(pending.trade.number));
        let is_withheld = instructions.own.is_held
            || instructions.counterparty.is_held
            || pending.is_unmatched
            || [member, terms.counterparty].iter().any(|party| suspended.contains(party));
        if !is_withheld && pending.roll_reason.is_some_and(RollReason::is_own_shortage) {
            let sign = if terms.side == Side::Buy { 1 } else { -1 };
            *balances.entry(AssetId::CASH).or_default() -= sign * i128::from(terms.amount);
            *balances.entry(terms.instrument).or_default() += sign * i128::from(terms.quantity);
        }
    }
    let short = balances.into_iter().filter(|(_, balance)| *balance < 0);
    short.map(|(asset, balance)| (asset, balance.unsigned_abs())).collect()
}

#[test]
fn shortfalls_of_a_random_history_equal_those_of_a_model() {
    let mut shortfall_count = 0;
    for seed in 0..30 {
        let mut network = generate_history(seed, 400, |_, _| {});
        (0..limits::MAX_BATCHES_IN_FLIGHT).for_each(|_| settle_batch(&mut network));
        for member in iter_members() {
            network.execute(member, &Command::ReportFundingEnabled { is_enabled: true });
        }
        (0..8).for_each(|_| run_batch(&mut network));
        for member in iter_members() {
            let books = read_books(&network, member);
            let expected = compute_expected(&network, member, &books);
            assert_eq!(books.shortfalls(), expected, "seed {seed}, member {member}");
            shortfall_count += expected.len();
        }
    }
    assert!(shortfall_count > 30, "only {shortfall_count} shortfalls were compared");
}
