//! Crashes, partitions and changes of the replica set.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use kairn_client::ClientError;
use kairn_protocol::*;
use kairn_replica::{CrashPoint, Faults, ReplicaError, testing::*};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn acknowledged_trade_survives_power_loss_on_every_replica() {
    let mut fixture = Fixture::start().await;
    let early = fixture.purchase("early").await;
    fixture.wait_for_status(ReplicaId(1), |status| status.snapshot_index > 0).await;
    let late = fixture.purchase("late").await;
    (1..=5).for_each(|id| fixture.cluster.cut_power(ReplicaId(id)));
    fixture.cluster.start_all();
    assert_eq!(fixture.try_purchase("early").await.unwrap(), TradeAck::Duplicate(early));
    assert_eq!(fixture.try_purchase("late").await.unwrap(), TradeAck::Duplicate(late));
    fixture.check_settled(ReplicaId(2), late.batch_id(), 2).await;
}

#[tokio::test(start_paused = true)]
async fn leader_crash_at_freeze_puts_each_trade_in_one_batch() {
    for crash_point in [CrashPoint::BeforeCommit, CrashPoint::AfterCommit] {
        let mut fixture = Fixture::start().await;
        let (leader, follower) = (fixture.find_leader().await, fixture.find_follower().await);
        let faults =
            Faults { delay_settle: true, crash_at_freeze: Some(crash_point), ..Faults::default() };
        fixture.cluster.set_faults(leader, &faults);
        let mut numbers = Vec::new();
        for index in 0..200 {
            numbers.push(fixture.purchase(&format!("T{index}")).await);
            sleep_ms(15).await;
        }
        assert!(matches!(
            fixture.cluster.take_failure(leader).await,
            Some(ReplicaError::InjectedCrash)
        ));
        assert!(numbers.is_sorted_by(|left, right| left < right));
        fixture.check_settled(follower, numbers[199].batch_id(), 200).await;
        assert_eq!(fixture.get_status(follower).await.unwrap().max_batches_in_flight, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn leader_without_a_majority_refuses_trades_reads_and_settlement() {
    let mut fixture = Fixture::start().await;
    let leader = fixture.find_leader().await;
    fixture.cluster.set_faults(
        leader,
        &Faults {
            blocked_peers: (1..=5).filter(|id| *id != leader.0).collect(),
            ..Faults::default()
        },
    );
    sleep_ms(2_000).await;
    let isolated = fixture.get_status(leader).await.unwrap();
    assert!(!isolated.is_serving);
    let read = fixture.members[0].with_replica(leader).get_account(MemberId(0)).await;
    assert!(matches!(read, Err(ClientError::Unavailable { .. })), "{read:?}");

    let batch_id = fixture.purchase("T1").await.batch_id();
    fixture.check_settled(ReplicaId(leader.0 % 5 + 1), batch_id, 1).await;
    assert_eq!(fixture.get_status(leader).await.unwrap().pipeline, isolated.pipeline);
    fixture.cluster.set_faults(leader, &Faults::default());
    fixture.check_settled(leader, batch_id, 1).await;
}

#[tokio::test(start_paused = true)]
async fn leader_that_lags_in_applying_hands_over() {
    let mut fixture = Fixture::start().await;
    // Every replica gets a thread delay, which applies only to the one that `stalled` names.
    let stalled = Arc::new(AtomicU64::new(0));
    for id in (1..=5).map(ReplicaId) {
        let stalled = stalled.clone();
        fixture.cluster.kill_replica(id);
        fixture.cluster.get_machine(id).thread_delay = Some(Arc::new(move |name| {
            let is_stalled = name == "admission" && stalled.load(SeqCst) == id.0;
            Duration::from_secs(if is_stalled { 600 } else { 0 })
        }));
    }
    fixture.cluster.start_all();
    fixture.purchase("first").await;
    sleep_ms(2_000).await;
    let leader = fixture.find_leader().await;
    stalled.store(leader.0, SeqCst);
    // Each purchase is one entry. The stalled leader closes no batch.
    let mut last_number = None;
    for index in 0..400 {
        last_number = Some(fixture.purchase(&format!("T{index}")).await);
    }
    let follower = ReplicaId(leader.0 % 5 + 1);
    fixture.check_settled(follower, last_number.unwrap().batch_id(), 401).await;
}

#[tokio::test(start_paused = true)]
async fn client_reports_an_unknown_outcome_without_a_majority() {
    let mut fixture = Fixture::start().await;
    let sequence = fixture.members[0].get_trade_sequence().await.unwrap();
    (1..=3).for_each(|id| fixture.cluster.kill_replica(ReplicaId(id)));
    let result = fixture.members[0]
        .with_timeout(Duration::from_secs(3))
        .execute_with_sequence(&build_purchases(&["T1"]), sequence)
        .await;
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn new_replica_replaces_the_leader_and_signs_certificates() {
    let mut fixture = Fixture::start().await;
    fixture.purchase("before").await;
    fixture.wait_for_status(ReplicaId(1), |status| status.snapshot_index > 0).await;
    let (removed, added) = (fixture.find_leader().await, ReplicaId(6));
    fixture.cluster.add_machine(added);
    fixture.cluster.start_replica(added);
    fixture.operator.execute(&Command::AddReplica(describe_replica(added))).await.unwrap();
    fixture.operator = create_client(&mut fixture.cluster, "operator");
    fixture.auditor = create_client(&mut fixture.cluster, "auditor");
    fixture
        .wait_for_status(added, |status| status.is_serving && status.voters.contains(&added))
        .await;
    sleep_ms(3_000).await;
    fixture.operator.execute(&Command::RemoveReplica { replica: removed }).await.unwrap();
    let status = fixture.wait_for_status(added, |status| status.confirms_removal(removed)).await;
    assert!(!status.voters.contains(&removed));
    let rejoining_status = ReplicaStatus { voters: Vec::new(), ..status.clone() };
    assert!(!rejoining_status.confirms_removal(removed));
    fixture.wait_for_batch(added, BatchId(status.pipeline.last_settled.0 + 2)).await;
    assert!(!fixture.get_status(removed).await.unwrap().is_serving);

    // With two more replicas down, every majority includes the new one.
    status.voters.iter().take(2).for_each(|id| fixture.cluster.kill_replica(*id));
    sleep_ms(5_000).await;
    fixture.members[0] = create_client(&mut fixture.cluster, "AAAADEFF");
    let batch_id = fixture.purchase("after").await.batch_id();
    fixture.check_settled(added, batch_id, 2).await;
    let certificate =
        fixture.operator.get_batch(batch_id).await.unwrap().unwrap().certificate.unwrap();
    assert!(certificate.attestations.iter().any(|attestation| attestation.replica == added));
}

#[tokio::test(start_paused = true)]
async fn client_reaches_a_configured_replica_that_the_ledger_lists_later() {
    let mut fixture = Fixture::start().await;
    let added = ReplicaId(6);
    fixture.cluster.add_machine(added);
    fixture.cluster.start_replica(added);
    fixture.operator = create_client(&mut fixture.cluster, "operator");
    // By now the client has polled the ledger's replica set, which lacks the new replica.
    sleep_ms(2_000).await;
    assert_eq!(fixture.operator.list_replicas().len(), 5);
    assert_eq!(fixture.get_status(added).await.map(|status| status.replica), Some(added));
}

#[tokio::test(start_paused = true)]
async fn client_leaves_a_follower_only_while_that_cannot_reach_the_leader() {
    let mut fixture = Fixture::start().await;
    let client = fixture.members[0].clone();
    fixture.purchase("first").await;
    let follower = client.get_submit_replica().unwrap();
    fixture.cluster.kill_replica(follower);
    fixture.cluster.get_machine(follower).outgoing_host = "outgoing".to_owned();
    fixture.cluster.start_replica(follower);
    let (network, leader) = (fixture.cluster.network.clone(), fixture.find_leader().await);
    let leader_host = get_replica_host(leader);
    sleep_ms(60_000).await;
    let mut trade_ids = (0..).map(|index| format!("T{index}"));
    let mut list_servers = async |trade_count| {
        let mut servers = Vec::new();
        for trade_id in trade_ids.by_ref().take(trade_count) {
            fixture.purchase(&trade_id).await;
            servers.push(client.get_submit_replica().unwrap());
            sleep_ms(100).await;
        }
        servers
    };
    assert_eq!(list_servers(20).await, [follower; 20]);
    network.set_link_blocked("outgoing", &leader_host, true);
    let servers = list_servers(200).await;
    assert!(!servers[15..].contains(&follower), "{servers:?}");
    network.set_link_blocked("outgoing", &leader_host, false);
    assert_eq!(list_servers(600).await.last(), Some(&follower));
}
