//! The gateway's two calls to each replica.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, stream};
use kairn_api::{Channel, MAX_RESPONSE_BYTES, proto};
use kairn_protocol::{ReplicaId, ReplicaInfo, decode, encode};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, timeout},
};
use tokio_stream::wrappers::{ReceiverStream, UnboundedReceiverStream};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Status, Streaming};

use super::state::{Directory, Gateway, Link};
use crate::{
    Reply,
    link::{
        HEARTBEAT_INTERVAL, LinkUpdate,
        proto::{LinkRequest, LinkResponse, link_request::Body, relay_client::RelayClient},
    },
};

/// A replica that is silent for this long is not used.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// After a partition, TCP's retransmission timer can keep a connection silent long after the route
/// is back. So one that is silent for this long is replaced.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// A follower that is further behind loses bundles, and reads them from the leader.
const MAX_QUEUED_BUNDLES: usize = 4;

struct LinkTask {
    replica: ReplicaInfo,
    /// The start of the task, until the replica has served at this address.
    last_serving_time: Instant,
    _task: AbortOnDropHandle<()>,
}

impl LinkTask {
    /// Returns `listed`, the directory's entry, or the network file's. After a restore on other machines only the
    /// file is right, and a gateway that had left its addresses could never learn of the directory's correction.
    fn choose_address(&mut self, gateway: &Gateway, listed: &ReplicaInfo) -> ReplicaInfo {
        if gateway.upstream.lock().routing.get_state(listed.id).is_some_and(|it| it.is_serving) {
            self.last_serving_time = Instant::now();
        }
        let mut seeds = gateway.seed_replicas.iter();
        let seed = seeds.find(|it| (it.id, it.key) == (listed.id, listed.key)).unwrap_or(listed);
        let has_timed_out = self.last_serving_time.elapsed() >= CONNECTION_TIMEOUT;
        let uses_seed = match self.replica == *seed {
            true => !has_timed_out,
            false => has_timed_out && self.replica == *listed && !*gateway.is_serving.borrow(),
        };
        if uses_seed { seed } else { listed }.clone()
    }
}

/// Runs a link to each replica of the directory or, before there is one, of the network file.
pub(super) async fn maintain_links(gateway: &Arc<Gateway>) {
    let mut tasks = BTreeMap::<ReplicaId, LinkTask>::new();
    loop {
        let mut replicas = list_replicas(gateway);
        for replica in &mut replicas {
            if let Some(task) = tasks.get_mut(&replica.id) {
                *replica = task.choose_address(gateway, replica);
            }
        }
        tasks.retain(|_, task| replicas.contains(&task.replica));
        // This also lets the routing's timeouts expire.
        gateway.update_upstream(|upstream| {
            for (id, _) in upstream.links.extract_if(.., |id, _| !tasks.contains_key(id)) {
                upstream.routing.remove_state(id);
            }
        });
        for replica in replicas {
            tasks.entry(replica.id).or_insert_with(|| {
                let task = tokio::spawn(reconnect_link(gateway.clone(), replica.clone()));
                let _task = AbortOnDropHandle::new(task);
                LinkTask { replica, last_serving_time: Instant::now(), _task }
            });
        }
        sleep(HEARTBEAT_INTERVAL).await;
    }
}

fn list_replicas(gateway: &Gateway) -> Vec<ReplicaInfo> {
    let (listed, seeds) = (gateway.directory.borrow().replicas.clone(), &gateway.seed_replicas);
    if listed.is_empty() {
        return seeds.clone();
    }
    let locate = |replica: ReplicaInfo| match replica.address.is_empty() {
        true => seeds.iter().find(|seed| seed.id == replica.id).cloned(),
        false => Some(replica),
    };
    listed.into_iter().filter_map(locate).collect()
}

async fn reconnect_link(gateway: Arc<Gateway>, replica: ReplicaInfo) {
    let create_clients = || {
        [(); 2].map(|()| {
            RelayClient::new(gateway.connector.create_channel(&replica.address, replica.key))
                .max_decoding_message_size(MAX_RESPONSE_BYTES)
        })
    };
    let (mut clients, mut last_message) = (create_clients(), String::new());
    loop {
        let Err(status) = run_link(&gateway, replica.id, clients.clone()).await;
        gateway.update_upstream(|upstream| {
            upstream.routing.remove_state(replica.id);
            if upstream.links.remove(&replica.id).is_some() || status.message() != last_message {
                let (address, cause) = (&replica.address, status.message());
                tracing::warn!(replica = %replica.id, address, cause, "no link");
            }
        });
        status.message().clone_into(&mut last_message);
        if status.code() == Code::DeadlineExceeded {
            clients = create_clients();
        }
        sleep(RECONNECT_INTERVAL).await;
    }
}

async fn run_link(
    gateway: &Arc<Gateway>,
    replica: ReplicaId,
    [mut link_client, mut feed_client]: [RelayClient<Channel>; 2],
) -> Result<std::convert::Infallible, Status> {
    let (bundles, bundle_receiver) = mpsc::channel(MAX_QUEUED_BUNDLES);
    let (source_token, token_receiver) = watch::channel(0);
    let (feed_requests, feed_receiver) = mpsc::unbounded_channel();
    let start = Instant::now();
    let open = futures::future::try_join(
        link_client.link(merge_requests(gateway, bundle_receiver, token_receiver, start)),
        feed_client.feed(UnboundedReceiverStream::new(feed_receiver)),
    );
    let (updates, pages) = timeout(CONNECTION_TIMEOUT, open).await.map_err(to_silence)??;
    let link = Link { bundles, source_token, feed_requests, directory: Arc::default() };
    gateway.update_upstream(|upstream| drop(upstream.links.insert(replica, link)));
    let mut pages = pages.into_inner();
    let receive_pages = async {
        while let Some(page) = pages.message().await? {
            gateway.feed.lock().deliver_page(replica, page);
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = receive_updates(gateway, replica, updates.into_inner(), start) => result,
        result = receive_pages => result,
    }?;
    Err(Status::unavailable("the replica ended the call"))
}

fn to_silence(_: tokio::time::error::Elapsed) -> Status {
    Status::deadline_exceeded("the replica is silent")
}

/// Pings count from `start`.
fn list_reports(gateway: &Gateway, start: Instant) -> Vec<Body> {
    let sample = gateway.usage.lock().get_last_sample();
    let usage = sample.map(|sample| Body::Usage(encode(&sample).into()));
    let hop_stats = Body::HopStats(encode(&gateway.intake.get_hop_stats()).into());
    let ping = Body::PingUs(start.elapsed().as_micros() as u64);
    [ping, Body::Status(encode(&gateway.get_status()).into()), hop_stats]
        .into_iter()
        .chain(usage)
        .collect()
}

/// The stream ends when the [`Link`] is dropped.
fn merge_requests(
    gateway: &Arc<Gateway>,
    bundles: mpsc::Receiver<Body>,
    source_token: watch::Receiver<u64>,
    start: Instant,
) -> impl Stream<Item = LinkRequest> + use<> {
    let state = (Arc::downgrade(gateway), source_token, start);
    let controls = stream::unfold(state, async |(gateway, mut token, start)| {
        let bodies = match timeout(STATUS_INTERVAL, token.changed()).await {
            Ok(result) => {
                vec![result.ok().map(|()| Body::SourceToken(*token.borrow_and_update()))?]
            }
            Err(_) => list_reports(&*gateway.upgrade()?, start),
        };
        Some((stream::iter(bodies), (gateway, token, start)))
    });
    let bodies = stream::select(controls.flatten().boxed(), ReceiverStream::new(bundles));
    bodies.map(|body| LinkRequest { body: Some(body) }).boxed()
}

async fn receive_updates(
    gateway: &Gateway,
    replica: ReplicaId,
    mut responses: Streaming<LinkResponse>,
    start: Instant,
) -> Result<(), Status> {
    let mut min_round_trip = None;
    loop {
        let response = match timeout(SILENCE_TIMEOUT, responses.message()).await {
            Ok(response) => response,
            Err(_) => {
                gateway.update_upstream(|upstream| upstream.routing.remove_state(replica));
                timeout(CONNECTION_TIMEOUT, responses.message()).await.map_err(to_silence)?
            }
        };
        let Some(LinkResponse { update, urgent_index, ping_us }) = response? else { return Ok(()) };
        match decode(&update).map_err(|error| Status::data_loss(error.to_string()))? {
            LinkUpdate::Directory(directory) => {
                let directory = Arc::new(Directory::new(directory, gateway.key.public_key()));
                gateway.update_upstream(|upstream| {
                    upstream.links.entry(replica).and_modify(|link| link.directory = directory);
                });
            }
            LinkUpdate::State(state) => {
                let round_trip = start.elapsed().checked_sub(Duration::from_micros(ping_us));
                let round_trip = round_trip.filter(|_| ping_us != 0);
                min_round_trip = min_round_trip.into_iter().chain(round_trip).min();
                gateway.update_upstream(|upstream| {
                    upstream.routing.set_state(replica, state);
                    upstream.routing.set_urgent_index(replica, urgent_index);
                    upstream.routing.set_round_trip(replica, min_round_trip);
                });
            }
            LinkUpdate::Replies(history_epoch, replies) => {
                let seal = Some(proto::Seal { replica: replica.0, history_epoch: history_epoch.0 });
                let replies = replies.into_iter().map(|(key, summary, it)| (key, (summary, it)));
                gateway.intake.deliver_replies(replies, |sequence, (summary, outcome)| Reply {
                    message: proto::Reply { sequence, outcome, seal },
                    summary,
                });
            }
        }
    }
}
