//! The checks of request keys, node epochs, order, the funding switch and deposit references can fail.

use kairn_audit::{ViolationKind, ViolationKind::*};
use kairn_protocol::{limits::MAX_AMOUNT, *};

use crate::{
    history::{assert_last_invalid, audit_last_edit, audit_last_outcome, audit_last_payload},
    network::{BANK, BOND, BUYER, FIRST_TRADE, Network, SELLER, build_purchase},
};

const CASH: AssetAmount = AssetAmount { asset: AssetId::CASH, amount: 10 };
const CLAIM: Command = Command::ClaimEpoch { node: NodeId(1), is_promoted: false, nonce: 1 };
const STOP: Command = Command::ReportFundingEnabled { is_enabled: false };

fn execute_keyed(network: &mut Network, command: &Command) {
    let payload = SignedCommand::encode_payload(command, Some(RequestKey::new(b"key", command)));
    network.execute_payload(BUYER, network.get_next_sequence(BUYER), payload.into());
}

/// Returns a network whose frozen batch has one trade, and the buyer's answer to its funding call.
fn build_frozen_network() -> (Network, Command) {
    let mut network = Network::default();
    network.submit_trades(MemberId(0), &[("T1", build_purchase(1, BOND, 5, 50))]);
    network.freeze_batch();
    let (batch_id, call_digest) = (BatchId(1), network.call_digests[&(BatchId(1), MemberId(0))]);
    let answer =
        BatchAuthorisation { batch_id, call_digest, cash_cap: 50, delivery_caps: Vec::new() };
    (network, Command::AuthoriseBatch(answer))
}

#[test]
fn detects_an_applied_instruction_of_another_history_epoch() {
    let (mut network, hold) = (build_frozen_network().0, Command::Hold { trade: FIRST_TRADE });
    let payload = SignedCommand::encode_payload_in_epoch(&hold, None, Some(HistoryEpochId(5)));
    network.execute_payload(BUYER, network.get_next_sequence(BUYER), payload.into());
    assert_last_invalid(network, "another history epoch");
}

#[test]
fn detects_a_wrong_answer_to_a_request_key() {
    let (withdrawal, other_request) = (Command::Withdraw(CASH), Command::Authorise(vec![CASH]));
    let repeated = Outcome::Rejected(Rejection::RequestRepeated { log_index: 1 });
    let overdraft = Command::Withdraw(AssetAmount { amount: 1000, ..CASH });
    for (commands, outcome) in [
        (vec![&withdrawal, &withdrawal], Outcome::Applied(Receipt::Done)),
        (vec![&withdrawal, &other_request], Outcome::Applied(Receipt::Done)),
        (vec![&overdraft, &withdrawal], Outcome::Applied(Receipt::Done)),
        (vec![&withdrawal, &withdrawal], Outcome::Rejected(Rejection::RequestKeyReused)),
        (vec![&withdrawal, &withdrawal], repeated.clone()),
        (vec![&overdraft], repeated),
    ] {
        let mut network = Network::default();
        commands.iter().for_each(|command| execute_keyed(&mut network, command));
        let kind = audit_last_outcome(network, outcome);
        assert!(
            matches!(kind, WrongRequestOutcome { signer: BUYER, .. }),
            "{commands:?}: {kind:?}"
        );
    }
}

/// Returns the violation if `command` had applied under `sequence`, after a claim of epoch 1.
fn audit_after_claim(sequence: u64, command: &Command) -> ViolationKind {
    let mut network = Network::default();
    network.execute_payload(BUYER, NodeEpoch(1).claim_sequence(), encode(&CLAIM));
    network.execute(BUYER, &Command::ReportReady);
    audit_last_edit(network, |chunk, network| {
        chunk.get_last_command_mut().command = network.sign_command(BUYER, sequence, command);
    })
}

#[test]
fn detects_a_command_outside_the_active_node_epoch() {
    let withdrawal = Command::Withdraw(CASH);
    for (epoch, offset, command) in
        [(0, 100, &withdrawal), (2, 0, &withdrawal), (1, 1, &CLAIM), (2, 1, &CLAIM), (3, 0, &CLAIM)]
    {
        let sequence = NodeEpoch(epoch).claim_sequence() + offset;
        assert_eq!(
            audit_after_claim(sequence, command),
            WrongNodeEpoch { signer: BUYER, sequence, active_epoch: 1 }
        );
    }
    let sequence = NodeEpoch(1).claim_sequence() + (1 << 20) + 1;
    assert_eq!(audit_after_claim(sequence, &withdrawal), SequenceGap { signer: BUYER, sequence });
}

#[test]
fn detects_a_command_that_overrides_a_later_one() {
    let (trade, operator) = (FIRST_TRADE, Principal::Operator);
    let build_agreement =
        |limit| Command::SetAgreements(vec![Agreement { submitter: MemberId(1), limit }]);
    let build_suspension =
        |is_suspended| Command::SetSuspended { member: MemberId(2), is_suspended };
    let answer = build_frozen_network().1;
    for (signer, earlier, later) in [
        (BUYER, Command::Release { trade }, Command::Hold { trade }),
        (BUYER, Command::Hold { trade }, Command::Release { trade }),
        (BUYER, answer.clone(), answer),
        (BUYER, Command::Authorise(vec![CASH]), Command::Revoke { asset: CASH.asset }),
        (
            BUYER,
            build_agreement(AgreementLimit::Unlimited),
            build_agreement(AgreementLimit::Revoked),
        ),
        (BUYER, Command::ReportFundingEnabled { is_enabled: true }, STOP),
        (operator, build_suspension(false), build_suspension(true)),
    ] {
        let mut network = build_frozen_network().0;
        network.execute_payload(signer, 101, encode(&later));
        network.execute_payload(signer, 100, encode(&earlier));
        assert_last_invalid(network, "a higher sequence");
    }
}

#[test]
fn detects_an_automatic_authorisation_after_a_stop() {
    let (mut network, answer) = build_frozen_network();
    network.execute(BUYER, &STOP);
    network.execute(BUYER, &answer);
    assert_last_invalid(network, "funding is stopped");
}

#[test]
fn detects_a_payment_from_an_authorisation_that_a_stop_removed() {
    let (mut network, answer) = build_frozen_network();
    network.execute(SELLER, &Command::Authorise(vec![AssetAmount { asset: BOND, amount: 5 }]));
    network.execute(BUYER, &answer);
    network.execute(BUYER, &Command::ReportReady);
    let kind = audit_last_payload(network, encode(&STOP));
    assert!(matches!(kind, UnauthorisedDebit { debit: 50, authorised: 0, .. }), "{kind:?}");
}

/// Sends one `DepositOnce` for each list of references and amounts.
fn deposit_referenced(commands: &[&[(&str, u64)]]) -> Network {
    let mut network = Network::default();
    for rows in commands {
        let rows = rows.iter().map(|&(reference, amount)| ReferencedDeposit {
            reference: reference.to_owned(),
            deposit: Deposit { member: MemberId(0), asset: AssetId::CASH, amount },
        });
        network.execute(BANK, &Command::DepositOnce(rows.collect()));
    }
    network
}

#[test]
fn detects_a_reference_that_is_credited_twice_or_never() {
    for (second_reference, duplicate_rows) in [("A", vec![]), ("B", vec![0])] {
        let network = deposit_referenced(&[&[("A", 5)], &[(second_reference, 5)]]);
        let kind =
            audit_last_outcome(network, Outcome::Applied(Receipt::Deposits { duplicate_rows }));
        assert!(matches!(kind, WrongReceipt { signer: BANK, .. }), "{kind:?}");
    }
    assert_last_invalid(
        deposit_referenced(&[&[("A", 5)], &[("A", 6)]]),
        "bound to another deposit",
    );
    assert_last_invalid(deposit_referenced(&[&[("A", 5), ("A", 5)]]), "occurs twice");
    assert_last_invalid(deposit_referenced(&[&[("A ", 5)]]), "malformed");
    assert_last_invalid(deposit_referenced(&[&[("A", MAX_AMOUNT)]]), "the supply exceeds");
}
