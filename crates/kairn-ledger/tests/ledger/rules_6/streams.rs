//! The order of a member's commands.

use kairn_protocol::*;

use super::network::*;
use crate::network::{
    ALICE, BOB, BOND, DONE, TODAY, assert_invalid, build_agreement, build_purchase, derive_key,
};

fn build_rows(trade_id: &str) -> [Row<TradeId>; 1] {
    [Row::Terms(build_row(trade_id, build_purchase(BOB, BOND, 1, 1)))]
}

#[test]
fn group_applies_only_after_its_predecessor_and_a_repeat_gets_the_first_result() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    let [first, second] =
        [0, 1].map(|it| market.sign_rows(ALICE, it, it as u32, &build_rows(&format!("T{it}"))));
    assert_eq!(
        market.submit(&second),
        Outcome::Refused(Refusal::OutOfOrder { next_sequence: first.sequence })
    );
    assert!(market.ledger.events().is_empty());

    let outcomes = [&first, &second].map(|signed| market.submit(signed));
    restart_ledger(&mut market.ledger);
    assert_eq!([&first, &second].map(|signed| market.submit(signed)), outcomes);
    assert_eq!(market.ledger.admission().accepted_trade_count(), 2);
}

#[test]
fn result_that_the_node_has_read_is_forgotten_and_its_group_never_applies_again() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    let first = market.sign_rows(ALICE, 0, 0, &build_rows("T0"));
    let other = market.sign_rows(ALICE, 0, 0, &build_rows("T9"));
    market.submit(&first);
    let next_sequence = first.sequence + 1;
    assert_eq!(
        market.submit(&other),
        Outcome::Rejected(Rejection::SequenceReused { next_sequence })
    );
    market.submit_rows(ALICE, &build_rows("T1"));
    let next_sequence = next_sequence + 1;
    assert_eq!(
        market.submit(&first),
        Outcome::Rejected(Rejection::SequenceOutsideWindow { next_sequence })
    );
    assert_eq!(market.ledger.admission().accepted_trade_count(), 2);
}

#[test]
fn control_commands_keep_their_order_and_do_not_wait_for_a_gap_in_the_trades() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    assert!(matches!(
        market.submit(&market.sign_rows(ALICE, 1, 1, &build_rows("T1"))),
        Outcome::Refused(_)
    ));
    let (signer, fields) = (Principal::Member(ALICE), CommandFields::default());
    let next_sequence = market.ledger.admission().get_next_sequence(signer);
    let [first, second] =
        [0, 1].map(|it| market.sign(signer, next_sequence + it, &Command::ReportReady, &fields));
    assert_eq!(market.submit(&second), Outcome::Refused(Refusal::OutOfOrder { next_sequence }));
    assert_eq!([&first, &second].map(|signed| market.submit(signed)), [DONE, DONE]);
}

#[test]
fn command_on_the_wrong_stream_is_rejected_and_consumes_its_sequence() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    let (signer, fields) = (Principal::Member(ALICE), CommandFields::default());
    let sequence = CommandStream::Trades.compute_first_sequence(NodeEpoch(0));
    assert_invalid(market.submit(&market.sign(signer, sequence, &Command::ReportReady, &fields)));
    assert_eq!(
        market.ledger.admission().get_stream_sequence(ALICE, CommandStream::Trades),
        Some(sequence + 1)
    );

    let group = Command::SubmitRows(RowGroup::pack(TODAY, 0, build_rows("T0").iter()));
    for command in [group, Command::Fence, Command::Hold { trade: TradeNumber(1) }] {
        assert_eq!(
            market.execute(signer, &command, &fields),
            Outcome::Rejected(Rejection::NotPermitted)
        );
    }
    assert_eq!(market.ledger.admission().accepted_trade_count(), 0);
}

#[test]
fn claim_ends_both_streams_of_the_earlier_epoch() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    let (signer, group) =
        (Principal::Member(ALICE), market.sign_rows(ALICE, 0, 0, &build_rows("T0")));
    let sequence = market.ledger.admission().get_next_sequence(signer);
    let command = market.sign(signer, sequence, &Command::ReportReady, &CommandFields::default());
    let active_epoch = market.claim_epoch(ALICE);
    for signed in [group, command] {
        assert_eq!(
            market.submit(&signed),
            Outcome::Rejected(Rejection::StaleEpoch { active_epoch })
        );
    }
    get_accepted_number(market.submit_rows(ALICE, &build_rows("T0"))[0]);
}

#[test]
fn forged_group_consumes_nothing_and_a_rotated_key_signs_the_same_group_again() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    let (group, new_key) = (market.sign_rows(ALICE, 0, 0, &build_rows("T0")), derive_key("new"));
    assert_eq!(market.send(ALICE, 1, Command::RotateKey { new_key: new_key.public_key() }), DONE);
    assert_eq!(market.submit(&group), Outcome::Rejected(Rejection::InvalidSignature));
    let digest = group.compute_digest(market.ledger.admission().directory().network_id());
    let outcome =
        market.submit(&SignedCommand { signature: new_key.sign(&digest), ..group.clone() });
    get_accepted_number(list_results(outcome.clone())[0]);
    assert_eq!(market.submit(&group), outcome);
}

#[test]
fn version_of_a_later_node_epoch_is_rejected() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    let version = RequestVersion::new(NodeEpoch(1), 0);
    assert_invalid(market.send(ALICE, version.0, build_agreement(BOB, AgreementLimit::Revoked)));
    let row = TermsRow { version, ..build_row("T0", build_purchase(BOB, BOND, 1, 1)) };
    assert_invalid(market.submit(&market.sign_rows(ALICE, 0, 0, &[Row::Terms(row)])));
}

#[test]
fn setting_follows_the_version_of_its_request_and_not_its_arrival() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    assert_eq!(market.send(BOB, 5, build_agreement(ALICE, AgreementLimit::Revoked)), DONE);
    let delayed = market.send(BOB, 4, build_agreement(ALICE, AgreementLimit::Unlimited));
    assert_eq!(delayed, Outcome::Rejected(Rejection::Superseded));
    assert_eq!(
        market.submit_rows(ALICE, &build_rows("T0")),
        [RowResult::Rejected(TradeRejection::NoAgreement)]
    );
}

#[test]
fn claim_starts_the_trade_stream_of_its_epoch_even_if_it_is_rejected() {
    let version = Some(RequestVersion::new(NodeEpoch(1), 0));
    for (history_epoch, expected) in
        [(None, DONE), (Some(HistoryEpochId(9)), Outcome::Rejected(Rejection::WrongHistoryEpoch))]
    {
        let mut market = Market::new(2, AgreementMode::Trusted);
        let claim = Command::ClaimEpoch { node: NodeId(1), is_promoted: false, nonce: 1 };
        let fields = CommandFields { history_epoch, version, ..CommandFields::default() };
        let sequence = NodeEpoch(1).claim_sequence();
        let outcome =
            market.submit(&market.sign(Principal::Member(ALICE), sequence, &claim, &fields));
        assert_eq!(
            (outcome, market.ledger.admission().get_stream_sequence(ALICE, CommandStream::Trades)),
            (expected, Some(CommandStream::Trades.compute_first_sequence(NodeEpoch(1))))
        );
    }
}

#[test]
fn conditional_claim_applies_only_while_its_expected_sequence_is_unused() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    let get_sequence = |market: &Market| {
        market.ledger.admission().get_stream_sequence(ALICE, CommandStream::Control).unwrap()
    };
    let sign_claim = |market: &Market| {
        let claim = Command::ClaimEpoch { node: NodeId(1), is_promoted: true, nonce: 1 };
        let fields =
            CommandFields { expected_sequence: Some(get_sequence(market)), ..Default::default() };
        market.sign(Principal::Member(ALICE), NodeEpoch(1).claim_sequence(), &claim, &fields)
    };
    let delayed = sign_claim(&market);
    assert_eq!(market.send(ALICE, 1, Command::ReportReady), DONE);
    let next_sequence = get_sequence(&market);
    let expected = Outcome::Rejected(Rejection::SequenceReused { next_sequence });
    assert_eq!((market.submit(&delayed), get_sequence(&market)), (expected, next_sequence));
    let claim = sign_claim(&market);
    assert_eq!([market.submit(&claim), market.submit(&claim)], [DONE, DONE]);
}

/// `SignedCommand::is_trade_group`, by which a leader holds back trades, does not recognise it.
#[test]
fn group_in_a_positional_payload_is_rejected() {
    let mut market = Market::new(2, AgreementMode::Trusted);
    let row = Row::Terms(build_row("T", build_purchase(BOB, BOND, 1, 1)));
    let tagged = market.sign_rows(ALICE, 0, 0, &[row]);
    let signed = SignedCommand::sign(
        market.ledger.admission().directory().network_id(),
        tagged.signer,
        tagged.sequence,
        &tagged.decode_command().unwrap(),
        &derive_key(tagged.signer),
    );
    assert!(!signed.is_trade_group());
    assert_invalid(market.submit(&signed));
}
