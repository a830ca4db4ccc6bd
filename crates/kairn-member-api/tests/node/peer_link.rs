//! The copies of queued trades and of a stop of funding at a member's other node.

use std::time::Duration;

use kairn_api::proto::{PeerMessage, member_peer_client::MemberPeerClient};
use kairn_member::{MemberNode, NewRow, NewTrade, NodeRole, StopReach};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use kairn_replica::testing::{derive_key, get_replica_host};
use tokio::time::{sleep, timeout};

use crate::{
    fixture::*,
    process_fixture::wait_until,
    takeover::{STANDBY_HOST, start_standby, wait_for_role},
};

struct LinkedNodes {
    fixture: Fixture,
    buyer: MemberNode,
    standby: MemberNode,
    standby_disk: MemoryFileSystem,
    seller: MemberNode,
}

async fn start_linked_nodes(parameters: Parameters) -> LinkedNodes {
    let mut fixture = Fixture::start(1, parameters).await;
    let hosts = [get_bic(BUYER), STANDBY_HOST.to_owned()];
    fixture.peer_hosts =
        [(hosts[0].clone(), hosts[1].clone()), (hosts[1].clone(), hosts[0].clone())].into();
    let standby_disk = MemoryFileSystem::new(9);
    let standby = start_standby(&mut fixture, &standby_disk).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    wait_for_batches(&standby, 1).await;
    LinkedNodes { fixture, buyer, standby, standby_disk, seller }
}

/// Blocks or opens the links between `host` and the replicas. With `is_inbound_only`, its commands still arrive.
fn set_replica_links(fixture: &Fixture, host: &str, is_blocked: bool, is_inbound_only: bool) {
    for replica in &fixture.cluster.config.replicas {
        let (network, replica) = (&fixture.cluster.network, get_replica_host(replica.id));
        network.set_link_blocked(&replica, host, is_blocked);
        network.set_link_blocked(host, &replica, is_blocked && !is_inbound_only);
    }
}

fn set_cut_off(fixture: &Fixture, host: &str, is_cut_off: bool) {
    set_replica_links(fixture, host, is_cut_off, false);
}

fn to_rows(trades: Vec<NewTrade>) -> Vec<NewRow> {
    trades.into_iter().map(NewRow::from).collect()
}

/// Returns, for each row, whether the other node has it.
async fn queue_rows(node: &MemberNode, rows: Vec<NewRow>) -> Vec<bool> {
    node.submit_rows(rows.clone()).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    node.context().outbox.flush_queued_trades().await.unwrap();
    node.context().outbox.copy_queued_rows(&rows).await
}

async fn request_stop(node: &MemberNode) -> StopReach {
    assert!(timeout(Duration::from_secs(3), node.set_funding_enabled(false)).await.is_err());
    node.context().get_stop_reach()
}

async fn wait_for_empty_outbox(node: &MemberNode) {
    wait_until(async || (node.get_outbox_status().trade_count == 0).then_some(())).await
}

#[tokio::test(start_paused = true)]
async fn copied_trades_survive_the_loss_of_the_active_disk_and_a_crash_of_the_standby() {
    for has_replacement in [false, true] {
        let LinkedNodes { mut fixture, buyer, standby, standby_disk, seller: _seller } =
            start_linked_nodes(create_parameters()).await;
        let hosts = [get_bic(BUYER), STANDBY_HOST.to_owned()];
        hosts.iter().for_each(|host| set_cut_off(&fixture, host, true));
        // They need several messages.
        let rows = to_rows(create_trades(BUYER, 0..9000));
        assert_eq!(queue_rows(&buyer, rows).await, [true; 9000]);
        fixture.cut_power(buyer);
        fixture.disks[0] = MemoryFileSystem::new(5);
        let standby_disk = standby_disk.cut_power();
        drop(standby);
        fixture.cluster.network.reset_connections(STANDBY_HOST);
        fixture.cluster.network.heal();
        sleep(BATCH_INTERVAL).await;
        let standby = start_standby(&mut fixture, &standby_disk).await;
        assert_eq!(standby.list_queued_trades().await.unwrap(), create_trades(BUYER, 0..9000));
        let replacement =
            if has_replacement { Some(fixture.start_node(BUYER).await) } else { None };
        wait_for_empty_outbox(&standby).await;
        wait_for_batches(&standby, 3).await;
        assert_buyer_books(&standby, 90_000, 0).await;
        assert_eq!(replacement.as_ref().unwrap_or(&standby).role(), NodeRole::Active);
    }
}

#[tokio::test(start_paused = true)]
async fn trade_has_one_copy_while_the_peer_is_down_and_two_after_it_returns_on_an_empty_disk() {
    let LinkedNodes { mut fixture, buyer, standby, .. } =
        start_linked_nodes(create_parameters()).await;
    set_cut_off(&fixture, &get_bic(BUYER), true);
    assert_eq!(queue_rows(&buyer, to_rows(create_trades(BUYER, 0..1))).await, [true]);
    drop(standby);
    assert_eq!(queue_rows(&buyer, to_rows(create_trades(BUYER, 1..2))).await, [false]);
    assert!(buyer.context().outbox.get_peer_failure().is_some());
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(8)).await;
    sleep(3 * BATCH_INTERVAL).await;
    assert_eq!(standby.list_queued_trades().await.unwrap(), create_trades(BUYER, 0..2));
    set_cut_off(&fixture, &get_bic(BUYER), false);
    wait_for_empty_outbox(&standby).await;
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_rejected_trade_is_never_accepted() {
    // The standby reads the rejection after it has got the copy, or before.
    for is_rejected_first in [false, true] {
        let LinkedNodes { mut fixture, buyer, standby, seller: _seller, .. } =
            start_linked_nodes(create_parameters()).await;
        let (operator, host) = (fixture.connect("operator"), get_bic(BUYER));
        let set_suspended = async |is_suspended| {
            operator.execute(&Command::SetSuspended { member: SELLER, is_suspended }).await.unwrap()
        };
        set_suspended(true).await;
        set_replica_links(&fixture, &host, true, is_rejected_first);
        if is_rejected_first {
            let sequence = standby.client().get_trade_sequence().await.unwrap();
            buyer.submit_trades(create_trades(BUYER, 0..1)).await.unwrap();
            let get_sequence = async || standby.client().get_trade_sequence().await.unwrap();
            wait_until(async || (get_sequence().await > sequence).then_some(())).await;
            standby.context().wait_for_log_end().await.unwrap();
        }
        let is_copied = queue_rows(&buyer, to_rows(create_trades(BUYER, 0..1))).await;
        assert_eq!(is_copied, [!is_rejected_first]);
        if !is_rejected_first {
            set_cut_off(&fixture, &host, false);
            wait_for_empty_outbox(&buyer).await;
            set_cut_off(&fixture, &host, true);
        }
        set_suspended(false).await;
        wait_for_role(&standby, NodeRole::Active).await;
        wait_for_batches(&standby, 4).await;
        set_cut_off(&fixture, &host, false);
        wait_for_empty_outbox(&buyer).await;
        wait_for_batches(&standby, 3).await;
        assert_buyer_books(&standby, 0, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_node_passes_on_its_trades_except_one_that_the_new_node_got_rejected() {
    let LinkedNodes { mut fixture, buyer, standby, seller: _seller, .. } =
        start_linked_nodes(create_parameters()).await;
    let operator = fixture.connect("operator");
    fixture.set_isolated(BUYER, true);
    assert_eq!(queue_rows(&buyer, to_rows(create_trades(BUYER, 0..2))).await, [false; 2]);
    wait_for_role(&standby, NodeRole::Active).await;
    operator.execute(&Command::SetSuspended { member: SELLER, is_suspended: true }).await.unwrap();
    assert!(matches!(submit_trades(&standby, 0..1).await[..], [TradeAck::Rejected(_)]));
    operator.execute(&Command::SetSuspended { member: SELLER, is_suspended: false }).await.unwrap();
    set_cut_off(&fixture, &get_bic(BUYER), true);
    fixture.set_isolated(BUYER, false);
    wait_for_batches(&standby, 8).await;
    assert_buyer_books(&standby, 10, 0).await;
    set_cut_off(&fixture, &get_bic(BUYER), false);
    wait_for_empty_outbox(&buyer).await;
    wait_for_batches(&standby, 3).await;
    assert_buyer_books(&standby, 10, 0).await;
}

#[tokio::test(start_paused = true)]
async fn no_node_pays_after_a_stop_that_both_nodes_have_stored() {
    for has_replacement in [false, true] {
        let LinkedNodes { mut fixture, buyer, standby, standby_disk, seller } =
            start_linked_nodes(Parameters { funding_timeout_ms: 900, ..create_parameters() }).await;
        set_cut_off(&fixture, &get_bic(BUYER), true);
        assert_eq!(request_stop(&buyer).await, StopReach::BothNodes);
        fixture.cut_power(buyer);
        fixture.disks[0] = MemoryFileSystem::new(5);
        let standby_disk = standby_disk.cut_power();
        drop(standby);
        fixture.cluster.network.heal();
        sleep(BATCH_INTERVAL).await;
        let standby = start_standby(&mut fixture, &standby_disk).await;
        submit_trades(&seller, 0..1).await;
        wait_for_open_call(&standby).await;
        let active =
            if has_replacement { fixture.start_node(BUYER).await } else { standby.clone() };
        wait_for_role(&active, NodeRole::Active).await;
        wait_for_batches(&active, 4).await;
        assert_buyer_books(&active, 0, 1).await;
        let view = active.client().get_node(BUYER).await.unwrap();
        assert_eq!(view.is_funding_enabled, Some(false));
        active.set_funding_enabled(true).await.unwrap();
        wait_for_batches(&active, 3).await;
        assert_buyer_books(&active, 10, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stop_counts_as_local_without_the_link_or_after_a_takeover_and_undoes_no_resumption() {
    for has_resumption in [false, true] {
        let LinkedNodes { fixture, buyer, standby, seller, .. } =
            start_linked_nodes(create_parameters()).await;
        fixture.set_isolated(BUYER, true);
        assert_eq!(request_stop(&buyer).await, StopReach::ThisNode);
        wait_for_role(&standby, NodeRole::Active).await;
        if has_resumption {
            standby.set_funding_enabled(true).await.unwrap();
        }
        set_cut_off(&fixture, &get_bic(BUYER), true);
        fixture.set_isolated(BUYER, false);
        sleep(4 * BATCH_INTERVAL).await;
        assert_eq!(request_stop(&buyer).await, StopReach::ThisNode);
        submit_trades(&seller, 0..1).await;
        wait_for_batches(&standby, 3).await;
        let paid_count = u64::from(has_resumption);
        assert_buyer_books(&standby, 10 * paid_count, 1 - paid_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_during_an_open_call_settles_no_trade_that_a_copied_row_holds_or_disputes() {
    let parameters = Parameters { funding_timeout_ms: 30_000, ..create_parameters() };
    let LinkedNodes { fixture, buyer, standby, seller, .. } = start_linked_nodes(parameters).await;
    set_cut_off(&fixture, &get_bic(BUYER), true);
    submit_trades(&seller, 0..3).await;
    // The window is full before it reaches the last two rows.
    let mut rows = to_rows([create_trades(BUYER, 10..3000), create_trades(BUYER, 0..2)].concat());
    rows[2990].is_held = true;
    rows[2991].trade.terms.amount += 1;
    for rows in rows.chunks(100) {
        assert!(!queue_rows(&buyer, rows.to_vec()).await.contains(&false));
    }
    for replica in &fixture.cluster.config.replicas {
        let (replica, delay) = (get_replica_host(replica.id), Duration::from_millis(100));
        fixture.cluster.network.set_link_delay(&replica, STANDBY_HOST, Some(delay..=delay));
    }
    wait_for_role(&standby, NodeRole::Active).await;
    wait_for_empty_outbox(&standby).await;
    wait_for_batches(&standby, 5).await;
    assert_buyer_books(&standby, 10 * 2991, 2).await;
}

#[tokio::test(start_paused = true)]
async fn link_refuses_another_key_and_a_node_that_names_itself() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    fixture.peer_hosts = [(get_bic(BUYER), get_bic(BUYER))].into();
    let buyer = fixture.start_node(BUYER).await;
    let connector = fixture.cluster.create_connector("other", &derive_key(&get_bic(SELLER)));
    let channel = connector
        .create_channel(&format!("{}:7400", get_bic(BUYER)), buyer.client().key().public_key());
    let status = MemberPeerClient::new(channel).store_copies(PeerMessage::default()).await;
    assert_eq!(status.unwrap_err().code(), tonic::Code::PermissionDenied);
    set_cut_off(&fixture, &get_bic(BUYER), true);
    assert_eq!(queue_rows(&buyer, to_rows(create_trades(BUYER, 0..1))).await, [false]);
    let failure = buyer.context().outbox.get_peer_failure();
    assert_eq!(failure.as_deref(), Some("peer.address is this node's own address"));
}
