//! Deferred rows, and the limits of agreements.

use kairn_protocol::*;

use super::network::*;
use crate::network::{ALICE, BOB, BOND, CAROL, DONE, build_agreement, build_purchase, build_sale};

fn build_rows(rows: &[(&str, MemberId)]) -> Vec<Row<TradeId>> {
    rows.iter()
        .map(|(id, seller)| Row::Terms(build_row(id, build_purchase(*seller, BOND, 1, 60))))
        .collect()
}

fn list_deferrals(results: &[RowResult]) -> Vec<Option<Deferral>> {
    results
        .iter()
        .map(|result| if let RowResult::Deferred(it) = result { Some(*it) } else { None })
        .collect()
}

#[test]
fn pair_quota_defers_only_that_counterparty_and_no_later_row_overtakes_a_deferred_one() {
    let parameters = Parameters { max_pending_trades: 4, ..Parameters::default() };
    let mut market =
        Market::from_parameters(parameters).provision(3, AgreementMode::Trusted).fund_members();
    let results =
        market.submit_rows(ALICE, &build_rows(&[("B1", BOB), ("B2", BOB), ("C1", CAROL)]));
    assert_eq!(list_deferrals(&results), [None, Some(Deferral::PairQuota), None]);
    market.run_batch();

    let in_flight = market.sign_rows(ALICE, 0, 1, &build_rows(&[("B3", BOB), ("C2", CAROL)]));
    assert_eq!(
        list_deferrals(&list_results(market.submit(&in_flight))),
        [Some(Deferral::PairQuota), None]
    );
    let too_early = market.sign_rows(ALICE, 0, 1, &build_rows(&[("B2", BOB)]));
    assert_eq!(
        list_deferrals(&list_results(market.submit(&too_early))),
        [Some(Deferral::PairQuota)]
    );
    get_accepted_number(market.submit_rows(ALICE, &build_rows(&[("B2", BOB)]))[0]);
}

#[test]
fn full_batch_takes_matches_and_the_share_of_a_light_member() {
    let parameters = Parameters { max_batch_trades: 3, ..Parameters::default() };
    let mut market = Market::from_parameters(parameters).provision(3, AgreementMode::Matched);
    let results =
        market.submit_rows(ALICE, &build_rows(&[("1", BOB), ("2", BOB), ("3", BOB), ("4", BOB)]));
    assert_eq!(list_deferrals(&results), [None, None, None, Some(Deferral::BatchFull)]);

    let mut rows = build_rows(&[("5", CAROL), ("6", CAROL)]);
    rows.push(Row::Terms(build_row("1", build_sale(ALICE, BOND, 1, 60))));
    let matched = RowResult::Duplicate(get_accepted_number(results[0]));
    assert_eq!(
        market.submit_rows(BOB, &rows)[1..],
        [RowResult::Deferred(Deferral::BatchFull), matched]
    );
}

#[test]
fn agreement_limit_is_freed_when_a_trade_settles_or_is_cancelled_and_not_when_it_rolls() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    assert_eq!(market.send(BOB, 1, build_agreement(ALICE, AgreementLimit::Value(100))), DONE);
    let exceeded = [RowResult::Rejected(TradeRejection::AgreementLimitExceeded)];
    get_accepted_number(market.submit_rows(ALICE, &build_rows(&[("1", BOB)]))[0]);
    market.run_batch();
    assert_eq!(market.submit_rows(ALICE, &build_rows(&[("2", BOB)])), exceeded);

    for party in [ALICE, BOB] {
        market.instruct(party, 2, build_id("1"), TradeInstruction::Cancel);
    }
    market.run_batch();
    get_accepted_number(market.submit_rows(ALICE, &build_rows(&[("2", BOB)]))[0]);
    assert_eq!(market.submit_rows(ALICE, &build_rows(&[("3", BOB)])), exceeded);
    let mut market = market.fund_members();
    market.run_batch();
    get_accepted_number(market.submit_rows(ALICE, &build_rows(&[("3", BOB)]))[0]);
}
