//! A shortfall is the further cover that would settle the trades that can settle.

use std::collections::BTreeMap;

use kairn_books::{Books, BooksUpdate};
use kairn_protocol::{limits::MAX_AMOUNT, *};

use crate::network::{Network, encode_frames, iter_members, read_stream};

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

fn read_shortfalls(network: &Network) -> Vec<(AssetId, u128)> {
    read_books(network, BUYER).prepare_shortfalls()().amounts.clone()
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
fn held_trade_leaves_the_shortfall_whether_or_not_a_batch_has_retried_it() {
    for batch_count in [1, 2, 8] {
        let mut network = create_network();
        let trade = submit_purchase(&mut network, 150);
        (0..batch_count).for_each(|_| run_batch(&mut network));
        assert_eq!(read_shortfalls(&network), [(AssetId::CASH, 50)]);
        for (command, expected) in [
            (Command::Hold { trade }, &[][..]),
            (Command::Release { trade }, &[(AssetId::CASH, 50)]),
        ] {
            network.execute(SELLER, &command);
            run_batch(&mut network);
            assert_eq!(read_shortfalls(&network), expected, "{batch_count} batches");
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
    assert_eq!(read_shortfalls(&network), [(AssetId::CASH, 250)]);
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

/// Returns the buyer's reasons, which its pending trades and its last statement must agree on.
fn list_reasons(network: &Network) -> Vec<RollReason> {
    let (mut books, mut update) = (Books::new(&network.genesis, BUYER), BooksUpdate::default());
    let stream = &network.streams[BUYER.to_index()];
    books
        .apply_page(&encode_frames(stream), network.ledger.log_index(), None, &mut update)
        .unwrap();
    let record = update.statements.pop().unwrap();
    let mut statement = record.certified.open_statement(BUYER).unwrap();
    if let Some(explanation) = record.detail.get_explanation() {
        explanation.apply_to(&mut statement).unwrap();
        assert_eq!(statement.shortfalls, read_shortfalls(network));
    }
    for (reason, numbers) in &statement.rolled {
        assert!(
            numbers.iter().all(|it| books.find_pending(it).unwrap().roll_reason == Some(*reason))
        );
    }
    books.iter_pending(TradeNumber(0)).map(|pending| pending.roll_reason.unwrap()).collect()
}

/// The buyer cannot deliver it, and the seller can pay for it.
fn submit_undeliverable_sale(network: &mut Network) {
    network.deposit(SELLER, AssetId::CASH, 1);
    let (side, instrument) = (Side::Sell, AssetId(2));
    let terms = TradeTerms { side, counterparty: SELLER, instrument, quantity: 3, amount: 1 };
    network.submit_trade(BUYER, terms).unwrap();
}

#[test]
fn reason_of_a_purchase_names_what_it_lacks_beside_an_undeliverable_sale() {
    use RollReason::*;
    // The amount, the cash cap, whether funding is enabled, and the expected reason.
    for (amount, cash_cap, is_enabled, expected) in [
        (80, Some(50), true, OwnNotAuthorised),
        (80, None, true, OwnNoAnswer),
        (80, None, false, OwnNotAuthorised),
        (150, Some(50), true, OwnCash),
        (150, None, true, OwnCash),
    ] {
        let mut network = create_network();
        network.execute(BUYER, &Command::ReportFundingEnabled { is_enabled });
        submit_undeliverable_sale(&mut network);
        submit_purchase(&mut network, amount);
        network.freeze();
        network.authorise_batch(SELLER, MAX_AMOUNT, Vec::new());
        cash_cap.inspect(|cap| network.authorise_batch(BUYER, *cap, Vec::new()));
        settle_batch(&mut network);
        assert_eq!(list_reasons(&network), [OwnSecurities, expected], "{amount}, {cash_cap:?}");
    }
}

#[test]
fn purchase_that_exceeds_the_rest_of_the_cap_is_not_authorised() {
    let mut network = create_network();
    (0..2).for_each(|_| _ = submit_purchase(&mut network, 40));
    network.freeze();
    iter_members().for_each(|member| network.authorise_batch(member, 50, Vec::new()));
    settle_batch(&mut network);
    assert_eq!(list_reasons(&network), [RollReason::OwnNotAuthorised]);
    assert_eq!(read_shortfalls(&network), [(AssetId::CASH, 30)]);
}

#[test]
fn reason_follows_the_last_close_although_no_statement_lists_the_trade_again() {
    let mut network = create_network();
    submit_purchase(&mut network, 150);
    run_batch(&mut network);
    network.deposit(BUYER, AssetId::CASH, 50);
    network.freeze();
    iter_members().for_each(|member| network.authorise_batch(member, 149, Vec::new()));
    settle_batch(&mut network);
    assert_eq!(list_reasons(&network), [RollReason::OwnNotAuthorised]);
}

#[test]
fn covered_purchase_of_a_member_that_stayed_out_names_the_asset_that_it_lacked() {
    let mut network =
        Network::new(Parameters { is_readmission_enabled: false, ..Parameters::default() });
    network.deposit(BUYER, AssetId::CASH, 100);
    network.deposit(SELLER, AssetId(1), 10);
    submit_undeliverable_sale(&mut network);
    submit_purchase(&mut network, 80);
    run_batch(&mut network);
    assert_eq!(list_reasons(&network), [RollReason::OwnSecurities; 2]);
    assert_eq!(read_shortfalls(&network), [(AssetId(2), 3)]);
}

/// With a daily limit, the policy authorises no more than `gross_cash`.
#[test]
fn gross_cash_has_the_purchases_that_wait_or_can_roll_into_the_batch() {
    let mut network = create_network();
    let trade = submit_purchase(&mut network, 150);
    run_batch(&mut network);
    // It may be released before the close.
    network.execute(BUYER, &Command::Hold { trade });
    submit_purchase(&mut network, 20);
    let trade = submit_purchase(&mut network, 1000);
    network.execute(BUYER, &Command::Hold { trade });
    network.freeze();
    submit_purchase(&mut network, 3);
    network.freeze();
    let calls = read_books(&network, BUYER).list_calls();
    assert_eq!(Vec::from_iter(calls.iter().map(|call| call.gross_cash)), [170, 173]);
}
