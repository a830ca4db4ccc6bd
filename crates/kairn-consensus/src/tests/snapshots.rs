use std::time::Duration;

use super::cluster::*;

/// Returns a cluster whose leader has purged entries that a stopped follower needs.
async fn launch_with_stale_follower() -> (Cluster, u64, u64) {
    let mut cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let follower = cluster.list_followers(leader)[0];
    cluster.kill(follower).await;
    cluster.write(20).await;
    sleep_ms(10_000).await;
    cluster.compact_logs().await;
    assert_eq!(cluster.get_consensus(leader).get_progress().first_log_index, None);
    (cluster, leader, follower)
}

#[tokio::test(start_paused = true)]
async fn retries_a_failed_installation() {
    let (mut cluster, _, follower) = launch_with_stale_follower().await;
    cluster.lock_machine(follower).failing_installation_count = 3;
    cluster.start(follower).await;
    cluster.write(3).await;
    cluster.check_convergence().await;
    assert_eq!(cluster.lock_machine(follower).installation_count, 1);
}

/// openraft once purged the entries that a follower needed after a slow transfer.
#[tokio::test(start_paused = true)]
async fn slow_installation_under_load_needs_no_second_snapshot() {
    let (mut cluster, _, follower) = launch_with_stale_follower().await;
    cluster.lock_machine(follower).installation_delay = Duration::from_secs(30);
    cluster.start(follower).await;
    while cluster.lock_machine(follower).installation_count == 0 {
        cluster.write(10).await;
        cluster.compact_logs().await;
    }
    cluster.check_convergence().await;
    assert_eq!(cluster.lock_machine(follower).installation_count, 1);
}

#[tokio::test(start_paused = true)]
async fn bounds_the_log_that_a_stuck_follower_holds() {
    let (mut cluster, _, follower) = launch_with_stale_follower().await;
    for id in cluster.list_running() {
        cluster.kill(id).await;
        cluster.get_replica(id).config.tuning.max_retained_log_bytes = 100_000;
    }
    cluster.lock_machine(follower).failing_installation_count = usize::MAX;
    cluster.start_all(1..=3).await;
    cluster.payload_bytes = 10_000;
    cluster.write(50).await;
    cluster.compact_logs().await;
    let progress = cluster.get_consensus(cluster.wait_for_leader().await).get_progress();
    assert_eq!(progress.last_log_index.unwrap() + 1 - progress.first_log_index.unwrap(), 9);
}

/// A race between purge and apply once made openraft panic.
#[tokio::test(start_paused = true)]
async fn survives_frequent_snapshots_with_a_delayed_follower() {
    let mut cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let delay = Duration::from_millis(50)..=Duration::from_millis(150);
    let follower = get_host(cluster.list_followers(leader)[0]);
    cluster.network.set_link_delay(&get_host(leader), &follower, Some(delay));
    for _ in 0..200 {
        for _ in 0..20 {
            let payload = cluster.generate_payload();
            drop(cluster.get_consensus(leader).propose(payload.clone()));
            cluster.acknowledged.push(payload);
        }
        sleep_ms(20).await;
        (1..=3).for_each(|id| cluster.take_snapshot(id));
    }
    cluster.check_convergence().await;
}

/// openraft 0.10.2 does not recover from a crash between an installation and its purge.
#[tokio::test(start_paused = true)]
async fn restarts_after_a_failure_at_each_write_of_an_installation() {
    for operation_count in 0.. {
        let (mut cluster, _, follower) = launch_with_stale_follower().await;
        cluster.lock_machine(follower).installation_delay = Duration::from_secs(2);
        cluster.start(follower).await;
        sleep_ms(1000).await;
        cluster.replicas[&follower].disk.fail_after(operation_count);
        sleep_ms(2000).await;
        let has_failed = !cluster.get_status(follower).is_rejoined;
        cluster.cut_power(follower).await;
        cluster.start(follower).await;
        cluster.write(1).await;
        cluster.check_convergence().await;
        if !has_failed {
            return assert!(operation_count > 0);
        }
    }
}

/// The purge runs beside the appends, and shares the metadata's file with the vote.
#[tokio::test(start_paused = true)]
async fn restarts_after_a_failure_at_each_write_of_a_purge_beside_appends() {
    for operation_count in 0.. {
        let mut cluster = Cluster::launch(3).await;
        let follower = cluster.list_followers(cluster.wait_for_leader().await)[0];
        cluster.write(20).await;
        cluster.take_snapshot(follower);
        cluster.replicas[&follower].disk.fail_after(operation_count);
        for _ in 0..4 {
            cluster.write(1).await;
            sleep_ms(200).await;
        }
        let has_failed = !cluster.get_status(follower).is_rejoined;
        let first_index = cluster.get_consensus(follower).get_progress().first_log_index;
        cluster.cut_power(follower).await;
        cluster.start(follower).await;
        cluster.write(1).await;
        cluster.check_convergence().await;
        if !has_failed {
            return assert!(first_index > Some(0), "the log was not purged");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn ignores_a_snapshot_that_is_published_late() {
    let mut cluster = Cluster::launch(3).await;
    cluster.take_snapshot(1);
    let old_snapshot = cluster.lock_machine(1).snapshot.clone().unwrap();
    cluster.write(5).await;
    cluster.compact_logs().await;
    (1..=3).for_each(|id| cluster.get_consensus(id).publish_snapshot(old_snapshot.clone()));
    cluster.erase_disk(1).await;
    cluster.start(1).await;
    cluster.check_convergence().await;
    assert_eq!(cluster.lock_machine(1).installation_count, 1);
}

#[tokio::test(start_paused = true)]
async fn rebuilds_a_replica_that_discarded_its_snapshot() {
    let mut cluster = Cluster::launch(3).await;
    cluster.compact_logs().await;
    cluster.kill(1).await;
    cluster.lock_machine(1).snapshot = None;
    cluster.start(1).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
}
