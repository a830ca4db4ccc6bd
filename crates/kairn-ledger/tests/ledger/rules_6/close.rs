//! Work that is done before `CloseFunding`, or after it, changes no result.

use kairn_protocol::*;

use super::network::*;
use crate::network::*;

type FundingChange<'a> = &'a dyn Fn(&mut Market, BatchId);

const MEMBERS: [MemberId; 3] = [MemberId(0), MemberId(1), MemberId(2)];

fn build_terms(seller: MemberId, quantity: u64, amount: u64) -> TradeTerms {
    TradeTerms { side: Side::Buy, counterparty: seller, instrument: BOND, quantity, amount }
}

fn add_matched_trade(market: &mut Market, trade_id: &str, buyer: MemberId, terms: TradeTerms) {
    let trade = terms.to_trade(buyer, market.add_trade(buyer, trade_id, terms));
    market.submit_row(trade.seller, build_row(trade_id, trade.to_terms(trade.seller)));
}

/// Applies the log of `market` to a ledger that takes `step_count` steps of preparation after each
/// entry, and to one that takes none.
fn assert_preparation_changes_nothing(market: &Market, step_count: usize) {
    let [mut cold, mut prepared] =
        [(); 2].map(|()| Market::from_parameters(Parameters::default()).ledger);
    let mut total_count = 0;
    for entry in &market.log {
        cold.apply(entry.clone()).unwrap();
        prepared.apply(entry.clone()).unwrap();
        assert_eq!(prepared.events(), cold.events());
        assert!(write_snapshot(&prepared) == write_snapshot(&cold));
        total_count += (0..step_count).filter(|_| prepared.prepare_step()).count();
    }
    assert!(total_count > 0, "no close was prepared");
}

#[test]
fn prepared_close_equals_a_cold_one_whatever_changes_during_funding() {
    let [buyer, seller, other] = MEMBERS;
    let build_withdrawal = |asset, amount| Command::Withdraw(AssetAmount { asset, amount });
    let hold =
        |market: &mut Market, id| market.instruct(buyer, 2, build_id(id), TradeInstruction::Hold);
    let changes: [FundingChange; 12] = [
        &|_, _| {},
        &|market, _| market.deposit(seller, CASH, 7),
        &|market, _| _ = market.send(buyer, 2, build_withdrawal(CASH, 1)),
        &|market, _| _ = market.send(buyer, 2, build_withdrawal(CASH, 999_999)),
        &|market, _| _ = market.send(seller, 2, build_withdrawal(BOND, 999_999)),
        &|market, batch_id| _ = market.answer_call(buyer, batch_id, 49, Vec::new()),
        &|market, batch_id| {
            market.send(
                buyer,
                2,
                Command::Authorise(vec![AssetAmount { asset: CASH, amount: 30 }]),
            );
            market.answer_call(buyer, batch_id, 20, Vec::new());
        },
        &|market, batch_id| {
            market.answer_call(
                seller,
                batch_id,
                u64::MAX,
                vec![AssetAmount { asset: BOND, amount: 1 }],
            );
        },
        &|market, _| {
            _ = market.send(seller, 2, Command::ReportFundingEnabled { is_enabled: false })
        },
        &|market, _| _ = hold(market, "matched"),
        &|market, _| _ = hold(market, "unmatched"),
        &|market, _| market.operate(Command::SetSuspended { member: other, is_suspended: true }),
    ];
    for (change, has_backlog) in changes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut market = Market::new(3, AgreementMode::Matched).fund_members();
        if has_backlog {
            add_matched_trade(&mut market, "waiting", other, build_terms(buyer, 2_000_000, 1));
            market.run_batch();
        }
        add_matched_trade(&mut market, "matched", buyer, build_terms(seller, 5, 50));
        add_matched_trade(&mut market, "other", other, build_terms(seller, 1, 9));
        market.add_trade(buyer, "unmatched", build_terms(other, 2, 20));
        let batch_id = market.freeze_batch();
        market.answer_calls(batch_id);
        change(&mut market, batch_id);
        market.settle_batch(batch_id);
        market.send(seller, 3, Command::ReportFundingEnabled { is_enabled: true });
        market.run_batch();
        [1, 4].into_iter().for_each(|count| assert_preparation_changes_nothing(&market, count));
    }
}

#[test]
fn deposit_between_the_close_and_its_certificate_pays_for_a_trade_that_has_just_rolled() {
    let [buyer, seller, _] = MEMBERS;
    let mut market = Market::new(3, AgreementMode::Trusted);
    market.deposit(buyer, CASH, 100);
    // With this many trades waiting, a close reads only the positions that were reported as changed.
    let terms = TradeTerms { instrument: AssetId(2), ..build_terms(seller, 9, 1) };
    let rows = (0..1100).map(|index| Row::Terms(build_row(&format!("U{index}"), terms)));
    market.submit_rows(buyer, &Vec::from_iter(rows));
    let number = market.add_trade(buyer, "T", build_terms(seller, 5, 50));
    let batch_id = market.freeze_batch();
    market.answer_calls(batch_id);
    market.apply(Entry::CloseFunding { batch_id });
    market.deposit(seller, BOND, 5);
    market.apply(market.ledger.build_settle_entry().unwrap());
    assert!(!market.is_settled(number));
    market.run_batch();
    assert!(market.is_settled(number));
}

#[test]
fn trades_of_a_long_outage_are_reserved_by_the_close_that_ends_it() {
    let [buyer, seller, _] = MEMBERS;
    let mut market = Market::new(3, AgreementMode::Trusted).fund_members();
    for group in 0..9 {
        let build_id = |index| format!("T{group}-{index}");
        let rows =
            (0..4000).map(|it| Row::Terms(build_row(&build_id(it), build_terms(seller, 1, 2))));
        market.submit_rows(buyer, &Vec::from_iter(rows));
    }
    let undeliverable = market.add_trade(buyer, "U", build_terms(seller, 2_000_000, 1));
    let batch_id = market.freeze_batch();
    market.answer_call(seller, batch_id, u64::MAX, Vec::new());
    market.settle_batch(batch_id);

    let batch_id = market.freeze_batch();
    market.answer_calls(batch_id);
    market.apply(Entry::CloseFunding { batch_id });
    let first = TradeNumber::new(BatchId::FIRST, 0);
    assert!(market.ledger.settlement().is_trade_pending(first));
    let outcomes = [first, undeliverable]
        .map(|it| market.instruct(buyer, 2, TradeReference::Number(it), TradeInstruction::Hold));
    assert_eq!(
        outcomes,
        [InstructionOutcome::Reserved, InstructionOutcome::Applied(undeliverable)]
    );
    market.apply(market.ledger.build_settle_entry().unwrap());
    assert_eq!(market.observer.settled.len(), 36_000);
    assert!(!market.ledger.settlement().is_trade_pending(first));
}
