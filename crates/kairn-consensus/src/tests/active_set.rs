//! Five replicas, of which a site of two goes silent. The durations here are simulated.

use std::time::Duration;

use kairn_coordinator::{active_set::ActiveSet, rejoin::Ballot};
use kairn_protocol::ReplicaId;
use openraft::raft::VoteRequest;
use tokio::time::{Instant, timeout};

use super::cluster::*;
use crate::{
    FatalError, Role,
    raft_types::{Types, to_raft_log_id, to_raft_vote},
    transport::Client,
    wire::{Envelope, proto::PollReply},
};

/// Returns the voters and the polled replicas in the log of `id`.
fn get_active_set(cluster: &Cluster, id: u64) -> [Vec<u64>; 2] {
    let membership = cluster.get_consensus(id).node.delivery.get_last_membership().unwrap();
    let ActiveSet { voters, polled, .. } =
        ActiveSet::from_voter_sets(&membership.voter_sets).unwrap();
    [voters, polled].map(|ids| ids.iter().map(|id| id.0).collect())
}

async fn wait_for_active_set(cluster: &Cluster, ids: &[u64]) {
    let has_set = |id: &u64| get_active_set(cluster, *id) == [ids, ids];
    wait_until("the active set has changed", || ids.iter().all(has_set)).await;
}

/// Isolates replicas 4 and 5, of which the latter leads, and waits until the others have omitted them.
async fn lose_site() -> Cluster {
    let mut cluster = Cluster::launch(5).await;
    sleep_ms(1_000).await;
    [4, 5].into_iter().for_each(|id| cluster.set_isolated(id, true));
    sleep_ms(14_000).await;
    assert!(cluster.get_status(1).inactive_voters.is_empty());
    wait_for_active_set(&cluster, &[1, 2, 3]).await;
    cluster.write(3).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn survivors_of_a_lost_site_restart_alone_also_with_two_lost_disks() {
    let mut cluster = lose_site().await;
    assert_eq!(cluster.get_status(1).inactive_voters, to_replica_ids([4, 5]));
    for (restarted, lost_disk_count, is_compacted) in [
        (1..=1, 0, false),
        (2..=3, 0, true),
        (1..=3, 0, false),
        (3..=3, 1, true),
        (1..=3, 2, false),
    ] {
        if is_compacted {
            cluster.compact_logs().await;
        }
        for (index, id) in restarted.clone().enumerate() {
            if index < lost_disk_count {
                cluster.erase_disk(id).await
            } else {
                cluster.cut_power(id).await
            }
        }
        let start = Instant::now();
        cluster.start_all(restarted.clone()).await;
        cluster.write(1).await;
        println!(
            "restart of {restarted:?} with {lost_disk_count} lost disks: {:?}",
            start.elapsed()
        );
    }
    cluster.network.heal();
    wait_for_active_set(&cluster, &[1, 2, 3, 4, 5]).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn returning_site_votes_again_within_two_seconds() {
    for (delay_ms, is_restarted) in [(1, false), (1, true), (10, false), (10, true)] {
        let mut durations = Vec::new();
        for offset_ms in (0..1_000).step_by(250) {
            let mut cluster = lose_site().await;
            cluster.set_delay_ms(delay_ms);
            sleep_ms(offset_ms).await;
            for id in [4, 5].into_iter().filter(|_| is_restarted) {
                cluster.cut_power(id).await;
                cluster.start(id).await;
            }
            cluster.network.heal();
            let start = Instant::now();
            wait_for_active_set(&cluster, &[1, 2, 3, 4, 5]).await;
            durations.push(start.elapsed());
            cluster.check_convergence().await;
            cluster.kill(1).await;
            cluster.kill(2).await;
            cluster.write(1).await;
        }
        println!("return, {delay_ms} ms one way, is_restarted {is_restarted}: {durations:?}");
        assert!(durations.iter().all(|it| *it < Duration::from_secs(2)), "{durations:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn dead_voter_of_three_blocks_commits_until_it_runs_again_on_any_disk() {
    let mut cluster = lose_site().await;
    cluster.erase_disk(3).await;
    cluster.network.heal();
    cluster.check_no_commit().await;
    cluster.start(3).await;
    cluster.write(1).await;
    wait_for_active_set(&cluster, &[1, 2, 3, 4, 5]).await;
    cluster.check_convergence().await;
    assert_eq!(cluster.get_consensus(1).get_vote_epoch().0, 0);
}

#[tokio::test(start_paused = true)]
async fn voter_of_three_that_is_lost_for_good_needs_a_new_epoch_and_loses_no_entry() {
    let mut cluster = lose_site().await;
    for id in 1..=5 {
        cluster.kill(id).await;
        cluster.get_replica(id).config.lost_replicas = to_replica_ids([3]);
    }
    cluster.network.heal();
    cluster.start_all([1, 2, 4, 5]).await;
    cluster.check_no_commit().await;
    let blocker = cluster.get_status(1).rejoin_blocker.unwrap();
    assert!(blocker.contains("replicas [4, 5] do not vote yet"), "{blocker}");
    for id in [1, 2, 4, 5] {
        cluster.kill(id).await;
        cluster.allow_lost_majority(id);
        cluster.start(id).await;
    }
    cluster.write(1).await;
    cluster.check_convergence().await;
    assert_ne!(cluster.get_consensus(1).get_vote_epoch().0, 0);
}

#[tokio::test(start_paused = true)]
async fn neither_an_outage_nor_a_link_that_only_the_leader_lacks_reduces_the_set() {
    let mut cluster = Cluster::launch(5).await;
    (1..=5).for_each(|id| cluster.set_isolated(id, true));
    sleep_ms(30_000).await;
    (1..=3).for_each(|id| cluster.set_isolated(id, false));
    sleep_ms(10_000).await;
    cluster.network.heal();
    cluster.write(1).await;
    let leader = cluster.wait_for_leader().await;
    cluster.set_link_blocked(leader, leader % 5 + 1);
    sleep_ms(30_000).await;
    let membership_index =
        cluster.lock_machine(leader).point.as_ref().unwrap().membership_log_id.index;
    assert_eq!(membership_index, 0);
}

#[tokio::test(start_paused = true)]
async fn set_stays_whole_while_a_silent_replica_last_ran_release_0_6() {
    let mut cluster = Cluster::launch(5).await;
    sleep_ms(1_000).await;
    cluster.kill(1).await;
    sleep_ms(100).await;
    for id in 2..=5 {
        cluster.get_consensus(id).node.presence.record_reply(ReplicaId(1), &PollReply::default());
    }
    sleep_ms(30_000).await;
    assert_eq!(get_active_set(&cluster, 2), [[1, 2, 3, 4, 5]; 2]);
}

/// Returns a cluster in which replica 1 has the whole log, is inactive in it, and reaches voters without a leader.
async fn leave_inactive_replica_without_leader() -> Cluster {
    let mut cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    assert_ne!(leader, 1);
    let node = cluster.get_consensus(leader).node.clone();
    let _guard = node.membership_lock.lock().await;
    let (raft, replicas) = (node.get_raft().unwrap(), to_replica_ids(1..=5));
    let next = ActiveSet { voters: to_replica_ids(2..=5), polled: replicas.clone(), replicas };
    let metrics = crate::raft::read_metrics(&raft).unwrap();
    crate::active_set::append_active_set(&raft, &metrics, &next).await.unwrap();
    sleep_ms(100).await;
    assert_eq!(cluster.get_status(1).role, Role::Learner);
    cluster.kill(leader).await;
    for id in cluster.list_followers(1) {
        *cluster.get_replica(id).peers.blocked.lock() = to_replica_ids(2..=5);
    }
    sleep_ms(3_000).await;
    cluster
}

fn has_vote_for(cluster: &Cluster, candidate: u64) -> bool {
    let get_vote = |id| cluster.get_consensus(id).node.log.get_vote();
    cluster.list_followers(candidate).into_iter().any(|id| get_vote(id).candidate.0 == candidate)
}

#[tokio::test(start_paused = true)]
async fn inactive_replica_requests_no_vote() {
    let cluster = leave_inactive_replica_without_leader().await;
    // A transfer of leadership skips the pre-vote too.
    cluster.get_consensus(1).node.get_raft().unwrap().trigger().elect(false).await.unwrap();
    sleep_ms(3_000).await;
    assert!(!has_vote_for(&cluster, 1));
}

#[tokio::test(start_paused = true)]
async fn candidate_of_release_0_6_gets_no_vote_from_a_reduced_set() {
    let cluster = leave_inactive_replica_without_leader().await;
    let (node, voter) = (&cluster.get_consensus(1).node, ReplicaId(cluster.list_followers(1)[0]));
    let vote = to_raft_vote(Ballot { term: 9, candidate: ReplicaId(1) }, false);
    let request =
        VoteRequest::<Types>::new(vote, node.log.get_durable_log_id().map(to_raft_log_id));
    for supports_active_set in [false, true] {
        let envelope = Envelope { supports_active_set, ..Envelope::from_header(&request) };
        let send_request = |mut client: Client| async move { client.vote(envelope).await };
        let result = node.transport.call_and_measure(voter, send_request).await;
        assert_eq!([result.is_ok(), has_vote_for(&cluster, 1)], [supports_active_set; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn operator_removes_or_replaces_a_lost_site() {
    for voters in [&[1, 2, 3][..], &[1, 2, 3, 6, 7], &[1, 2, 3, 5, 6]] {
        let mut cluster = lose_site().await;
        cluster.kill(4).await;
        cluster.kill(5).await;
        cluster.start_all(voters.iter().copied().filter(|id| *id > 5)).await;
        let leader = cluster.wait_for_leader().await;
        let change = cluster.get_consensus(leader).set_membership(to_replica_ids(voters.to_vec()));
        timeout(Duration::from_secs(30), change).await.unwrap().unwrap();
        cluster.write(1).await;
        cluster.check_convergence().await;
        assert_eq!(cluster.get_status(leader).voters, to_replica_ids(voters.to_vec()));
        if voters.contains(&5) {
            wait_for_active_set(&cluster, &[1, 2, 3, 6]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn older_process_of_a_survivor_commits_nothing_with_the_omitted_site() {
    let mut cluster = lose_site().await;
    let leader = cluster.wait_for_leader().await;
    let old_peers = cluster.get_replica(leader).peers.clone();
    *old_peers.blocked.lock() = to_replica_ids(1..=3);
    let (old_process, _tasks) = cluster.detach_process(leader);
    for id in 1..=3 {
        *cluster.get_replica(id).peers.blocked.lock() = to_replica_ids([4, 5]);
    }
    cluster.network.heal();
    let proposal = old_process.propose(cluster.generate_payload());
    cluster.start(leader).await;
    cluster.write(3).await;
    assert!(proposal.await.is_err());
    cluster.replicas.values().for_each(|replica| replica.peers.blocked.lock().clear());
    let error = timeout(Duration::from_secs(30), old_process.wait_for_fatal_error()).await;
    assert!(matches!(error, Ok(FatalError::Superseded { .. })), "{error:?}");
    cluster.check_convergence().await;
}

/// Returns whether release 0.6.0 can read the log's metadata on the disk of `id`.
fn can_go_back(cluster: &Cluster, id: u64) -> bool {
    let format = kairn_storage::Format { magic: *b"KAIRNRFT", version: 1 };
    let disk = cluster.replicas[&id].disk.clone_image();
    let environment = kairn_platform::Environment::in_memory(&disk, 0);
    let result = kairn_storage::read_value::<()>(&environment, "/raft/metadata".as_ref(), format);
    !matches!(result, Err(kairn_storage::StorageError::UnsupportedVersion { version: 2, .. }))
}

#[tokio::test(start_paused = true)]
async fn release_0_6_0_cannot_start_on_a_voter_until_the_active_set_is_whole_again() {
    let mut cluster = Cluster::launch(5).await;
    assert!((1..=5).all(|id| can_go_back(&cluster, id)));
    [4, 5].into_iter().for_each(|id| cluster.set_isolated(id, true));
    wait_for_active_set(&cluster, &[1, 2, 3]).await;
    assert!((1..=3).all(|id| !can_go_back(&cluster, id)));
    cluster.compact_logs().await;
    cluster.cut_power(1).await;
    cluster.start(1).await;
    cluster.write(1).await;
    sleep_ms(1000).await;
    assert!((1..=3).all(|id| !can_go_back(&cluster, id)));
    cluster.network.heal();
    wait_for_active_set(&cluster, &[1, 2, 3, 4, 5]).await;
    sleep_ms(1000).await;
    assert!((1..=5).all(|id| can_go_back(&cluster, id)));
}
