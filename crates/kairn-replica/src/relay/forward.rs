//! Connects the embedded gateway to the current leader, over the replicas' own connections.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::OptionFuture;
use kairn_consensus::{Peers, Status};
use kairn_gateway::{
    BundleSink, BundledCommand, RESEND_TIMEOUT, broadcast::BundleEncoder, forward_commands,
    link::proto::Bundle,
};
use kairn_protocol::ReplicaId;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::task::AbortOnDropHandle;

use super::compute_bundle_interval;
use crate::{ReplicaError, node::Node};

const LEADER_RECONNECT_INTERVAL: Duration = Duration::from_millis(50);
const FOLLOWER_RECONNECT_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The leader answers a probe without queueing it, so this need not cover its flow control.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A follower that is further behind loses bundles, and reads them from the leader.
const MAX_QUEUED_BROADCASTS: usize = 16;

/// While this stays the same, everything that the leader proposes commits.
fn get_leadership(status: &Status) -> (u64, Option<ReplicaId>, bool) {
    (status.term, status.leader, status.has_majority)
}

pub(crate) async fn forward_own_commands(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut status = node.consensus.watch_status();
    loop {
        let leadership @ (_, leader, _) = get_leadership(&status.borrow_and_update());
        let forward = async {
            loop {
                match leader {
                    Some(leader) if leader == node.id => {
                        forward_to_sink(&node, OwnQueue(&node)).await
                    }
                    Some(leader) => stream_to_leader(&node, leader).await,
                    None => {}
                }
                sleep(LEADER_RECONNECT_INTERVAL).await;
            }
        };
        node.relay.is_leader_unreachable.store(false, Ordering::Relaxed);
        let probe = leader.filter(|id| *id != node.id).map(|id| probe_leader(&node, id));
        tokio::select! {
            biased;
            result = status.wait_for(|status| get_leadership(status) != leadership) => {
                if result.is_err() {
                    return Ok(());
                }
            }
            () = forward => {}
            Some(()) = OptionFuture::from(probe) => {}
        }
    }
}

/// The leader's connection to this replica can work while the opposite one does not. This replica then
/// stays current and answers every command that another has forwarded, so its clients cannot tell.
async fn probe_leader(node: &Node, leader: ReplicaId) {
    let get_committed_index = || node.consensus.get_progress().committed_index;
    let is_unreachable = &node.relay.is_leader_unreachable;
    loop {
        sleep(PROBE_INTERVAL).await;
        let mut probe = std::pin::pin!(async {
            while send_probe(node, leader).await.is_err() {
                sleep(PROBE_INTERVAL).await;
            }
        });
        if timeout(PROBE_TIMEOUT / 2, &mut probe).await.is_err() {
            // A leader that is stalled commits nothing, and is no better at another follower.
            let committed_index = get_committed_index();
            while timeout(PROBE_TIMEOUT / 2, &mut probe).await.is_err() {
                if get_committed_index() > committed_index
                    && !is_unreachable.swap(true, Ordering::Relaxed)
                {
                    tracing::warn!(%leader, "cannot reach the leader, so clients should use another replica");
                }
            }
        }
        is_unreachable.store(false, Ordering::Relaxed);
    }
}

/// Sends an empty stream of bundles, on the connection of [`stream_to_leader`].
async fn send_probe(node: &Node, leader: ReplicaId) -> Result<(), tonic::Status> {
    node.peers.get_client(leader, false)?.spread(tokio_stream::empty()).await.map(drop)
}

async fn forward_to_sink(node: &Node, sink: impl BundleSink) {
    let mut committed_index = 0;
    let has_applied_earlier_commits = || {
        let current_index = node.consensus.get_progress().committed_index.unwrap_or(0);
        let earlier_index = std::mem::replace(&mut committed_index, current_index);
        node.progress.admission.borrow().index >= earlier_index
    };
    forward_commands(&node.intake, sink, has_applied_earlier_commits).await
}

/// Returns when the stream breaks or stalls.
async fn stream_to_leader(node: &Node, leader: ReplicaId) {
    let Ok(mut client) = node.peers.get_client(leader, false) else { return };
    let (bundles, receiver) = mpsc::channel(4);
    let encoder = BundleEncoder::new(node.environment.generate_u64());
    let sink = PeerStreams { node, leader, bundles, encoder, followers: BTreeMap::new() };
    tokio::select! {
        biased;
        result = client.forward(ReceiverStream::new(receiver)) => {
            tracing::debug!(%leader, ?result, "the stream to the leader ended")
        }
        () = forward_to_sink(node, sink) => {}
    }
}

struct OwnQueue<'a>(&'a Node);

impl BundleSink for OwnQueue<'_> {
    async fn send_bundle(&mut self, commands: Vec<BundledCommand>) -> Option<Duration> {
        self.0.proposals.push_commands(None, commands);
        Some(Duration::ZERO)
    }
}

struct PeerStreams<'a> {
    node: &'a Node,
    leader: ReplicaId,
    bundles: mpsc::Sender<Bundle>,
    encoder: BundleEncoder,
    followers: BTreeMap<ReplicaId, (mpsc::Sender<Bundle>, AbortOnDropHandle<()>)>,
}

impl BundleSink for PeerStreams<'_> {
    async fn send_bundle(&mut self, commands: Vec<BundledCommand>) -> Option<Duration> {
        let tuning = &self.node.config.tuning;
        self.node.peers.get_endpoint(self.leader)?;
        let bundle = self.encoder.encode_bundle(&commands, tuning.broadcast_bytes_per_second);
        if bundle.id != 0 {
            self.broadcast_bundle(&bundle);
        }
        self.bundles.send_timeout(bundle, RESEND_TIMEOUT).await.ok()?;
        Some(compute_bundle_interval(self.node))
    }
}

impl PeerStreams<'_> {
    fn broadcast_bundle(&mut self, bundle: &Bundle) {
        let node = self.node;
        node.broadcast.bundles.insert(bundle.id, bundle.commands.clone());
        let mut followers = node.peers.list_peers();
        followers.retain(|id| *id != self.leader && node.peers.get_endpoint(*id).is_some());
        self.followers.retain(|id, (_, call)| followers.contains(id) && !call.is_finished());
        for id in followers {
            let (bundles, _) = self.followers.entry(id).or_insert_with(|| open_stream(node, id));
            let _ = bundles.try_send(bundle.clone());
        }
    }
}

fn open_stream(node: &Node, peer: ReplicaId) -> (mpsc::Sender<Bundle>, AbortOnDropHandle<()>) {
    let (bundles, receiver) = mpsc::channel(MAX_QUEUED_BROADCASTS);
    let client = node.peers.get_client(peer, false);
    let call = tokio::spawn(async move {
        if let Ok(mut client) = client {
            let result = client.spread(ReceiverStream::new(receiver)).await;
            tracing::debug!(%peer, ?result, "the stream of bundles ended");
        }
        sleep(FOLLOWER_RECONNECT_INTERVAL).await;
    });
    (bundles, AbortOnDropHandle::new(call))
}
