//! The leader's placement on three sites. The durations here are simulated.

use std::time::Duration;

use super::cluster::*;

/// Starts five replicas, of which 1 and 2, and 3 and 4, share a site, and 5 is `far_ms` from both each way.
async fn launch_sites(far_ms: u64) -> Cluster {
    let mut cluster = Cluster::new(5, 0);
    cluster.set_delay_ms(1);
    let delay = Duration::from_millis(far_ms);
    for (from, to) in (1..5).flat_map(|id| [(id, 5), (5, id)]) {
        cluster.network.set_link_delay(&get_host(from), &get_host(to), Some(delay..=delay));
    }
    cluster.start_all(1..=5).await;
    cluster
}

/// Transfers the leadership in turn until `id` has it.
async fn make_leader(cluster: &mut Cluster, id: u64) {
    loop {
        cluster.write(1).await;
        sleep_ms(200).await;
        let leader = cluster.wait_for_leader().await;
        if leader == id {
            return;
        }
        cluster.get_consensus(leader).transfer_leadership().await.unwrap();
        wait_until("the leader changes", || cluster.find_leader() != Some(leader)).await;
    }
}

async fn wait_for_near_leader(cluster: &Cluster) -> u64 {
    wait_until("a near replica leads", || cluster.find_leader().is_some_and(|id| id != 5)).await;
    cluster.wait_for_leader().await
}

/// Writes for `duration_s`, and returns the number of terms that began meanwhile.
async fn count_elections(cluster: &mut Cluster, duration_s: u64) -> u64 {
    let term = cluster.get_status(cluster.wait_for_leader().await).term;
    for _ in 0..duration_s {
        cluster.write(1).await;
        sleep_ms(1000).await;
    }
    cluster.get_status(cluster.wait_for_leader().await).term - term
}

#[tokio::test(start_paused = true)]
async fn distant_leader_hands_over_once() {
    let mut cluster = launch_sites(10).await;
    make_leader(&mut cluster, 5).await;
    wait_for_near_leader(&cluster).await;
    assert_eq!(count_elections(&mut cluster, 130).await, 0);
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn small_gain_moves_no_leader() {
    let mut cluster = launch_sites(2).await;
    make_leader(&mut cluster, 5).await;
    assert_eq!(count_elections(&mut cluster, 40).await, 0);
}

#[tokio::test(start_paused = true)]
async fn leader_that_loses_clearly_more_processor_time_hands_over() {
    let mut cluster = launch_sites(1).await;
    let leader = cluster.wait_for_leader().await;
    let successor = leader % 5 + 1;
    for id in 1..=5 {
        cluster.get_consensus(id).set_stolen_percent(if id == successor { 30 } else { 40 });
    }
    assert_eq!(count_elections(&mut cluster, 40).await, 0);
    cluster.get_consensus(successor).set_stolen_percent(5);
    assert_eq!(count_elections(&mut cluster, 60).await, 1);
    assert_eq!(cluster.find_leader(), Some(successor));
}

#[tokio::test(start_paused = true)]
async fn larger_surviving_site_leads_after_a_loss() {
    let mut cluster = launch_sites(15).await;
    make_leader(&mut cluster, 1).await;
    for id in [1, 2] {
        cluster.cut_power(id).await;
    }
    cluster.write(1).await;
    assert_eq!(cluster.wait_for_leader().await, 5);
    assert!([3, 4].contains(&wait_for_near_leader(&cluster).await));
    cluster.write(1).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_handed_over_do_not_get_the_leadership_back() {
    let mut cluster = launch_sites(10).await;
    for id in 1..=5 {
        make_leader(&mut cluster, id).await;
        sleep_ms(600).await;
    }
    assert_eq!(count_elections(&mut cluster, 40).await, 0);
    assert_eq!(cluster.find_leader(), Some(5));
}

#[tokio::test(start_paused = true)]
async fn replicas_that_lag_or_keep_restarting_do_not_lead() {
    let mut cluster = launch_sites(10).await;
    make_leader(&mut cluster, 5).await;
    cluster.get_consensus(5).set_lagging_replicas(to_replica_ids(1..=4));
    assert_eq!(count_elections(&mut cluster, 30).await, 0);
    cluster.get_consensus(5).set_lagging_replicas(to_replica_ids(2..=4));
    for _ in 0..4 {
        cluster.kill(1).await;
        sleep_ms(1000).await;
        cluster.start(1).await;
        assert_eq!(count_elections(&mut cluster, 12).await, 0);
    }
    assert_eq!(wait_for_near_leader(&cluster).await, 1);
}
