//! A late command goes to the standby too, and a lagging replica is left. Durations are virtual.

use std::time::Duration;

use kairn_protocol::ReplicaId;

use crate::{
    commands::{connect_client, time_submission},
    fixture::*,
};

fn set_reply_delay(fixture: &Fixture, replica: ReplicaId, delay_ms: u64) {
    let delay = Duration::from_millis(delay_ms);
    fixture.network.set_link_delay(&get_host(replica), "client", Some(delay..=delay));
}

#[tokio::test(start_paused = true)]
async fn leaves_a_lagging_replica_after_one_command_and_returns_later() {
    let fixture = Fixture::start().await;
    let (client, active) = connect_client(&fixture).await;
    set_reply_delay(&fixture, active, 300);
    assert!(time_submission(&client, 2).await < Duration::from_millis(60));
    sleep_ms(20).await;
    assert!(time_submission(&client, 3).await <= Duration::from_millis(4));
    set_reply_delay(&fixture, active, 1);
    sleep_ms(2_500).await;
    time_submission(&client, 4).await;
    assert_eq!(fixture.get_last_receiver(), active);
}

/// Returns the first standby of the fixture's client, which depends only on the client's key.
async fn find_standby() -> ReplicaId {
    let fixture = Fixture::start().await;
    let (client, active) = connect_client(&fixture).await;
    set_reply_delay(&fixture, active, 300);
    time_submission(&client, 2).await;
    fixture.get_last_receiver()
}

#[tokio::test(start_paused = true)]
async fn leaves_a_lagging_replica_for_another_follower_if_the_standby_leads() {
    let (leader, fixture) = (find_standby().await, Fixture::start().await);
    fixture.state.lock().leader = Some(leader);
    let (client, active) = connect_client(&fixture).await;
    set_reply_delay(&fixture, active, 300);
    time_submission(&client, 2).await;
    assert_eq!(fixture.get_last_receiver(), leader);
    sleep_ms(30).await;
    assert!(time_submission(&client, 3).await <= Duration::from_millis(4));
    assert_ne!(fixture.get_last_receiver(), leader);
}

#[tokio::test(start_paused = true)]
async fn hedges_again_if_the_standby_is_replaced_before_its_reply() {
    let (leader, fixture) = (find_standby().await, Fixture::start().await);
    fixture.state.lock().leader = Some(leader);
    let (client, active) = connect_client(&fixture).await;
    // The standby is replaced 10 s after it was opened.
    sleep_ms(9_800).await;
    fixture.state.lock().dropping_replicas = [active, leader].into();
    let elapsed = time_submission(&client, 2).await;
    assert!(elapsed < Duration::from_millis(400), "{elapsed:?}");
}

#[tokio::test(start_paused = true)]
async fn stays_and_rarely_hedges_while_every_replica_is_slow() {
    let fixture = Fixture::start().await;
    let (client, active) = connect_client(&fixture).await;
    list_replica_ids().for_each(|id| set_reply_delay(&fixture, id, 150));
    for sequence in 2..=500 {
        time_submission(&client, sequence).await;
    }
    let state = fixture.state.lock();
    let hedge_count = state.received.iter().filter(|(replica, _)| *replica != active).count();
    assert_eq!(state.received.len() - hedge_count, 500);
    assert!((1..=25).contains(&hedge_count), "{hedge_count}");
}

#[tokio::test(start_paused = true)]
async fn leaves_a_silent_replica_within_five_ticks_if_the_standby_drops_the_hedge() {
    let fixture = Fixture::start().await;
    let (client, active) = connect_client(&fixture).await;
    fixture.network.set_link_blocked(&get_host(active), "client", true);
    fixture.state.lock().dropping_replicas = list_replica_ids().collect();
    let repair = async {
        sleep_ms(100).await;
        fixture.state.lock().dropping_replicas.clear();
    };
    let (elapsed, ()) = tokio::join!(time_submission(&client, 2), repair);
    assert!((400..=510).contains(&elapsed.as_millis()), "{elapsed:?}");
}

#[tokio::test(start_paused = true)]
async fn leaves_a_lagging_replica_for_a_follower_that_failed_lately() {
    let (leader, mut fixture) = (find_standby().await, Fixture::start().await);
    fixture.state.lock().leader = Some(leader);
    let (client, active) = connect_client(&fixture).await;
    let others: Vec<_> = list_replica_ids().filter(|id| ![leader, active].contains(id)).collect();
    // After 10 s the client tries each of them as its standby, and returns to the leader.
    others.iter().for_each(|id| fixture.kill_replica(*id));
    sleep_ms(12_000).await;
    others.iter().for_each(|id| fixture.start_replica(*id));
    sleep_ms(2_000).await;
    set_reply_delay(&fixture, active, 300);
    time_submission(&client, 2).await;
    assert_eq!(fixture.get_last_receiver(), leader);
    sleep_ms(50).await;
    time_submission(&client, 3).await;
    assert!(others.contains(&fixture.get_last_receiver()));
}

#[tokio::test(start_paused = true)]
async fn hedges_promptly_again_after_every_replica_was_slow() {
    let fixture = Fixture::start().await;
    let (client, active) = connect_client(&fixture).await;
    for (delay_ms, sequences) in [(300, 2..20), (1, 20..50)] {
        list_replica_ids().for_each(|replica| set_reply_delay(&fixture, replica, delay_ms));
        for sequence in sequences {
            time_submission(&client, sequence).await;
        }
    }
    set_reply_delay(&fixture, active, 300);
    assert!(time_submission(&client, 50).await < Duration::from_millis(60));
}

#[tokio::test(start_paused = true)]
async fn leaves_a_busy_follower_for_one_that_failed_lately() {
    let (leader, mut fixture) = (find_standby().await, Fixture::start().await);
    fixture.state.lock().leader = Some(leader);
    let (client, active) = connect_client(&fixture).await;
    let others: Vec<_> = list_replica_ids().filter(|id| ![leader, active].contains(id)).collect();
    others.iter().for_each(|id| fixture.kill_replica(*id));
    sleep_ms(12_000).await;
    others.iter().for_each(|id| fixture.start_replica(*id));
    fixture.state.lock().busy_replicas = [active].into();
    sleep_ms(5_000).await;
    time_submission(&client, 2).await;
    assert!(others.contains(&fixture.get_last_receiver()));
}

#[tokio::test(start_paused = true)]
async fn prefers_the_leader_to_a_follower_that_cannot_reach_it() {
    let (leader, mut fixture) = (find_standby().await, Fixture::start().await);
    fixture.state.lock().leader = Some(leader);
    fixture.state.lock().reports_unreachable_leader = true;
    let (client, active) = connect_client(&fixture).await;
    let others = list_replica_ids().filter(|id| ![leader, active].contains(id));
    others.for_each(|id| fixture.kill_replica(id));
    fixture.state.lock().busy_replicas = [active].into();
    sleep_ms(5_000).await;
    for sequence in 2..40 {
        time_submission(&client, sequence).await;
        assert_eq!(fixture.get_last_receiver(), leader);
        sleep_ms(1_000).await;
    }
}
