//! The operator's quorum and issuers' recovery keys: what the ledger applies, and what the audit detects.

use kairn_audit::{Auditor, ViolationKind::InvalidCommand};
use kairn_ledger::Admission;
use kairn_protocol::{Principal::Operator, *};

use crate::{
    history::audit_chunks,
    network::{BANK, DEPOSITORY, Network, derive_key},
    rules_6::build_network,
};

pub const DONE: Outcome = Outcome::Applied(Receipt::Done);
const PAUSE: Command = Command::SetPaused { is_paused: true };
const RESUME: Command = Command::SetPaused { is_paused: false };

fn get_officer(id: u32) -> Principal {
    Principal::Officer(OfficerId(id))
}

fn build_quorum(threshold: u8, officers: &[u32], operator_key: Option<PublicKey>) -> Command {
    let keys = officers.iter().map(|id| derive_key(get_officer(*id)).public_key()).collect();
    Command::SetQuorum { quorum: Quorum { threshold, keys }, operator_key }
}

fn build_approval(
    network: &Network,
    version: u64,
    command: &Command,
    officers: &[u32],
) -> ApprovedCommand {
    let (network_id, command) = (network.genesis.compute_network_id(), encode(command));
    let epoch = network.ledger.admission().history_epoch().id;
    let digest = compute_approval_digest(network_id, epoch, version, &command);
    let keys = officers.iter().map(|id| derive_key(get_officer(*id)));
    let mut approvals = Vec::from_iter(keys.map(|key| (key.public_key(), key.sign(&digest))));
    approvals.sort();
    ApprovedCommand { version, command: command.into(), approvals }
}

/// Officer 0 sends `command` under the next version.
fn execute_approved(network: &mut Network, command: &Command, officers: &[u32]) -> Outcome {
    let version = network.ledger.admission().directory().to_quorum_view().last_version + 1;
    let approved = build_approval(network, version, command, officers);
    network.execute(get_officer(0), &Command::Approved(approved))
}

/// The quorum is two of the officers 0 to 2, and its last version is 10.
fn create_network() -> Network {
    let mut network = build_network(6, 100);
    let approved = build_approval(&network, 10, &build_quorum(2, &[0, 1, 2], None), &[0, 1]);
    assert_eq!(network.execute(Operator, &Command::Approved(approved)), DONE);
    network
}

pub fn check_audit(network: &mut Network) {
    network.run_batch();
    audit_chunks(Auditor::new(&network.genesis), network.get_settled_chunks()).unwrap();
}

pub fn assert_invalid(outcome: Outcome, expected: &str) {
    let is_expected =
        matches!(&outcome, Outcome::Rejected(it) if it.to_string().contains(expected));
    assert!(is_expected, "expected {expected:?}, got {outcome:?}");
}

/// Returns commands that the ledger must reject after [`create_network`], each with a part of the cause.
fn list_invalid_commands(network: &Network) -> Vec<(Command, &'static str)> {
    let rewind = Command::RewindClock;
    let valid = build_approval(network, 11, &rewind, &[0, 1]);
    let mut foreign = valid.clone();
    let (network_id, other_epoch) = (network.genesis.compute_network_id(), HistoryEpochId(7));
    let digest = compute_approval_digest(network_id, other_epoch, 11, &valid.command);
    for (key, signature) in &mut foreign.approvals {
        let mut keys = (0..2).map(|id| derive_key(get_officer(id)));
        *signature = keys.find(|it| it.public_key() == *key).unwrap().sign(&digest);
    }
    let approve = |command: &Command, officers| build_approval(network, 11, command, officers);
    let new_key = derive_key("new").public_key();
    let deposit = Deposit { member: MemberId(0), asset: AssetId::CASH, amount: 1 };
    let member_key = derive_key(Principal::Member(MemberId(0))).public_key();
    let approved = [
        (approve(&rewind, &[0]), "1 more"),
        (approve(&rewind, &[0, 0]), "ascending"),
        (approve(&rewind, &[0, 9]), "1 more"),
        (build_approval(network, 10, &rewind, &[0, 1]), "later command"),
        (ApprovedCommand { version: 12, ..valid.clone() }, "not for this command"),
        (
            ApprovedCommand { command: encode(&RESUME).into(), ..valid.clone() },
            "not for this command",
        ),
        (foreign, "not for this command"),
        (approve(&Command::Approved(valid), &[0, 1]), "role"),
        (approve(&Command::Deposit(vec![deposit]), &[0, 1, 2]), "role"),
        (approve(&Command::RecoverKey { new_key }, &[0, 1, 2]), "role"),
        (approve(&build_quorum(2, &[3, 4, 5], None), &[3, 4, 5]), "2 more"),
        (approve(&build_quorum(2, &[0, 4, 5], None), &[0, 1]), "1 more"),
        (approve(&build_quorum(2, &[0, 1], None), &[0, 1]), "threshold"),
        (approve(&build_quorum(0, &[0, 1], None), &[0, 1]), "threshold"),
        (approve(&build_quorum(2, &[0, 0, 1], None), &[0, 1]), "twice"),
        (approve(&build_quorum(2, &[0, 1, 2], Some(member_key)), &[0, 1]), "already registered"),
    ];
    let approved = approved.map(|(approved, cause)| (Command::Approved(approved), cause));
    [(rewind, "2 more"), (build_quorum(1, &[3, 4], None), "2 more")]
        .into_iter()
        .chain(approved)
        .collect()
}

#[test]
fn ledger_rejects_and_audit_detects_each_command_without_valid_approvals() {
    let mut network = create_network();
    let commands = list_invalid_commands(&network);
    for (command, cause) in &commands {
        assert_invalid(network.execute(Operator, command), cause);
    }
    check_audit(&mut network);

    for (command, _) in commands {
        let mut network = create_network();
        network.execute(Operator, &command);
        network.run_batch();
        let mut chunks = network.get_settled_chunks().to_vec();
        chunks[0].get_command_mut(|it| *it == command).outcome = DONE;
        let violation = audit_chunks(Auditor::new(&network.genesis), &chunks).err().unwrap();
        assert!(matches!(violation.kind, InvalidCommand { signer: Operator, .. }), "{command:?}");
    }
}

#[test]
fn approved_command_applies_once_and_never_after_a_later_one() {
    let mut network = create_network();
    let [delayed, pause, resume] = [(11, PAUSE), (12, PAUSE), (13, RESUME)]
        .map(|(version, it)| Command::Approved(build_approval(&network, version, &it, &[1, 2])));
    assert_eq!(network.execute(Operator, &pause), DONE);
    assert!(network.ledger.admission().is_paused());
    assert_eq!(network.execute(get_officer(0), &resume), DONE);
    for command in [delayed, pause] {
        let outcome = network.execute(get_officer(1), &command);
        assert_eq!(outcome, Outcome::Rejected(Rejection::Superseded));
    }
    let exhausting = build_approval(&network, u64::MAX, &PAUSE, &[0, 1]);
    assert_invalid(network.execute(Operator, &Command::Approved(exhausting)), "2^44");
    assert!(!network.ledger.admission().is_paused());
    check_audit(&mut network);
}

#[test]
fn quorum_replaces_a_lost_officer_and_the_lost_key_of_the_operator() {
    let mut network = create_network();
    let (new_key, rewind) = (derive_key("new operator"), Command::RewindClock);
    let replacement = build_quorum(2, &[0, 1, 3], Some(new_key.public_key()));
    assert_eq!(execute_approved(&mut network, &replacement, &[0, 1]), DONE);
    assert_invalid(execute_approved(&mut network, &rewind, &[0, 2]), "1 more");
    assert_eq!(execute_approved(&mut network, &rewind, &[0, 3]), DONE);

    let approved = Command::Approved(build_approval(&network, 20, &rewind, &[1, 3]));
    assert_invalid(network.execute(get_officer(2), &approved), "not known");
    assert_invalid(network.execute(Operator, &approved), "signature");
    let rotation = Command::RotateKey { new_key: derive_key("thief").public_key() };
    assert_invalid(network.execute(get_officer(3), &rotation), "role");
    network.rotated_keys.insert(Operator, new_key);
    assert_eq!(network.execute(Operator, &approved), DONE);
    check_audit(&mut network);

    let (admission, mut snapshot) = (network.ledger.admission(), Vec::new());
    admission.write_snapshot(&mut snapshot).unwrap();
    let view = Admission::read_snapshot(&mut &snapshot[..]).unwrap().directory().to_quorum_view();
    assert_eq!((view.last_version, view.quorum.keys.len()), (20, 3));
    assert_eq!(view, admission.directory().to_quorum_view());
}

#[test]
fn only_its_first_recovery_key_replaces_the_key_of_an_issuer() {
    let mut network = build_network(6, 100);
    let recovery = Principal::IssuerRecovery(IssuerId::CENTRAL_BANK);
    let add_key = |name: &str| Command::AddRecoveryKey { key: derive_key(name).public_key() };
    assert_invalid(network.execute(Operator, &add_key("operator's choice")), "role");
    let permit_key = |name: &str| Command::PermitRecoveryKey {
        issuer: IssuerId::CENTRAL_BANK,
        key: derive_key(name).public_key(),
    };
    assert_invalid(network.execute(BANK, &permit_key("thief")), "role");
    assert_eq!(network.execute(Operator, &permit_key(&recovery.to_string())), DONE);
    assert_invalid(network.execute(BANK, &add_key("thief")), "not permitted");
    assert_invalid(network.execute(DEPOSITORY, &add_key(&recovery.to_string())), "not permitted");
    assert_eq!(network.execute(BANK, &add_key(&recovery.to_string())), DONE);
    assert_eq!(network.execute(Operator, &permit_key("thief")), DONE);
    assert_invalid(network.execute(BANK, &add_key("thief")), "already registered");

    let deposit = Deposit { member: MemberId(0), asset: AssetId::CASH, amount: 1 };
    let (deposit, new_key) = (Command::Deposit(vec![deposit]), derive_key("new bank"));
    let replacement = Command::RecoverKey { new_key: new_key.public_key() };
    assert_invalid(network.execute(recovery, &deposit), "role");
    assert_invalid(network.execute(DEPOSITORY, &replacement), "role");
    assert_eq!(network.execute(recovery, &replacement), DONE);
    assert_invalid(network.execute(BANK, &deposit), "signature");
    network.rotated_keys.insert(BANK, new_key);
    assert_eq!(network.execute(BANK, &deposit), DONE);
    check_audit(&mut network);
}

#[test]
fn rules_5_have_no_quorum() {
    let mut network = build_network(5, 100);
    let approved = build_approval(&network, 1, &build_quorum(1, &[0, 1], None), &[0]);
    assert_invalid(network.execute(Operator, &Command::Approved(approved)), "not an encoded");
    check_audit(&mut network);
}
