//! A node with an empty disk starts from the checkpoint that the replicas keep for it.

use std::sync::Arc;

use kairn_member::{FundingPolicy, MemberNode, Observer};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use parking_lot::Mutex;

use crate::{fixture::*, slow_disk::assert_statements_stored};

#[derive(Default)]
struct FirstCall(Mutex<Option<BatchId>>);

impl Observer for FirstCall {
    fn on_funding_called(&self, _: LogIndex, call: &FundingCall) {
        self.0.lock().get_or_insert(call.batch_id);
    }
}

/// Replaces `buyer` with a node on an empty disk. Also returns the first batch that its books read.
async fn replace_disk(
    fixture: &mut Fixture,
    buyer: MemberNode,
    policy: FundingPolicy,
) -> (MemberNode, BatchId) {
    fixture.cut_power(buyer);
    fixture.disks[0] = MemoryFileSystem::new(9);
    let first_call = Arc::new(FirstCall::default());
    let buyer = fixture.try_start_node(BUYER, policy, Some(first_call.clone())).await.unwrap();
    wait_for_batches(&buyer, 2).await;
    let first_batch = first_call.0.lock().unwrap();
    (buyer, first_batch)
}

#[tokio::test(start_paused = true)]
async fn checkpoint_keeps_the_debits_holds_and_switch_and_older_statements_follow() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let policy = FundingPolicy { daily_cash_limit: Some(50), ..UNLIMITED_FUNDING };
    let (buyer, seller) = fixture.start_nodes(policy.clone()).await;
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..4).await[0] else { panic!() };
    buyer.execute_command(create_hold(trade), None).await.unwrap();
    wait_for_batches(&buyer, 2).await;
    buyer.set_funding_enabled(false).await.unwrap();
    for _ in 0..2 {
        wait_for_batches(&buyer, 32).await;
    }
    let (buyer, first_batch) = replace_disk(&mut fixture, buyer, policy).await;
    assert!(first_batch > BatchId(60), "the books read from batch {first_batch}");
    assert!(!buyer.is_funding_enabled());
    assert!(buyer.read_books(move |books| books.get_instructions(trade).own.is_held).await);
    assert_buyer_books(&buyer, 30, 1).await;
    buyer.set_funding_enabled(true).await.unwrap();
    submit_trades(&seller, 4..9).await;
    wait_for_batches(&buyer, 5).await;
    assert_buyer_books(&buyer, 50, 4).await;
    assert_statements_stored(&fixture, BatchId(70));
}

#[tokio::test(start_paused = true)]
async fn altered_or_foreign_checkpoint_is_ignored() {
    let mut fixture = Fixture::start(2, create_parameters()).await;
    let (mut buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    submit_trades(&seller, 0..2).await;
    wait_for_batches(&buyer, 33).await;
    let mut altered = buyer.client().load_checkpoints().await.remove(0);
    altered[80] ^= 1;
    for copy in [altered, seller.client().load_checkpoints().await.remove(0)] {
        assert_eq!(buyer.client().store_checkpoint(copy.into()).await, 2);
        let first_batch;
        (buyer, first_batch) = replace_disk(&mut fixture, buyer, UNLIMITED_FUNDING).await;
        assert_eq!(first_batch, BatchId(1));
        assert_buyer_books(&buyer, 20, 0).await;
    }
    assert_eq!(fixture.connect("operator").store_checkpoint("copy".into()).await, 0);
}

#[tokio::test(start_paused = true)]
async fn replicas_keep_a_checkpoint_above_64_mib_only_for_a_member_with_a_backlog() {
    let mut fixture = Fixture::start(3, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    let copy = bytes::Bytes::from(vec![1; (64 << 20) + 1000]);
    assert_eq!(buyer.client().store_checkpoint(copy.clone()).await, 0);
    // The seller has no node, so these trades wait.
    submit_trades(&buyer, 0..4).await;
    wait_for_batches(&buyer, 2).await;
    assert_eq!(buyer.client().store_checkpoint(copy.clone()).await, 2);
    assert!(buyer.client().load_checkpoints().await.iter().any(|it| *it == copy));
}
