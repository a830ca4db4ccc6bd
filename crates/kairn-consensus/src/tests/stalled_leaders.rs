//! Leaders whose heartbeats arrive, and that cannot work.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use kairn_protocol::ReplicaId;
use tonic::Status;

use super::cluster::*;
use crate::PayloadCodec;

/// Once it is set, no append of its replica that has a payload is answered.
#[derive(Debug, Default)]
struct DroppingCodec(AtomicBool);

impl PayloadCodec for DroppingCodec {
    fn encode_payloads(&self, payloads: &[Bytes]) -> Option<Bytes> {
        (self.0.load(SeqCst) && !payloads.is_empty()).then(|| Bytes::from_static(b"dropped"))
    }

    fn decode_payloads(&self, _: ReplicaId, _: Bytes) -> BoxFuture<'_, Result<Vec<Bytes>, Status>> {
        std::future::pending().boxed()
    }
}

async fn wait_for_successor(cluster: &mut Cluster, leader: u64) {
    wait_until("another replica leads", || cluster.find_leader().is_some_and(|id| id != leader))
        .await;
    cluster.write(3).await;
}

#[tokio::test(start_paused = true)]
async fn leader_that_accepts_no_call_is_replaced() {
    for voter_count in [3, 5] {
        let mut cluster = Cluster::launch(voter_count).await;
        let leader = cluster.wait_for_leader().await;
        *cluster.get_replica(leader).peers.is_refusing_calls.lock() = true;
        wait_for_successor(&mut cluster, leader).await;
        let mut status = cluster.get_status(cluster.wait_for_leader().await);
        sleep_ms(30_000).await;
        status.inactive_voters = to_replica_ids((voter_count == 5).then_some(leader));
        assert_eq!(cluster.get_status(cluster.wait_for_leader().await), status);
    }
}

#[tokio::test(start_paused = true)]
async fn leader_whose_entries_are_dropped_is_replaced() {
    for voter_count in [3, 5] {
        let mut cluster = Cluster::new(voter_count, 1);
        let codecs: Vec<_> =
            (0..=voter_count).map(|_| Arc::new(DroppingCodec::default())).collect();
        for id in 1..=voter_count {
            cluster.get_replica(id).config.payload_codec = Some(codecs[id as usize].clone());
        }
        cluster.start_all(1..=voter_count).await;
        cluster.write(1).await;
        let leader = cluster.wait_for_leader().await;
        codecs[leader as usize].0.store(true, SeqCst);
        assert!(!cluster.try_write(100).await);
        wait_for_successor(&mut cluster, leader).await;
        cluster.check_convergence().await;
    }
}

#[tokio::test(start_paused = true)]
async fn leader_that_applies_nothing_is_replaced_only_if_the_others_do() {
    let mut cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let status = cluster.get_status(leader);
    sleep_ms(60_000).await;
    assert_eq!(cluster.get_status(leader), status);
    for id in cluster.list_followers(leader) {
        cluster.get_consensus(id).update_report(|report| report.applied.settlement += 1);
    }
    wait_for_successor(&mut cluster, leader).await;
}

#[tokio::test(start_paused = true)]
async fn leader_keeps_leading_through_a_transfer_of_a_minute() {
    let mut cluster = Cluster::launch(3).await;
    let status = cluster.get_status(cluster.wait_for_leader().await);
    cluster.network.set_bandwidth(Some(50_000));
    cluster.payload_bytes = 3_000_000;
    assert!(cluster.try_write(90_000).await);
    assert_eq!(cluster.get_status(cluster.wait_for_leader().await), status);
}

#[tokio::test(start_paused = true)]
async fn leader_that_applies_nothing_is_replaced_although_its_links_flap() {
    let mut cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let followers = cluster.list_followers(leader);
    for &id in &followers {
        cluster.get_consensus(id).update_report(|report| report.applied.settlement += 1);
    }
    // The followers cannot elect each other, so only the leader's transfer raises the term.
    let term = cluster.get_status(leader).term;
    let set_blocked = |cluster: &mut Cluster, is_flap: bool| {
        for &id in &followers {
            let blocked = (1..=3).filter(|other| is_flap || *other != leader);
            *cluster.get_replica(id).peers.blocked.lock() = to_replica_ids(blocked);
        }
    };
    for _ in 0..6 {
        set_blocked(&mut cluster, true);
        sleep_ms(900).await;
        set_blocked(&mut cluster, false);
        sleep_ms(3_000).await;
    }
    assert!(cluster.get_status(leader).term > term);
}
