//! Holds, disputes, releases and cancellations, in each place that a trade can be.

use itertools::Itertools;
use kairn_protocol::{TradeInstruction::*, *};

use super::network::*;
use crate::network::{ALICE, BOB, BOND, CAROL};

const PURCHASE: TradeTerms =
    TradeTerms { side: Side::Buy, counterparty: BOB, instrument: BOND, quantity: 10, amount: 100 };
const SALE: TradeTerms = TradeTerms { side: Side::Sell, counterparty: ALICE, ..PURCHASE };
const OTHER_SALE: TradeTerms = TradeTerms { amount: 101, ..SALE };

fn build_release(terms: TradeTerms) -> TradeInstruction {
    Release { accepted_terms: Some(terms.to_trade(BOB, TradeNumber(0)).compute_terms_digest(None)) }
}

#[test]
fn hold_stops_a_trade_from_before_its_acceptance_until_its_funding_closes() {
    for hold_step in 0..4 {
        let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
        let hold = |market: &mut Market, step| {
            (step == hold_step).then(|| market.instruct(BOB, 2, build_id("T"), Hold))
        };
        let before_acceptance = hold(&mut market, 0);
        let number = market.add_trade(ALICE, "T", PURCHASE);
        let collecting = hold(&mut market, 1);
        let batch_id = market.freeze_batch();
        let funding = hold(&mut market, 2);
        market.answer_calls(batch_id);
        market.apply(Entry::CloseFunding { batch_id });
        let closed = hold(&mut market, 3);
        market.apply(market.ledger.build_settle_entry().unwrap());

        let applied = InstructionOutcome::Applied(number);
        let expected =
            [InstructionOutcome::Recorded, applied, applied, InstructionOutcome::Reserved]
                [hold_step];
        assert_eq!(before_acceptance.or(collecting).or(funding).or(closed), Some(expected));
        assert_eq!(market.is_settled(number), hold_step == 3);
        let expected = if hold_step == 3 { InstructionOutcome::NotPending } else { applied };
        assert_eq!(
            market.instruct(BOB, 3, TradeReference::Number(number), build_release(SALE)),
            expected
        );
        market.run_batch();
        assert!(market.is_settled(number));
    }
}

#[test]
fn row_with_a_hold_is_never_eligible_whichever_party_submits_first() {
    for is_first in [true, false] {
        let mut market = Market::new(2, AgreementMode::Matched).fund_members();
        let mut rows = [
            (ALICE, build_row("T", PURCHASE)),
            (BOB, TermsRow { is_held: true, ..build_row("T", SALE) }),
        ];
        rows.rotate_left(is_first.into());
        let number = get_accepted_number(rows.map(|(party, row)| market.submit_row(party, row))[0]);
        market.run_batch();
        assert_eq!(market.observer.reasons[&(number, ALICE)], RollReason::CounterpartyHold);
        market.instruct(BOB, 2, build_id("T"), build_release(SALE));
        market.run_batch();
        assert!(market.is_settled(number));
    }
}

/// A conflicting row, a hold and a release reach the ledger in every order.
#[test]
fn outcome_follows_the_versions_of_the_requests_and_not_their_arrival() {
    for versions in (1..=3).permutations(3) {
        for arrival in (0..3).permutations(3) {
            let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
            let number = market.add_trade(ALICE, "T", PURCHASE);
            for request in arrival {
                let version = versions[request];
                match request {
                    0 => {
                        _ = market.submit_row(
                            BOB,
                            TermsRow {
                                version: RequestVersion(version),
                                ..build_row("T", OTHER_SALE)
                            },
                        )
                    }
                    1 => _ = market.instruct(BOB, version, build_id("T"), Hold),
                    _ => _ = market.instruct(BOB, version, build_id("T"), build_release(SALE)),
                }
            }
            market.run_batch();
            assert_eq!(market.is_settled(number), versions[2] == 3, "{versions:?}");
        }
    }
}

#[test]
fn release_of_an_id_accepts_only_the_terms_that_it_names() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    market.instruct(BOB, 2, build_id("T"), Hold);
    market.instruct(BOB, 3, build_id("T"), build_release(OTHER_SALE));
    let number = market.add_trade(ALICE, "T", PURCHASE);
    assert_eq!(
        market.submit_row(BOB, build_row("T", OTHER_SALE)),
        RowResult::Rejected(TradeRejection::ConflictingTerms)
    );
    assert!(market.list_events(BOB).contains(&Event::ConflictHeld { trade: number }));
    market.run_batch();
    assert!(!market.is_settled(number));
}

#[test]
fn conflict_holds_nothing_if_the_row_says_so_or_the_trade_is_the_submitters_own() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    let number = market.add_trade(ALICE, "T", PURCHASE);
    market.submit_row(BOB, TermsRow { ignores_conflict: true, ..build_row("T", OTHER_SALE) });
    market.submit_row(ALICE, build_row("T", TradeTerms { amount: 1, ..PURCHASE }));
    market.run_batch();
    assert!(market.is_settled(number));
}

#[test]
fn cancellation_needs_both_parties_or_the_submitter_of_an_unmatched_trade() {
    let mut market = Market::new(2, AgreementMode::Matched);
    let [matched, unmatched] =
        ["M", "U"].map(|trade_id| market.add_trade(ALICE, trade_id, PURCHASE));
    market.submit_row(BOB, build_row("M", SALE));
    assert_eq!(
        market.instruct(ALICE, 2, build_id("M"), Cancel),
        InstructionOutcome::Applied(matched)
    );
    assert_eq!(
        market.instruct(ALICE, 2, build_id("U"), Cancel),
        InstructionOutcome::Cancelled(unmatched)
    );
    assert_eq!(market.submit_row(BOB, build_row("U", SALE)), RowResult::Duplicate(unmatched));
    market.run_batch();
    assert_eq!(
        market.instruct(BOB, 2, build_id("M"), Cancel),
        InstructionOutcome::Cancelled(matched)
    );
    let mut market = market.fund_members();
    market.run_batch();
    assert_eq!(market.observer.cancelled, [matched, unmatched].into());
}

#[test]
fn cancellation_before_the_acceptance_withdraws_the_id_from_both_parties() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    assert_eq!(market.instruct(BOB, 1, build_id("T"), Cancel), InstructionOutcome::Recorded);
    for (party, terms) in [(ALICE, PURCHASE), (BOB, SALE)] {
        assert_eq!(
            market.submit_row(party, build_row("T", terms)),
            RowResult::Rejected(TradeRejection::Withdrawn)
        );
    }
}

#[test]
fn another_members_trade_gets_the_answer_of_one_that_does_not_exist() {
    let mut market = Market::new(3, AgreementMode::Trusted).fund_members();
    let number = market.add_trade(ALICE, "T", PURCHASE);
    assert_eq!(market.instruct(CAROL, 1, build_id("T"), Hold), InstructionOutcome::Recorded);
    let batch_id = market.freeze_batch();
    market.answer_calls(batch_id);
    for entry in [None, Some(Entry::CloseFunding { batch_id })] {
        entry.map(|entry| market.apply(entry));
        for number in [number, TradeNumber(number.0 | 1 << 27), TradeNumber(u64::MAX)] {
            assert_eq!(
                market.instruct(CAROL, 2, TradeReference::Number(number), Hold),
                InstructionOutcome::NotPending
            );
        }
    }
}

/// The index has further records for the later trade with an id, and keeps request keys under `PERMANENT_DATE`.
#[test]
fn id_finds_only_the_signers_trade_and_nothing_on_the_date_of_request_keys() {
    let mut market = Market::new(5, AgreementMode::Trusted);
    let first = market.add_trade(ALICE, "T", PURCHASE);
    let second = market.add_trade(CAROL, "T", TradeTerms { counterparty: MemberId(3), ..PURCHASE });
    let permanent = TradeReference::Id(PERMANENT_DATE, TradeId::new(b"T").unwrap());
    let command = Command::InstructTrades(vec![(build_id("T"), Hold), (permanent, Hold)]);
    let fields = CommandFields {
        request_key: Some(RequestKey::new(b"key", &1)),
        ..CommandFields::default()
    };
    for (member, expected) in [
        (BOB, InstructionOutcome::Applied(first)),
        (CAROL, InstructionOutcome::Applied(second)),
        (MemberId(4), InstructionOutcome::Recorded),
    ] {
        assert_eq!(
            market.execute(Principal::Member(member), &command, &fields),
            Outcome::Applied(Receipt::InstructionOutcomes(vec![
                expected,
                InstructionOutcome::DateOutsideWindow
            ]))
        );
    }
}

#[test]
fn instruction_for_a_counterparty_covers_only_the_rows_of_earlier_node_epochs() {
    use super::dates::{PURCHASE, SALE};
    let mut market = Market::new(2, AgreementMode::Matched).fund_members();
    let old_version = RequestVersion::new(market.claim_epoch(ALICE), 9);
    let epoch = market.claim_epoch(ALICE);
    let instruct = |market: &mut Market, counter, instruction| {
        let command = Command::InstructCounterparty { counterparty: BOB, instruction };
        market.send(ALICE, RequestVersion::new(epoch, counter).0, command);
        restart_ledger(&mut market.ledger);
    };
    // Returns whether the trade settles, or its row's rejection.
    let settle_row = |market: &mut Market, trade_id, version| {
        let row = TermsRow { version, ..build_row(trade_id, PURCHASE) };
        let number = match market.submit_row(ALICE, row) {
            RowResult::Accepted { number, .. } | RowResult::Duplicate(number) => number,
            result => return Err(result),
        };
        market.submit_row(BOB, build_row(trade_id, SALE));
        market.run_batch();
        Ok(market.is_settled(number))
    };
    instruct(&mut market, 2, Instruction::Hold);
    instruct(&mut market, 1, Instruction::Release);
    assert_eq!(settle_row(&mut market, "HELD", old_version), Ok(false));
    assert_eq!(settle_row(&mut market, "SAME EPOCH", RequestVersion::new(epoch, 1)), Ok(true));
    instruct(&mut market, 3, Instruction::Release);
    assert_eq!(settle_row(&mut market, "RELEASED", old_version), Ok(true));

    instruct(&mut market, 4, Instruction::Cancel);
    let withdrawn = Err(RowResult::Rejected(TradeRejection::Withdrawn));
    assert_eq!(settle_row(&mut market, "CANCELLED", old_version), withdrawn);
    assert_eq!(settle_row(&mut market, "CANCELLED", RequestVersion::new(epoch, 5)), Ok(true));
    market.add_trade(BOB, "MATCH", SALE);
    assert_eq!(settle_row(&mut market, "MATCH", old_version), Ok(false));
}
