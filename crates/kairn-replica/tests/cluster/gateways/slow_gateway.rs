//! A member whose gateway becomes slow while it submits.

use kairn_client::{Client, ServerId};

use super::*;

const GROUP_COUNT: u64 = 200;
const GROUP_INTERVAL_MS: u64 = 10;
/// A reply then takes 70 ms: more than the least delay of a hedge, but less than the standby needs to win.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(30);

/// Signs a group after which the ledger keeps the results of all unanswered groups.
fn sign_group(fixture: &GatewayFixture, group_index: u64) -> SignedCommand {
    let Command::SubmitRows(mut group) = build_purchases(&[format!("T{group_index}")]) else {
        unreachable!("build_purchases returns SubmitRows");
    };
    group.unread_group_count = limits::SEQUENCE_WINDOW as u32;
    let payload = SignedCommand::encode_tagged_payload(
        &Command::SubmitRows(group),
        &CommandFields::default(),
    );
    let sequence = CommandStream::Trades.compute_first_sequence(NodeEpoch(0)) + group_index;
    SignedCommand::sign_payload(
        fixture.get_network_id(),
        SIGNER,
        sequence,
        payload,
        &derive_key(BUYER),
    )
}

/// Submits groups in an open loop, and returns the 99th percentile of their latencies.
async fn measure_ack_p99(fixture: &GatewayFixture, client: &Client, first_index: u64) -> Duration {
    let mut tasks = tokio::task::JoinSet::new();
    for group_index in first_index..first_index + GROUP_COUNT {
        let (start, submission) = (Instant::now(), client.submit(sign_group(fixture, group_index)));
        tasks.spawn(async move {
            assert_applied(Ok(submission.await.unwrap()));
            start.elapsed()
        });
        sleep_ms(GROUP_INTERVAL_MS).await;
    }
    let mut latencies = tasks.join_all().await;
    latencies.sort_unstable();
    latencies[latencies.len() * 99 / 100]
}

#[tokio::test(start_paused = true)]
async fn member_leaves_a_gateway_whose_steady_lag_no_hedge_overtakes() {
    let mut fixture = GatewayFixture::start().await;
    let _second_gateway = start_gateway(&mut fixture.network, GatewayId(2), "gateway-2").await;
    let client = create_client(&mut fixture.network.cluster, BUYER);
    client.enable_gateways().await;
    assert_applied(Ok(client.submit(sign_group(&fixture, 0)).await.unwrap()));
    sleep_ms(5_000).await;
    let normal_p99 = measure_ack_p99(&fixture, &client, 1).await;

    let member_key = derive_key(BUYER).public_key();
    let compute_rank = |id| ServerId::Gateway(GatewayId(id)).compute_rank(member_key);
    let host = if compute_rank(1) < compute_rank(2) { "gateway" } else { "gateway-2" };
    for (from_host, to_host) in [(BUYER, host), (host, BUYER)] {
        let delay = Some(SLOW_LINK_DELAY..=SLOW_LINK_DELAY);
        fixture.network.cluster.network.set_link_delay(from_host, to_host, delay);
    }
    let first_p99 = measure_ack_p99(&fixture, &client, 1 + GROUP_COUNT).await;
    assert!(first_p99 > 2 * SLOW_LINK_DELAY, "the member did not use {host}");
    let later_p99 = measure_ack_p99(&fixture, &client, 1 + 2 * GROUP_COUNT).await;
    assert!(later_p99 <= 2 * normal_p99, "{later_p99:?}, against {normal_p99:?} without the lag");
}
