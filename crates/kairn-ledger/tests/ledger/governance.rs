//! Operator commands: none of them may stop the network.

use kairn_ledger::Admission;
use kairn_protocol::{limits::*, *};

use crate::network::*;

fn list_signers(network: &Network) -> Vec<u64> {
    network.ledger.admission().chain().signers.iter().map(|signer| signer.id.0).collect()
}

fn remove_replica(network: &mut Network, id: u64) -> Outcome {
    network.execute(Principal::Operator, Command::RemoveReplica { replica: ReplicaId(id) })
}

fn report_rules(network: &mut Network, id: u64, version: u32) {
    assert_eq!(
        network.execute(Principal::Replica(ReplicaId(id)), Command::ReportRules { version }),
        DONE
    );
}

#[test]
fn parameters_outside_their_range_are_rejected() {
    let mut network = Network::new(0, 0);
    let changes: [fn(&mut Parameters); 9] = [
        |parameters| parameters.batch_interval_ms = 0,
        |parameters| parameters.batch_interval_ms = u64::MAX,
        |parameters| parameters.funding_timeout_ms = u64::MAX,
        |parameters| parameters.max_batch_trades = 0,
        |parameters| parameters.max_batch_trades = MAX_BATCH_TRADES - MAX_GROUP_TRADES as u32 + 1,
        |parameters| parameters.max_retry_trades = 0,
        |parameters| parameters.max_pending_trades = 0,
        |parameters| parameters.retention_days = 4,
        |parameters| parameters.max_clock_step_ms = parameters.batch_interval_ms - 1,
    ];
    for change in changes {
        let mut genesis = build_genesis();
        change(&mut genesis.parameters);
        assert!(Admission::new(&genesis).is_err());
        assert_invalid(
            network.execute(Principal::Operator, Command::SetParameters(genesis.parameters)),
        );
    }
}

#[test]
fn removal_keeps_a_majority_of_every_set_that_must_still_sign() {
    let mut network = Network::new(0, 0);
    assert_eq!(remove_replica(&mut network, 3), DONE);
    assert_invalid(remove_replica(&mut network, 2));
    network.run_batch();
    assert_eq!(list_signers(&network), [1, 2]);
    let directory = network.ledger.admission().directory();
    assert!(directory.is_replica_removed(ReplicaId(3)));
    assert_eq!(directory.find_principal(&build_replica(3).key), None);
    let outcome = network.execute(Principal::Operator, Command::AddReplica(build_replica(3)));
    assert!(matches!(outcome, Outcome::Rejected(Rejection::AlreadyRegistered(_))));
}

#[test]
fn replicas_that_never_joined_cannot_become_a_majority() {
    let mut network = Network::new(0, 0);
    network.operate(Command::AddReplica(build_replica(4)));
    network.operate(Command::AddReplica(build_replica(5)));
    assert_invalid(network.execute(Principal::Operator, Command::AddReplica(build_replica(6))));
    assert_invalid(remove_replica(&mut network, 1));
    network.run_batch();
    assert_eq!(list_signers(&network), [1, 2, 3, 4, 5]);
    for id in 4..=MAX_REPLICAS as u64 {
        network.operate(Command::AddReplica(build_replica(id)));
        report_rules(&mut network, id, 1);
    }
    assert_invalid(network.execute(Principal::Operator, Command::AddReplica(build_replica(10))));
    assert_eq!(remove_replica(&mut network, 1), DONE);
}

#[test]
fn single_replica_keeps_settling_until_a_second_proves_its_key() {
    let add_second_replica = |rules_version| {
        let mut genesis = Genesis { rules_version, ..build_genesis() };
        genesis.replicas.truncate(1);
        let mut network = Network::from_genesis(genesis, 0, 0, Default::default());
        network.operate(Command::AddReplica(build_replica(2)));
        network.run_batch();
        network
    };
    assert_eq!(list_signers(&add_second_replica(Rules::FIRST.version())), [1, 2]);
    let mut network = add_second_replica(RULES_VERSION);
    assert_eq!(list_signers(&network), [1]);
    assert_eq!(remove_replica(&mut network, 2), DONE);
    network.operate(Command::AddReplica(build_replica(3)));
    report_rules(&mut network, 3, RULES_VERSION);
    network.run_batch();
    assert_eq!(list_signers(&network), [1, 3]);
}

#[test]
fn rules_activate_at_a_future_batch_once_every_replica_supports_them() {
    let mut network = Network::with_first_rules(0, 0);
    network.run_batch();
    let build_activation =
        |version, batch| Command::ActivateRules { version, first_batch: BatchId(batch) };
    for id in 1..=3 {
        assert_invalid(network.execute(Principal::Operator, build_activation(2, 3)));
        report_rules(&mut network, id, 2);
    }
    assert_invalid(network.execute(Principal::Operator, build_activation(2, 1)));
    network.operate(build_activation(2, 3));
    assert_invalid(network.execute(Principal::Operator, build_activation(1, 4)));
    for expected_version in [1, 2] {
        assert!(network.freeze() && network.close_funding());
        assert_eq!(
            network.ledger.settlement().proposal().unwrap().result.rules_version,
            expected_version
        );
        network.settle();
    }
}

#[test]
fn registration_applies_whole_or_not_at_all() {
    let mut network = Network::new(1, 1);
    let view = network.ledger.admission().directory().to_view(0, 0);
    let shared_key = MemberAdmission { recovery_key: build_admission(1).key, ..build_admission(2) };
    let malformed = MemberAdmission { bic: "bank".into(), ..build_admission(2) };
    let admissions = [build_admission(0), build_admission(1), shared_key, malformed];
    let admissions =
        admissions.map(|second| Command::AdmitMembers(vec![build_admission(1), second]));
    let listings = [&view.instruments[0].0, "US0378331005", "US0378331006"].map(|second| {
        Command::ListInstruments {
            issuer: IssuerId(1),
            isins: vec!["US0378331005".into(), second.into()],
        }
    });
    for command in admissions.into_iter().chain(listings) {
        assert!(matches!(network.execute(Principal::Operator, command), Outcome::Rejected(_)));
        assert_eq!(network.ledger.admission().directory().to_view(0, 0), view);
    }
}
