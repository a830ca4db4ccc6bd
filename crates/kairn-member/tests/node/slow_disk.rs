//! A member node whose disk makes no progress.

use std::{path::Path, sync::Arc};

use kairn_member::{MemberNode, NodeConfig};
use kairn_platform::FileSystem;
use kairn_protocol::*;
use kairn_replica::testing::{START_TIME_MS, derive_key};
use tokio::{sync::Semaphore, time::sleep};

use crate::fixture::*;

/// Starts the buyer. Its disk jobs wait while the caller holds the semaphore's only permit.
async fn start_buyer(fixture: &mut Fixture) -> (MemberNode, Arc<Semaphore>) {
    let (key, disk_permits) = (derive_key(&get_bic(BUYER)), Arc::new(Semaphore::new(1)));
    let connector = fixture.cluster.create_connector(&get_bic(BUYER), &key);
    let mut environment = fixture.cluster.create_environment(&fixture.disks[0]);
    environment.disk_permits = Some(disk_permits.clone());
    let config = NodeConfig {
        peer: None,
        network: fixture.member_network.clone(),
        data_directory: "/member".into(),
        funding: UNLIMITED_FUNDING,
        funding_rule: None,
    };
    let node = MemberNode::start(config, key, environment, connector, None);
    (node.await.unwrap(), disk_permits)
}

/// Returns the first and the last batch of each of the buyer's statement files.
pub fn list_statement_files(fixture: &Fixture) -> Vec<(u64, u64)> {
    let directory = format!("/member/statements/{}", TradeDate::from_time_ms(START_TIME_MS));
    let names = fixture.disks[0].list_directory(Path::new(&directory)).unwrap_or_default();
    let ranges = names.iter().filter_map(|name| {
        let (first, last) = name.split_once('-').unwrap_or((name, name));
        Some((first.parse().ok()?, last.parse().ok()?))
    });
    ranges.collect()
}

pub fn assert_statements_stored(fixture: &Fixture, last_batch: BatchId) {
    let files = list_statement_files(fixture);
    let is_stored = |batch| files.iter().any(|(first, last)| (*first..=*last).contains(&batch));
    assert!((1..=last_batch.0).all(is_stored), "{files:?} lack a batch up to {last_batch}");
}

/// Asserts that each of 30 trades settles in the batch that acknowledged it. Returns the last batch.
async fn settle_without_disk(buyer: &MemberNode, disk_permits: &Semaphore) -> BatchId {
    wait_for_batches(buyer, 2).await;
    let _permit = disk_permits.acquire().await.unwrap();
    for index in 0..30 {
        let TradeAck::Accepted(trade) = submit_trades(buyer, index..index + 1).await[0] else {
            panic!("trade {index} was not accepted");
        };
        await_bounded(buyer.wait_for_batch(trade.batch_id())).await.unwrap();
        assert_buyer_books(buyer, 10 * (index + 1), 0).await;
    }
    buyer.read_books(|books| books.settled_batch()).await
}

#[tokio::test(start_paused = true)]
async fn funds_every_batch_while_the_disk_stalls_and_then_stores_them_in_one_file() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let _seller = fixture.start_node(SELLER).await;
    let (buyer, disk_permits) = start_buyer(&mut fixture).await;
    let last_batch = settle_without_disk(&buyer, &disk_permits).await;
    sleep(BATCH_INTERVAL / 2).await;
    assert_statements_stored(&fixture, last_batch);
    assert!(list_statement_files(&fixture).len() <= 4, "{:?}", list_statement_files(&fixture));
}

#[tokio::test(start_paused = true)]
async fn statements_that_overflow_memory_during_a_stall_are_read_again() {
    let mut fixture = Fixture::start(2, create_parameters()).await;
    let (buyer, disk_permits) = start_buyer(&mut fixture).await;
    wait_for_batches(&buyer, 2).await;
    let (permit, central_bank) = (disk_permits.acquire().await, fixture.connect("central-bank"));
    let deposit = Deposit { member: BUYER, asset: AssetId::CASH, amount: 1 };
    // Each command adds 256 KiB to a statement.
    for _ in 0..12 {
        for _ in 0..16 {
            let deposits = vec![deposit; limits::MAX_COMMAND_ITEMS];
            central_bank.execute(&Command::Deposit(deposits)).await.unwrap();
        }
        wait_for_batches(&buyer, 1).await;
    }
    let last_batch = buyer.read_books(|books| books.settled_batch()).await;
    fixture.set_isolated(BUYER, true);
    drop(permit);
    sleep(BATCH_INTERVAL).await;
    let has_gap = |fixture: &Fixture| {
        fixture.disks[0].read_file(Path::new("/member/backfill")).unwrap().is_some()
    };
    assert!(has_gap(&fixture));
    fixture.cut_power(buyer);
    fixture.set_isolated(BUYER, false);
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 20).await;
    assert!(!has_gap(&fixture));
    assert_statements_stored(&fixture, last_batch);
}
