use bytes::Bytes;
use futures::future;
use kairn_protocol::ReplicaId;

use super::cluster::*;
use crate::*;

#[tokio::test(start_paused = true)]
async fn bootstraps_clusters_of_each_size() {
    for voter_count in 1..=5 {
        let cluster = Cluster::launch(voter_count).await;
        assert_eq!(cluster.get_status(1).voters, to_replica_ids(1..=voter_count));
    }
}

#[tokio::test(start_paused = true)]
async fn commits_proposals_in_call_order_from_the_first_moment_of_a_term() {
    let mut cluster = Cluster::new(5, 1);
    cluster.set_delay_ms(15);
    cluster.start_all(1..=5).await;
    let leader = cluster.wait_for_leader().await;
    let mut proposals = Vec::new();
    for _ in 0..100 {
        let payload = cluster.generate_payload();
        proposals.push(cluster.get_consensus(leader).propose(payload.clone()));
        cluster.acknowledged.push(payload);
        sleep_ms(1).await;
    }
    assert!(future::try_join_all(proposals).await.unwrap().is_sorted());
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn replicates_the_largest_payload_and_refuses_a_larger_one() {
    let mut cluster = Cluster::launch(3).await;
    cluster.payload_bytes = MAX_PAYLOAD_BYTES;
    cluster.write(1).await;
    cluster.check_convergence().await;
    let byte_count = MAX_PAYLOAD_BYTES + 1;
    let proposal = cluster.get_consensus(1).propose(vec![0; byte_count].into());
    assert_eq!(proposal.await, Err(ConsensusError::PayloadTooLarge { byte_count }));
}

#[tokio::test(start_paused = true)]
async fn follower_names_the_leader_instead_of_proposing() {
    let cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let follower = cluster.get_consensus(cluster.list_followers(leader)[0]);
    let expected = ConsensusError::NotLeader { leader: Some(ReplicaId(leader)) };
    assert_eq!(follower.propose(Bytes::new()).await, Err(expected));
}

#[tokio::test(start_paused = true)]
async fn followers_apply_within_one_message_delay_of_the_commit() {
    let mut cluster = Cluster::launch(5).await;
    cluster.write(1).await;
    sleep_ms(3).await;
    assert!((1..=5).all(|id| cluster.lock_machine(id).payloads == cluster.acknowledged));
}

#[tokio::test(start_paused = true)]
async fn read_index_covers_every_earlier_commit_on_every_replica() {
    let cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    for id in 1..=5 {
        let index = cluster.get_consensus(leader).propose(Bytes::new()).await.unwrap();
        let reads = (0..100).map(|_| cluster.get_consensus(id).get_read_index());
        assert_eq!(future::try_join_all(reads).await.unwrap(), [index; 100]);
    }
}

#[tokio::test(start_paused = true)]
async fn deposed_leader_and_its_follower_give_no_read_index() {
    let cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    let followers = cluster.list_followers(leader);
    for &id in &followers[1..] {
        *cluster.replicas[&id].peers.blocked.lock() = to_replica_ids([leader, followers[0]]);
    }
    for id in [leader, followers[0]] {
        assert!(cluster.get_consensus(id).get_read_index().await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn replaces_voters_including_the_leader() {
    let mut cluster = Cluster::launch(3).await;
    cluster.compact_logs().await;
    let old_leader = cluster.wait_for_leader().await;
    let voters = to_replica_ids([cluster.list_followers(old_leader)[0], 4, 5]);
    cluster.start_all([4, 5]).await;
    let change = cluster.get_consensus(old_leader).set_membership(voters.clone());
    // The removed leader may step down before it reports the result.
    change.await.ok();
    wait_until("another replica leads", || {
        cluster.find_leader().is_some_and(|id| id != old_leader)
    })
    .await;
    let leader = cluster.wait_for_leader().await;
    cluster.get_consensus(leader).set_membership(voters.clone()).await.unwrap();
    assert_eq!(cluster.get_status(leader).voters, voters);

    // The genesis voters that are gone must not block a restart of the whole cluster.
    for id in 1..=5 {
        cluster.cut_power(id).await;
    }
    cluster.start_all(voters.iter().map(|id| id.0)).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn absent_replica_stays_a_learner_and_can_be_withdrawn() {
    let mut cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let consensus = cluster.get_consensus(leader).clone();
    tokio::select! {
        result = consensus.set_membership(to_replica_ids(1..=4)) => panic!("{result:?}"),
        () = sleep_ms(3000) => {}
    }
    assert_eq!(cluster.get_status(leader).learners, to_replica_ids([4]));
    consensus.set_membership(to_replica_ids(1..=3)).await.unwrap();
    cluster.write(1).await;
    assert!(cluster.get_status(leader).learners.is_empty());
}

#[tokio::test(start_paused = true)]
async fn failed_fsync_is_fatal_and_never_acknowledged() {
    let mut cluster = Cluster::launch(1).await;
    cluster.replicas[&1].disk.fail_next_sync();
    assert!(!cluster.try_write(5000).await);
    let error = cluster.get_consensus(1).wait_for_fatal_error().await;
    assert!(matches!(error, FatalError::Storage(_)), "{error}");
    assert_eq!(cluster.lock_machine(1).payloads, cluster.acknowledged);
}

#[tokio::test(start_paused = true)]
async fn leaves_no_task_after_the_last_handle_is_dropped() {
    drop(Cluster::launch(3).await);
    let metrics = tokio::runtime::Handle::current().metrics();
    wait_until("all tasks have ended", || metrics.num_alive_tasks() == 0).await;
}

#[tokio::test(start_paused = true)]
async fn busy_leader_confirms_a_read_only_with_a_message_sent_after_it() {
    let cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    let consensus = cluster.get_consensus(leader);
    // No entry follows this one, so the read falls back to heartbeats.
    let index = consensus.propose(bytes::Bytes::new()).await.unwrap();
    sleep_ms(3).await;
    assert_eq!(consensus.get_read_index().await.unwrap(), index);
    consensus.propose(bytes::Bytes::new()).await.unwrap();
    cluster.set_isolated(leader, true);
    assert!(consensus.get_read_index().await.is_err());
}
