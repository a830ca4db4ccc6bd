//! When a client leaves a replica, and when it stays. Durations are virtual.

use crate::{
    commands::{connect_client, time_submission},
    fixture::*,
};

#[tokio::test(start_paused = true)]
async fn reports_the_replica_that_receives_its_commands() {
    let mut fixture = Fixture::start().await;
    let (client, active) = connect_client(&fixture).await;
    assert_eq!(client.get_submit_replica(), Some(active));
    fixture.kill_replica(active);
    time_submission(&client, 2).await;
    assert_ne!(fixture.get_last_receiver(), active);
    assert_eq!(client.get_submit_replica(), Some(fixture.get_last_receiver()));
}

#[tokio::test(start_paused = true)]
async fn sends_other_commands_ahead_of_waiting_trade_groups() {
    let fixture = Fixture::start().await;
    let client = fixture.create_client();
    let commands = [sign_group(&client, 1, 0), sign_group(&client, 2, 0), sign_command(&client, 3)];
    futures::future::try_join_all(commands.map(|command| client.submit(command))).await.unwrap();
    assert!(fixture.state.lock().received.iter().map(|(_, it)| it.sequence).eq([3, 1, 2]));
}

#[tokio::test(start_paused = true)]
async fn leaves_replicas_less_often_while_all_stay_silent() {
    let fixture = Fixture::start().await;
    let (client, _) = connect_client(&fixture).await;
    let _submission = client.submit_without_timeout(sign_command(&client, 2));
    let mut copy_counts = Vec::new();
    fixture.state.lock().dropping_replicas = list_replica_ids().collect();
    // Each replica is silent for 700 ms of every second.
    for _ in 0..9 {
        for (is_blocked, duration_ms) in [(true, 700), (false, 300)] {
            for id in list_replica_ids() {
                fixture.network.set_link_blocked(&get_host(id), "client", is_blocked);
            }
            sleep_ms(duration_ms).await;
        }
        copy_counts.push(fixture.state.lock().received.len());
    }
    assert!(copy_counts[0] > 2 && copy_counts[3] == copy_counts[8], "{copy_counts:?}");
}
