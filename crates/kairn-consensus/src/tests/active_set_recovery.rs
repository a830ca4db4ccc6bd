//! Old disks and restores whose logs end with a reduced active set. The durations here are simulated.

use std::time::Duration;

use kairn_coordinator::active_set::ActiveSet;
use tokio::time::timeout;

use super::cluster::*;

/// Waits until the log of each of `ids` has `voter_count` voters and polled replicas.
async fn wait_for_voter_count(cluster: &Cluster, ids: &[u64], voter_count: usize) {
    let has_voter_count = |id: &u64| {
        let membership = cluster.get_consensus(*id).node.delivery.get_last_membership();
        let active_set = membership.and_then(|it| ActiveSet::from_voter_sets(&it.voter_sets));
        active_set.is_some_and(|it| [it.voters.len(), it.polled.len()] == [voter_count; 2])
    };
    wait_until("the active set has changed", || ids.iter().all(has_voter_count)).await;
}

/// Returns a cluster of five whose active set is replicas 1 to 3. Replicas 4 and 5 are isolated.
async fn launch_reduced_cluster() -> Cluster {
    let mut cluster = Cluster::launch(5).await;
    sleep_ms(1_000).await;
    [4, 5].into_iter().for_each(|id| cluster.set_isolated(id, true));
    wait_for_voter_count(&cluster, &[1, 2, 3], 3).await;
    cluster.write(3).await;
    cluster
}

async fn check_rollback_after_growth(is_reduced: bool, has_new_config: bool) {
    let mut cluster =
        if is_reduced { launch_reduced_cluster().await } else { Cluster::launch(5).await };
    let images = [1, 2, 3].map(|id| (id, cluster.copy_disk(id)));
    cluster.network.heal();
    wait_for_voter_count(&cluster, &[1, 2, 3, 4, 5], 5).await;
    cluster.start_all([6, 7]).await;
    let leader = cluster.wait_for_leader().await;
    let change = cluster.get_consensus(leader).set_membership(to_replica_ids(1..=7));
    timeout(Duration::from_secs(30), change).await.unwrap().unwrap();
    cluster.write(3).await;
    cluster.check_convergence().await;

    for (id, image) in images {
        cluster.replace_disk(id, image).await;
        if has_new_config {
            cluster.get_replica(id).config.seed_replicas = to_replica_ids(1..=7);
        }
        for peer in 4..=7 {
            cluster.set_link_blocked(id, peer);
            cluster.set_link_blocked(peer, id);
        }
    }
    cluster.write(1).await;
    cluster.start_all(1..=3).await;
    sleep_ms(10_000).await;
    let majority_count = (1..=3).filter(|id| cluster.get_status(*id).has_majority).count();
    assert_eq!(majority_count, 0, "replicas 1 to 3 serve a second history");
    cluster.network.heal();
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn three_of_seven_disks_from_a_whole_set_of_five_do_not_serve() {
    check_rollback_after_growth(false, false).await;
}

#[tokio::test(start_paused = true)]
async fn three_of_seven_disks_from_a_reduced_set_do_not_serve_with_the_new_config() {
    check_rollback_after_growth(true, true).await;
}

#[tokio::test(start_paused = true)]
async fn two_disks_from_a_reduced_set_wait_for_the_holders_of_later_entries() {
    let mut cluster = launch_reduced_cluster().await;
    cluster.compact_logs().await;
    let images = [1, 2].map(|id| (id, cluster.copy_disk(id)));
    cluster.network.heal();
    wait_for_voter_count(&cluster, &[1, 2, 3, 4, 5], 5).await;
    cluster.compact_logs().await;
    cluster.cut_power(3).await;
    cluster.write(3).await;
    for (id, image) in images {
        cluster.replace_disk(id, image).await;
    }
    [4, 5].into_iter().for_each(|id| cluster.set_isolated(id, true));
    cluster.start_all(1..=3).await;
    cluster.check_no_commit().await;
    cluster.network.heal();
    cluster.write(1).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn backup_of_a_reduced_set_restores_on_any_three_replicas() {
    for ids in [[1, 2, 3], [2, 3, 4], [3, 4, 5]] {
        let mut cluster = launch_reduced_cluster().await;
        cluster.compact_logs().await;
        let snapshot = cluster.lock_machine(1).snapshot.clone().unwrap();
        for id in 1..=5 {
            cluster.erase_disk(id).await;
        }
        cluster.network.heal();
        cluster.forget_history();
        for id in ids {
            cluster.lock_machine(id).snapshot = Some(snapshot.clone());
            cluster.get_replica(id).config.lost_replicas =
                &to_replica_ids(1..=5) - &to_replica_ids(ids);
            cluster.allow_lost_majority(id);
        }
        cluster.start_all(ids).await;
        cluster.write(1).await;
        cluster.check_convergence().await;
        assert_ne!(cluster.get_consensus(ids[0]).get_vote_epoch().0, 0, "replicas {ids:?}");
    }
}
