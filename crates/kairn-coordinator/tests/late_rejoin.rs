//! A replica that polls its peers in the middle of their recovery from a lost majority.

use std::collections::{BTreeMap, BTreeSet};

use kairn_coordinator::rejoin::{Ballot, LogId, Rejoin, RejoinConfig, Report, compute_epoch};
use kairn_protocol::ReplicaId;

#[test]
#[should_panic(expected = "known issue F138")]
fn late_replica_joins_the_epoch_that_its_peers_have_begun() {
    let (epoch, voters) = (2_000_000_000, BTreeSet::from([1, 2, 3].map(ReplicaId)));
    let own_report = Report {
        incarnation: 1,
        vote: Ballot::default(),
        last_log_id: None,
        voter_sets: Vec::new(),
        learners: Default::default(),
        ledger_replicas: Default::default(),
        is_lost_majority_allowed: false,
        lost_replicas: Default::default(),
        has_lost_disk: true,
        has_abandoned_log: true,
        supports_active_set: true,
        is_active_leader: false,
    };
    // Both have stored the new epoch's vote, and replica 2 is still copying the log.
    let copying = Report { vote: Ballot::from_epoch(epoch), ..own_report.clone() };
    let survivor = Report {
        last_log_id: Some(LogId { ballot: Ballot { term: 1, candidate: ReplicaId(1) }, index: 9 }),
        voter_sets: vec![voters.clone()],
        has_lost_disk: false,
        ..copying.clone()
    };
    let reports = BTreeMap::from([(ReplicaId(1), survivor), (ReplicaId(2), copying)]);
    let config =
        RejoinConfig { replica_id: ReplicaId(3), genesis_voters: voters, ..Default::default() };
    let mut rejoin = Rejoin::new(config);
    rejoin.allow_lost_majority(1000 * epoch);
    rejoin.handle_poll(&own_report, &reports).unwrap_err();
    rejoin.handle_poll(&own_report, &reports).unwrap();
    let actual = compute_epoch(rejoin.get_floors().unwrap().vote.term);
    assert_eq!(actual, epoch, "known issue F138: one recovery begins a second history epoch");
}
