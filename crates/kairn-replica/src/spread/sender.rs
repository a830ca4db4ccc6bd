//! Sends this follower's bundles to the other followers while its rate is high.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kairn_consensus::Peers;
use kairn_protocol::ReplicaId;
use tokio::{sync::mpsc, time::Instant};
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::task::AbortOnDropHandle;

use super::BundleId;
use crate::{node::Node, peer::proto::Bundle};

/// The rate is measured over this time.
const RATE_PERIOD: Duration = Duration::from_millis(100);
/// A follower that is further behind loses bundles, and reads them from the leader.
const MAX_QUEUED_BUNDLES: usize = 16;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct BundleSender<'a> {
    node: &'a Node,
    leader: ReplicaId,
    last_id: BundleId,
    period_start: Instant,
    /// The bytes forwarded in the previous and in the current period.
    period_bytes: [u64; 2],
    streams: BTreeMap<ReplicaId, PeerStream>,
}

struct PeerStream {
    bundles: mpsc::Sender<Bundle>,
    call: AbortOnDropHandle<()>,
}

impl<'a> BundleSender<'a> {
    pub fn new(node: &'a Node, leader: ReplicaId) -> Self {
        Self {
            node,
            leader,
            last_id: node.environment.generate_u64() / 2,
            period_start: Instant::now(),
            period_bytes: [0; 2],
            streams: BTreeMap::new(),
        }
    }

    /// Returns the message for the leader, whose id is 0 unless the other followers were sent it.
    pub fn spread_commands(&mut self, commands: Bytes) -> Bundle {
        let rate = self.measure_rate(commands.len());
        if rate < self.node.config.tuning.spread_bytes_per_second {
            return Bundle { id: 0, commands };
        }
        self.last_id += 1;
        let bundle = Bundle { id: self.last_id, commands };
        self.node.spreader.bundles.insert(bundle.id, bundle.commands.clone());
        let mut followers = self.node.peers.list_peers();
        followers.retain(|id| *id != self.leader && self.node.peers.get_endpoint(*id).is_some());
        self.streams.retain(|id, stream| followers.contains(id) && !stream.call.is_finished());
        for id in followers {
            let stream = self.streams.entry(id).or_insert_with(|| open_stream(self.node, id));
            let _ = stream.bundles.try_send(bundle.clone());
        }
        bundle
    }

    /// Counts `byte_count`, and returns the recent bytes per second.
    fn measure_rate(&mut self, byte_count: usize) -> u64 {
        let elapsed = self.period_start.elapsed();
        if elapsed >= RATE_PERIOD {
            let previous_bytes = if elapsed < 2 * RATE_PERIOD { self.period_bytes[1] } else { 0 };
            (self.period_start, self.period_bytes) = (Instant::now(), [previous_bytes, 0]);
        }
        self.period_bytes[1] += byte_count as u64;
        self.period_bytes[0].max(self.period_bytes[1]) * 1000 / RATE_PERIOD.as_millis() as u64
    }
}

fn open_stream(node: &Node, peer: ReplicaId) -> PeerStream {
    let (bundles, receiver) = mpsc::channel(MAX_QUEUED_BUNDLES);
    let client = node.peers.get_client(peer, false);
    let call = tokio::spawn(async move {
        if let Ok(mut client) = client {
            let result = client.spread(ReceiverStream::new(receiver)).await;
            tracing::debug!(%peer, ?result, "the stream of bundles ended");
        }
        tokio::time::sleep(RECONNECT_INTERVAL).await;
    });
    PeerStream { bundles, call: AbortOnDropHandle::new(call) }
}
