//! The state that a gateway's tasks share.

use std::{collections::BTreeMap, sync::Arc};

use kairn_api::Connector;
use kairn_platform::{Environment, UsageHistory};
use kairn_protocol::{
    GatewayInfo, GatewayStatus, LogIndex, MemberId, NetworkId, PublicKey, ReplicaId, ReplicaInfo,
    SecretKey,
};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

#[cfg(feature = "misbehavior")]
use super::Misbehavior;
use super::{
    feed::Feed,
    routing::{Route, Routing},
};
use crate::{
    Intake,
    link::{
        GatewayDirectory, compute_topology_hash,
        proto::{FeedRequest, link_request::Body},
    },
};

/// The state that a gateway's tasks share. `upstream` is locked before `feed`.
pub(super) struct Gateway {
    pub network_id: NetworkId,
    pub seed_replicas: Vec<ReplicaInfo>,
    pub key: SecretKey,
    pub environment: Environment,
    pub connector: Arc<dyn Connector>,
    #[cfg(feature = "misbehavior")]
    pub misbehavior: watch::Receiver<Misbehavior>,

    pub usage: Arc<Mutex<UsageHistory>>,
    pub intake: Intake,
    pub feed: Mutex<Feed>,
    pub upstream: Mutex<Upstream>,
    pub stream_counts: Mutex<StreamCounts>,
    /// That of the latest source.
    pub directory: watch::Sender<Arc<Directory>>,
    pub route: watch::Sender<Option<Route>>,
    /// The highest that a serving replica reports.
    pub urgent_index: watch::Sender<LogIndex>,
    pub is_serving: watch::Sender<bool>,
    pub stopping: CancellationToken,
}

#[derive(Default)]
pub(super) struct Upstream {
    pub routing: Routing,
    pub links: BTreeMap<ReplicaId, Link>,
}

/// A [`GatewayDirectory`], indexed for this gateway.
#[derive(Default)]
pub(super) struct Directory {
    pub members: BTreeMap<PublicKey, MemberId>,
    pub replicas: Vec<ReplicaInfo>,
    /// This gateway's index among the gateways, and its entry.
    pub own_entry: Option<(usize, GatewayInfo)>,
    pub topology_hash: u64,
}

impl Directory {
    pub(super) fn new(directory: GatewayDirectory, own_key: PublicKey) -> Self {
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
    pub(super) fn update_upstream(&self, change: impl FnOnce(&mut Upstream)) {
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

    pub(super) fn get_status(&self) -> GatewayStatus {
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
}

pub(super) struct Link {
    pub bundles: mpsc::Sender<Body>,
    pub source_token: watch::Sender<u64>,
    /// It holds a few requests for each subscription.
    pub feed_requests: mpsc::UnboundedSender<FeedRequest>,
    pub directory: Arc<Directory>,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum StreamKind {
    Submit,
    Subscribe,
}

/// Each member's open streams, by [`StreamKind`].
#[derive(Default)]
pub(super) struct StreamCounts([BTreeMap<MemberId, usize>; 2]);

impl StreamCounts {
    pub fn get_totals(&self) -> [u64; 2] {
        self.0.each_ref().map(|counts| counts.values().sum::<usize>() as u64)
    }

    pub(super) fn get_count_mut(&mut self, kind: StreamKind, member: MemberId) -> &mut usize {
        self.0[kind as usize].entry(member).or_default()
    }
}
