//! Transfers that take far longer than any timeout, and make progress throughout.

use super::cluster::*;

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
