//! Replicas and members of release 0.4.0 share a network with this one until rules 4 is active.

use kairn_protocol::*;

use crate::network::*;

/// The fixture has random entries under rules 1 to 3, with commands of rules 4 among them. Release
/// 0.4.0 computed each run's digest, as this test does.
#[test]
fn earlier_rules_give_the_outcomes_events_and_snapshots_of_release_0_4() {
    let runs: Vec<(u32, Vec<Entry>, Digest)> =
        decode(include_bytes!("release-0.4.0-runs.bin")).unwrap();
    assert!(!runs.is_empty());
    for (rules_version, entries, expected) in runs {
        let mut network = Network::with_rules(rules_version, 4, 3);
        let digest = entries.into_iter().fold(Digest::ZERO, |digest, entry| {
            let outcomes: Vec<_> =
                network.apply(entry).replies.into_iter().map(|it| it.outcome).collect();
            let events: Vec<_> = network.ledger.events().iter().collect();
            Digest::hash_value("test", &(digest, outcomes, events, network.write_snapshot()))
        });
        assert_eq!(digest, expected, "rules {rules_version}");
    }
}

#[test]
fn activation_waits_for_every_member_that_is_not_suspended() {
    let mut network = Network::with_rules(3, 3, 1);
    let report = Command::ReportRules { version: RULES_4 };
    let activation = Command::ActivateRules { version: RULES_4, first_batch: BatchId(2) };
    assert_eq!(network.send(BOB, report.clone()), Outcome::Rejected(Rejection::NotPermitted));
    network.report_replica_rules(RULES_4);
    assert_eq!(network.send(ALICE, report.clone()), DONE);
    let cause = "member 0001DEFF has not reported support for version 4";
    assert_eq!(
        network.execute(Principal::Operator, activation.clone()),
        Outcome::Rejected(Rejection::Invalid(cause.into()))
    );
    assert_eq!(network.send(BOB, report), DONE);
    network.operate(Command::SetSuspended { member: CAROL, is_suspended: true });
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
    network.operate(activation);

    network.run_batch();
    assert_invalid(network.send(ALICE, build_agreement(BOB, AgreementLimit::MatchedUnlimited)));
    assert!(network.freeze());
    assert_eq!(network.list_events(ALICE)[0], Event::RulesActivated { version: RULES_4 });
    assert_eq!(network.send(ALICE, build_agreement(BOB, AgreementLimit::MatchedUnlimited)), DONE);
}
