//! Member nodes behind gateways. Durations are virtual.

use std::time::Duration;

use kairn_client::{Client, ServerId};
use kairn_gateway::{GatewaySetup, Misbehavior, run_gateway};
use kairn_member::MemberNode;
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use kairn_replica::testing::{derive_key, get_replica_host};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::fixture::*;

struct Gateway {
    info: GatewayInfo,
    misbehavior: watch::Sender<Misbehavior>,
    process: AbortOnDropHandle<()>,
}

struct Network {
    fixture: Fixture,
    operator: Client,
    gateways: Vec<Gateway>,
    buyer: MemberNode,
    seller: MemberNode,
}

fn get_host(id: GatewayId) -> String {
    format!("gateway-{id}")
}

fn start_gateway(fixture: &mut Fixture, id: GatewayId) -> Gateway {
    let (host, cluster) = (get_host(id), &mut fixture.cluster);
    let (key, address) = (derive_key(&host), format!("{host}:7600"));
    let environment = cluster.create_environment(&MemoryFileSystem::new(0));
    let (connector, listener) =
        (cluster.create_connector(&host, &key), cluster.network.listen(&address));
    let info = GatewayInfo { id, key: key.public_key(), address, is_draining: false };
    let mut setup =
        GatewaySetup::new(cluster.config.clone(), key, environment, connector, listener);
    let misbehavior = watch::Sender::default();
    setup.misbehavior = misbehavior.subscribe();
    let process =
        AbortOnDropHandle::new(tokio::spawn(run_gateway(setup, CancellationToken::new())));
    Gateway { info, misbehavior, process }
}

impl Network {
    /// Starts one gateway for each of `delays_ms`, which is that of its messages to the buyer.
    async fn start(delays_ms: &[u64]) -> Self {
        let network = Self::start_before_first_batch(delays_ms).await;
        wait_for_batches(&network.buyer, 3).await;
        network
    }

    async fn start_before_first_batch(delays_ms: &[u64]) -> Self {
        let parameters = Parameters { batch_interval_ms: 3000, ..Parameters::default() };
        let mut fixture = Fixture::start(1, parameters).await;
        let (operator, mut gateways) = (fixture.connect("operator"), Vec::new());
        for (id, delay_ms) in (1..).map(GatewayId).zip(delays_ms) {
            let (gateway, delay) =
                (start_gateway(&mut fixture, id), Duration::from_millis(*delay_ms));
            fixture.cluster.network.set_link_delay(
                &get_host(id),
                &get_bic(BUYER),
                Some(delay..=delay),
            );
            operator.execute(&Command::SetGateway(gateway.info.clone())).await.unwrap();
            gateways.push(gateway);
        }
        sleep(Duration::from_secs(1)).await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        Self { fixture, operator, gateways, buyer, seller }
    }

    fn find_active_gateway(&self) -> Option<&Gateway> {
        let active = self.buyer.client().get_submit_server();
        self.gateways.iter().find(|gateway| Some(ServerId::Gateway(gateway.info.id)) == active)
    }

    /// Asserts that a trade of `submitter` settles in its batch, and returns the time of its acknowledgement.
    async fn settle_trade(&self, submitter: &MemberNode, index: u64) -> Duration {
        let start = Instant::now();
        let (TradeAck::Accepted(trade), elapsed) =
            (submit_trades(submitter, index..index + 1).await[0], start.elapsed())
        else {
            panic!("trade {index} was not accepted");
        };
        await_bounded(self.buyer.wait_for_batch(trade.batch_id())).await.unwrap();
        assert_buyer_books(&self.buyer, 10 * (index + 1), 0).await;
        elapsed
    }

    async fn settle_postponed_batch_with_late_calls(&self) {
        self.settle_moved_batch_with_late_calls(60_000).await;
    }

    /// Moves the next close to `delay_ms` from now, and asserts that a trade settles in that batch
    /// although every gateway gets the call after the funding timeout.
    async fn settle_moved_batch_with_late_calls(&self, delay_ms: u64) {
        let TradeAck::Accepted(trade) = submit_trades(&self.seller, 0..1).await[0] else {
            panic!()
        };
        let first_close_ms = (self.fixture.cluster.wall_clock)() + delay_ms;
        self.operator.execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
        sleep(Duration::from_millis(delay_ms - 5_000)).await;
        // The delay grows in steps, so that no stream is silent for long.
        for delay in (1..=10).map(|step| Duration::from_millis(300 * step)) {
            for gateway in &self.gateways {
                let (links, host) = (&self.fixture.cluster.network, get_host(gateway.info.id));
                links.set_link_delay(&host, &get_bic(BUYER), Some(delay..=delay));
            }
            sleep(Duration::from_millis(400)).await;
        }
        assert_eq!(self.operator.get_batch(trade.batch_id()).await.unwrap(), None);
        await_bounded(self.buyer.wait_for_batch(trade.batch_id())).await.unwrap();
        assert_buyer_books(&self.buyer, 10, 0).await;
    }

    async fn list_statuses(&self) -> Vec<GatewayStatus> {
        let answer = self.operator.query(&Query::Gateways).await.unwrap();
        let Answer::Gateways(views) = answer else { panic!("{answer:?}") };
        views.into_iter().filter_map(|view| view.status).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn members_prefer_a_near_gateway_for_commands_and_events() {
    for near_index in 0..4 {
        let network =
            Network::start(&[0, 1, 2, 3].map(|it| if it == near_index { 1 } else { 60 })).await;
        network.settle_trade(&network.buyer, 0).await;
        assert_eq!(network.find_active_gateway().unwrap().info, network.gateways[near_index].info);
        let statuses = network.list_statuses().await;
        assert_eq!(statuses.iter().map(|status| status.subscription_count).sum::<u64>(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn member_leaves_a_killed_or_silent_gateway_and_finally_uses_a_replica() {
    let network = Network::start(&[1; 6]).await;
    network.find_active_gateway().unwrap().process.abort();
    assert!(network.settle_trade(&network.buyer, 0).await < Duration::from_millis(200));
    let silent_host = get_host(network.find_active_gateway().unwrap().info.id);
    network.fixture.cluster.network.set_host_isolated(&silent_host, true);
    assert!(network.settle_trade(&network.buyer, 1).await < Duration::from_secs(1));
    assert!(network.find_active_gateway().is_some());
    network.gateways.iter().for_each(|gateway| gateway.process.abort());
    assert!(network.settle_trade(&network.buyer, 2).await < Duration::from_millis(200));
    assert!(network.buyer.client().get_submit_replica().is_some());
}

#[tokio::test(start_paused = true)]
async fn member_moves_to_an_added_gateway_and_leaves_a_drained_one() {
    let mut network = Network::start(&[]).await;
    network.gateways.push(start_gateway(&mut network.fixture, GatewayId(1)));
    for (index, is_draining) in [(0, false), (1, true)] {
        let info = GatewayInfo { is_draining, ..network.gateways[0].info.clone() };
        network.operator.execute(&Command::SetGateway(info)).await.unwrap();
        wait_for_batches(&network.buyer, 3).await;
        network.settle_trade(&network.buyer, index).await;
        assert_eq!(network.find_active_gateway().is_none(), is_draining);
    }
}

#[tokio::test(start_paused = true)]
async fn faulty_gateway_makes_no_member_miss_a_funding_call() {
    use Misbehavior::*;
    for misbehavior in [Delay, Drop, Reorder, Repeat, Lie, Omit] {
        let network = Network::start(&[1; 3]).await;
        let TradeAck::Accepted(trade) = submit_trades(&network.seller, 0..1).await[0] else {
            panic!()
        };
        network.find_active_gateway().unwrap().misbehavior.send_replace(misbehavior);
        await_bounded(network.buyer.wait_for_batch(trade.batch_id())).await.unwrap();
        assert_buyer_books(&network.buyer, 10, 0).await;
        for index in 1..4 {
            network.settle_trade(&network.buyer, index).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn member_funds_in_time_although_every_gateway_is_late() {
    let network = Network::start(&[1; 6]).await;
    let TradeAck::Accepted(trade) = submit_trades(&network.seller, 0..1).await[0] else { panic!() };
    // Pages and heartbeats still arrive, so no gateway seems to have failed.
    let (links, delay) = (&network.fixture.cluster.network, Duration::from_secs(3));
    for gateway in &network.gateways {
        for replica in network.buyer.client().list_replicas() {
            let (source, destination) = (get_host(gateway.info.id), get_replica_host(replica.id));
            links.set_link_delay(&source, &destination, Some(delay..=delay));
        }
    }
    await_bounded(network.buyer.wait_for_batch(trade.batch_id())).await.unwrap();
    assert_buyer_books(&network.buyer, 10, 0).await;
}

#[tokio::test(start_paused = true)]
async fn member_reads_its_first_call_from_a_replica_if_every_gateway_is_late() {
    Network::start_before_first_batch(&[1; 6]).await.settle_postponed_batch_with_late_calls().await;
}

#[tokio::test(start_paused = true)]
async fn member_reads_a_postponed_call_from_a_replica_if_every_gateway_is_late() {
    Network::start(&[1; 6]).await.settle_postponed_batch_with_late_calls().await;
}

#[tokio::test(start_paused = true)]
async fn member_funds_a_close_that_was_moved_forward_although_its_gateway_is_late() {
    let network = Network::start(&[1]).await;
    let parameters = Parameters { batch_interval_ms: 10_000, ..Parameters::default() };
    network.operator.execute(&Command::SetParameters(parameters)).await.unwrap();
    for _ in 0..4 {
        wait_for_batches(&network.buyer, 1).await;
    }
    network.settle_moved_batch_with_late_calls(5_000).await;
}

#[tokio::test(start_paused = true)]
async fn member_funds_although_its_gateways_and_any_replica_go_silent_before_the_close() {
    for replica in (1..=3).map(ReplicaId) {
        let network = Network::start(&[1; 2]).await;
        let TradeAck::Accepted(trade) = submit_trades(&network.seller, 0..1).await[0] else {
            panic!()
        };
        let close_ms = network.operator.get_status().await.unwrap().pipeline.next_close_ms.unwrap();
        sleep(Duration::from_millis(close_ms - 100 - (network.fixture.cluster.wall_clock)())).await;
        let hosts = network.gateways.iter().map(|gateway| get_host(gateway.info.id));
        for host in hosts.chain([get_replica_host(replica)]) {
            network.fixture.cluster.network.set_link_blocked(&host, &get_bic(BUYER), true);
        }
        await_bounded(network.buyer.wait_for_batch(trade.batch_id())).await.unwrap();
        assert_buyer_books(&network.buyer, 10, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn member_reads_an_overdue_call_from_another_replica() {
    let network = Network::start(&[]).await;
    for (index, replica) in (0..).zip(network.buyer.client().list_replicas()) {
        // The call is later than the funding timeout, but the stream is never silent for long.
        let (links, host) = (&network.fixture.cluster.network, get_replica_host(replica.id));
        for delay in [700, 1400, 2100].map(Duration::from_millis) {
            links.set_link_delay(&host, &get_bic(BUYER), Some(delay..=delay));
            sleep(Duration::from_millis(700)).await;
        }
        network.settle_trade(&network.seller, index).await;
        links.set_link_delay(&host, &get_bic(BUYER), None);
        wait_for_batches(&network.buyer, 15).await;
    }
}

#[tokio::test(start_paused = true)]
async fn heavy_member_spreads_its_groups_over_several_gateways() {
    let network = Network::start(&[1; 4]).await;
    for index in 0..400 {
        let mut trades = create_trades(BUYER, 0..4096);
        // Long ids without a common prefix reach the rate in bytes with few trades.
        for (row, trade) in trades.iter_mut().enumerate() {
            trade.trade_id = TradeId::new(format!("{row:x<48}{index:04}").as_bytes()).unwrap();
        }
        network.buyer.submit_trades(trades).await.unwrap();
        sleep(Duration::from_millis(12)).await;
    }
    wait_for_batches(&network.buyer, 3).await;
    assert_buyer_books(&network.buyer, 400 * 40_960, 0).await;
    let statuses = network.list_statuses().await;
    assert!(statuses.iter().all(|status| status.reply_count >= 30), "{statuses:?}");
}
