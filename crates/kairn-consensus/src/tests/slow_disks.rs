//! Elections while a vote takes longer than an election timeout to store. The durations here are
//! simulated, so they do not depend on the machine.

use std::time::Duration;

use tokio::time::timeout;

use super::{cluster::*, failover::measure_failover};

fn set_sync_delays(cluster: &Cluster, ids: &[u64], delay_ms: u64) {
    for &id in ids {
        cluster.get_consensus(id).set_sync_delay(Duration::from_millis(delay_ms));
    }
}

/// Stops the leader of a new cluster, after it has slowed the followers whose bit is in `slow_mask`.
async fn fail_leader(
    voter_count: u64,
    slow_mask: u32,
    delay_ms: u64,
    is_killed: bool,
) -> (Cluster, u64) {
    let mut cluster = Cluster::launch(voter_count).await;
    let leader = cluster.wait_for_leader().await;
    for (index, id) in cluster.list_followers(leader).into_iter().enumerate() {
        set_sync_delays(&cluster, &[id], delay_ms * u64::from(slow_mask >> index & 1));
    }
    if is_killed {
        cluster.kill(leader).await;
    } else {
        cluster.set_isolated(leader, true);
    }
    (cluster, leader)
}

#[tokio::test(start_paused = true)]
async fn slow_majority_elects_and_keeps_a_leader() {
    for (voter_count, slow_mask) in [(3, 1), (3, 2), (3, 3), (5, 3), (5, 12), (5, 7), (5, 15)] {
        for (delay_ms, is_killed) in [(600, true), (1000, false), (1400, true), (2400, false)] {
            let case = format!("{voter_count} voters, slow_mask {slow_mask}, {delay_ms} ms");
            let (mut cluster, _) = fail_leader(voter_count, slow_mask, delay_ms, is_killed).await;
            let write = async {
                while !cluster.try_write(4 * delay_ms).await {
                    sleep_ms(10).await;
                }
            };
            let result = timeout(Duration::from_millis(10 * delay_ms), write).await;
            assert!(result.is_ok(), "no commit with {case}");
            // The entries that reduce the active set would take syncs of their own.
            let node = cluster.get_consensus(cluster.wait_for_leader().await).node.clone();
            let _guard = node.membership_lock.lock().await;
            let status = cluster.get_status(cluster.wait_for_leader().await);
            for _ in 0..5 {
                assert!(cluster.try_write(2 * delay_ms).await, "{case}");
            }
            assert_eq!(cluster.get_status(cluster.wait_for_leader().await), status, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn slow_minority_does_not_delay_failover() {
    for slow_mask in [1, 2, 4, 8] {
        for (is_killed, limit_ms) in [(true, 300), (false, 1000)] {
            let (mut cluster, leader) = fail_leader(5, slow_mask, 3000, is_killed).await;
            let duration = measure_failover(&mut cluster, leader).await;
            println!("slow_mask {slow_mask}, is_killed {is_killed}: {duration:?}");
            assert!(duration < Duration::from_millis(limit_ms), "{duration:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn slow_election_does_not_delay_the_next_failover() {
    let (mut cluster, _) = fail_leader(5, 15, 2800, true).await;
    sleep_ms(25_000).await;
    set_sync_delays(&cluster, &cluster.list_running(), 0);
    let leader = cluster.wait_for_leader().await;
    cluster.kill(leader).await;
    let duration = measure_failover(&mut cluster, leader).await;
    assert!(duration < Duration::from_millis(300), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn elects_within_two_seconds_after_a_long_partition() {
    for delay_ms in [0, 2800] {
        let (mut cluster, leader) = fail_leader(3, 3, delay_ms, true).await;
        let followers = cluster.list_running();
        cluster.set_isolated(followers[0], true);
        sleep_ms(300_000).await;
        set_sync_delays(&cluster, &followers, 0);
        cluster.network.heal();
        let duration = measure_failover(&mut cluster, leader).await;
        println!("partition, {delay_ms} ms: {duration:?}");
        assert!(duration < Duration::from_secs(2), "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn elects_within_two_seconds_after_a_disk_stall() {
    for slow_mask in [1, 2, 3] {
        for stall_ms in [3000, 9000, 11_000, 60_000] {
            let (mut cluster, leader) = fail_leader(3, slow_mask, stall_ms, true).await;
            sleep_ms(500).await;
            set_sync_delays(&cluster, &cluster.list_running(), 0);
            sleep_ms(stall_ms - 500).await;
            let duration = measure_failover(&mut cluster, leader).await;
            println!("slow_mask {slow_mask}, stall of {stall_ms} ms: {duration:?}");
            assert!(duration < Duration::from_secs(2), "{duration:?}");
        }
    }
}

/// With one replica dead and one restarting, only a commit by the other three gives floors.
#[tokio::test(start_paused = true)]
async fn replica_rejoins_while_each_commit_waits_for_a_slow_disk() {
    for delay_ms in [1200, 2400] {
        let mut cluster = Cluster::launch(5).await;
        let followers = cluster.list_followers(cluster.wait_for_leader().await);
        set_sync_delays(&cluster, &followers[2..3], delay_ms);
        cluster.kill(followers[0]).await;
        cluster.kill(followers[1]).await;
        cluster.start(followers[1]).await;
        wait_until("the replica rejoins", || cluster.get_status(followers[1]).is_rejoined).await;
    }
}

#[tokio::test(start_paused = true)]
async fn commits_and_rejoins_in_one_term_however_long_a_needed_follower_syncs() {
    for delay_ms in [1600, 2900, 3500, 9000] {
        let mut cluster = Cluster::launch(5).await;
        let leader = cluster.wait_for_leader().await;
        let (followers, term) = (cluster.list_followers(leader), cluster.get_status(leader).term);
        cluster.kill(followers[0]).await;
        cluster.kill(followers[1]).await;
        set_sync_delays(&cluster, &followers[2..3], delay_ms);
        for _ in 0..5 {
            // The second entry waits for the sync of the first, and then for its own.
            drop(cluster.get_consensus(leader).propose(Default::default()));
            sleep_ms(10).await;
            assert!(cluster.try_write(2 * delay_ms + 100).await, "delay_ms is {delay_ms}");
        }
        cluster.start(followers[1]).await;
        wait_until("the replica rejoins", || cluster.get_status(followers[1]).is_rejoined).await;
        assert_eq!(cluster.get_status(leader).term, term, "delay_ms is {delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn entry_that_follows_a_commit_waits_for_one_slow_sync_beside_other_entries() {
    let mut cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let (followers, consensus) =
        (cluster.list_followers(leader), cluster.get_consensus(leader).clone());
    cluster.kill(followers[0]).await;
    set_sync_delays(&cluster, &followers[1..], 3500);
    let propose_steadily = async {
        loop {
            drop(consensus.propose(vec![1].into()));
            sleep_ms(100).await;
        }
    };
    let measure_commits = async {
        let mut durations = Vec::new();
        for _ in 0..6 {
            let start = tokio::time::Instant::now();
            consensus.propose(vec![2].into()).await.unwrap();
            durations.push(start.elapsed());
        }
        durations
    };
    let durations = tokio::select! {
        biased;
        durations = measure_commits => durations,
        () = propose_steadily => unreachable!(),
    };
    assert!(durations[2..].iter().all(|it| it.as_millis() < 4000), "{durations:?}");
}
