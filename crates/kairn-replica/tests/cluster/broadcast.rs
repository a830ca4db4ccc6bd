//! Entries whose bytes the followers get from each other. Durations are virtual.

use std::time::Duration;

use kairn_protocol::Command;
use kairn_replica::testing::get_replica_host;
use tokio::time::Instant;

use crate::fixture::*;

/// Submits 40 trades at replicas that all broadcast, while the links between the followers have
/// `delay`, or are blocked. Returns the fastest and the slowest acknowledgement, once every replica has
/// settled them.
async fn time_purchases(mut fixture: Fixture, delay: Option<Duration>) -> [Duration; 2] {
    let replicas: Vec<_> = fixture.cluster.machines.keys().copied().collect();
    for id in &replicas {
        fixture.cluster.kill_replica(*id);
        fixture.cluster.get_machine(*id).config.tuning.broadcast_bytes_per_second = 0;
        fixture.cluster.start_replica(*id);
        fixture.wait_for_status(*id, |status| status.is_serving).await;
    }
    // A purchase that meets a close waits for two commits, and only some runs would have one.
    let first_close_ms = (fixture.cluster.wall_clock)() + 8_000;
    fixture.operator.execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
    sleep_ms(2_000).await;
    let leader = fixture.find_leader().await;
    let followers = || replicas.iter().filter(|id| **id != leader).map(|id| get_replica_host(*id));
    for from in followers() {
        for to in followers() {
            let network = &fixture.cluster.network;
            network.set_link_delay(&from, &to, delay.map(|delay| delay..=delay));
            network.set_link_blocked(&from, &to, delay.is_none());
        }
    }
    let mut batch_id = fixture.purchase("first").await.batch_id();
    let (mut fastest, mut slowest) = (Duration::MAX, Duration::ZERO);
    for index in 1..40 {
        let start = Instant::now();
        batch_id = fixture.purchase(&format!("T{index}")).await.batch_id();
        (fastest, slowest) = (fastest.min(start.elapsed()), slowest.max(start.elapsed()));
    }
    for id in replicas {
        fixture.check_settled(id, batch_id, 40).await;
    }
    [fastest, slowest]
}

#[tokio::test(start_paused = true)]
async fn follower_reads_a_late_or_lost_bundle_from_the_leader() {
    let direct = time_purchases(Fixture::start().await, Some(Duration::from_millis(1))).await;
    for delay in [Some(Duration::from_millis(500)), None] {
        let delayed = time_purchases(Fixture::start().await, delay).await;
        let added_ms = [0, 1].map(|index| delayed[index].saturating_sub(direct[index]).as_millis());
        // The lower bound shows that all appends did refer to bundles.
        assert!(added_ms[0] >= 5 && added_ms[1] <= 25, "{added_ms:?} with a delay of {delay:?}");
    }
}
