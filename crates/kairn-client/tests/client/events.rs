//! The resumable event stream.

use std::time::Duration;

use kairn_client::ClientError;
use kairn_protocol::StreamId;
use tokio::time::{Instant, timeout};
use tonic::Code;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn delivers_each_event_once_through_failovers_and_cancelled_calls() {
    let mut fixture = Fixture::start().await;
    fixture.state.lock().last_log_index = 40;
    let mut stream = fixture.create_client().subscribe(StreamId::NETWORK, 4);
    let mut frames = Vec::new();
    let deadline = Instant::now() + Duration::from_secs(30);
    while stream.cursor() < 40 {
        assert!(Instant::now() < deadline, "the stream stalled at {}", stream.cursor());
        let Ok(page) = timeout(Duration::from_millis(7), stream.next_page()).await else {
            continue;
        };
        let page = page.unwrap();
        frames.extend(page.frames);
        match page.through_index {
            10 | 22 => fixture.kill_replica(page.replica),
            16 | 28 => fixture.network.set_host_isolated(&get_host(page.replica), true),
            _ => {}
        }
    }
    assert!(frames.into_iter().eq(5..=40));
}

#[tokio::test(start_paused = true)]
async fn reads_a_page_again_from_another_replica_after_a_ban() {
    let fixture = Fixture::start().await;
    fixture.state.lock().last_log_index = 10;
    let client = fixture.create_client();
    let rejected = client.subscribe(StreamId::NETWORK, 0).next_page().await.unwrap();
    client.ban_replica(rejected.replica);
    let page = client.subscribe(StreamId::NETWORK, 0).next_page().await.unwrap();
    assert!(page.replica != rejected.replica && page.frames == rejected.frames);
}

#[tokio::test(start_paused = true)]
async fn leaves_a_silent_replica_together_with_the_submit_stream() {
    let fixture = Fixture::start().await;
    fixture.state.lock().last_log_index = 100;
    let client = fixture.create_client();
    client.submit(sign_command(&client, 1)).await.unwrap();
    let mut stream = client.subscribe(StreamId::NETWORK, 0);
    let replica = stream.next_page().await.unwrap().replica;
    fixture.network.set_host_isolated(&get_host(replica), true);
    let _submission = client.submit(sign_command(&client, 2));
    timeout(Duration::from_millis(600), stream.next_page()).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn reports_a_stream_that_the_client_may_not_read() {
    let fixture = Fixture::start().await;
    let failures = list_replica_ids().map(|id| (id, Code::PermissionDenied));
    fixture.state.lock().failures = failures.collect();
    let result = fixture.create_client().subscribe(StreamId(7), 0).next_page().await;
    assert!(matches!(result, Err(ClientError::PermissionDenied(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn leaves_a_replica_that_sends_only_heartbeats_before_the_expected_index() {
    let fixture = Fixture::start().await;
    fixture.state.lock().last_log_index = 10;
    let client = fixture.create_client();
    let stalled = client.subscribe(StreamId::NETWORK, 0).next_page().await.unwrap().replica;
    fixture.state.lock().stalled_replicas.insert(stalled);
    let mut stream = client.subscribe(StreamId::NETWORK, 0);
    assert!(timeout(Duration::from_secs(60), stream.next_page()).await.is_err());
    stream.expect_index(10);
    let page = timeout(Duration::from_secs(10), stream.next_page()).await.unwrap().unwrap();
    assert_ne!(page.replica, stalled);
}
