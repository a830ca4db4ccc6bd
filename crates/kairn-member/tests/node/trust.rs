//! Wrong replicas, changed signers, and a cluster that has gone back.

use std::time::Duration;

use kairn_member::{BooksError, MemberError, Rollback};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use kairn_replica::testing::describe_replica;
use tokio::time::sleep;

use crate::{fixture::*, proxy::insert_proxies};

#[tokio::test(start_paused = true)]
async fn books_nothing_from_a_wrong_replica_and_reads_another() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    insert_proxies(&mut fixture, BUYER, 2, Duration::ZERO);
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    submit_trades(&seller, 0..4).await;
    wait_for_batches(&buyer, 4).await;
    assert_buyer_books(&buyer, 40, 0).await;
}

#[tokio::test(start_paused = true)]
async fn stops_if_every_replica_is_wrong() {
    let mut fixture = Fixture::start(2, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    insert_proxies(&mut fixture, BUYER, 3, Duration::ZERO);
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    submit_trades(&seller, 0..4).await;
    let error = await_bounded(buyer.wait_for_failure()).await;
    assert!(
        matches!(error, MemberError::Unverifiable(BooksError::PositionsMismatch(_))),
        "{error}"
    );
    assert_buyer_books(&buyer, 0, 0).await;
}

#[tokio::test(start_paused = true)]
async fn late_member_derives_changed_signers_from_the_genesis() {
    let mut fixture = Fixture::start(3, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    let operator = fixture.connect("operator");
    for (added, removed) in [(ReplicaId(4), ReplicaId(1)), (ReplicaId(5), ReplicaId(2))] {
        fixture.cluster.add_machine(added);
        operator.execute(&Command::AddReplica(describe_replica(added))).await.unwrap();
        fixture.cluster.start_replica(added);
        wait_for_batches(&buyer, 6).await;
        operator.execute(&Command::RemoveReplica { replica: removed }).await.unwrap();
        wait_for_batches(&buyer, 4).await;
    }
    operator.execute(&Command::AdmitMembers(vec![create_admission(MemberId(2))])).await.unwrap();
    wait_for_batches(&fixture.start_node(MemberId(2)).await, 3).await;
}

fn back_up_cluster(fixture: &Fixture) -> Vec<(ReplicaId, MemoryFileSystem)> {
    fixture.cluster.machines.iter().map(|(id, machine)| (*id, machine.disk.clone_image())).collect()
}

fn restore_cluster(fixture: &mut Fixture, backup: Vec<(ReplicaId, MemoryFileSystem)>) {
    backup.into_iter().for_each(|(id, disk)| fixture.cluster.replace_disk(id, Some(disk)));
    fixture.cluster.start_all();
}

#[tokio::test(start_paused = true)]
async fn running_and_restarted_nodes_stop_when_the_cluster_is_behind_a_certificate() {
    let mut fixture = Fixture::start(4, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let backup = back_up_cluster(&fixture);
    submit_trades(&buyer, 0..5).await;
    wait_for_batches(&buyer, 4).await;
    fixture.cut_power(buyer);
    restore_cluster(&mut fixture, backup);
    let result = fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await;
    assert!(matches!(result, Err(MemberError::RolledBack(Rollback::SettledBatch { .. }))));
    assert!(matches!(await_bounded(seller.wait_for_failure()).await, MemberError::RolledBack(_)));

    // By now the restored cluster is further than the buyer's certificate, on another history.
    sleep(Duration::from_secs(40)).await;
    let error = match fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await {
        Ok(node) => await_bounded(node.wait_for_failure()).await,
        Err(error) => error,
    };
    assert!(matches!(error, MemberError::RolledBack(Rollback::Certificate(_))), "{error}");
}

#[tokio::test(start_paused = true)]
async fn stops_when_the_cluster_has_lost_an_acknowledged_trade() {
    let mut fixture =
        Fixture::start(5, Parameters { batch_interval_ms: 20_000, ..create_parameters() }).await;
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    sleep(BATCH_INTERVAL).await;
    let backup = back_up_cluster(&fixture);
    submit_trades(&buyer, 0..5).await;
    restore_cluster(&mut fixture, backup);
    // A later command hides the gap from a check of the next sequence.
    await_bounded(buyer.execute_command(Command::ReportReady, None)).await.unwrap();
    let error = await_bounded(buyer.wait_for_failure()).await;
    assert!(matches!(error, MemberError::RolledBack(Rollback::Acknowledgement(_))), "{error}");
}
