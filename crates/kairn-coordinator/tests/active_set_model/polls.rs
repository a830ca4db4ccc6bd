//! When Rejoin excuses the replicas that the active set omits, in the states that the model does not reach.

use std::collections::BTreeMap;

use kairn_coordinator::{
    active_set::ActiveSet,
    rejoin::{Ballot, Blocker, LogId, Rejoin, RejoinConfig, Report},
};
use kairn_protocol::ReplicaId;

use crate::cluster::{ALL, Cluster, to_replica_ids};

/// Polls twice as replica 1. Replicas 2 and 3 answer, and the active set has only these three.
fn poll_survivors(change: impl FnOnce(&mut Rejoin, &mut [Report; 3])) -> Result<(), Blocker> {
    let [voters, replicas] = [0b00111, ALL].map(to_replica_ids);
    let config = RejoinConfig {
        replica_id: ReplicaId(1),
        genesis_voters: replicas.clone(),
        ..Default::default()
    };
    let vote = Ballot { term: 1, candidate: ReplicaId(1) };
    let report = Report {
        vote,
        last_log_id: Some(LogId { ballot: vote, index: 9 }),
        voter_sets: ActiveSet { polled: voters.clone(), voters, replicas }.to_voter_sets(),
        ..Cluster::new(0).build_report(0)
    };
    let (mut rejoin, mut reports) = (Rejoin::new(config), [report.clone(), report.clone(), report]);
    change(&mut rejoin, &mut reports);
    let [own_report, second, third] = reports;
    let reports = BTreeMap::from([(ReplicaId(2), second), (ReplicaId(3), third)]);
    rejoin.handle_poll(&own_report, &reports).unwrap_err();
    rejoin.handle_poll(&own_report, &reports).map(drop)
}

#[test]
fn survivors_refuse_only_at_three_lost_disks() {
    for (lost_count, expected) in [(2, Ok(())), (3, Err(Blocker::LostMajority(vec![1, 2, 3])))] {
        let result = poll_survivors(|_, reports| {
            reports[..lost_count].iter_mut().for_each(|it| it.has_lost_disk = true)
        });
        assert_eq!(result, expected);
    }
}

#[test]
fn every_replica_is_polled_beside_another_epoch_or_release_and_before_a_loss_is_accepted() {
    let expected = Err(Blocker::MissingReports(vec![4, 5]));
    assert_eq!(
        poll_survivors(|_, reports| reports[2].vote = Ballot::from_epoch(2_000_000_000)),
        expected
    );
    assert_eq!(poll_survivors(|_, reports| reports[2].supports_active_set = false), expected);
    assert_eq!(poll_survivors(|rejoin, _| rejoin.allow_lost_majority(0)), expected);
}

#[test]
fn best_log_decides_who_is_polled() {
    let result = poll_survivors(|_, reports| {
        reports[2].last_log_id.iter_mut().for_each(|log_id| log_id.index += 1);
        reports[2].voter_sets[2].insert(ReplicaId(4));
    });
    assert_eq!(result, Err(Blocker::MissingReports(vec![4])));
}
