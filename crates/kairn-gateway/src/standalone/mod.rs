//! A gateway as a node of its own.
//!
//! `links` keeps a connection to every replica, and `routing` picks the leader and the *source*: the
//! follower that sends this gateway its replies and pages. `service` answers the members, `uplink`
//! verifies and sends their commands, and `feed` multiplexes their subscriptions.

mod config;
mod feed;
mod links;
#[cfg(feature = "misbehavior")]
mod misbehavior;
mod monitoring;
mod process;
mod routing;
mod service;
mod uplink;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kairn_api::{Connector, Listener, NetworkConfig, create_settlement_server, serve};
use kairn_platform::{Environment, UsageHistory};
use kairn_protocol::{
    GatewayInfo, GatewayStatus, LogIndex, MemberId, NetworkId, PublicKey, ReplicaId, ReplicaInfo,
    SecretKey,
};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

#[cfg(feature = "misbehavior")]
pub use self::misbehavior::Misbehavior;
pub use self::{
    config::{GatewayConfig, MonitoringConfig},
    process::run_process,
};
use self::{
    feed::Feed,
    links::Link,
    routing::{Route, Routing},
    service::{MemberService, StreamCounts},
};
use crate::{
    Intake,
    link::{GatewayDirectory, compute_topology_hash},
};

/// How long a gateway that is asked to stop lets its members move first.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// How long after the first replica the source may publish funding calls or statements without a hedge.
/// See `journal/hedged-pages.md`.
const HEDGE_DELAY: Duration = Duration::from_millis(10);

/// Everything that a gateway runs on. Tests and the simulation pass in-memory parts.
pub struct GatewaySetup {
    network: NetworkConfig,
    key: SecretKey,
    environment: Environment,
    connector: Arc<dyn Connector>,
    listener: Listener,
    #[cfg(feature = "misbehavior")]
    pub misbehavior: watch::Receiver<Misbehavior>,
}

impl GatewaySetup {
    /// `connector` must authenticate with `key`.
    pub fn new(
        network: NetworkConfig,
        key: SecretKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
        listener: Listener,
    ) -> Self {
        Self {
            network,
            key,
            environment,
            connector,
            listener,
            #[cfg(feature = "misbehavior")]
            misbehavior: watch::channel(Misbehavior::None).1,
        }
    }

    fn build_gateway(self) -> (Arc<Gateway>, Listener) {
        let gateway = Gateway {
            network_id: self.network.compute_network_id(),
            seed_replicas: self.network.replicas,
            key: self.key,
            usage: self.environment.record_usage(),
            environment: self.environment,
            connector: self.connector,
            #[cfg(feature = "misbehavior")]
            misbehavior: self.misbehavior,
            intake: Intake::default(),
            feed: Mutex::default(),
            upstream: Mutex::default(),
            stream_counts: Mutex::default(),
            directory: watch::Sender::default(),
            route: watch::Sender::default(),
            urgent_index: watch::Sender::default(),
            is_serving: watch::Sender::default(),
            stopping: CancellationToken::new(),
        };
        (Arc::new(gateway), self.listener)
    }
}

/// The state that a gateway's tasks share. `upstream` is locked before `feed`.
struct Gateway {
    network_id: NetworkId,
    seed_replicas: Vec<ReplicaInfo>,
    key: SecretKey,
    environment: Environment,
    connector: Arc<dyn Connector>,
    #[cfg(feature = "misbehavior")]
    misbehavior: watch::Receiver<Misbehavior>,

    usage: Arc<Mutex<UsageHistory>>,
    intake: Intake,
    feed: Mutex<Feed>,
    upstream: Mutex<Upstream>,
    stream_counts: Mutex<StreamCounts>,
    /// That of the latest source.
    directory: watch::Sender<Arc<Directory>>,
    route: watch::Sender<Option<Route>>,
    /// The highest that a serving replica reports.
    urgent_index: watch::Sender<LogIndex>,
    is_serving: watch::Sender<bool>,
    stopping: CancellationToken,
}

#[derive(Default)]
struct Upstream {
    routing: Routing,
    links: BTreeMap<ReplicaId, Link>,
}

/// A [`GatewayDirectory`], indexed for this gateway.
#[derive(Default)]
struct Directory {
    members: BTreeMap<PublicKey, MemberId>,
    replicas: Vec<ReplicaInfo>,
    /// This gateway's index among the gateways, and its entry.
    own_entry: Option<(usize, GatewayInfo)>,
    topology_hash: u64,
}

impl Directory {
    fn new(directory: GatewayDirectory, own_key: PublicKey) -> Self {
        let GatewayDirectory { member_keys, replicas, gateways } = directory;
        Self {
            topology_hash: compute_topology_hash(&replicas, &gateways),
            members: member_keys.into_iter().zip((0..u16::MAX).map(MemberId)).collect(),
            own_entry: gateways.into_iter().enumerate().find(|(_, it)| it.key == own_key),
            replicas,
        }
    }
}

impl Gateway {
    /// Applies `change` to the links, and acts on what the routing then decides.
    fn update_upstream(&self, change: impl FnOnce(&mut Upstream)) {
        let (upstream, now) = (&mut *self.upstream.lock(), Instant::now());
        change(upstream);
        let Upstream { routing, links } = upstream;
        let own_entries = links.values().filter_map(|link| link.directory.own_entry.as_ref());
        let gateway_index = own_entries.map(|(index, _)| *index).max().unwrap_or(0);
        let previous = routing.get_source();
        routing.choose_source(gateway_index, now);
        let source = routing.get_source();
        let source_link = source.and_then(|source| links.get(&source.replica));
        if source != previous {
            tracing::info!(replica = ?source.map(|it| it.replica), "changed the source of replies");
            if let Some(link) = previous.and_then(|previous| links.get(&previous.replica)) {
                link.source_token.send_replace(0);
            }
            let feed = source.zip(source_link).map(|(source, link)| {
                link.source_token.send_replace(source.token);
                (source.replica, link.feed_requests.clone())
            });
            self.feed.lock().set_source(feed);
        }
        let previous_hedge = routing.get_hedge();
        routing.choose_hedge(gateway_index);
        if routing.get_hedge() != previous_hedge {
            let hedge = routing.get_hedge().and_then(|hedge| {
                let requests = links.get(&hedge.replica)?.feed_requests.clone();
                Some(((hedge.replica, requests), hedge.urgent_index))
            });
            self.feed.lock().set_hedge(hedge);
        }
        let urgent_index = routing.find_max_urgent_index();
        self.urgent_index
            .send_if_modified(|it| std::mem::replace(it, urgent_index) != urgent_index);
        if let Some(Link { directory, .. }) = source_link {
            self.directory.send_if_modified(|current| {
                !Arc::ptr_eq(&std::mem::replace(current, directory.clone()), directory)
            });
        }
        let (route, is_serving) = routing.update_route(now);
        self.route.send_if_modified(|current| std::mem::replace(current, route) != route);
        if self.is_serving.send_if_modified(|it| std::mem::replace(it, is_serving) != is_serving) {
            tracing::info!(is_serving, "readiness changed");
        }
    }

    /// Makes each new urgent index overdue after [`HEDGE_DELAY`].
    async fn track_overdue_index(&self) {
        let mut urgent_index = self.urgent_index.subscribe();
        while urgent_index.changed().await.is_ok() {
            let index = *urgent_index.borrow_and_update();
            sleep(HEDGE_DELAY).await;
            self.update_upstream(|upstream| upstream.routing.overdue_index = index);
        }
    }

    fn get_status(&self) -> GatewayStatus {
        let [submit_stream_count, subscription_count] = self.stream_counts.lock().get_totals();
        let metrics = self.intake.metrics.lock().clone();
        GatewayStatus {
            is_serving: *self.is_serving.borrow(),
            submit_stream_count,
            subscription_count,
            reply_count: metrics.reply_count,
            ack_counts: metrics.ack_latency.counts.0.to_vec(),
            cpu_time_ms: self.environment.measure_resource_usage().0,
            version: env!("CARGO_PKG_VERSION").to_owned(),
        }
    }

    async fn serve_members(self: Arc<Self>, listener: Listener, shutdown: CancellationToken) {
        let directory = self.directory.subscribe();
        let server = serve(
            listener,
            self.network_id,
            self.key.clone(),
            Routes::new(create_settlement_server(MemberService(self.clone()))),
            move |key| directory.borrow().members.contains_key(key),
            CancellationToken::new(),
        );
        let drain = async {
            shutdown.cancelled().await;
            self.stopping.cancel();
            if self.stream_counts.lock().get_totals() != [0, 0] {
                sleep(DRAIN_TIMEOUT).await;
            }
        };
        tracing::info!(network_id = %self.network_id, key = %self.key.public_key(), "started");
        tokio::select! {
            biased;
            () = uplink::forward_to_leaders(&self) => {}
            () = links::maintain_links(&self) => {}
            () = self.track_overdue_index() => {}
            () = drain => {}
            () = server => {}
        }
    }
}

/// Runs a gateway until `shutdown` is cancelled. Dropping the future is a crash.
///
/// It serves from the moment that the operator has admitted its key.
pub async fn run_gateway(setup: GatewaySetup, shutdown: CancellationToken) {
    let (gateway, listener) = setup.build_gateway();
    gateway.serve_members(listener, shutdown).await
}
