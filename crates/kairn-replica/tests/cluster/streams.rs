//! The order of a member's streams at the leader, and the rules that a member's node must implement.

use std::time::Duration;

use futures::future::join_all;
use kairn_client::ClientError;
use kairn_protocol::*;
use kairn_replica::Faults;
use tokio::time::Instant;

use crate::fixture::*;

/// A refusal would cost each early group a retry, and so a multiple of the one commit.
#[tokio::test(start_paused = true)]
async fn groups_that_arrive_in_reverse_on_several_connections_apply_at_once_and_in_order() {
    let mut fixture = Fixture::start().await;
    // Each client has a connection of its own.
    let clients = Vec::from_iter((0..5).map(|_| create_client(&mut fixture.cluster, "AAAADEFF")));
    for (index, client) in clients.iter().enumerate() {
        client.execute(&build_purchases(&[format!("first-{index}")])).await.unwrap();
    }
    let (first_sequence, start) = (clients[0].get_trade_sequence().await.unwrap(), Instant::now());
    let submit_group = async |index: u64| {
        sleep_ms(10 * (20 - index)).await;
        let command = build_purchases(&[format!("T{index}")]);
        let client = &clients[index as usize % clients.len()];
        match get_row_result(
            client.execute_with_sequence(&command, first_sequence + index).await.unwrap(),
        ) {
            TradeAck::Accepted(number) => number,
            ack => panic!("group {index} got {ack:?}"),
        }
    };
    let numbers = join_all((0..20).map(submit_group)).await;
    assert!(numbers.is_sorted(), "{numbers:?}");
    assert!(start.elapsed() < Duration::from_millis(250), "{:?} of virtual time", start.elapsed());
    fixture.check_settled(ReplicaId(1), numbers[19].batch_id(), 25).await;
}

#[tokio::test(start_paused = true)]
async fn member_node_that_lacks_the_active_rules_is_told_to_upgrade() {
    let (mut fixture, version) = (Fixture::start().await, RULES_VERSION + 1);
    for id in (1..=5).map(ReplicaId) {
        fixture
            .cluster
            .set_faults(id, &Faults { rules_version: Some(version), ..Faults::default() });
    }
    sleep_ms(5_000).await;
    let last_frozen = fixture.operator.get_status().await.unwrap().pipeline.last_frozen;
    let first_batch = BatchId(last_frozen.0 + 3);
    fixture.operator.execute(&Command::ActivateRules { version, first_batch }).await.unwrap();
    fixture.members[0].get_identity().await.unwrap();
    fixture.wait_for_batch(ReplicaId(1), first_batch).await;
    let error = fixture.members[0].get_identity().await.unwrap_err();
    assert!(
        matches!(&error, ClientError::WrongNetwork(it) if it.contains("upgrade it")),
        "{error}"
    );
    fixture.operator.get_identity().await.unwrap();
}
