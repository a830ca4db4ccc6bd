//! Each check can fail: one valid history, edited in one way at a time.

use kairn_audit::{Auditor, Promise, TradeStep, ViolationKind, ViolationKind::*};
use kairn_protocol::*;

use crate::{
    history::{Chunk, audit_chunks},
    network::{BANK, BOND, EQUITY, Network, TRADE_DATE, build_purchase, derive_key},
};

const RETRIED: TradeNumber = TradeNumber::new(BatchId(1), 0);
const SETTLED: TradeNumber = TradeNumber::new(BatchId(2), 0);
const HELD: TradeNumber = TradeNumber::new(BatchId(2), 1);
const PAYER: Principal = Principal::Member(MemberId(0));

/// In batch 1 nobody funds, so `retried` rolls. In batch 2 it settles with `settled`, and member 0
/// pays 70: 60 from its batch authorisation, and 10 from its standing cap.
fn build_network(has_hold: bool) -> Network {
    let mut network = Network::new(3, 100, Parameters::default());
    network.submit_trades(MemberId(0), &[("retried", build_purchase(1, BOND, 5, 50))]);
    network.run_batch();

    let terms = build_purchase(2, EQUITY, 2, 20);
    network.submit_trades(MemberId(0), &[("settled", terms), ("settled", terms)]);
    if has_hold {
        network.submit_trades(MemberId(1), &[("held", terms)]);
        network.execute(Principal::Member(MemberId(1)), &Command::Hold { trade: HELD });
    }
    let cash = |amount| AssetAmount { asset: AssetId::CASH, amount };
    network.execute(PAYER, &Command::Authorise(vec![cash(25)]));
    network.deposit_asset(MemberId(2), AssetId::CASH, 7);
    network.freeze_batch();
    (0..3).for_each(|id| network.authorise_batch(MemberId(id), BatchId(2), 60, Vec::new()));
    network.close_funding();
    network.execute(PAYER, &Command::Revoke { asset: AssetId::CASH });
    network.execute(PAYER, &Command::Withdraw(cash(30)));
    network.settle_batch();
    network
}

fn audit_edit(has_hold: bool, edit: impl FnOnce(&mut Chunk, &Network)) -> ViolationKind {
    let network = build_network(has_hold);
    let mut chunks = network.get_settled_chunks().to_vec();
    chunks[1].certify_edit(|_, _| {});
    audit_chunks(Auditor::new(&network.genesis), &chunks).expect("the unedited history passes");
    edit(&mut chunks[1], &network);
    let violation = audit_chunks(Auditor::new(&network.genesis), &chunks).err();
    violation.expect("the edit is detected").kind
}

/// Asserts that editing batch 2 with the closure gives a violation that matches the pattern.
macro_rules! assert_detects {
    ($expected:pat, $edit:expr) => {
        let actual = audit_edit(true, $edit);
        assert!(matches!(actual, $expected), "{actual:?}");
    };
}

/// Replaces a command with another that the same signer validly signed.
fn replace_command(
    chunk: &mut Chunk,
    network: &Network,
    is_match: fn(&Command) -> bool,
    edit: impl FnOnce(&mut Command),
) {
    let recorded = chunk.get_command_mut(is_match);
    let mut command = recorded.command.decode_command().unwrap();
    edit(&mut command);
    recorded.command =
        network.sign_command(recorded.command.signer, recorded.command.sequence, &command);
}

fn is_group(command: &Command) -> bool {
    matches!(command, Command::SubmitTrades(_))
}

fn is_withdrawal(command: &Command) -> bool {
    matches!(command, Command::Withdraw(_))
}

fn get_acks_mut(chunk: &mut Chunk) -> &mut TradeAcks {
    match &mut chunk.get_command_mut(is_group).outcome {
        Outcome::Applied(Receipt::Trades(acks)) => acks,
        outcome => panic!("{outcome:?}"),
    }
}

/// Tells `members` that `SETTLED` rolled, and removes its transfers from their statements.
fn roll_settled_trade(chunk: &mut Chunk, members: &[usize]) {
    chunk.certify_edit(|statements, _| {
        for member in members {
            let statement = &mut statements[*member];
            statement.rolled.insert(0, (RollReason::OwnCash, [SETTLED].into_iter().collect()));
            statement.transfers.retain(|it| it.asset != EQUITY && it.amount.abs() != 20);
            statement.balances.retain(|it| it.asset != EQUITY && it.amount != 127);
            statement
                .balances
                .iter_mut()
                .for_each(|it| it.amount += u64::from(it.amount == 30) * 20);
            statement.standing_draws.clear();
        }
    });
}

#[test]
fn detects_forged_and_replayed_commands() {
    assert_detects!(InvalidSignature { signer: PAYER, .. }, |chunk, _| {
        let command = Command::Withdraw(AssetAmount { asset: AssetId::CASH, amount: 29 });
        chunk.get_command_mut(is_withdrawal).command.payload = encode(&command).into();
    });
    assert_detects!(RepeatedSequence { signer: PAYER, .. }, |chunk, _| {
        let earlier = chunk.get_command_mut(|it| matches!(it, Command::Authorise(_))).clone();
        *chunk.get_command_mut(is_withdrawal) = earlier;
    });
    assert_detects!(InvalidCommand { signer: PAYER, .. }, |chunk, network| {
        replace_command(chunk, network, is_withdrawal, |it| *it = Command::Deposit(Vec::new()));
    });
    assert_detects!(InvalidCommand { signer: BANK, .. }, |chunk, network| {
        let deposit = Deposit { member: MemberId(2), asset: BOND, amount: 7 };
        let is_deposit = |it: &Command| matches!(it, Command::Deposit(_));
        replace_command(chunk, network, is_deposit, |it| *it = Command::Deposit(vec![deposit]));
    });
}

#[test]
fn detects_a_command_below_a_fence() {
    assert_detects!(RepeatedSequence { signer: PAYER, .. }, |chunk, network| {
        let recorded = chunk.get_command_mut(|it| matches!(it, Command::Revoke { .. }));
        recorded.command = network.sign_command(PAYER, 1000, &Command::Fence);
        recorded.outcome = Outcome::Applied(Receipt::Done);
    });
}

#[test]
fn detects_lost_duplicated_and_misplaced_trades() {
    assert_detects!(WrongAck { expected: TradeAck::Duplicate(_), .. }, |chunk, _| {
        get_acks_mut(chunk).exceptions.clear();
    });
    assert_detects!(WrongAck { expected: TradeAck::Accepted(SETTLED), .. }, |chunk, _| {
        get_acks_mut(chunk).first_number = TradeNumber::new(BatchId(3), 0);
    });
    assert_detects!(MissingEvent { event: "TradeReceived", .. }, |chunk, _| {
        chunk.records.remove(chunk.find_record(|it| matches!(it, Event::TradeReceived { .. })));
    });
    assert_detects!(WrongFundingCall { field: "retried", .. }, |chunk, _| {
        (0..2).for_each(|member| chunk.get_call_mut(member).retried = TradeNumberSet::default());
    });
    assert_detects!(WrongFundingCall { field: "retried", .. }, |chunk, _| chunk
        .get_call_mut(0)
        .retried
        .push(SETTLED));
}

#[test]
fn detects_a_trade_without_an_agreement() {
    let network = build_network(true);
    let mut chunks = network.get_settled_chunks().to_vec();
    let is_granted_to_payer = |command: &Command| matches!(command, Command::SetAgreements(list) if list[0].submitter == MemberId(0));
    replace_command(&mut chunks[0], &network, is_granted_to_payer, |it| *it = Command::ReportReady);
    let kind = audit_chunks(Auditor::new(&network.genesis), &chunks).err().unwrap().kind;
    let expected = TradeAck::Rejected(TradeRejection::NoAgreement);
    assert_eq!(
        kind,
        WrongAck { submitter: MemberId(0), row: 0, expected, actual: TradeAck::Accepted(RETRIED) }
    );
    assert_eq!(kind.get_promise(), Promise::ExactlyOnce);
}

#[test]
fn detects_wrong_outcomes_of_trades() {
    assert_detects!(PartiesDisagree(SETTLED), |chunk, _| roll_settled_trade(chunk, &[2]));
    assert_detects!(WrongWithholding(HELD), |chunk, network| {
        let is_hold = |it: &Command| matches!(it, Command::Hold { .. });
        replace_command(chunk, network, is_hold, |it| *it = Command::Release { trade: HELD });
        let index = chunk.find_record(|it| matches!(it, Event::CounterpartyInstruction { .. }));
        let instruction = Instruction::Release;
        chunk.records[index].event = Event::CounterpartyInstruction { trade: HELD, instruction };
    });
    let actual = audit_edit(false, |chunk, _| roll_settled_trade(chunk, &[0, 2]));
    assert_eq!(actual, UnjustifiedRoll(SETTLED));
}

#[test]
fn held_trade_does_not_justify_the_roll_of_another() {
    assert_detects!(UnjustifiedRoll(SETTLED), |chunk, _| roll_settled_trade(chunk, &[0, 2]));
}

#[test]
fn detects_parties_that_are_told_different_shortages() {
    let network = build_network(false);
    let mut chunks = network.get_settled_chunks()[..1].to_vec();
    chunks[0].certify_edit(|statements, _| statements[1].rolled = statements[0].rolled.clone());
    let violation = audit_chunks(Auditor::new(&network.genesis), &chunks).unwrap_err();
    assert_eq!(violation.kind, PartiesDisagree(RETRIED));
}

#[test]
fn detects_a_wrong_answer_to_a_repeated_id_after_it_left_memory() {
    let terms = build_purchase(1, BOND, 5, 50);
    let mut network = Network::new(2, 100, Parameters::default());
    let trade_ids: Vec<_> = (0..1000).map(|index| index.to_string()).collect();
    for trade_ids in [&trade_ids[..], &trade_ids[7..8]] {
        let rows: Vec<_> = trade_ids.iter().map(|trade_id| (trade_id.as_str(), terms)).collect();
        network.submit_trades(MemberId(0), &rows);
        network.run_batch();
    }
    let audit_row = |trade_id: &'static str, terms, ack| {
        let mut chunks = network.get_settled_chunks().to_vec();
        let group = TradeGroup::pack(TRADE_DATE, [(trade_id.as_bytes(), terms)].into_iter());
        replace_command(&mut chunks[1], &network, is_group, |it| {
            *it = Command::SubmitTrades(group)
        });
        get_acks_mut(&mut chunks[1]).exceptions = vec![(0, ack)];
        let auditor = Auditor::new(&network.genesis).with_trade_id_limit(1);
        audit_chunks(auditor, &chunks).err().map(|violation| (violation.batch_id.0, violation.kind))
    };
    let duplicate = TradeAck::Duplicate(TradeNumber::new(BatchId(1), 7));
    let conflict = TradeAck::Rejected(TradeRejection::ConflictingTerms);
    let (submitter, row, other_terms) = (MemberId(0), 0, TradeTerms { amount: 51, ..terms });
    let build_wrong_ack =
        |expected, actual| Some((2, WrongAck { submitter, row, expected, actual }));
    assert_eq!(audit_row("7", terms, duplicate), None);
    assert_eq!(audit_row("7", other_terms, conflict), None);
    assert_eq!(audit_row("7", terms, conflict), build_wrong_ack(duplicate, conflict));
    assert_eq!(audit_row("7", other_terms, duplicate), build_wrong_ack(conflict, duplicate));
    let accepted = TradeAck::Accepted(SETTLED);
    assert_eq!(audit_row("7", terms, accepted), build_wrong_ack(duplicate, accepted));
    for actual in [duplicate, conflict] {
        assert_eq!(
            audit_row("new", terms, actual),
            Some((2, FalseRepeat { submitter, row, actual }))
        );
    }
}

#[test]
fn detects_a_received_trade_with_other_terms() {
    assert_detects!(MissingEvent { event: "TradeReceived", .. }, |chunk, _| {
        let index = chunk.find_record(|it| matches!(it, Event::TradeReceived { .. }));
        if let Event::TradeReceived { terms, .. } = &mut chunk.records[index].event {
            terms.amount += 1;
        }
    });
}

#[test]
fn detects_the_rejection_of_a_valid_command() {
    for is_match in [is_withdrawal, |it: &Command| matches!(it, Command::Revoke { .. })] {
        assert_detects!(WrongRejection { signer: PAYER, .. }, |chunk, _| {
            chunk.get_command_mut(is_match).outcome = Outcome::Rejected(Rejection::NotPermitted);
        });
    }
}

#[test]
fn detects_an_operator_that_takes_over_an_identity() {
    let (key, recovery_key) = (derive_key("a").public_key(), derive_key("b").public_key());
    let admit = |bic: &str, key| {
        Command::AdmitMembers(vec![MemberAdmission { bic: bic.to_owned(), key, recovery_key }])
    };
    for command in [
        admit("B000DEFF", key),
        admit("NEWBDEFF", derive_key(PAYER).public_key()),
        Command::ListInstruments { issuer: IssuerId(0), isins: vec!["DE0001102580".to_owned()] },
        Command::AddReplica(ReplicaInfo { id: ReplicaId(1), key, address: "host:1".to_owned() }),
    ] {
        let mut network = build_network(false);
        assert!(matches!(network.execute(Principal::Operator, &command), Outcome::Rejected(_)));
        network.run_batch();
        let mut chunks = network.get_settled_chunks().to_vec();
        chunks[2].get_command_mut(|_| true).outcome = Outcome::Applied(Receipt::Done);
        let kind = audit_chunks(Auditor::new(&network.genesis), &chunks).unwrap_err().kind;
        assert!(matches!(kind, InvalidCommand { .. }), "{command:?}: {kind:?}");
    }
}

#[test]
fn detects_a_close_time_or_rules_that_the_operator_did_not_set() {
    assert_detects!(WrongFundingCall { field: "close_time_ms", .. }, |chunk, _| {
        (0..3).for_each(|member| chunk.get_call_mut(member).close_time_ms += 1);
        chunk.certify_edit(|_, result| result.close_time_ms += 1);
    });
    assert_detects!(WrongReport("rules_version"), |chunk, _| {
        chunk.certify_edit(|_, result| (result.rules_version, result.context) = (2, None));
    });
}

#[test]
fn detects_wrong_frozen_positions() {
    assert_detects!(WrongFundingCall { field: "positions", .. }, |chunk, _| {
        chunk.get_call_mut(0).positions[0].net += 1;
        chunk.get_call_mut(1).positions[0].net -= 1;
    });
    assert_detects!(WrongStatement { field: "call_digest", .. }, |chunk, _| {
        chunk.certify_edit(|statements, _| statements[0].call_digest = Digest::ZERO);
    });
    assert_detects!(WrongReport("positions_digest"), |chunk, _| {
        chunk.certify_edit(|_, result| result.positions_digest = Digest::ZERO);
    });
}

#[test]
fn detects_partial_and_misordered_settlement() {
    assert_detects!(WrongTransfers(MemberId(0)), |chunk, _| {
        chunk.certify_edit(|statements, _| {
            statements
                .iter_mut()
                .for_each(|it| it.transfers.retain(|it| it.asset != AssetId::CASH));
        });
    });
    assert_detects!(UnmatchedTransfer { asset: BOND, .. }, |chunk, _| {
        chunk.certify_edit(|it, _| it[1].transfers.last_mut().unwrap().counterparty = MemberId(2));
    });
    assert_detects!(WrongStatement { field: "balances", .. }, |chunk, _| {
        chunk.certify_edit(|statements, _| statements[2].balances[0].amount += 1);
    });
    assert_detects!(WrongPhase { step: "Freeze", .. }, |chunk, _| {
        let freeze = chunk.find_record(|it| matches!(it, Event::BatchFrozen { .. }));
        let close = chunk.find_record(|it| matches!(it, Event::FundingClosed { .. }));
        chunk.records[close].event = chunk.records[freeze].event.clone();
    });
}

#[test]
fn detects_debits_beyond_balance_or_authorisation() {
    assert_detects!(UnauthorisedDebit { debit: 70, authorised: 69, .. }, |chunk, network| {
        let increment = AssetAmount { asset: AssetId::CASH, amount: 9 };
        let is_match = |it: &Command| matches!(it, Command::Authorise(_));
        replace_command(chunk, network, is_match, |it| *it = Command::Authorise(vec![increment]));
    });
    assert_detects!(Overdraft { debit: 31, available: 30, .. }, |chunk, network| {
        let withdrawal = AssetAmount { asset: AssetId::CASH, amount: 31 };
        replace_command(chunk, network, is_withdrawal, |it| *it = Command::Withdraw(withdrawal));
    });
    assert_detects!(Overdraft { debit: 70, available: 69, .. }, |chunk, network| {
        let withdrawal = AssetAmount { asset: AssetId::CASH, amount: 31 };
        let is_match = |it: &Command| matches!(it, Command::Authorise(_));
        let index = chunk.find_record(|event| matches!(event, Event::CommandRecorded(it) if is_match(&it.command.decode_command().unwrap())));
        replace_command(chunk, network, is_match, |it| *it = Command::Withdraw(withdrawal));
        let mut notice = chunk.records[index].clone();
        (notice.stream, notice.event) =
            (StreamId::NETWORK, Event::Redeemed { member: MemberId(0), withdrawal });
        chunk.records.insert(index + 1, notice);
    });
    assert_detects!(WrongReceipt { .. }, |chunk, _| {
        let revocation = chunk.get_command_mut(|it| matches!(it, Command::Revoke { .. }));
        revocation.outcome = Outcome::Applied(Receipt::Revoked { amount: 25 });
    });
    assert_detects!(WrongStatement { field: "standing_draws", .. }, |chunk, _| {
        chunk.certify_edit(|statements, _| statements[0].standing_draws.clear());
    });
}

#[test]
fn detects_history_that_a_majority_did_not_certify() {
    assert_detects!(ViolationKind::Certificate(CertificateError::NoMajority(_)), |chunk, _| {
        chunk.get_report_mut().certificate.attestations.truncate(1);
    });
    assert_detects!(
        ViolationKind::Certificate(CertificateError::WrongPreviousDigest(_)),
        |chunk, _| {
            chunk.certify_edit(|_, result| result.previous_digest = Digest::ZERO);
        }
    );
    assert_detects!(WrongReport("next_signers"), |chunk, _| {
        chunk.certify_edit(|_, result| result.next_signers.truncate(1));
    });
    assert_detects!(WrongReport("backlog_digest"), |chunk, _| {
        chunk.certify_edit(|_, result| result.backlog_digest = Digest::ZERO);
    });
    assert_detects!(WrongReport("settled_count"), |chunk, _| {
        chunk.get_report_mut().counts.settled_count += 1;
    });
    assert_detects!(ViolationKind::Statement(_), |chunk, _| {
        chunk.list_statements_mut()[0].proof.0[0] = Digest::ZERO;
    });
    assert_detects!(OutOfOrder, |chunk, _| chunk.records[0].log_index = 1);
    assert_detects!(UnexpectedEvent(_), |chunk, _| {
        let mut record =
            chunk.records[chunk.find_record(|it| matches!(it, Event::Deposited(_)))].clone();
        record.stream = MemberId(9).into();
        chunk.records.push(record);
    });
}

#[test]
fn detects_the_loss_of_any_one_event() {
    let network = build_network(true);
    let mut chunks = network.get_settled_chunks().to_vec();
    let records = chunks[1].records.clone();
    for (index, record) in records.iter().enumerate() {
        chunks[1].records = [&records[..index], &records[index + 1..]].concat();
        let is_detected = audit_chunks(Auditor::new(&network.genesis), &chunks).is_err();
        // This command follows `CloseFunding`, so only the next certificate covers its effect.
        let is_uncertified = matches!(&record.event, Event::CommandRecorded(recorded)
            if matches!(recorded.command.decode_command(), Ok(Command::Revoke { .. })));
        assert_eq!(is_detected, !is_uncertified, "{:?}", record.event);
    }
}

#[test]
fn trace_follows_a_trade_from_its_signature_to_its_certificate() {
    let network = build_network(true);
    let auditor =
        Auditor::new(&network.genesis).with_traced_trade(TradeId::new(b"retried").unwrap());
    let auditor = audit_chunks(auditor, network.get_settled_chunks()).unwrap();
    let steps: Vec<_> = auditor.trace.iter().map(|entry| &entry.step).collect();
    let [
        TradeStep::Submitted(submission),
        TradeStep::Frozen { batch_id: BatchId(1) },
        TradeStep::Rolled { batch_id: BatchId(1), .. },
        TradeStep::Frozen { batch_id: BatchId(2) },
        TradeStep::Settled { is_cancelled: false, settlement_digest, .. },
    ] = steps[..]
    else {
        panic!("{steps:?}");
    };
    assert_eq!(
        (submission.seller.as_str(), submission.ack),
        ("B001DEFF", TradeAck::Accepted(RETRIED))
    );
    assert!(submission.key.verify(&submission.command_digest, &submission.signature));
    assert_eq!(*settlement_digest, network.ledger.settlement().chain().digest);
}
