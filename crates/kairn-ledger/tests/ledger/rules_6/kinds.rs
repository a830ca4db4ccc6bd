//! Free deliveries and payments.

use kairn_protocol::*;

use super::{
    dates::{PURCHASE, SALE},
    network::*,
};
use crate::network::{ALICE, BOB, BOND, CASH, EQUITY};

fn build_kind_row(kind: TradeKind, terms: TradeTerms) -> TermsRow<TradeId> {
    let terms = match kind {
        TradeKind::Payment => TradeTerms { instrument: CASH, quantity: 0, ..terms },
        _ => TradeTerms { amount: 0, ..terms },
    };
    add_terms(build_row("T", terms), OptionalTerms { kind, ..Default::default() })
}

/// Each kind, with the debited party's terms and then the credited party's.
const CASES: [(TradeKind, [(MemberId, TradeTerms); 2]); 2] = [
    (TradeKind::Free, [(BOB, SALE), (ALICE, PURCHASE)]),
    (TradeKind::Payment, [(ALICE, PURCHASE), (BOB, SALE)]),
];

#[test]
fn trusted_agreement_never_binds_the_debited_party() {
    for (kind, [(debited, debited_terms), (credited, credited_terms)]) in CASES {
        let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
        let result = market.submit_row(credited, build_kind_row(kind, credited_terms));
        assert!(matches!(result, RowResult::Accepted { is_unmatched: true, .. }), "got {result:?}");
        market.submit_row(credited, build_kind_row(kind, credited_terms));
        market.run_batch();
        assert_eq!(market.observer.settled.len(), 0);
        market.submit_row(debited, build_kind_row(kind, debited_terms));
        market.run_batch();
        assert!(market.is_settled(get_accepted_number(result)));
    }
}

#[test]
fn debited_party_binds_a_trusting_receiver_and_its_caps_apply() {
    for (kind, [(debited, terms), _]) in CASES {
        let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
        let number = get_accepted_number(market.submit_row(debited, build_kind_row(kind, terms)));
        for (is_sufficient, cash_cap, amount) in [(false, 99, 9), (true, 100, 10)] {
            let batch_id = market.freeze_batch();
            market.answer_call(
                debited,
                batch_id,
                cash_cap,
                vec![AssetAmount { asset: BOND, amount }],
            );
            market.settle_batch(batch_id);
            assert_eq!(market.is_settled(number), is_sufficient, "{kind:?}");
        }
    }
}

#[test]
fn terms_that_contradict_the_kind_are_rejected() {
    use {TradeKind::*, TradeRejection::*};
    let mut market = Market::new(2, AgreementMode::Trusted);
    for (kind, (instrument, quantity, amount), expected) in [
        (Dvp, (BOND, 1, 0), InvalidAmount),
        (Dvp, (CASH, 0, 1), UnknownInstrument),
        (Free, (BOND, 1, 1), AmountNotAllowed),
        (Free, (BOND, 0, 0), InvalidQuantity),
        (Free, (CASH, 1, 0), UnknownInstrument),
        (Payment, (BOND, 0, 1), SecuritiesNotAllowed),
        (Payment, (CASH, 1, 1), SecuritiesNotAllowed),
        (Payment, (CASH, 0, 0), InvalidAmount),
        (Payment, (CASH, 0, u64::MAX), InvalidAmount),
    ] {
        let row = build_row("T", TradeTerms { instrument, quantity, amount, ..PURCHASE });
        let row = add_terms(row, OptionalTerms { kind, ..build_dated_terms(0) });
        assert_eq!(market.submit_row(ALICE, row), RowResult::Rejected(expected));
    }
}

#[test]
fn free_delivery_gets_scarce_securities_before_a_sale_of_less_than_the_mean_amount() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    market.deposit(BOB, BOND, 10);
    market.deposit(ALICE, CASH, 100);
    let free = get_accepted_number(market.submit_row(BOB, build_kind_row(TradeKind::Free, SALE)));
    market.add_trade(BOB, "SMALL", TradeTerms { amount: 10, ..SALE });
    market.add_trade(BOB, "LARGE", TradeTerms { instrument: EQUITY, ..SALE });
    market.run_batch();
    assert_eq!(market.observer.settled, [free].into());
}
