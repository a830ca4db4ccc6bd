//! The checks of matching, conflicts, trade ids and roll reasons can fail.

use kairn_audit::ViolationKind::*;
use kairn_protocol::*;

use crate::{
    history::{
        assert_last_ack, audit_last_ack, audit_last_edit, audit_last_outcome, audit_last_payload,
    },
    network::{BOND, BUYER, FIRST_TRADE, Network, SELLER, TRADE_DATE, build_purchase},
};

const CONFLICT: TradeAck = TradeAck::Rejected(TradeRejection::ConflictingTerms);
const CONFLICT_HELD: TradeAck = TradeAck::Rejected(TradeRejection::ConflictingTermsHeld);
const SECOND_ACCEPTED: TradeAck = TradeAck::Accepted(TradeNumber::new(BatchId(1), 1));

/// The buyer submits `T1` under the seller's `limit`. Standing caps cover it.
fn build_network(limit: AgreementLimit) -> Network {
    let mut network = Network::default();
    for (signer, asset) in [(BUYER, AssetId::CASH), (SELLER, BOND)] {
        network.execute(signer, &Command::Authorise(vec![AssetAmount { asset, amount: 100 }]));
    }
    network.execute(
        SELLER,
        &Command::SetAgreements(vec![Agreement { submitter: MemberId(0), limit }]),
    );
    network.submit_trades(MemberId(0), &[("T1", build_purchase(1, BOND, 5, 50))]);
    network
}

/// Submits `T1` for `party`, with `amount` in place of 50.
fn resubmit_trade(network: &mut Network, party: u16, amount: u64, holds_conflicts: bool) {
    submit_under_id(network, b"T1", party, amount, holds_conflicts);
}

fn submit_under_id(
    network: &mut Network,
    trade_id: &[u8],
    party: u16,
    amount: u64,
    holds_conflicts: bool,
) {
    let trade = build_purchase(1, BOND, 5, amount).to_trade(MemberId(0), FIRST_TRADE);
    let group =
        TradeGroup::pack(TRADE_DATE, [(trade_id, trade.to_terms(MemberId(party)))].into_iter());
    let (signer, payload) = (
        Principal::Member(MemberId(party)),
        SignedCommand::encode_trade_payload(group, holds_conflicts),
    );
    network.execute_payload(signer, network.get_next_sequence(signer), payload.into());
}

#[test]
fn detects_the_settlement_of_an_unmatched_trade() {
    let kind = audit_last_edit(build_network(AgreementLimit::Value(99)), |chunk, network| {
        let agreement = Agreement { submitter: MemberId(0), limit: AgreementLimit::Value(99) };
        let signed =
            &mut chunk.get_command_mut(|it| *it == Command::SetAgreements(vec![agreement])).command;
        let matched = Agreement { limit: AgreementLimit::MatchedValue(99), ..agreement };
        *signed =
            network.sign_command(SELLER, signed.sequence, &Command::SetAgreements(vec![matched]));
        let index = chunk.find_record(|it| matches!(it, Event::TradeReceived { .. }));
        for party in [BUYER, SELLER] {
            let mut record = chunk.records[index].clone();
            record.stream = party.stream_id();
            record.event = Event::MatchChanged { trades: vec![FIRST_TRADE], is_matched: false };
            chunk.records.insert(index + 1, record);
        }
    });
    assert_eq!(kind, WrongWithholding(FIRST_TRADE));
}

#[test]
fn detects_a_match_without_a_second_submission() {
    let mut network = build_network(AgreementLimit::MatchedUnlimited);
    resubmit_trade(&mut network, 1, 51, false);
    assert_last_ack(network, CONFLICT, TradeAck::Duplicate(FIRST_TRADE));
}

#[test]
fn detects_an_ignored_request_for_a_match() {
    let mut network = build_network(AgreementLimit::Unlimited);
    network.execute(SELLER, &Command::ReportReady);
    let kind =
        audit_last_payload(network, encode(&Command::RequireMatch { trades: vec![FIRST_TRADE] }));
    assert!(matches!(kind, MissingEvent { event: "MatchChanged", .. }), "{kind:?}");
}

#[test]
fn only_the_submitter_of_an_unmatched_trade_cancels_alone() {
    for (limit, signer, is_complete) in [
        (AgreementLimit::MatchedUnlimited, BUYER, false),
        (AgreementLimit::MatchedUnlimited, SELLER, true),
        (AgreementLimit::Unlimited, BUYER, true),
    ] {
        let mut network = build_network(limit);
        network.execute(signer, &Command::Cancel { trade: FIRST_TRADE });
        let kind =
            audit_last_outcome(network, Outcome::Applied(Receipt::Cancellation { is_complete }));
        assert!(matches!(kind, WrongReceipt { .. }), "{kind:?}");
    }
}

#[test]
fn detects_a_missing_or_unjustified_conflict_hold() {
    for (party, has_flag, is_reserved, expected, wrong_ack) in [
        (1, true, false, CONFLICT_HELD, CONFLICT),
        (1, false, false, CONFLICT, CONFLICT_HELD),
        (0, true, false, CONFLICT, CONFLICT_HELD),
        (1, true, true, CONFLICT, CONFLICT_HELD),
    ] {
        let mut network = build_network(AgreementLimit::Unlimited);
        network.freeze_batch();
        if is_reserved {
            network.close_funding();
        }
        resubmit_trade(&mut network, party, 51, has_flag);
        assert_last_ack(network, expected, wrong_ack);
    }
}

#[test]
fn a_trade_id_conflicts_exactly_if_the_trades_share_a_party() {
    let submit_again = |trade_id, buyer, seller| {
        let mut network = build_network(AgreementLimit::Unlimited);
        let revoked = Agreement { submitter: MemberId(3), limit: AgreementLimit::Revoked };
        network.execute(SELLER, &Command::SetAgreements(vec![revoked]));
        network.submit_trades(MemberId(buyer), &[(trade_id, build_purchase(seller, BOND, 5, 50))]);
        network
    };
    assert_last_ack(submit_again("T1", 0, 2), CONFLICT, SECOND_ACCEPTED);
    assert_last_ack(submit_again("T1", 2, 1), CONFLICT, SECOND_ACCEPTED);
    // Member 3 has no agreement with member 1, so it must not learn of that member's ids.
    for (buyer, seller) in [(2, 3), (3, 1)] {
        let kind = audit_last_ack(submit_again("T1", buyer, seller), CONFLICT);
        assert!(matches!(kind, FalseRepeat { .. }), "{kind:?}");
    }
    let padded = TradeAck::Rejected(TradeRejection::PaddedTradeId);
    assert_last_ack(submit_again("T1 ", 0, 1), SECOND_ACCEPTED, padded);
    let mut network = build_network(AgreementLimit::Unlimited);
    submit_under_id(&mut network, b"T1 ", 0, 50, true);
    assert_last_ack(network, padded, SECOND_ACCEPTED);
}

#[test]
fn detects_a_wrong_reason_for_missing_cover() {
    use RollReason::{OwnCash, OwnNoAnswer, OwnNotAuthorised};
    for (amount, is_enabled, expected, actual) in [
        (50, true, OwnNoAnswer, OwnCash),
        (50, false, OwnNotAuthorised, OwnNoAnswer),
        (101, false, OwnCash, OwnNotAuthorised),
    ] {
        let mut network = Network::default();
        network.execute(SELLER, &Command::Authorise(vec![AssetAmount { asset: BOND, amount: 5 }]));
        network.execute(BUYER, &Command::ReportFundingEnabled { is_enabled });
        network.submit_trades(MemberId(0), &[("T1", build_purchase(1, BOND, 5, amount))]);
        let kind = audit_last_edit(network, |chunk, _| {
            chunk.certify_edit(|statements, _| statements[0].rolled[0].0 = actual);
        });
        assert_eq!(
            kind,
            WrongRollReason { member: MemberId(0), trade: FIRST_TRADE, expected, actual }
        );
    }
}
