//! Under rules 6, the checks of streams, rows, instructions and versions can fail.

use kairn_audit::ViolationKind::{self, *};
use kairn_protocol::{TradeInstruction::*, *};

use crate::{
    history::{assert_last_invalid, audit_last_edit, audit_last_outcome, audit_last_payload},
    network::{BUYER, FIRST_TRADE, Network, SELLER, TRADE_DATE},
    rules_6::*,
};

const SECOND_TRADE: TradeNumber = TradeNumber::new(BatchId(1), 1);
const RELEASE: TradeInstruction = Release { accepted_terms: None };

/// The buyer has submitted `T1` under the seller's `limit`.
fn build_traded_network(limit: AgreementLimit) -> Network {
    let mut network = build_network(6, 100);
    network.execute(SELLER, &build_agreement(limit));
    network.submit_row(BUYER, "T1", PURCHASE);
    network
}

/// Returns the violation if the only row of the last command had got `result`.
#[track_caller]
pub fn audit_last_result(network: Network, result: RowResult) -> ViolationKind {
    audit_last_edit(network, |chunk, _| {
        let Outcome::Applied(Receipt::Rows(results)) = &mut chunk.get_last_command_mut().outcome
        else {
            panic!("the last command is not a group")
        };
        *results = RowResults::new(results.first_number, &[result]);
    })
}

#[track_caller]
pub fn assert_last_result(network: Network, expected_result: RowResult, wrong_result: RowResult) {
    let kind = audit_last_result(network, wrong_result);
    assert!(
        matches!(kind, WrongRowResult { expected, .. } if expected == expected_result),
        "{kind:?}"
    );
}

#[track_caller]
fn audit_last_instruction(network: Network, outcome: InstructionOutcome) -> ViolationKind {
    audit_last_outcome(network, Outcome::Applied(Receipt::InstructionOutcomes(vec![outcome])))
}

#[track_caller]
fn assert_expected_receipt(kind: ViolationKind, receipt: Receipt) {
    assert!(matches!(&kind, WrongReceipt { expected, .. } if **expected == receipt), "{kind:?}");
}

pub fn build_acceptance(number: TradeNumber, is_unmatched: bool) -> RowResult {
    RowResult::Accepted { number, is_unmatched }
}

#[test]
fn detects_a_gap_in_either_stream() {
    for network in [build_network(6, 100), build_traded_network(AgreementLimit::Unlimited)] {
        let kind = audit_last_edit(network, |chunk, network| {
            let signed = &mut chunk.get_last_command_mut().command;
            *signed =
                network.sign_payload(signed.signer, signed.sequence + 1, signed.payload.to_vec());
        });
        assert!(
            matches!(kind, WrongStreamOrder { sequence, expected, .. } if sequence == expected + 1),
            "{kind:?}"
        );
    }
}

#[test]
fn detects_a_command_of_the_wrong_form_stream_or_node_epoch() {
    let group =
        Command::SubmitRows(RowGroup::pack(TRADE_DATE, 0, [build_row("T1", PURCHASE)].iter()));
    let later_version = RequestVersion::new(NodeEpoch(1), 0);
    let later_row =
        Row::Terms(TermsRow::new(TradeId::new(b"T1").unwrap(), PURCHASE, later_version));
    let later_group = Command::SubmitRows(RowGroup::pack(TRADE_DATE, 0, [later_row].iter()));
    for (is_in_trade_stream, payload, expected_cause) in [
        (false, encode(&Command::ReportReady), "earlier rules"),
        (false, encode_versioned(&group, 1), "control stream"),
        (false, encode_versioned(&Command::Fence, 1), "replaced"),
        (false, encode_versioned(&Command::ReportReady, later_version.0), "later node epoch"),
        (true, encode_versioned(&later_group, 1), "later node epoch"),
        (true, encode_versioned(&Command::ReportReady, 1), "only tagged groups"),
        (true, encode(&group), "only tagged groups"),
    ] {
        let network = match is_in_trade_stream {
            true => build_traded_network(AgreementLimit::Unlimited),
            false => build_network(6, 100),
        };
        let kind = audit_last_payload(network, payload);
        assert!(
            matches!(kind, InvalidCommand { cause, .. } if cause.contains(expected_cause)),
            "{kind:?}"
        );
    }
}

#[test]
fn detects_results_that_miss_a_row_or_start_from_another_number() {
    for results in [
        RowResults::new(FIRST_TRADE, &[]),
        RowResults::new(SECOND_TRADE, &[build_acceptance(SECOND_TRADE, false)]),
    ] {
        let network = build_traded_network(AgreementLimit::Unlimited);
        let kind = audit_last_outcome(network, Outcome::Applied(Receipt::Rows(results)));
        assert!(
            matches!(kind, InvalidCommand { cause, .. } if cause.contains("each row")),
            "{kind:?}"
        );
    }
}

#[test]
fn detects_an_acceptance_against_the_agreement() {
    let trusted = build_acceptance(FIRST_TRADE, false);
    for (limit, expected) in [
        (AgreementLimit::MatchedUnlimited, build_acceptance(FIRST_TRADE, true)),
        (AgreementLimit::Value(49), RowResult::Rejected(TradeRejection::AgreementLimitExceeded)),
    ] {
        assert_last_result(build_traded_network(limit), expected, trusted);
    }
}

#[test]
fn detects_a_default_agreement_that_is_trusted_or_overrides_a_revocation() {
    for is_revoked in [false, true] {
        let mut network = build_network(6, 100);
        network.admit_member("B004DEFF".to_owned());
        network.execute(SELLER, &Command::SetDefaultAgreement(AgreementLimit::Unlimited));
        let revocation = Agreement { submitter: MemberId(4), limit: AgreementLimit::Revoked };
        network.execute(
            SELLER,
            &Command::SetAgreements(Vec::from_iter(is_revoked.then_some(revocation))),
        );
        network.submit_row(Principal::Member(MemberId(4)), "T1", PURCHASE);
        let expected = match is_revoked {
            true => RowResult::Rejected(TradeRejection::NoAgreement),
            false => build_acceptance(FIRST_TRADE, true),
        };
        assert_last_result(network, expected, build_acceptance(FIRST_TRADE, is_revoked));
    }
}

#[test]
fn detects_the_acceptance_of_a_withdrawn_id() {
    let mut network = build_network(6, 100);
    network.execute(SELLER, &build_instruction("T1", Cancel));
    network.submit_row(BUYER, "T1", PURCHASE);
    let withdrawn = RowResult::Rejected(TradeRejection::Withdrawn);
    assert_last_result(network, withdrawn, build_acceptance(FIRST_TRADE, false));
}

#[test]
fn detects_a_second_acceptance_and_a_false_duplicate() {
    let mut network = build_traded_network(AgreementLimit::Unlimited);
    network.submit_row(BUYER, "T1", PURCHASE);
    let kind = audit_last_result(network, build_acceptance(SECOND_TRADE, false));
    assert!(
        matches!(kind, WrongAck { expected: TradeAck::Duplicate(FIRST_TRADE), .. }),
        "{kind:?}"
    );

    let network = build_traded_network(AgreementLimit::Revoked);
    let kind = audit_last_result(network, RowResult::Duplicate(FIRST_TRADE));
    assert!(matches!(kind, FalseRepeat { .. }), "{kind:?}");
}

#[test]
fn detects_a_match_by_number_with_other_terms_or_by_the_submitter() {
    for (signer, amount) in [(SELLER, 51), (BUYER, 50)] {
        let mut network = build_traded_network(AgreementLimit::MatchedUnlimited);
        let trade = TradeTerms { amount, ..PURCHASE }.to_trade(MemberId(0), FIRST_TRADE);
        let digest = trade.compute_match_digest(
            TRADE_DATE,
            TradeId::new(b"T1").unwrap().compute_key(),
            None,
        );
        network.submit_rows(signer, 0, &[Row::Match { number: FIRST_TRADE, digest }]);
        let deferred = RowResult::Deferred(Deferral::TermsNeeded);
        assert_last_result(network, deferred, RowResult::Duplicate(FIRST_TRADE));
    }
}

#[test]
fn detects_a_row_that_overtakes_an_unread_deferral() {
    let mut network = build_traded_network(AgreementLimit::Unlimited);
    let set_quota = |network: &mut Network, max_pending_trades| {
        let parameters = Parameters { max_pending_trades, ..Parameters::default() };
        network.execute(Principal::Operator, &Command::SetParameters(parameters));
    };
    set_quota(&mut network, 4);
    network.submit_row(BUYER, "T2", PURCHASE);
    set_quota(&mut network, 1000);
    network.submit_rows(BUYER, 1, &[build_row("T3", PURCHASE)]);
    let deferred = RowResult::Deferred(Deferral::PairQuota);
    assert_last_result(network, deferred, build_acceptance(SECOND_TRADE, false));
}

#[test]
fn detects_a_missing_notice() {
    for name in [
        "CounterpartySubmitted",
        "MatchChanged",
        "ConflictHeld",
        "CounterpartyInstruction",
        "IdHoldApplied",
        "AvailabilityChanged",
    ] {
        let mut network = build_traded_network(AgreementLimit::MatchedUnlimited);
        network.submit_row(SELLER, "T1", TradeTerms { amount: 51, ..SALE });
        network.submit_row(SELLER, "T1", SALE);
        network.execute(SELLER, &build_instruction("T2", Hold));
        network.submit_row(BUYER, "T2", PURCHASE);
        network.execute(
            Principal::Operator,
            &Command::SetSuspended { member: MemberId(3), is_suspended: true },
        );
        let kind = audit_last_edit(network, |chunk, _| {
            chunk.records.remove(chunk.find_record(|event| format!("{event:?}").starts_with(name)));
        });
        assert!(matches!(kind, MissingEvent { event, .. } if event == name), "{kind:?}");
    }
}

#[test]
fn detects_an_instruction_that_misses_a_final_trade_or_invents_one() {
    for (trade_id, wrong_outcome, has_trade) in
        [("T1", InstructionOutcome::Recorded, true), ("T2", InstructionOutcome::NotPending, false)]
    {
        let mut network = build_traded_network(AgreementLimit::Unlimited);
        network.run_batch();
        network.execute(SELLER, &build_instruction(trade_id, Hold));
        let expected = WrongIdLookup { member: MemberId(1), item: 0, has_trade };
        assert_eq!(audit_last_instruction(network, wrong_outcome), expected);
    }
}

#[test]
fn detects_a_release_that_overrides_a_later_hold_or_a_dispute() {
    let other_release = Release { accepted_terms: Some(TermsDigest([1; 16])) };
    for (first, release, release_version) in
        [(Hold, RELEASE, 1), (Hold, RELEASE, 2), (Dispute, other_release, 3)]
    {
        let mut network = build_traded_network(AgreementLimit::Unlimited);
        network.execute_versioned(SELLER, 2, &build_instruction("T1", first));
        network.execute_versioned(SELLER, release_version, &build_instruction("T1", release));
        let kind = audit_last_instruction(network, InstructionOutcome::Applied(FIRST_TRADE));
        assert_expected_receipt(
            kind,
            Receipt::InstructionOutcomes(vec![InstructionOutcome::Superseded]),
        );
    }
}

#[test]
fn detects_a_cancellation_of_a_matched_trade_by_one_party() {
    let mut network = build_traded_network(AgreementLimit::Unlimited);
    network.execute(BUYER, &build_instruction("T1", Cancel));
    let kind = audit_last_instruction(network, InstructionOutcome::Cancelled(FIRST_TRADE));
    assert_expected_receipt(
        kind,
        Receipt::InstructionOutcomes(vec![InstructionOutcome::Applied(FIRST_TRADE)]),
    );
}

#[test]
fn detects_a_revocation_that_takes_a_later_increase() {
    let mut network = build_network(6, 100);
    network.execute_versioned(BUYER, 30, &build_increase(AssetId::CASH, 7));
    network.execute_versioned(BUYER, 20, &Command::Revoke { asset: AssetId::CASH });
    let kind = audit_last_outcome(network, Outcome::Applied(Receipt::Revoked { amount: 107 }));
    assert_expected_receipt(kind, Receipt::Revoked { amount: 100 });
}

#[test]
fn detects_a_setting_that_overrides_a_later_version() {
    let default = Command::SetDefaultAgreement(AgreementLimit::Unlimited);
    let revocation = Command::Revoke { asset: AssetId::CASH };
    for (later, earlier) in [(&default, &default), (&revocation, &build_increase(AssetId::CASH, 7))]
    {
        let mut network = build_network(6, 100);
        network.execute_versioned(BUYER, 30, later);
        network.execute_versioned(BUYER, 20, earlier);
        assert_last_invalid(network, "had named its subject");
    }
}
