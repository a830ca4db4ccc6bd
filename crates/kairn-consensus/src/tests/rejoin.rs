use std::{
    path::Path,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use kairn_coordinator::rejoin::{RestoredReplicas, compute_epoch};
use kairn_platform::{Environment, FileSystem, MemoryFileSystem};
use kairn_protocol::ReplicaId;

use super::cluster::*;
use crate::{Consensus, FatalError, SnapshotPoint};

/// Returns the leader, and two followers that alone share its last acknowledged payloads. The other
/// two followers are killed.
async fn write_to_bare_majority(cluster: &mut Cluster) -> (u64, Vec<u64>) {
    let leader = cluster.wait_for_leader().await;
    let followers = cluster.list_followers(leader);
    cluster.kill(followers[2]).await;
    cluster.kill(followers[3]).await;
    cluster.write(10).await;
    (leader, followers)
}

async fn restart_with_permission(cluster: &mut Cluster, ids: impl IntoIterator<Item = u64>) {
    for id in ids {
        cluster.kill(id).await;
        cluster.allow_lost_majority(id);
        cluster.start(id).await;
    }
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    EmptyDisk,
    OldDisk,
    CorruptLog,
    CorruptMetadata,
    RemovedLog,
}

fn flip_bit_in_payload(cluster: &Cluster, id: u64, payload: &[u8]) {
    let disk = &cluster.replicas[&id].disk;
    let mut locations = disk.list_files().into_iter().filter_map(|path| {
        let contents = disk.read_file(&path).unwrap()?;
        Some((contents.windows(payload.len()).position(|window| window == payload)?, path))
    });
    let (offset, path) = locations.next().unwrap();
    disk.flip_bit(&path, offset as u64 * 8).unwrap();
}

/// Without Rejoin, the damaged replica and the two stale ones would elect a leader.
#[tokio::test(start_paused = true)]
async fn damaged_replica_does_not_vote_for_a_stale_log() {
    use Damage::*;
    for damage in [EmptyDisk, OldDisk, CorruptLog, CorruptMetadata, RemovedLog] {
        let mut cluster = Cluster::launch(5).await;
        let leader = cluster.wait_for_leader().await;
        let followers = cluster.list_followers(leader);
        let (victim, holder, stale) = (followers[0], followers[1], &followers[2..]);
        let old_disk = cluster.copy_disk(victim);
        // Isolated replicas remain voters, as restarted ones would not.
        stale.iter().for_each(|&id| cluster.set_isolated(id, true));
        cluster.write(10).await;
        cluster.set_isolated(holder, true);
        for id in [leader, victim] {
            cluster.kill(id).await;
        }
        // The appends that the isolation holds back time out.
        sleep_ms(11_000).await;
        let disk = cluster.replicas[&victim].disk.clone();
        match damage {
            EmptyDisk => cluster.erase_disk(victim).await,
            OldDisk => cluster.replace_disk(victim, old_disk).await,
            CorruptLog => flip_bit_in_payload(&cluster, victim, &cluster.acknowledged[7]),
            CorruptMetadata => disk.flip_bit(Path::new("/raft/metadata"), 110).unwrap(),
            RemovedLog => disk.remove_directory(Path::new("/raft/log-1")).unwrap(),
        }
        stale.iter().for_each(|&id| cluster.set_isolated(id, false));
        cluster.start(victim).await;
        cluster.check_no_commit().await;
        assert!(!cluster.get_status(victim).is_rejoined, "{damage:?}");

        cluster.set_isolated(holder, false);
        cluster.write(1).await;
        cluster.check_convergence().await;
    }
}

/// Without the vote floor, the erased replica would give the deposed leader a majority.
#[tokio::test(start_paused = true)]
async fn erased_replica_does_not_follow_a_deposed_leader() {
    let mut cluster = Cluster::launch(3).await;
    let old_leader = cluster.wait_for_leader().await;
    cluster.set_isolated(old_leader, true);
    cluster.write(3).await;
    let new_leader = cluster.wait_for_leader().await;
    let victim = 6 - old_leader - new_leader;
    cluster.erase_disk(victim).await;
    cluster.kill(new_leader).await;
    cluster.network.heal();
    cluster.start(victim).await;
    cluster.check_no_commit().await;

    cluster.start(new_leader).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn copies_the_only_complete_log_after_a_power_loss_everywhere() {
    for has_snapshot in [false, true] {
        let mut cluster = Cluster::launch(5).await;
        let (leader, followers) = write_to_bare_majority(&mut cluster).await;
        if has_snapshot {
            sleep_ms(10_000).await;
            cluster.compact_logs().await;
        }
        cluster.payload_bytes = 400_000;
        cluster.write(6).await;
        cluster.erase_disk(leader).await;
        cluster.erase_disk(followers[0]).await;
        for id in 1..=5 {
            cluster.cut_power(id).await;
        }
        cluster.start_all(1..=5).await;
        cluster.write(1).await;
        cluster.check_convergence().await;
        assert_eq!(cluster.lock_machine(leader).installation_count, usize::from(has_snapshot));
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_to_start_with_a_majority_of_disks_lost_unless_allowed() {
    let mut cluster = Cluster::launch(5).await;
    for id in 1..=3 {
        cluster.erase_disk(id).await;
    }
    cluster.start_all(1..=3).await;
    cluster.check_no_commit().await;
    assert!(cluster.get_status(1).rejoin_blocker.unwrap().contains("[1, 2, 3], a majority"));

    restart_with_permission(&mut cluster, 1..=3).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn restores_every_replica_from_one_snapshot() {
    let mut cluster = Cluster::launch(3).await;
    cluster.take_snapshot(1);
    let backup = cluster.lock_machine(1).snapshot.clone();
    for id in 1..=3 {
        cluster.erase_disk(id).await;
        cluster.lock_machine(id).snapshot = backup.clone();
        cluster.allow_lost_majority(id);
    }
    cluster.start_all(1..=3).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn restart_after_power_loss_waits_for_a_dead_replica_until_it_is_declared_lost() {
    let mut cluster = Cluster::launch(5).await;
    for id in 1..=5 {
        cluster.cut_power(id).await;
    }
    cluster.start_all(1..=4).await;
    cluster.check_no_commit().await;
    assert!(cluster.get_status(1).rejoin_blocker.unwrap().contains("[5] do not answer"));

    for id in 1..=4 {
        cluster.kill(id).await;
        cluster.get_replica(id).config.lost_replicas = to_replica_ids([5]);
        cluster.start(id).await;
    }
    cluster.write(1).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn each_lost_majority_needs_its_own_permission_and_begins_a_later_epoch() {
    let mut cluster = Cluster::launch(3).await;
    let mut epochs = vec![compute_epoch(cluster.get_status(3).term)];
    for _ in 0..2 {
        for id in 1..=2 {
            cluster.kill(id).await;
            // The directory stays, with any permission that is left in it.
            cluster.replicas[&id].disk.flip_bit(Path::new("/raft/metadata"), 110).unwrap();
        }
        cluster.start_all(1..=2).await;
        cluster.check_no_commit().await;
        restart_with_permission(&mut cluster, 1..=2).await;
        cluster.write(1).await;
        cluster.check_convergence().await;
        epochs.push(compute_epoch(cluster.get_status(3).term));
    }
    assert!(epochs.is_sorted_by(|earlier, later| earlier < later), "{epochs:?}");
}

#[tokio::test(start_paused = true)]
async fn permission_that_is_not_needed_begins_no_epoch_and_ends() {
    let mut cluster = Cluster::launch(3).await;
    cluster.erase_disk(1).await;
    for expected in [true, false] {
        for id in 1..=3 {
            cluster.cut_power(id).await;
        }
        (1..=3).filter(|_| expected).for_each(|id| cluster.allow_lost_majority(id));
        cluster.start_all(1..=3).await;
        cluster.check_convergence().await;
        assert_eq!(cluster.get_consensus(1).was_lost_majority_allowed(), expected);
        assert_eq!(compute_epoch(cluster.get_status(1).term), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn new_epoch_survives_a_power_loss_at_any_moment_of_the_start() {
    for delay_ms in (0..30).chain((30..700).step_by(25)) {
        let mut cluster = Cluster::launch(3).await;
        for id in 1..=2 {
            cluster.erase_disk(id).await;
            cluster.allow_lost_majority(id);
        }
        cluster.start_all(1..=2).await;
        sleep_ms(delay_ms).await;
        for id in 1..=3 {
            cluster.cut_power(id).await;
        }
        cluster.start_all(1..=3).await;
        let leader = cluster.wait_for_leader().await;
        assert_ne!(compute_epoch(cluster.get_status(leader).term), 0, "delay_ms is {delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn empty_disks_start_no_cluster_after_the_bootstrap_deadline_of_any_replica() {
    let mut cluster = Cluster::new(3, 1);
    cluster.get_replica(2).config.bootstrap_deadline_ms = 0;
    cluster.start_all(1..=3).await;
    cluster.check_no_commit().await;
    assert!(cluster.get_status(1).rejoin_blocker.unwrap().contains("[1, 2, 3], a majority"));
}

#[tokio::test(start_paused = true)]
async fn process_stops_when_a_peer_has_seen_a_later_state_of_it() {
    let cluster = Cluster::launch(3).await;
    let consensus = cluster.get_consensus(2);
    let answer_count = &consensus.node.incarnation.answer_count;
    let earlier_count = answer_count.load(SeqCst);
    sleep_ms(2_000).await;
    answer_count.store(earlier_count, SeqCst);
    let error = tokio::time::timeout(Duration::from_secs(1), consensus.wait_for_fatal_error());
    assert!(matches!(error.await, Ok(crate::FatalError::RolledBack { .. })));
}

/// The image has the disk of its time, the floors of its start, and a running Raft.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K15")]
async fn replica_resumed_from_a_memory_image_does_not_vote_for_a_stale_log() {
    let mut cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let [resumed, stale] = cluster.list_followers(leader)[..] else { unreachable!() };
    let floors = cluster.get_consensus(resumed).node.rejoin.lock().get_floors().unwrap();
    let image = cluster.copy_disk(resumed);
    cluster.set_isolated(stale, true);
    cluster.write(3).await;
    cluster.kill(leader).await;
    cluster.replace_disk(resumed, image).await;
    // The appends that the isolation holds back time out.
    sleep_ms(11_000).await;
    cluster.forget_history();
    cluster.start(resumed).await;
    let node = cluster.get_consensus(resumed).node.clone();
    node.rejoin.lock().handle_floors(floors);
    node.rejoin.lock().handle_flush(node.log.get_durable_log_id());
    node.start_raft().await.unwrap();
    cluster.network.heal();
    sleep_ms(10_000).await;
    let has_leader = cluster.get_status(stale).leader == Some(ReplicaId(stale));
    assert!(!has_leader, "known issue K15: a log without the acknowledged entries was elected");
}

#[tokio::test(start_paused = true)]
async fn new_cluster_waits_for_every_genesis_replica() {
    let mut cluster = Cluster::new(5, 1);
    cluster.start_all(1..=4).await;
    cluster.check_no_commit().await;
    cluster.start(5).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn rejoins_through_the_leader_while_another_replica_is_dead() {
    let mut cluster = Cluster::launch(5).await;
    let followers = cluster.list_followers(cluster.wait_for_leader().await);
    cluster.set_isolated(followers[0], true);
    cluster.kill(followers[0]).await;
    cluster.erase_disk(followers[1]).await;
    cluster.start(followers[1]).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn replica_from_a_machine_image_waits_for_the_holder_of_later_entries() {
    for is_stale_replica_running in [false, true] {
        let mut cluster = Cluster::launch(3).await;
        let image = cluster.copy_disk(2);
        cluster.set_isolated(1, true);
        if !is_stale_replica_running {
            cluster.kill(1).await;
        }
        cluster.write(3).await;
        cluster.kill(3).await;
        cluster.replace_disk(2, image).await;
        // The appends that the isolation holds back time out.
        sleep_ms(11_000).await;
        cluster.network.heal();
        cluster.start_all(if is_stale_replica_running { 2..=2 } else { 1..=2 }).await;
        cluster.check_no_commit().await;

        cluster.start(3).await;
        cluster.write(1).await;
        cluster.check_convergence().await;
    }
}

async fn wait_for_fatal_error(consensus: &Consensus) -> FatalError {
    let error = tokio::time::timeout(Duration::from_secs(30), consensus.wait_for_fatal_error());
    error.await.expect("the process has not stopped")
}

#[tokio::test(start_paused = true)]
async fn older_of_two_processes_commits_nothing_and_stops() {
    for is_leader_moved in [true, false] {
        let mut cluster = Cluster::launch(3).await;
        let leader = cluster.wait_for_leader().await;
        let moved = if is_leader_moved { leader } else { cluster.list_followers(leader)[0] };
        let (old_process, _tasks) = cluster.detach_process(moved);
        cluster.start(moved).await;
        let node = cluster.get_consensus(moved).node.clone();
        wait_until("it has floors", || node.rejoin.lock().get_floors().is_some()).await;
        assert!(old_process.propose(cluster.generate_payload()).await.is_err());
        assert!(matches!(wait_for_fatal_error(&old_process).await, FatalError::Superseded { .. }));
        cluster.write(1).await;
        cluster.check_convergence().await;
    }
}

#[tokio::test(start_paused = true)]
async fn older_process_stays_fenced_after_a_power_loss_on_all_other_machines() {
    let mut cluster = Cluster::launch(3).await;
    let old_peers = cluster.get_replica(1).peers.clone();
    *old_peers.blocked.lock() = to_replica_ids(2..=3);
    let (old_process, _tasks) = cluster.detach_process(1);
    cluster.start(1).await;
    cluster.check_convergence().await;
    for id in 1..=3 {
        cluster.cut_power(id).await;
    }
    cluster.start_all(2..=3).await;
    old_peers.blocked.lock().clear();
    assert!(matches!(wait_for_fatal_error(&old_process).await, FatalError::Superseded { .. }));
}

#[tokio::test(start_paused = true)]
async fn process_at_another_address_does_not_stop_the_one_that_serves() {
    let mut cluster = Cluster::launch(3).await;
    let status = cluster.get_status(3);
    let connector = cluster.network.create_connector("old-machine", NETWORK_ID, &get_key(3));
    let mut environment = Environment::in_memory(&MemoryFileSystem::new(0), 0);
    environment.wall_clock = Arc::new(|| 1_000_000);
    let (config, peers) = (cluster.replicas[&3].config.clone(), Arc::new(TestPeers::default()));
    let (output, _outputs) = tokio::sync::mpsc::channel(4);
    let second =
        Consensus::start(config, environment, connector, peers, None, output).await.unwrap();
    sleep_ms(10_000).await;
    assert_eq!(cluster.get_status(3), status);
    assert_eq!(second.node.rejoin.lock().get_floors(), None);
    cluster.write(1).await;
    cluster.check_convergence().await;
}

/// Restores replicas 1 to `last_id` from `backup` at the Unix time `time_ms`, writes, and stops them.
async fn restore_replicas(
    cluster: &mut Cluster,
    backup: &SnapshotPoint,
    last_id: u64,
    time_ms: u64,
) {
    for id in 1..=3 {
        cluster.kill(id).await;
    }
    cluster.acknowledged.truncate(5);
    cluster.forget_history();
    for id in 1..=last_id {
        cluster.erase_disk(id).await;
        cluster.lock_machine(id).snapshot = Some(backup.clone());
        cluster.allow_lost_majority(id);
        cluster.get_replica(id).config.lost_replicas = to_replica_ids(last_id + 1..=3);
        let seed = cluster.generate_number();
        let mut environment = Environment::in_memory(&cluster.replicas[&id].disk, seed);
        environment.wall_clock = Arc::new(move || time_ms);
        cluster.start_in(id, environment).await;
    }
    cluster.write(3).await;
    cluster.check_convergence().await;
    for id in 1..=last_id {
        cluster.kill(id).await;
        cluster.get_replica(id).config.lost_replicas.clear();
    }
}

#[tokio::test(start_paused = true)]
async fn log_of_a_later_epoch_that_a_second_restore_has_abandoned_is_not_copied() {
    let mut cluster = Cluster::launch(3).await;
    cluster.take_snapshot(1);
    let backup = cluster.lock_machine(1).snapshot.clone().unwrap();
    restore_replicas(&mut cluster, &backup, 3, 2_000_003_600_000).await;
    restore_replicas(&mut cluster, &backup, 2, 2_000_000_000_000).await;
    cluster.start_all(1..=3).await;
    cluster.check_no_commit().await;
    assert!(cluster.get_status(1).rejoin_blocker.unwrap().contains("missed a restore"));
    cluster.erase_disk(3).await;
    cluster.start(3).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn abandoned_epoch_does_not_replace_the_only_remaining_copy_of_the_restored_history() {
    for damage in [Some(Damage::EmptyDisk), Some(Damage::OldDisk), None] {
        let mut cluster = Cluster::launch(3).await;
        cluster.take_snapshot(1);
        let (backup, image) = (cluster.lock_machine(1).snapshot.clone(), cluster.copy_disk(2));
        restore_replicas(&mut cluster, backup.as_ref().unwrap(), 3, 2_000_003_600_000).await;
        restore_replicas(&mut cluster, backup.as_ref().unwrap(), 2, 2_000_000_000_000).await;
        match damage {
            Some(Damage::OldDisk) => cluster.replace_disk(2, image).await,
            Some(_) => cluster.erase_disk(2).await,
            None => {
                for id in [1, 3] {
                    cluster.get_replica(id).config.lost_replicas = to_replica_ids([2]);
                }
            }
        }
        cluster.start_all([1, 3].into_iter().chain(damage.map(|_| 2))).await;
        cluster.check_no_commit().await;
        assert!(cluster.get_status(1).rejoin_blocker.unwrap().contains("missed a restore"));

        cluster.erase_disk(3).await;
        cluster.allow_lost_majority(3);
        cluster.start(3).await;
        restart_with_permission(&mut cluster, [1].into_iter().chain(damage.map(|_| 2))).await;
        if matches!(damage, Some(Damage::OldDisk)) {
            // The reports are those of a rehearsal's disk on 1 beside the only real copy on 2.
            cluster.check_no_commit().await;
            for id in 1..=3 {
                let blocker = cluster.get_status(id).rejoin_blocker.unwrap();
                assert!(blocker.contains("the log of replica 1 is from a restore"), "{blocker}");
            }
            cluster.erase_disk(2).await;
            restart_with_permission(&mut cluster, [2]).await;
        }
        cluster.write(1).await;
        cluster.check_convergence().await;
    }
}

#[tokio::test(start_paused = true)]
async fn disk_of_a_rehearsed_restore_does_not_replace_the_history_of_an_intact_majority() {
    for is_majority_running in [true, false] {
        let mut cluster = Cluster::launch(3).await;
        cluster.take_snapshot(1);
        let backup = cluster.lock_machine(1).snapshot.clone().unwrap();
        let mut rehearsal = Cluster::launch(3).await;
        restore_replicas(&mut rehearsal, &backup, 3, 2_000_000_000_000).await;
        cluster.write(3).await;
        cluster.replace_disk(3, rehearsal.copy_disk(3)).await;
        if is_majority_running {
            // Without a commit, the polls precede the leader's floors.
            cluster.wait_for_leader().await;
            (1..=2).for_each(|id| cluster.get_consensus(id).set_sync_delay(Duration::from_secs(2)));
        } else {
            for id in 1..=2 {
                cluster.cut_power(id).await;
            }
            cluster.start_all(1..=2).await;
        }
        cluster.start(3).await;
        sleep_ms(10_000).await;
        assert_eq!(cluster.get_consensus(3).node.rejoin.lock().get_floors(), None);
        (1..=2).for_each(|id| cluster.get_consensus(id).set_sync_delay(Duration::ZERO));
        cluster.erase_disk(3).await;
        cluster.start(3).await;
        cluster.write(1).await;
        cluster.check_convergence().await;
        assert_eq!(compute_epoch(cluster.get_status(1).term), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn vote_of_a_rehearsal_without_a_leader_begins_no_epoch() {
    for restarted_ids in [&[][..], &[1], &[1, 2]] {
        let mut cluster = Cluster::launch(3).await;
        cluster.take_snapshot(1);
        let mut rehearsal = Cluster::new(3, 2);
        rehearsal.lock_machine(3).snapshot = cluster.lock_machine(1).snapshot.clone();
        rehearsal.get_replica(3).config.lost_replicas = to_replica_ids(1..=2);
        restart_with_permission(&mut rehearsal, [3]).await;
        wait_until("the copy has rejoined", || rehearsal.get_status(3).is_rejoined).await;
        cluster.replace_disk(3, rehearsal.copy_disk(3)).await;
        cluster.write(3).await;
        for &id in restarted_ids {
            cluster.cut_power(id).await;
        }
        cluster.start_all(restarted_ids.iter().copied().chain([3])).await;
        if restarted_ids.is_empty() {
            let error = wait_for_fatal_error(cluster.get_consensus(3)).await;
            assert_eq!(error, FatalError::AbandonedEpoch);
        } else {
            cluster.check_no_commit().await;
            assert!(cluster.get_status(1).rejoin_blocker.unwrap().contains("log of replica 3"));
        }
        cluster.erase_disk(3).await;
        cluster.start(3).await;
        cluster.write(1).await;
        cluster.check_convergence().await;
        assert_eq!(compute_epoch(cluster.get_status(1).term), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn generations_on_the_disk_of_a_rehearsal_keep_no_replica_from_rejoining() {
    let mut cluster = Cluster::launch(3).await;
    cluster.take_snapshot(1);
    let backup = cluster.lock_machine(1).snapshot.clone().unwrap();
    let mut rehearsal = Cluster::launch(3).await;
    restore_replicas(&mut rehearsal, &backup, 3, 2_000_000_000_000).await;
    cluster.replace_disk(3, rehearsal.copy_disk(3)).await;
    for id in [3, 1] {
        cluster.kill(id).await;
        cluster.start(id).await;
        sleep_ms(3_000).await;
    }
    cluster.kill(1).await;
    cluster.erase_disk(3).await;
    cluster.start_all([1, 3]).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
}

/// Replica 3 has missed the last restore, and replica 2 returns on an image from before it.
#[tokio::test(start_paused = true)]
async fn two_disks_from_before_a_restore_do_not_replace_the_restored_history() {
    for has_earlier_restore in [false, true] {
        let mut cluster = Cluster::launch(3).await;
        cluster.take_snapshot(1);
        let backup = cluster.lock_machine(1).snapshot.clone().unwrap();
        if has_earlier_restore {
            restore_replicas(&mut cluster, &backup, 3, 2_000_000_000_000).await;
        }
        let image = cluster.copy_disk(2);
        restore_replicas(&mut cluster, &backup, 2, 2_000_003_600_000).await;
        cluster.replace_disk(2, image).await;
        cluster.start_all(1..=3).await;
        // Either old disk could be the only copy of the last restore's history.
        for id in [3, 2] {
            cluster.check_no_commit().await;
            cluster.erase_disk(id).await;
            cluster.allow_lost_majority(id);
            cluster.start(id).await;
        }
        cluster.write(1).await;
        cluster.check_convergence().await;
    }
}

/// Returns a stopped cluster with the voters 1 to `voter_count`, and a snapshot in which the others up to
/// `replica_count` are learners.
async fn back_up_with_learners(voter_count: u64, replica_count: u64) -> (Cluster, SnapshotPoint) {
    let mut cluster = Cluster::launch(voter_count).await;
    let leader = cluster.get_consensus(cluster.wait_for_leader().await).clone();
    let change = leader.set_membership(to_replica_ids(1..=replica_count));
    tokio::time::timeout(Duration::from_secs(1), change).await.unwrap_err();
    cluster.take_snapshot(1);
    for id in 1..=voter_count {
        cluster.kill(id).await;
    }
    let backup = cluster.lock_machine(1).snapshot.clone().unwrap();
    (cluster, backup)
}

/// Restores `backup` on `ids`, which declare the others up to `replica_count` lost.
async fn restore_only(
    cluster: &mut Cluster,
    backup: &SnapshotPoint,
    ids: &[u64],
    replica_count: u64,
) {
    for &id in ids {
        cluster.erase_disk(id).await;
        cluster.lock_machine(id).snapshot = Some(backup.clone());
        cluster.allow_lost_majority(id);
        cluster.get_replica(id).config.lost_replicas =
            to_replica_ids((1..=replica_count).filter(|id| !ids.contains(id)));
    }
}

/// Returns intervals between starts, each with the delay of a power loss after the last start, if any.
fn iter_start_schedules() -> impl Iterator<Item = (u64, Option<u64>)> {
    let power_losses = (0..60).step_by(3).chain([200, 400]).map(|it| (0, Some(it)));
    power_losses.chain([0, 5, 3_000].map(|it| (it, None)))
}

/// Starts `ids`, and checks that they commit with the voters 1 to `replica_count`.
async fn check_promotion(
    cluster: &mut Cluster,
    ids: &[u64],
    replica_count: u64,
    (interval_ms, delay_ms): (u64, Option<u64>),
) {
    for &id in ids {
        cluster.start(id).await;
        sleep_ms(interval_ms).await;
    }
    if let Some(delay_ms) = delay_ms {
        sleep_ms(delay_ms).await;
        for &id in ids {
            cluster.cut_power(id).await;
        }
        cluster.start_all(ids.iter().copied()).await;
    }
    cluster.write(1).await;
    cluster.check_convergence().await;
    assert_eq!(cluster.get_status(ids[0]).voters, to_replica_ids(1..=replica_count));
    assert_ne!(compute_epoch(cluster.get_status(ids[0]).term), 0);
}

#[tokio::test(start_paused = true)]
async fn restore_counts_the_learners_at_any_order_of_starts_and_power_losses() {
    for (voter_count, replica_count, ids) in
        [(2, 3, &[2, 3][..]), (2, 3, &[3, 2]), (4, 5, &[3, 4, 5]), (3, 5, &[5, 4, 3])]
    {
        for schedule in iter_start_schedules() {
            let (mut cluster, backup) = back_up_with_learners(voter_count, replica_count).await;
            restore_only(&mut cluster, &backup, ids, replica_count).await;
            check_promotion(&mut cluster, ids, replica_count, schedule).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restore_uses_the_ledgers_replicas_if_the_membership_lags() {
    // The backup has no learner yet, or still has the voter 4, which the ledger has replaced.
    for voters in [&[1, 2][..], &[1, 2, 4]] {
        for ids in [[2, 3], [3, 2]] {
            for schedule in iter_start_schedules() {
                let mut cluster = Cluster::launch(2).await;
                if voters.contains(&4) {
                    cluster.start(4).await;
                }
                let leader = cluster.get_consensus(cluster.wait_for_leader().await).clone();
                leader.set_membership(to_replica_ids(voters.iter().copied())).await.unwrap();
                cluster.write(1).await;
                cluster.check_convergence().await;
                cluster.take_snapshot(1);
                for &id in voters {
                    cluster.kill(id).await;
                }
                let backup = cluster.lock_machine(1).snapshot.clone().unwrap();
                restore_only(&mut cluster, &backup, &ids, 4).await;
                for id in ids {
                    let (log_id, ids) = (backup.point.log_id, to_replica_ids(1..=3));
                    cluster.get_replica(id).config.restored_replicas =
                        Some(RestoredReplicas { log_id, ids });
                }
                check_promotion(&mut cluster, &ids, 3, schedule).await;
            }
        }
    }
}

/// Returns a stopped cluster whose last replica is a learner that has never run, and a backup. `ids` declare
/// the first half of the voters lost, and have entries after the backup.
async fn lose_half_of_voters(ids: &[u64]) -> (Cluster, SnapshotPoint) {
    let voter_count = 2 * (ids.len() as u64 - 1);
    let (mut cluster, backup) = back_up_with_learners(voter_count, voter_count + 1).await;
    cluster.start_all(1..=voter_count).await;
    cluster.write(3).await;
    for id in 1..=voter_count {
        cluster.kill(id).await;
    }
    for &id in ids {
        cluster.get_replica(id).config.lost_replicas = to_replica_ids(1..=voter_count / 2);
    }
    (cluster, backup)
}

#[tokio::test(start_paused = true)]
async fn intact_voters_promote_a_learner_and_keep_their_entries() {
    for ids in [&[2, 3][..], &[3, 2], &[3, 4, 5], &[5, 4, 3]] {
        let learner = *ids.iter().max().unwrap();
        for is_restored in [false, true] {
            for schedule in iter_start_schedules() {
                let (mut cluster, backup) = lose_half_of_voters(ids).await;
                cluster.lock_machine(learner).snapshot = is_restored.then_some(backup);
                ids.iter().for_each(|&id| cluster.allow_lost_majority(id));
                check_promotion(&mut cluster, ids, learner, schedule).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn promotion_of_a_learner_needs_the_permission_of_every_remaining_replica() {
    for ids in [[2, 3], [3, 2]] {
        let (mut cluster, _) = lose_half_of_voters(&ids).await;
        cluster.start_all(ids).await;
        for id in ids {
            cluster.check_no_commit().await;
            let blocker = cluster.get_status(id).rejoin_blocker.unwrap();
            assert!(blocker.contains("replicas [3] do not vote yet"), "{blocker}");
            assert_eq!(compute_epoch(cluster.get_status(id).term), 0);
            restart_with_permission(&mut cluster, [id]).await;
        }
        cluster.write(1).await;
        cluster.check_convergence().await;
    }
}

#[tokio::test(start_paused = true)]
async fn lost_voters_can_return_until_every_remaining_replica_has_the_permission() {
    for ids in [&[2, 3][..], &[3, 2], &[3, 4, 5], &[5, 4, 3]] {
        let (mut cluster, _) = lose_half_of_voters(ids).await;
        ids[1..].iter().for_each(|&id| cluster.allow_lost_majority(id));
        cluster.start_all(ids.iter().copied()).await;
        cluster.check_no_commit().await;
        let blocker = cluster.get_status(ids[1]).rejoin_blocker.unwrap();
        assert!(blocker.contains(&format!("[{}] accept the loss too", ids[0])), "{blocker}");
        for &id in ids {
            cluster.kill(id).await;
            cluster.get_replica(id).config.lost_replicas.clear();
        }
        cluster.start_all(1..=*ids.iter().max().unwrap()).await;
        cluster.write(1).await;
        cluster.check_convergence().await;
        assert_eq!(compute_epoch(cluster.get_status(1).term), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn promotion_waits_until_every_remaining_replica_lists_the_lost_voter() {
    for (ids, does_voter_return) in [([2, 3], true), ([3, 2], true), ([2, 3], false)] {
        let (mut cluster, _) = lose_half_of_voters(&ids).await;
        // Replica 9 is in no membership, so the other list need not have it.
        cluster.get_replica(ids[0]).config.lost_replicas = to_replica_ids([1, 9]);
        cluster.get_replica(ids[1]).config.lost_replicas.clear();
        ids.iter().for_each(|&id| cluster.allow_lost_majority(id));
        cluster.start_all(ids).await;
        cluster.check_no_commit().await;
        if does_voter_return {
            cluster.kill(ids[0]).await;
            cluster.get_replica(ids[0]).config.lost_replicas.clear();
            cluster.start_all([1, ids[0]]).await;
        } else {
            cluster.kill(ids[1]).await;
            cluster.get_replica(ids[1]).config.lost_replicas = to_replica_ids([1]);
            cluster.start(ids[1]).await;
        }
        cluster.write(1).await;
        cluster.check_convergence().await;
        assert_eq!(compute_epoch(cluster.get_status(2).term) == 0, does_voter_return);
    }
}

#[tokio::test(start_paused = true)]
async fn restore_promotes_no_learner_if_the_voters_suffice_or_no_majority_remains() {
    for (ids, has_majority) in [(&[1, 2][..], true), (&[3, 4], false)] {
        let (mut cluster, backup) = back_up_with_learners(3, 5).await;
        restore_only(&mut cluster, &backup, ids, 5).await;
        cluster.start_all(ids.iter().copied()).await;
        if has_majority {
            cluster.write(1).await
        } else {
            cluster.check_no_commit().await
        }
        assert_eq!(cluster.get_status(ids[0]).learners, to_replica_ids(4..=5));
    }
}

#[tokio::test(start_paused = true)]
async fn follower_rejoins_while_the_disk_of_the_other_hangs() {
    let mut cluster = Cluster::launch(3).await;
    let followers = cluster.list_followers(cluster.wait_for_leader().await);
    cluster.get_consensus(followers[0]).set_sync_delay(Duration::from_secs(600));
    cluster.write(2).await;
    cluster.kill(followers[1]).await;
    cluster.start(followers[1]).await;
    cluster.write(1).await;
}

#[tokio::test(start_paused = true)]
async fn generations_from_before_a_restore_stop_no_replica() {
    let mut cluster = Cluster::launch(3).await;
    cluster.take_snapshot(1);
    let backup = cluster.lock_machine(1).snapshot.clone().unwrap();
    for id in 1..=3 {
        cluster.kill(id).await;
        let mut environment = Environment::in_memory(&cluster.replicas[&id].disk, id);
        environment.wall_clock = Arc::new(|| 2_000_003_600_000);
        cluster.start_in(id, environment).await;
    }
    cluster.check_convergence().await;
    restore_replicas(&mut cluster, &backup, 2, 2_000_000_000_000).await;
    // The two need a third voter's answer to restart, so one on an empty disk stands in for it.
    let old_disk = cluster.copy_disk(3);
    cluster.erase_disk(3).await;
    for id in 1..=3 {
        cluster.kill(id).await;
        cluster.start(id).await;
    }
    cluster.check_convergence().await;
    cluster.replace_disk(3, old_disk).await;
    cluster.write(1).await;
    cluster.start(3).await;
    sleep_ms(10_000).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
}
