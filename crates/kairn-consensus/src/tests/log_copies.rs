//! Copies of a peer's log while there is no leader.

use kairn_protocol::ReplicaId;

use super::cluster::*;

fn block_links(cluster: &Cluster, first: u64, second: u64) {
    cluster.set_link_blocked(first, second);
    cluster.set_link_blocked(second, first);
}

#[tokio::test(start_paused = true)]
async fn only_replica_that_reaches_a_majority_is_elected_although_its_log_is_stale() {
    for (was_leader, is_compacted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::launch(5).await;
        let leader = cluster.wait_for_leader().await;
        let hub = if was_leader { leader } else { cluster.list_followers(leader)[0] };
        cluster.set_isolated(hub, true);
        // A former leader then has entries that conflict with the best log.
        for _ in 0..3 {
            cluster.try_write(10).await;
        }
        sleep_ms(1500).await;
        cluster.write(20).await;
        if is_compacted {
            sleep_ms(10_000).await;
            cluster.compact_logs().await;
        }
        let (leader, others) = (cluster.wait_for_leader().await, cluster.list_followers(hub));
        for first in &others {
            others.iter().for_each(|second| cluster.set_link_blocked(*first, *second));
        }
        block_links(&cluster, hub, leader);
        cluster.set_isolated(hub, false);
        wait_until("the hub leads", || cluster.find_leader() == Some(hub)).await;
        assert_eq!(cluster.lock_machine(hub).installation_count, usize::from(is_compacted));
        cluster.write(5).await;
        cluster.network.heal();
        cluster.write(5).await;
        cluster.check_convergence().await;
    }
}

#[tokio::test(start_paused = true)]
async fn follower_that_lacks_only_its_link_to_the_leader_does_not_depose_it() {
    let mut cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    let term = cluster.get_status(leader).term;
    block_links(&cluster, leader, cluster.list_followers(leader)[0]);
    for _ in 0..3 {
        cluster.write(5).await;
        sleep_ms(10_000).await;
    }
    assert_eq!((cluster.find_leader(), cluster.get_status(leader).term), (Some(leader), term));
    cluster.network.heal();
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn rejoin_takes_another_snapshot_if_that_of_the_best_log_is_damaged() {
    // Replica 4's snapshot reaches the start of the best log, or only its entries do.
    for has_older_snapshot in [false, true] {
        let mut cluster = Cluster::launch(5).await;
        cluster.compact_logs().await;
        let old_disks = [1, 2].map(|id| cluster.copy_disk(id));
        cluster.write(5).await;
        cluster.compact_logs().await;
        cluster.write(5).await;
        sleep_ms(100).await;
        for id in if has_older_snapshot { 5..=5 } else { 3..=5 } {
            cluster.take_snapshot(id);
        }
        sleep_ms(1000).await;
        cluster.write(5).await;
        sleep_ms(100).await;
        // Of equal logs, Rejoin copies that of the highest id.
        for id in 1..=5 {
            cluster.kill(id).await;
            cluster.lock_machine(id).damaged_sender = Some(ReplicaId(5));
        }
        for (id, disk) in [1, 2].into_iter().zip(old_disks) {
            cluster.replace_disk(id, disk).await;
        }
        cluster.erase_disk(3).await;
        cluster.start_all(1..=5).await;
        wait_until("a majority has rejoined", || {
            (1..=5).filter(|id| cluster.get_status(*id).is_rejoined).count() >= 3
        })
        .await;
        // With a majority, that replica repairs its snapshot.
        (1..=5).for_each(|id| cluster.lock_machine(id).damaged_sender = None);
        cluster.write(1).await;
        cluster.check_convergence().await;
    }
}
