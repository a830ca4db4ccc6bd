//! The lease: when a node that is not active takes over by itself, and when it must not.

use std::time::Duration;

use kairn_member::{MemberError, MemberNode, NodeOptions, NodeRole};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use tokio::time::{Instant, sleep};

use crate::{fixture::*, process_fixture::wait_until};

pub const STANDBY_HOST: &str = "standby";
const LEASE_TIMEOUT: Duration = Duration::from_secs(8);

pub async fn start_standby(fixture: &mut Fixture, disk: &MemoryFileSystem) -> MemberNode {
    let options = NodeOptions { is_standby: true, ..NodeOptions::default() };
    fixture
        .try_start_on(BUYER, (STANDBY_HOST, disk), options, UNLIMITED_FUNDING, None)
        .await
        .unwrap()
}

pub async fn wait_for_role(node: &MemberNode, role: NodeRole) {
    wait_until(async || (node.role() == role).then_some(())).await
}

/// Returns the fixture, the buyer's two nodes, and the seller's.
async fn start_pair(parameters: Parameters) -> (Fixture, [MemberNode; 3]) {
    let mut fixture = Fixture::start(1, parameters).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(9)).await;
    (fixture, [buyer, standby, seller])
}

async fn get_next_sequence(node: &MemberNode) -> u64 {
    node.client().get_identity().await.unwrap().next_sequence
}

#[tokio::test(start_paused = true)]
async fn standby_misses_at_most_one_batch_whenever_the_active_node_dies() {
    for delay_seconds in 0..10 {
        let (mut fixture, [buyer, standby, seller]) = start_pair(Parameters::default()).await;
        wait_for_batches(&standby, 1).await;
        sleep(Duration::from_secs(delay_seconds)).await;
        fixture.cut_power(buyer);
        let TradeAck::Accepted(trade) = submit_trades(&seller, 0..1).await[0] else { panic!() };
        await_bounded(standby.wait_for_batch(trade.batch_id().next())).await.unwrap();
        assert_buyer_books(&standby, 10, 0).await;
        assert_eq!(fixture.start_node(BUYER).await.role(), NodeRole::Superseded);
    }
}

#[tokio::test(start_paused = true)]
async fn lease_costs_two_commands_for_each_idle_period_and_none_while_the_member_trades() {
    let (mut fixture, [buyer, standby, seller]) = start_pair(Parameters::default()).await;
    wait_for_batches(&buyer, 5).await;
    let sequences = (get_next_sequence(&buyer).await, get_next_sequence(&seller).await);
    sleep(10 * LEASE_TIMEOUT).await;
    assert!((38..=40).contains(&(get_next_sequence(&buyer).await - sequences.0)));
    assert_eq!(get_next_sequence(&seller).await, sequences.1, "a member without a standby");

    // Without a batch, no funding call is answered.
    fixture.connect("operator").execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    submit_trades(&buyer, 0..1).await;
    sleep(Duration::from_secs(1)).await;
    let sequence = get_next_sequence(&buyer).await;
    for index in 1..20 {
        submit_trades(&buyer, index..index + 1).await;
        sleep(LEASE_TIMEOUT / 4).await;
    }
    assert_eq!((get_next_sequence(&buyer).await, standby.role()), (sequence, NodeRole::Standby));
}

#[tokio::test(start_paused = true)]
async fn standby_without_a_lease_timeout_or_a_predecessor_signs_nothing() {
    for has_predecessor in [false, true] {
        let mut fixture = Fixture::start(1, create_parameters()).await;
        if has_predecessor {
            let buyer = fixture.start_node(BUYER).await;
            fixture.cut_power(buyer);
        }
        let lease_timeout = (!has_predecessor).then_some(LEASE_TIMEOUT);
        let options = NodeOptions { is_standby: true, lease_timeout, ..NodeOptions::default() };
        let machine = (STANDBY_HOST, &MemoryFileSystem::new(9));
        let standby = fixture.try_start_on(BUYER, machine, options, UNLIMITED_FUNDING, None).await;
        let standby = standby.unwrap();
        let sequence = get_next_sequence(&standby).await;
        sleep(5 * LEASE_TIMEOUT).await;
        assert_eq!(
            (standby.role(), get_next_sequence(&standby).await),
            (NodeRole::Standby, sequence)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn outage_of_both_nodes_causes_no_takeover_although_the_standby_returns_first() {
    for start_ms in (0..4500).step_by(500) {
        let (fixture, [buyer, standby, _seller]) = start_pair(create_parameters()).await;
        wait_for_batches(&standby, 5).await;
        sleep(Duration::from_millis(start_ms)).await;
        let network = &fixture.cluster.network;
        fixture.set_isolated(BUYER, true);
        sleep(Duration::from_millis(500)).await;
        network.set_host_isolated(STANDBY_HOST, true);
        sleep(3 * LEASE_TIMEOUT).await;
        network.set_host_isolated(STANDBY_HOST, false);
        sleep(LEASE_TIMEOUT / 2).await;
        fixture.set_isolated(BUYER, false);
        sleep(2 * LEASE_TIMEOUT).await;
        assert_eq!(
            (buyer.role(), buyer.node_epoch()),
            (NodeRole::Active, NodeEpoch(1)),
            "{start_ms}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn claim_that_arrives_after_a_renewal_does_not_apply() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let (buyer, disk) = (fixture.start_node(BUYER).await, MemoryFileSystem::new(9));
    let standby = start_standby(&mut fixture, &disk).await;
    fixture.set_isolated(BUYER, true);
    // The node stores its role just before it sends the claim.
    let has_role_file = || disk.list_files().contains(&"/member/role".into());
    for replica in fixture.cluster.config.replicas.clone() {
        let host = kairn_replica::testing::get_replica_host(replica.id);
        let delay = Duration::from_millis(20);
        fixture.cluster.network.set_link_delay(STANDBY_HOST, &host, Some(delay..=delay));
    }
    await_bounded(async {
        while !has_role_file() {
            sleep(Duration::from_millis(1)).await;
        }
    })
    .await;
    fixture.cluster.network.set_host_isolated(STANDBY_HOST, true);
    fixture.set_isolated(BUYER, false);
    await_bounded(buyer.execute_command(create_withdrawal(1), None)).await.unwrap();
    fixture.cluster.network.set_host_isolated(STANDBY_HOST, false);
    wait_until(async || (!has_role_file()).then_some(())).await;
    sleep(2 * LEASE_TIMEOUT).await;
    assert_eq!((buyer.role(), standby.role()), (NodeRole::Active, NodeRole::Standby));
}

#[tokio::test(start_paused = true)]
async fn nodes_with_flapping_links_do_not_take_turns_and_a_lasting_loss_is_still_covered() {
    let (fixture, [buyer, standby, _seller]) = start_pair(Parameters::default()).await;
    let hosts = [get_bic(BUYER), STANDBY_HOST.to_owned()];
    // That is longer than the probation.
    for host in hosts.iter().cycle().take(30) {
        fixture.cluster.network.set_host_isolated(host, true);
        sleep(2 * LEASE_TIMEOUT).await;
        fixture.cluster.network.set_host_isolated(host, false);
        sleep(LEASE_TIMEOUT).await;
    }
    assert_eq!((standby.role(), standby.node_epoch()), (NodeRole::Active, NodeEpoch(2)));
    drop(standby);
    wait_for_role(&buyer, NodeRole::Active).await;
}

#[tokio::test(start_paused = true)]
async fn superseded_node_is_an_ordinary_standby_after_its_probation() {
    let (_fixture, [buyer, standby, _seller]) = start_pair(Parameters::default()).await;
    standby.promote().await.unwrap();
    sleep(76 * LEASE_TIMEOUT).await;
    drop(standby);
    let start = Instant::now();
    wait_for_role(&buyer, NodeRole::Active).await;
    assert!(start.elapsed() < 2 * LEASE_TIMEOUT, "{:?} of simulated time", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn one_of_two_standbys_takes_over() {
    let (mut fixture, [buyer, first, _seller]) = start_pair(create_parameters()).await;
    sleep(LEASE_TIMEOUT / 5).await;
    let options = NodeOptions { is_standby: true, ..NodeOptions::default() };
    let machine = ("second", &MemoryFileSystem::new(8));
    let second = fixture.try_start_on(BUYER, machine, options, UNLIMITED_FUNDING, None).await;
    let nodes = [first, second.unwrap()];
    fixture.cut_power(buyer);
    sleep(6 * LEASE_TIMEOUT).await;
    assert_eq!(nodes.iter().filter(|node| node.role() == NodeRole::Active).count(), 1);
    assert_eq!(nodes.map(|node| node.node_epoch()), [NodeEpoch(2); 2]);
}

#[tokio::test(start_paused = true)]
async fn takeover_keeps_a_confirmed_stop_and_hold_and_fails_those_of_a_cut_off_node() {
    let (fixture, [buyer, standby, seller]) = start_pair(create_parameters()).await;
    buyer.set_funding_enabled(false).await.unwrap();
    let acks = submit_trades(&seller, 0..2).await;
    let [TradeAck::Accepted(held), TradeAck::Accepted(other)] = acks[..] else { panic!() };
    buyer.execute_command(create_hold(held), None).await.unwrap();
    fixture.set_isolated(BUYER, true);
    let take_over = async {
        wait_for_role(&standby, NodeRole::Active).await;
        wait_for_batches(&standby, 3).await;
        assert_buyer_books(&standby, 0, 2).await;
        fixture.set_isolated(BUYER, false);
    };
    let (hold, ()) = tokio::join!(buyer.execute_command(create_hold(other), None), take_over);
    assert!(matches!(hold, Err(MemberError::Superseded { .. })), "{hold:?}");
    standby.set_funding_enabled(true).await.unwrap();
    wait_for_batches(&standby, 3).await;
    assert_buyer_books(&standby, 10, 1).await;
}
