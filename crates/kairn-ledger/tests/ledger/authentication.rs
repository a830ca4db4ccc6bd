//! Forged, replayed and unauthorised commands.

use kairn_ledger::{SignatureCheck, prepare_endorsed_entries, prepare_entries};
use kairn_protocol::{limits::*, *};

use crate::network::*;

const SIGNER: Principal = Principal::Member(ALICE);

fn build_withdrawal(amount: u64) -> Command {
    Command::Withdraw(AssetAmount { asset: CASH, amount })
}

#[test]
fn forged_commands_change_nothing_and_leave_the_sequence_free() {
    let mut network = Network::new(2, 1);
    network.deposit(ALICE, CASH, 100);
    let command = build_withdrawal(10);
    let genuine = network.sign(SIGNER, &command);
    let (network_id, sequence) = (network.get_network_id(), genuine.sequence);
    let forgeries = [
        SignedCommand::sign(
            network_id,
            SIGNER,
            sequence,
            &command,
            &derive_key(Principal::Member(BOB)),
        ),
        SignedCommand::sign(
            network_id,
            SIGNER,
            sequence,
            &command,
            &derive_key(Principal::Operator),
        ),
        SignedCommand::sign(NetworkId([1; 32]), SIGNER, sequence, &command, &derive_key(SIGNER)),
        SignedCommand { payload: encode(&build_withdrawal(99)).into(), ..genuine.clone() },
        SignedCommand { sequence: sequence + 1, ..genuine.clone() },
        SignedCommand { signer: Principal::Member(BOB), ..genuine.clone() },
    ];
    let before = network.write_snapshot();
    for forgery in &forgeries {
        assert_eq!(network.submit(forgery), Outcome::Rejected(Rejection::InvalidSignature));
        assert!(network.ledger.events().is_empty());
    }
    let stranger = network.sign(Principal::Member(MemberId(9)), &command);
    assert_eq!(network.submit(&stranger), Outcome::Rejected(Rejection::UnknownSigner));
    assert_eq!(network.write_snapshot(), before);

    let entry = Entry::Commands(vec![forgeries[0].clone(), genuine, forgeries[0].clone()]);
    let outcomes: Vec<_> =
        network.apply(entry).replies.into_iter().map(|reply| reply.outcome).collect();
    let rejected = Outcome::Rejected(Rejection::InvalidSignature);
    assert_eq!(outcomes, [rejected.clone(), DONE, rejected]);
}

/// A leader that colludes with the member can log a valid tag for an unsigned command.
#[test]
fn logged_endorsement_replaces_the_signature_only_before_rules_5() {
    let rejected = Outcome::Rejected(Rejection::InvalidSignature);
    for (rules_version, expected) in [(RULES_4, DONE), (RULES_5, rejected)] {
        let mut network = Network::with_rules(rules_version, 2, 1);
        network.deposit(ALICE, CASH, 100);
        let genuine = network.sign(SIGNER, &build_withdrawal(10));
        let forgery = SignedCommand { payload: encode(&build_withdrawal(99)).into(), ..genuine };
        let mut prepared = prepare_endorsed_entries(
            vec![Entry::Commands(vec![forgery])],
            network.ledger.admission().directory(),
            |_, _, _| Some(derive_key(SIGNER).public_key()),
            |items, _| kairn_protocol::verify_signatures(items),
        );
        let output = network.ledger.apply_prepared(prepared.remove(0), &mut |_| {}).unwrap();
        assert_eq!(output.replies[0].outcome, expected, "rules {rules_version}");
    }
}

#[test]
fn repeat_gets_the_stored_result_and_applies_once() {
    let mut network = Network::new(2, 1);
    let early = network.sign(SIGNER, &build_withdrawal(60));
    let insufficient = Outcome::Rejected(Rejection::InsufficientBalance { available: 0 });
    assert_eq!(network.submit(&early), insufficient);
    network.deposit(ALICE, CASH, 200);
    let withdrawal = network.sign(SIGNER, &build_withdrawal(60));
    let replies = network.apply(Entry::Commands(vec![withdrawal.clone(); 2])).replies;
    assert_eq!((&replies[0].outcome, &replies[1].outcome), (&DONE, &DONE));

    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
    assert_eq!((network.submit(&early), network.submit(&withdrawal)), (insufficient, DONE));
    assert!(network.ledger.events().is_empty());
    assert_eq!(network.get_holding(ALICE, CASH).balance, 140);

    let other = network.sign_at(SIGNER, withdrawal.sequence, &build_withdrawal(1));
    let next_sequence = withdrawal.sequence + 1;
    assert_eq!(
        network.submit(&other),
        Outcome::Rejected(Rejection::SequenceReused { next_sequence })
    );
}

#[test]
fn replay_from_before_the_window_is_rejected() {
    let mut network = Network::new(2, 1);
    network.deposit(ALICE, CASH, 100);
    let oldest = network.sign(SIGNER, &build_withdrawal(1));
    network.submit(&oldest);
    for _ in 1..SEQUENCE_WINDOW {
        network.send(ALICE, build_withdrawal(0));
    }
    assert_eq!(network.submit(&oldest), DONE);
    network.send(ALICE, Command::ReportReady);
    let next_sequence = network.ledger.admission().get_next_sequence(SIGNER);
    let outside = Outcome::Rejected(Rejection::SequenceOutsideWindow { next_sequence });
    assert_eq!(network.submit(&oldest), outside);
    assert_eq!(network.get_holding(ALICE, CASH).balance, 99);

    for sequence in [0, next_sequence + MAX_SEQUENCE_GAP, u64::MAX] {
        assert_eq!(
            network.submit(&network.sign_at(SIGNER, sequence, &Command::ReportReady)),
            outside
        );
    }
    for sequence in [next_sequence - 1 + MAX_SEQUENCE_GAP, next_sequence] {
        assert_eq!(network.submit(&network.sign_at(SIGNER, sequence, &Command::ReportReady)), DONE);
    }
}

#[test]
fn fence_invalidates_the_unused_sequences_below_it_from_rules_2() {
    for (mut network, is_fenced) in
        [(Network::new(2, 1), true), (Network::with_first_rules(2, 1), false)]
    {
        let mut submit = |sequence, command| {
            network.submit(&network.sign_at(SIGNER, sequence, &command)) == DONE
        };
        assert!(submit(10, Command::ReportReady));
        assert_eq!(submit(20, Command::Fence), is_fenced);
        let results = [10, 19, 21].map(|sequence| submit(sequence, Command::ReportReady));
        assert_eq!(results, [true, !is_fenced, true]);
    }
}

#[test]
fn each_role_may_send_only_its_own_commands() {
    let mut network = Network::new(2, 1);
    network.operate(Command::AdmitAuditor { key: derive_key("auditor").public_key() });
    let new_key = derive_key("new").public_key();
    let (trade, amount) = (TradeNumber(1), AssetAmount { asset: CASH, amount: 1 });
    let member_commands = vec![
        build_group(TODAY, &[("A", build_purchase(BOB, BOND, 1, 1))]),
        Command::SetAgreements(Vec::new()),
        Command::Authorise(vec![amount]),
        Command::Revoke { asset: CASH },
        Command::AuthoriseBatch(network.build_authorisation(ALICE, BatchId(1), 1)),
        Command::ReportReady,
        Command::Withdraw(amount),
        Command::Hold { trade },
        Command::Release { trade },
        Command::Cancel { trade },
        Command::RequireMatch { trades: vec![trade] },
        Command::ReportFundingEnabled { is_enabled: false },
    ];
    let operator_commands = vec![
        Command::AdmitMembers(vec![build_admission(2)]),
        Command::AdmitIssuer { key: new_key },
        Command::AdmitAuditor { key: new_key },
        build_listing(1..2),
        Command::SetSuspended { member: BOB, is_suspended: true },
        Command::SetParameters(Parameters::default()),
        Command::SetSchedule { first_close_ms: 1 },
        Command::AddReplica(build_replica(4)),
        Command::RemoveReplica { replica: ReplicaId(1) },
        Command::ActivateRules { version: 1, first_batch: BatchId(1) },
        Command::SetPaused { is_paused: true },
        Command::RewindClock,
    ];
    let roles = [
        (SIGNER, member_commands),
        (Principal::Operator, operator_commands),
        (Principal::Recovery(ALICE), vec![Command::RecoverKey { new_key }]),
        (
            CENTRAL_BANK,
            vec![
                Command::Deposit(vec![Deposit { member: BOB, asset: CASH, amount: 1 }]),
                Command::DepositOnce(Vec::new()),
            ],
        ),
        (Principal::Replica(ReplicaId(1)), vec![Command::ReportRules { version: 1 }]),
        (Principal::Auditor(AuditorId(0)), Vec::new()),
    ];
    let not_permitted = Outcome::Rejected(Rejection::NotPermitted);
    for (owner, commands) in &roles {
        for (command, (signer, _)) in
            commands.iter().flat_map(|command| roles.iter().map(move |role| (command, role)))
        {
            let outcome = network.clone().execute(*signer, command.clone());
            let is_member_report =
                *signer == SIGNER && matches!(command, Command::ReportRules { .. });
            assert_eq!(
                outcome != not_permitted,
                signer == owner || is_member_report,
                "{signer} sent {command:?}"
            );
        }
    }
    assert_eq!(
        network.execute(Principal::Replica(ReplicaId(1)), Command::RotateKey { new_key }),
        not_permitted
    );
    let foreign = Command::Deposit(vec![Deposit { member: BOB, asset: CASH, amount: 1 }]);
    assert_eq!(network.execute(DEPOSITORY, foreign), Outcome::Rejected(Rejection::NotIssuer(CASH)));
}

#[test]
fn rotation_takes_effect_on_entries_that_were_prepared_before_it() {
    let mut network = Network::new(2, 1);
    let new_key = derive_key("new");
    let rotation = network.sign(SIGNER, &Command::RotateKey { new_key: new_key.public_key() });
    let sequence = rotation.sequence + 1;
    let commands = [
        rotation.clone(),
        network.sign_at(SIGNER, sequence, &Command::ReportReady),
        SignedCommand::sign(
            network.get_network_id(),
            SIGNER,
            sequence,
            &Command::ReportReady,
            &new_key,
        ),
        rotation,
    ];
    let entries = commands.map(|command| Entry::Commands(vec![command])).into();
    let prepared =
        prepare_entries(entries, network.ledger.admission().directory(), SignatureCheck::Verify);
    let outputs =
        prepared.into_iter().map(|entry| network.ledger.apply_prepared(entry, &mut |_| {}));
    let outcomes: Vec<_> =
        outputs.map(|output| output.unwrap().replies.remove(0).outcome).collect();
    assert_eq!(outcomes, [DONE, Outcome::Rejected(Rejection::InvalidSignature), DONE, DONE]);
    let directory = network.ledger.admission().directory();
    assert_eq!(directory.find_principal(&derive_key(SIGNER).public_key()), None);
    assert_eq!(directory.find_principal(&new_key.public_key()), Some(SIGNER));
}

#[test]
fn recovery_replaces_the_key_and_revokes_unreserved_authorisations() {
    let mut network = Network::new(2, 1);
    network.fund(ALICE, CASH, 300);
    network.fund(BOB, BOND, 2);
    for _ in 0..2 {
        network.trade(ALICE, build_purchase(BOB, BOND, 1, 100));
        network.freeze();
    }
    network.close_funding();
    assert_eq!(network.authorise_batch(ALICE, 2, 100), DONE);
    let recovery = Command::RecoverKey { new_key: derive_key("new").public_key() };
    assert_eq!(network.execute(Principal::Recovery(ALICE), recovery), DONE);
    let theft = network.sign(SIGNER, &build_withdrawal(1));
    assert_eq!(network.submit(&theft), Outcome::Rejected(Rejection::InvalidSignature));
    assert_eq!(network.settle().unwrap().settled_count, 1);
    assert_eq!(network.finish_batch().settled_count, 0);
}

#[test]
fn unusable_and_shared_keys_are_rejected() {
    let mut network = Network::new(2, 1);
    let (mut identity_point, mut not_a_point) = ([0; 32], [0; 32]);
    (identity_point[0], not_a_point[0]) = (1, 2);
    for bytes in [identity_point, not_a_point, [0; 32]] {
        assert_invalid(
            network.execute(Principal::Operator, Command::RotateKey { new_key: PublicKey(bytes) }),
        );
    }
    let outcome = network
        .send(ALICE, Command::RotateKey { new_key: derive_key(Principal::Operator).public_key() });
    assert!(matches!(outcome, Outcome::Rejected(Rejection::AlreadyRegistered(_))));
}
