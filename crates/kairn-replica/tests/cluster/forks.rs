//! The first replica of a network that has grown returns on a disk from before the growth.

use std::time::Duration;

use kairn_consensus::FatalError;
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use kairn_replica::{ReplicaError, testing::get_replica_host};

use crate::fixture::*;

const FIRST: ReplicaId = ReplicaId(1);
const ADDED: [ReplicaId; 2] = [ReplicaId(2), ReplicaId(3)];
const SLOW_LINK_DELAY: Duration = Duration::from_millis(100);

/// Returns a network of three with one settled purchase, and replica 1's disk from before both.
/// That replica has restarted `restart_count` times in between, each time in a new term.
async fn grow_network(restart_count: usize) -> (Fixture, MemoryFileSystem) {
    let mut fixture = Fixture::start_network(RULES_VERSION, 1).await;
    fixture.wait_for_batch(FIRST, BatchId(1)).await;
    let image = fixture.cluster.get_machine(FIRST).disk.clone_image();
    restart_first_replica(&mut fixture, restart_count).await;
    for id in ADDED {
        fixture.join_replica(id).await;
    }
    let batch_id = fixture.purchase("shared").await.batch_id();
    fixture.check_settled(FIRST, batch_id, 1).await;
    (fixture, image)
}

async fn restart_first_replica(fixture: &mut Fixture, restart_count: usize) {
    for _ in 0..restart_count {
        fixture.cluster.kill_replica(FIRST);
        fixture.cluster.start_replica(FIRST);
        fixture.wait_for_status(FIRST, |status| status.is_serving).await;
    }
}

async fn wait_for_failure(fixture: &mut Fixture) -> ReplicaError {
    for _ in 0..3_000 {
        if let Some(error) = fixture.cluster.take_failure(FIRST).await {
            return error;
        }
        assert!(!fixture.is_serving(FIRST).await);
        sleep_ms(10).await;
    }
    panic!("replica 1 has not stopped");
}

async fn check_stop_as_outdated(fixture: &mut Fixture) {
    let error = wait_for_failure(fixture).await;
    assert!(error.to_string().contains("network.toml are out of date"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn old_or_empty_disk_of_the_first_replica_waits_for_the_added_replicas() {
    for is_empty in [false, true] {
        let (mut fixture, image) = grow_network(0).await;
        ADDED.into_iter().for_each(|id| fixture.cluster.cut_power(id));
        fixture.cluster.replace_disk(FIRST, Some(image).filter(|_| !is_empty));
        fixture.cluster.start_replica(FIRST);
        sleep_ms(10_000).await;
        assert!(!fixture.is_serving(FIRST).await);
        fixture.cluster.start_all();
        let batch_id = fixture.purchase("later").await.batch_id();
        fixture.check_settled(FIRST, batch_id, 2).await;
    }
}

/// The branches have equal ballots, or those of the fork are higher.
#[tokio::test(start_paused = true)]
async fn replica_that_has_served_alone_stops_and_the_majority_keeps_its_history() {
    for (fork_restart_count, is_majority_running) in [(1, true), (1, false), (9, true), (9, false)]
    {
        let (mut fixture, image) = grow_network(1).await;
        if !is_majority_running {
            ADDED.into_iter().for_each(|id| fixture.cluster.cut_power(id));
        }
        fixture.cluster.replace_disk(FIRST, Some(image));
        fixture.cluster.get_machine(FIRST).config.lost_replicas = vec![2, 3];
        restart_first_replica(&mut fixture, fork_restart_count).await;
        let network = fixture.cluster.config.clone();
        fixture.cluster.config.replicas.truncate(1);
        let member = create_client(&mut fixture.cluster, "AAAADEFF");
        fixture.cluster.config = network;
        member.execute(&build_purchases(&["forked-1", "forked-2"])).await.unwrap();
        let index = fixture.get_status(FIRST).await.unwrap().applied_index;
        fixture.wait_for_status(FIRST, |status| status.snapshot_index > index).await;

        fixture.cluster.kill_replica(FIRST);
        fixture.cluster.get_machine(FIRST).config.lost_replicas.clear();
        fixture.cluster.start_all();
        let error = wait_for_failure(&mut fixture).await;
        assert!(
            matches!(
                error,
                ReplicaError::Forked { .. }
                    | ReplicaError::Consensus(
                        FatalError::Forked { .. } | FatalError::AbandonedHistory { .. }
                    )
            ),
            "{error}"
        );
        fixture.cluster.replace_disk(FIRST, None);
        fixture.cluster.start_replica(FIRST);
        let batch_id = fixture.purchase("later").await.batch_id();
        fixture.check_settled(FIRST, batch_id, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn image_with_its_old_network_file_stops_before_it_serves() {
    let (mut fixture, image) = grow_network(0).await;
    let newest_file = fixture.cluster.config.clone();
    fixture.cluster.config.replicas.truncate(1);
    fixture.cluster.replace_disk(FIRST, Some(image));
    fixture.cluster.start_replica(FIRST);
    check_stop_as_outdated(&mut fixture).await;
    fixture.cluster.config = newest_file;
    fixture.cluster.start_replica(FIRST);
    let batch_id = fixture.purchase("later").await.batch_id();
    fixture.check_settled(FIRST, batch_id, 2).await;
}

#[tokio::test(start_paused = true)]
async fn first_replica_rebuilds_after_the_second_was_replaced() {
    let (mut fixture, _) = grow_network(0).await;
    fixture.join_replica(ReplicaId(4)).await;
    fixture.operator.execute(&Command::RemoveReplica { replica: ADDED[0] }).await.unwrap();
    fixture.wait_for_status(ADDED[1], |status| status.confirms_removal(ADDED[0])).await;
    fixture.cluster.config.replicas.retain(|replica| replica.id != ADDED[0]);
    fixture.cluster.replace_disk(FIRST, None);
    sleep_ms(2_000).await;
    fixture.cluster.start_replica(FIRST);
    fixture.wait_for_status(FIRST, |status| status.is_serving).await;
}

#[tokio::test(start_paused = true)]
async fn replica_that_only_the_snapshot_lists_is_awaited_until_it_is_removed() {
    for is_removed in [false, true] {
        let mut fixture = Fixture::start_network(RULES_VERSION, 1).await;
        fixture.add_replica(ADDED[0]).await;
        fixture.wait_for_status(FIRST, |status| status.snapshot_index > 0).await;
        fixture.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
        if is_removed {
            fixture.operator.execute(&Command::RemoveReplica { replica: ADDED[0] }).await.unwrap();
        }
        sleep_ms(1_000).await;
        fixture.cluster.config.replicas.truncate(1);
        fixture.cluster.kill_replica(FIRST);
        fixture.cluster.start_replica(FIRST);
        sleep_ms(10_000).await;
        assert_eq!(fixture.is_serving(FIRST).await, is_removed);
    }
}

/// Returns a network of one, and its disk from just after the addition of replica 2.
async fn add_second_replica() -> (Fixture, MemoryFileSystem) {
    let mut fixture = Fixture::start_network(RULES_VERSION, 1).await;
    fixture.add_replica(ADDED[0]).await;
    sleep_ms(500).await;
    let image = fixture.cluster.get_machine(FIRST).disk.clone_image();
    (fixture, image)
}

async fn replace_second_replica(fixture: &mut Fixture) {
    for id in [ReplicaId(3), ReplicaId(4)] {
        fixture.join_replica(id).await;
    }
    fixture.operator.execute(&Command::RemoveReplica { replica: ADDED[0] }).await.unwrap();
    fixture.wait_for_status(ReplicaId(3), |status| status.confirms_removal(ADDED[0])).await;
    fixture.cluster.kill_replica(ADDED[0]);
}

#[tokio::test(start_paused = true)]
async fn image_that_finds_a_peer_in_its_log_stops_at_the_first_contact() {
    for is_second_replaced in [true, false] {
        let (mut fixture, image) = add_second_replica().await;
        fixture.join_replica(ADDED[0]).await;
        if is_second_replaced {
            replace_second_replica(&mut fixture).await;
        }
        fixture.cluster.replace_disk(FIRST, Some(image));
        for replica in fixture.cluster.config.replicas.split_off(1) {
            let hosts = [replica.id, FIRST].map(get_replica_host);
            fixture.cluster.network.set_link_blocked(&hosts[0], &hosts[1], true);
            fixture.cluster.network.set_link_blocked(&hosts[1], &hosts[0], true);
        }
        fixture.cluster.start_replica(FIRST);
        fixture.wait_for_status(FIRST, |status| status.is_serving).await;
        fixture.cluster.network.heal();
        sleep_ms(5_000).await;
        let error = wait_for_failure(&mut fixture).await;
        assert!(
            matches!(
                error,
                ReplicaError::Consensus(
                    FatalError::OutdatedImage { .. } | FatalError::Forked { .. }
                )
            ),
            "{error}"
        );
        assert!(fixture.cluster.take_failure(ADDED[0]).await.is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn image_whose_only_peer_is_lost_or_has_no_log_stops_before_it_serves() {
    for is_second_lost in [true, false] {
        let (mut fixture, image) = add_second_replica().await;
        fixture.join_replica(ADDED[0]).await;
        replace_second_replica(&mut fixture).await;
        fixture.cluster.config.replicas.truncate(2);
        fixture.cluster.replace_disk(FIRST, Some(image));
        if is_second_lost {
            fixture.cluster.get_machine(FIRST).config.lost_replicas = vec![2];
        } else {
            fixture.cluster.replace_disk(ADDED[0], None);
            fixture.cluster.start_replica(ADDED[0]);
        }
        fixture.cluster.start_replica(FIRST);
        check_stop_as_outdated(&mut fixture).await;
    }
}

/// Under rules 1, the second replica is a signer before it votes.
#[tokio::test(start_paused = true)]
async fn learner_that_is_a_signer_does_not_stop_the_only_voter() {
    let mut fixture = Fixture::start_network(1, 1).await;
    fixture.add_replica(ADDED[0]).await;
    sleep_ms(3_000).await;
    fixture.cluster.network.set_default_delay(SLOW_LINK_DELAY..=SLOW_LINK_DELAY);
    fixture.cluster.start_replica(ADDED[0]);
    sleep_ms(30_000).await;
    assert!(fixture.cluster.take_failure(FIRST).await.is_none());
    fixture.cluster.network.set_default_delay(Duration::ZERO..=Duration::ZERO);
    fixture.wait_for_status(FIRST, |status| status.voters.contains(&ADDED[0])).await;
}
