//! Transfers that take far longer than any timeout, and round trips above the election timeout.

use std::time::Duration;

use super::{cluster::*, failover::measure_failover};

const BYTES_PER_SECOND: u32 = 2_500_000;
/// Takes eight seconds.
const PAYLOAD_BYTES: usize = 20_000_000;

#[tokio::test(start_paused = true)]
async fn commits_a_large_entry_on_a_slow_link() {
    let mut cluster = Cluster::launch(3).await;
    cluster.network.set_bandwidth(Some(BYTES_PER_SECOND));
    cluster.payload_bytes = PAYLOAD_BYTES;
    assert!(cluster.try_write(12_000).await);
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn copies_a_log_with_a_large_entry_on_a_slow_link() {
    let mut cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let followers = cluster.list_followers(leader);
    cluster.cut_power(followers[0]).await;
    cluster.payload_bytes = PAYLOAD_BYTES;
    cluster.write(1).await;
    cluster.erase_disk(followers[1]).await;
    cluster.cut_power(leader).await;
    cluster.network.set_bandwidth(Some(BYTES_PER_SECOND));
    cluster.start_all(1..=3).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn commits_and_reads_steadily_with_a_long_round_trip_to_a_needed_follower() {
    for (round_trip_ms, is_leader_killed) in
        [(400, false), (700, false), (700, true), (1000, false), (1000, true)]
    {
        let case = format!("round_trip_ms {round_trip_ms}, is_leader_killed {is_leader_killed}");
        let mut cluster = Cluster::launch(3).await;
        let leader = cluster.wait_for_leader().await;
        cluster.kill(if is_leader_killed { leader } else { leader % 3 + 1 }).await;
        cluster.set_delay_ms(round_trip_ms / 2);
        cluster.network.reset_connections(&get_host(cluster.list_running()[0]));
        sleep_ms(20 * round_trip_ms).await;
        let running = cluster.list_running();
        let statuses =
            Vec::from_iter(running.iter().map(|&id| cluster.get_consensus(id).watch_status()));
        for _ in 0..10 {
            assert!(cluster.try_write(2 * round_trip_ms + 100).await, "{case}");
            for &id in &running {
                assert!(cluster.get_consensus(id).get_read_index().await.is_ok(), "{case}");
            }
        }
        assert!(statuses.iter().all(|status| !status.has_changed().unwrap()), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_link_delays_no_failover_once_it_is_fast_again() {
    let mut cluster = Cluster::launch(5).await;
    cluster.set_delay_ms(350);
    sleep_ms(20_000).await;
    cluster.set_delay_ms(1);
    sleep_ms(10_000).await;
    let leader = cluster.wait_for_leader().await;
    cluster.set_isolated(leader, true);
    assert!(measure_failover(&mut cluster, leader).await < Duration::from_millis(700));
}
