//! Replicas and members of an earlier release share a network with this one until newer rules are active.

use kairn_protocol::*;

use crate::network::*;

/// The release that recorded `fixture` computed each run's digest, as this function does.
fn check_recorded_runs(fixture: &[u8]) {
    let runs: Vec<(u32, Vec<Entry>, Digest)> = decode(fixture).unwrap();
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

/// The fixture has random entries under rules 1 to 3, with commands of rules 4 among them.
#[test]
fn earlier_rules_give_the_outcomes_events_and_snapshots_of_release_0_4() {
    check_recorded_runs(include_bytes!("release-0.4.0-runs.bin"));
}

/// The fixture has runs of the generators in `fuzz` and `random_backlog`, one with a flooded buyer.
#[test]
fn rules_4_give_the_outcomes_events_and_snapshots_of_release_0_5() {
    check_recorded_runs(include_bytes!("release-0.5.0-runs.bin"));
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
