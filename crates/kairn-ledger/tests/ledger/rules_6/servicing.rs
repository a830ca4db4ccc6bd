//! Holders of record, blocks, retirements and distributions.

use kairn_protocol::{AssetAction::*, InstrumentStatus::*, *};

use super::{
    calendar::build_day,
    dates::{PURCHASE, SALE},
    network::*,
};
use crate::network::{
    ALICE, BOB, BOND, CASH, CENTRAL_BANK, DEPOSITORY, DONE, EQUITY, TODAY, build_listing,
};

fn send_action(
    market: &mut Market,
    signer: Principal,
    action: AssetAction,
    asset: AssetId,
) -> Outcome {
    market.execute(
        signer,
        &Command::ServiceAssets { action, assets: vec![asset] },
        &CommandFields::default(),
    )
}

#[track_caller]
fn service_bond(market: &mut Market, action: AssetAction) {
    let batch_id = market.ledger.admission().pipeline().collecting_batch();
    assert_eq!(
        send_action(market, DEPOSITORY, action, BOND),
        Outcome::Applied(Receipt::Effective { batch_id })
    );
    restart_ledger(&mut market.ledger);
}

fn read_holders(market: &Market, asset: AssetId) -> HolderRecord {
    market.ledger.settlement().copy_holders(asset).unwrap().iter_records().next().unwrap()
}

/// Returns the batch and the assets of the record that the last entry made due.
fn list_due_assets(market: &Market) -> Option<(BatchId, Vec<AssetId>)> {
    let copy = market.ledger.settlement().copy_due_holders()?;
    Some((copy.batch_id, copy.iter_records().map(|record| record.asset).collect()))
}

#[test]
fn holders_have_the_balances_of_the_statements_and_the_matched_pending_trades() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    assert!(market.ledger.settlement().copy_holders(BOND).is_none());
    market.deposit(ALICE, CASH, 100);
    market.deposit(BOB, BOND, 15);
    market.add_trade(ALICE, "SETTLED", PURCHASE);
    let failed = market.add_trade(ALICE, "FAILED", TradeTerms { quantity: 99, ..PURCHASE });
    let dated = market.add_trade_with_terms(BOB, "DATED", (SALE, build_dated_terms(2)));
    let free = OptionalTerms { kind: TradeKind::Free, ..Default::default() };
    market.add_trade_with_terms(ALICE, "UNMATCHED", (TradeTerms { amount: 0, ..PURCHASE }, free));
    market.instruct(ALICE, 2, build_id("UNMATCHED"), TradeInstruction::Hold);
    market.add_trade(ALICE, "OTHER", TradeTerms { instrument: EQUITY, ..PURCHASE });
    let batch_id = market.freeze_batch();
    market.answer_calls(batch_id);
    market.apply(Entry::CloseFunding { batch_id });
    assert_eq!(
        market.send(BOB, 1, Command::Withdraw(AssetAmount { asset: BOND, amount: 5 })),
        DONE
    );
    market.apply(market.ledger.build_settle_entry().unwrap());
    market.deposit(ALICE, BOND, 7);
    market.add_trade(ALICE, "LATER", PURCHASE);
    restart_ledger(&mut market.ledger);

    let build_transfer = |number, quantity, settlement_date| PendingTransfer {
        number,
        sender: BOB,
        receiver: ALICE,
        quantity,
        settlement_date,
    };
    let expected = HolderRecord {
        supply: 15,
        balances: vec![(ALICE, 10), (BOB, 5)],
        pending_trades: vec![
            build_transfer(failed, 99, None),
            build_transfer(dated, 10, Some(TradeDate(TODAY.0 + 2))),
        ],
        ..HolderRecord::new_empty(BOND, batch_id, TODAY)
    };
    assert_eq!(read_holders(&market, BOND), expected);
    assert_eq!(read_holders(&market, CASH).balances, [(BOB, 100)]);
    market.run_batch();
    assert_eq!(read_holders(&market, BOND).balances, [(ALICE, 17)]);
}

#[test]
fn record_is_due_once_for_a_request_and_for_the_last_batch_of_each_date() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    service_bond(&mut market, RecordHolders);
    let first = market.run_batch();
    assert_eq!(list_due_assets(&market), Some((first, vec![BOND])));
    let second = market.run_batch();
    assert_eq!(list_due_assets(&market), None);

    // The next date's first batch freezes after the last one has settled, and then before that.
    restart_ledger(&mut market.ledger);
    let [third, fourth] = [second.next(), second.next().next()];
    market.apply(Entry::Freeze { batch_id: third, time_ms: compute_time_ms(1, 1) });
    assert_eq!(list_due_assets(&market), Some((second, vec![CASH, BOND])));
    market.apply(Entry::Freeze { batch_id: fourth, time_ms: compute_time_ms(2, 1) });
    assert_eq!(list_due_assets(&market), None);
    market.settle_batch(third);
    assert_eq!(list_due_assets(&market), Some((third, vec![CASH, BOND])));
    market.settle_batch(fourth);
    assert_eq!(list_due_assets(&market), None);
}

#[test]
fn record_is_due_at_the_cutoff_of_a_calendar() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    market.operate(Command::SetCalendar(vec![build_day(0)]));
    market.run_batch();
    let last = market.advance_to(compute_time_ms(0, 22)).batch_id;
    assert_eq!(list_due_assets(&market), Some((last, vec![CASH, BOND])));
    market.freeze_batch();
    assert_eq!(list_due_assets(&market), None);
}

#[test]
fn block_lets_the_frozen_batch_finish_and_parks_every_other_trade() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    let frozen = market.add_trade(ALICE, "FROZEN", PURCHASE);
    let failing =
        market.add_trade(ALICE, "FAILING", TradeTerms { quantity: 1_500_000, ..PURCHASE });
    let dated = market.add_trade_with_terms(ALICE, "DATED", (PURCHASE, build_dated_terms(1)));
    let first = market.freeze_batch();
    let collected = market.add_trade(ALICE, "COLLECTED", PURCHASE);
    service_bond(&mut market, SetStatus(Blocked));
    let new = market.add_trade(ALICE, "NEW", PURCHASE);
    let second = market.freeze_batch();
    for batch_id in [first, second] {
        market.answer_calls(batch_id);
        market.settle_batch(batch_id);
        market.deposit(BOB, BOND, 1_000_000);
    }
    market.advance_to(compute_time_ms(1, 1));
    assert_eq!(market.observer.settled, [frozen].into());
    assert_eq!(market.observer.reasons[&(new, BOB)], RollReason::InstrumentBlocked);

    service_bond(&mut market, SetStatus(Active));
    market.run_batch();
    assert_eq!(market.observer.settled, [frozen, failing, dated, collected, new].into());
}

#[test]
fn retirement_cancels_every_pending_trade_once_the_frozen_batch_has_finished() {
    let mut market = Market::new(2, AgreementMode::Matched).fund_members();
    let frozen = market.add_trade(ALICE, "FROZEN", PURCHASE);
    market.submit_row(BOB, build_row("FROZEN", SALE));
    let unmatched = market.add_trade(ALICE, "UNMATCHED", PURCHASE);
    let dated = market.add_trade_with_terms(ALICE, "DATED", (PURCHASE, build_dated_terms(1)));
    market.submit_row(BOB, add_terms(build_row("DATED", SALE), build_dated_terms(1)));
    let equity = TradeTerms { instrument: EQUITY, ..PURCHASE };
    let successor =
        market.add_trade_with_terms(ALICE, "NEXT", (equity, build_successor_terms("DATED")));
    let first = market.freeze_batch();
    service_bond(&mut market, SetStatus(Retired));
    let rejected = RowResult::Rejected(TradeRejection::InstrumentRetired);
    assert_eq!(market.submit_row(ALICE, build_row("NEW", PURCHASE)), rejected);
    assert_eq!(
        market.submit_row(ALICE, build_row("FROZEN", PURCHASE)),
        RowResult::Duplicate(frozen)
    );
    market.answer_calls(first);
    market.settle_batch(first);

    let second = market.freeze_batch();
    let cancellations = [unmatched, dated].map(|trade| Event::CancelledByRetirement { trade });
    let expected =
        [&cancellations[..], &[Event::CancelledWithPredecessor { trade: successor }]].concat();
    assert_eq!(market.list_events(BOB)[..3], expected);
    market.settle_batch(second);
    assert_eq!(market.observer.settled, [frozen].into());
    assert_eq!(market.ledger.admission().count_unsettled_trades(), 0);

    let rejected = Outcome::Rejected(Rejection::InstrumentRetired(BOND));
    assert_eq!(send_action(&mut market, DEPOSITORY, SetStatus(Active), BOND), rejected);
    let deposit = Command::Deposit(vec![Deposit { member: BOB, asset: BOND, amount: 1 }]);
    assert_eq!(market.execute(DEPOSITORY, &deposit, &CommandFields::default()), rejected);
    assert_eq!(
        market.send(BOB, 1, Command::Withdraw(AssetAmount { asset: BOND, amount: 999_990 })),
        DONE
    );
}

#[test]
fn only_the_issuer_services_or_lists_its_instruments() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    service_bond(&mut market, SetPayingAgent(Some(ALICE)));
    for (signer, expected) in [
        (CENTRAL_BANK, Rejection::NotIssuer(BOND)),
        (Principal::Operator, Rejection::NotPermitted),
        (Principal::Member(ALICE), Rejection::NotPermitted),
    ] {
        for action in
            [RecordHolders, SetPayingAgent(Some(BOB)), SetStatus(Blocked), SetStatus(Retired)]
        {
            assert_eq!(
                send_action(&mut market, signer, action, BOND),
                Outcome::Rejected(expected.clone())
            );
        }
    }
    let outcome = send_action(&mut market, CENTRAL_BANK, SetStatus(Blocked), CASH);
    assert!(matches!(outcome, Outcome::Rejected(Rejection::Invalid(_))), "got {outcome:?}");
    let mut list =
        |signer| market.execute(signer, &build_listing(70..71), &CommandFields::default());
    assert_eq!(list(CENTRAL_BANK), Outcome::Rejected(Rejection::NotPermitted));
    assert_eq!(list(DEPOSITORY), Outcome::Applied(Receipt::Assigned { first_id: 71 }));
}

#[test]
fn distribution_needs_no_agreement_and_debits_only_the_paying_agent_within_its_caps() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    let revocation = Agreement { submitter: ALICE, limit: AgreementLimit::Revoked };
    assert_eq!(market.send(BOB, 1, Command::SetAgreements(vec![revocation])), DONE);
    service_bond(&mut market, SetPayingAgent(Some(ALICE)));
    let directory = market.ledger.admission().directory().clone();
    let build_payment = |asset, terms| {
        let trade_id =
            format!("{DISTRIBUTION_ID_PREFIX}{}/1", directory.get_asset_name(asset).unwrap());
        let row = build_row(&trade_id, TradeTerms { instrument: CASH, quantity: 0, ..terms });
        add_terms(row, OptionalTerms { kind: TradeKind::Payment, ..Default::default() })
    };
    let payment = build_payment(BOND, PURCHASE);
    for (submitter, row) in [
        (ALICE, build_payment(BOND, TradeTerms { side: Side::Sell, ..PURCHASE })),
        (ALICE, build_payment(EQUITY, PURCHASE)),
        (ALICE, build_payment(CASH, PURCHASE)),
        (ALICE, build_row(payment.id.as_str(), PURCHASE)),
        (BOB, build_payment(BOND, SALE)),
        (BOB, build_payment(BOND, TradeTerms { side: Side::Buy, ..SALE })),
    ] {
        assert_eq!(
            market.submit_row(submitter, row),
            RowResult::Rejected(TradeRejection::ReservedTradeId)
        );
    }

    let number = get_accepted_number(market.submit_row(ALICE, payment.clone()));
    for (cash_cap, is_sufficient) in [(99, false), (100, true)] {
        let batch_id = market.freeze_batch();
        market.answer_call(ALICE, batch_id, cash_cap, Vec::new());
        market.settle_batch(batch_id);
        assert_eq!(market.is_settled(number), is_sufficient);
    }
    service_bond(&mut market, SetPayingAgent(None));
    assert_eq!(market.submit_row(ALICE, payment), RowResult::Duplicate(number));
}
