use std::path::Path;

use kairn_platform::FileSystem;

use super::cluster::*;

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
        let victim = cluster.list_followers(leader)[0];
        let old_disk = cluster.copy_disk(victim);
        let (leader, followers) = write_to_bare_majority(&mut cluster).await;
        for id in [leader, followers[1], victim] {
            cluster.kill(id).await;
        }
        let disk = cluster.replicas[&victim].disk.clone();
        match damage {
            EmptyDisk => cluster.erase_disk(victim).await,
            OldDisk => cluster.replace_disk(victim, old_disk).await,
            CorruptLog => flip_bit_in_payload(&cluster, victim, &cluster.acknowledged[7]),
            CorruptMetadata => disk.flip_bit(Path::new("/raft/metadata"), 110).unwrap(),
            RemovedLog => disk.remove_directory(Path::new("/raft/log-1")).unwrap(),
        }
        cluster.start_all([victim, followers[2], followers[3]]).await;
        cluster.check_no_commit().await;
        assert!(!cluster.get_status(victim).is_rejoined, "{damage:?}");

        cluster.start(followers[1]).await;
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

    for id in 1..=3 {
        cluster.kill(id).await;
        cluster.get_replica(id).config.allow_lost_majority = true;
        cluster.start(id).await;
    }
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
        cluster.get_replica(id).config.allow_lost_majority = true;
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
async fn restarted_processes_resume_without_the_dead_replicas() {
    let mut cluster = Cluster::launch(5).await;
    for _ in 0..2 {
        for id in 1..=5 {
            cluster.kill(id).await;
        }
        cluster.start_all(1..=3).await;
        cluster.write(1).await;
    }
    cluster.check_convergence().await;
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
