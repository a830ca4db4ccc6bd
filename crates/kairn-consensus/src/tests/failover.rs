//! The durations here are simulated, so they do not depend on the machine.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use super::cluster::*;

/// Returns the time until a replica other than `old_leader` commits.
pub async fn measure_failover(cluster: &mut Cluster, old_leader: u64) -> Duration {
    let start = Instant::now();
    wait_until("another replica leads", || {
        cluster.find_leader().is_some_and(|id| id != old_leader)
    })
    .await;
    cluster.write(1).await;
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn replaces_an_exited_leader_before_any_election_timeout() {
    for delay_ms in [1, 15] {
        let mut cluster = Cluster::launch(5).await;
        cluster.set_delay_ms(delay_ms);
        for _ in 0..6 {
            let leader = cluster.wait_for_leader().await;
            cluster.kill(leader).await;
            let duration = measure_failover(&mut cluster, leader).await;
            println!("exit, {delay_ms} ms one way: {duration:?}");
            assert!(duration < Duration::from_millis(300), "{duration:?}");
            cluster.start(leader).await;
            cluster.write(1).await;
            cluster.check_convergence().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replaces_a_silent_leader_within_a_second() {
    for delay_ms in [1, 15] {
        let mut cluster = Cluster::launch(5).await;
        cluster.set_delay_ms(delay_ms);
        for _ in 0..4 {
            let leader = cluster.wait_for_leader().await;
            cluster.set_isolated(leader, true);
            let duration = measure_failover(&mut cluster, leader).await;
            println!("silence, {delay_ms} ms one way: {duration:?}");
            assert!(duration < Duration::from_secs(1), "{duration:?}");
            assert!(
                cluster
                    .list_followers(leader)
                    .iter()
                    .all(|&id| cluster.get_status(id).has_majority)
            );
            cluster.network.heal();
            cluster.check_convergence().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn minority_loses_its_majority_flag_and_fails_waiting_proposals() {
    let cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    let followers = cluster.list_followers(leader);
    for id in [leader, followers[0]] {
        *cluster.replicas[&id].peers.blocked.lock() = to_replica_ids(followers[1..].to_vec());
    }
    let proposal = cluster.get_consensus(leader).propose(Bytes::new());
    sleep_ms(750).await;
    assert!(futures::FutureExt::now_or_never(proposal).unwrap().is_err());
    for _ in 0..100 {
        assert!(![leader, followers[0]].iter().any(|&id| cluster.get_status(id).has_majority));
        sleep_ms(50).await;
    }
}

#[tokio::test(start_paused = true)]
async fn minority_loses_its_majority_flag_soon_at_the_longest_timeouts() {
    let cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    let followers = cluster.list_followers(leader);
    let minority = [leader, followers[0]];
    for id in minority {
        cluster.get_consensus(id).node.detector.record_delay(Duration::from_secs(1));
        *cluster.replicas[&id].peers.blocked.lock() = to_replica_ids(followers[1..].to_vec());
    }
    sleep_ms(1150).await;
    assert!(!minority.iter().any(|&id| cluster.get_status(id).has_majority));
}

#[tokio::test(start_paused = true)]
async fn keeps_the_leader_through_resets_restarts_and_a_cut_off_follower() {
    let mut cluster = Cluster::launch(5).await;
    cluster.network.set_default_delay(Duration::from_millis(10)..=Duration::from_millis(30));
    let leader = cluster.wait_for_leader().await;
    let status = cluster.get_status(leader);
    for follower in cluster.list_followers(leader) {
        cluster.network.reset_connections(&get_host(leader));
        cluster.write(5).await;
        cluster.set_isolated(follower, true);
        sleep_ms(3000).await;
        cluster.network.heal();
        cluster.write(5).await;
        cluster.cut_power(follower).await;
        cluster.start(follower).await;
        cluster.check_convergence().await;
    }
    assert_eq!(cluster.get_status(leader), status);
}

#[tokio::test(start_paused = true)]
async fn replaces_a_leader_that_can_send_but_not_receive() {
    let mut cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    cluster.list_followers(leader).into_iter().for_each(|id| cluster.set_link_blocked(id, leader));
    assert!(measure_failover(&mut cluster, leader).await < Duration::from_secs(2));
}

/// Pre-vote together with check-quorum once left TiKV without a leader.
#[tokio::test(start_paused = true)]
async fn commits_after_healing_every_one_way_partition_of_three() {
    let links = [(1, 2), (2, 1), (1, 3), (3, 1), (2, 3), (3, 2)];
    let mut cluster = Cluster::launch(3).await;
    for mask in 0..1 << links.len() {
        let blocked_links = links.iter().enumerate().filter(|(bit, _)| mask >> bit & 1 == 1);
        blocked_links.for_each(|(_, &(from, to))| cluster.set_link_blocked(from, to));
        cluster.try_write(100).await;
        sleep_ms(1500 + mask * 10).await;
        cluster.network.heal();
        let start = Instant::now();
        cluster.write(1).await;
        assert!(
            start.elapsed() < Duration::from_secs(3),
            "links {mask:06b}: {:?}",
            start.elapsed()
        );
    }
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn transfers_leadership_to_a_responsive_voter() {
    let mut cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    cluster.kill(leader % 5 + 1).await;
    sleep_ms(500).await;
    cluster.get_consensus(leader).transfer_leadership().await.unwrap();
    assert!(measure_failover(&mut cluster, leader).await < Duration::from_millis(100));
}

#[tokio::test(start_paused = true)]
async fn leader_with_a_slow_disk_commits_and_hands_over_unless_every_disk_is_slow() {
    let mut cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let set_delay = |cluster: &Cluster, id, delay_ms| {
        cluster.get_consensus(id).set_sync_delay(Duration::from_millis(delay_ms));
    };
    (1..=3).for_each(|id| set_delay(&cluster, id, 300));
    cluster.write(20).await;
    assert_eq!(cluster.get_status(leader).term, 1);
    (1..=3).for_each(|id| set_delay(&cluster, id, if id == leader { 3000 } else { 0 }));
    assert!(cluster.try_write(100).await);
    assert!(measure_failover(&mut cluster, leader).await < Duration::from_secs(1));
    set_delay(&cluster, leader, 0);
    cluster.check_convergence().await;
}

/// Saturated replicas look like a slow network to each other.
#[tokio::test(start_paused = true)]
async fn keeps_the_leader_and_the_majority_while_delays_grow_and_then_fails_over_in_time() {
    let mut cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    let statuses: Vec<_> = (1..=5).map(|id| cluster.get_consensus(id).watch_status()).collect();
    for delay_ms in [50, 100, 150, 200, 250] {
        cluster.set_delay_ms(delay_ms);
        for _ in 0..100 {
            drop(cluster.get_consensus(leader).propose(Bytes::new()));
            sleep_ms(20).await;
        }
        assert!(cluster.try_write(2 * delay_ms + 50).await, "delay_ms is {delay_ms}");
    }
    assert!(statuses.iter().all(|status| !status.has_changed().unwrap()));
    cluster.set_delay_ms(1);
    sleep_ms(10_000).await;
    cluster.set_isolated(leader, true);
    assert!(measure_failover(&mut cluster, leader).await < Duration::from_millis(700));
}

#[tokio::test(start_paused = true)]
async fn keeps_the_majority_through_a_slow_election() {
    let mut cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    let followers = cluster.list_followers(leader);
    for &id in &followers {
        cluster.get_consensus(id).set_sync_delay(Duration::from_millis(250));
    }
    cluster.set_isolated(leader, true);
    wait_until("another replica leads", || {
        assert!(followers.iter().all(|&id| cluster.get_status(id).has_majority));
        cluster.find_leader().is_some_and(|id| id != leader)
    })
    .await;
    cluster.write(1).await;
}

/// With one replica dead, the election needs the vote of the follower that still hears the leader.
#[tokio::test(start_paused = true)]
async fn replaces_a_leader_that_reaches_only_one_follower() {
    let mut cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    let followers = cluster.list_followers(leader);
    cluster.kill(followers[0]).await;
    *cluster.replicas[&leader].peers.blocked.lock() = to_replica_ids(followers[2..].to_vec());
    assert!(measure_failover(&mut cluster, leader).await < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn lagging_replicas_win_neither_a_transfer_nor_an_election() {
    let mut cluster = Cluster::launch(5).await;
    for is_transfer in [true, false] {
        let leader = cluster.wait_for_leader().await;
        let mut lagging = cluster.list_followers(leader);
        let expected = lagging.remove(1);
        for id in 1..=5 {
            cluster.get_consensus(id).set_lagging_replicas(to_replica_ids(lagging.clone()));
        }
        if is_transfer {
            cluster.get_consensus(leader).transfer_leadership().await.unwrap();
        } else {
            cluster.kill(leader).await;
        }
        measure_failover(&mut cluster, leader).await;
        assert_eq!(cluster.find_leader(), Some(expected));
        cluster.check_convergence().await;
    }
}

/// Two followers that campaign at once can produce this: the loser's ballot deposes the winner,
/// while the winner's lease makes the others refuse the loser.
#[tokio::test(start_paused = true)]
async fn replaces_a_deposed_leader_before_its_lease_ends() {
    let mut cluster = Cluster::launch(5).await;
    for _ in 0..5 {
        let leader = cluster.wait_for_leader().await;
        let raft =
            cluster.get_consensus(cluster.list_followers(leader)[0]).node.get_raft().unwrap();
        raft.trigger().elect(false).await.unwrap();
        wait_until("the leader is deposed", || {
            drop(cluster.get_consensus(leader).propose(Bytes::new()));
            cluster.find_leader().is_none()
        })
        .await;
        let start = Instant::now();
        cluster.write(1).await;
        println!("deposed, 1 ms one way: {:?}", start.elapsed());
        assert!(start.elapsed() < Duration::from_millis(100), "{:?}", start.elapsed());
        sleep_ms(1000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn overlapping_campaigns_end_before_any_election_timeout() {
    let mut cluster = Cluster::launch(5).await;
    cluster.network.set_default_delay(Duration::ZERO..=Duration::from_millis(15));
    let mut durations = Vec::new();
    for _ in 0..200 {
        let leader = cluster.wait_for_leader().await;
        cluster.kill(leader).await;
        durations.push(measure_failover(&mut cluster, leader).await);
        cluster.start(leader).await;
        cluster.check_convergence().await;
        sleep_ms(500).await;
    }
    durations.sort();
    println!("jitter: median {:?}, maximum {:?}", durations[100], durations[199]);
    assert!(
        durations[199]
            < Duration::from_millis(cluster.replicas[&1].config.tuning.election_timeout_ms)
    );
}

#[tokio::test(start_paused = true)]
async fn first_candidate_with_a_slow_disk_costs_no_second_term() {
    let mut cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    let term = cluster.get_status(leader).term;
    let first_candidate = cluster.list_followers(leader).pop().unwrap();
    cluster.get_consensus(first_candidate).set_sync_delay(Duration::from_millis(100));
    cluster.kill(leader).await;
    sleep_ms(2000).await;
    let successor = cluster.wait_for_leader().await;
    assert_eq!((successor, cluster.get_status(successor).term), (first_candidate, term + 1));
}

#[tokio::test(start_paused = true)]
async fn followers_that_once_suspected_the_leader_keep_it_when_one_link_breaks() {
    let mut cluster = Cluster::launch(5).await;
    let leader = cluster.wait_for_leader().await;
    let (status, followers) = (cluster.get_status(leader), cluster.list_followers(leader));
    for &follower in &followers {
        cluster.set_isolated(follower, true);
        sleep_ms(1500).await;
        cluster.network.heal();
        cluster.write(1).await;
        cluster.check_convergence().await;
    }
    sleep_ms(60_000).await;
    assert_eq!(cluster.get_status(leader), status);
    cluster.set_link_blocked(leader, followers[0]);
    sleep_ms(10_000).await;
    assert_eq!(cluster.get_status(leader), status, "one broken link deposed the leader");
}
