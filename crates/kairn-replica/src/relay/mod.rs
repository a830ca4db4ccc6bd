//! The replica's side of the gateways: those that run as nodes, and the one that it embeds.

mod codec;
mod forward;
mod replies;

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use kairn_api::PairKey;
use kairn_coordinator::flow::ExpectedMatches;
use kairn_gateway::{
    IntakeConditions,
    link::{GatewayDirectory, compute_topology_hash},
};
use kairn_http::HopStats;
use kairn_ledger::Directory;
use kairn_protocol::{
    GatewayId, GatewayStatus, GatewayView, LogIndex, MemberId, Principal, PublicKey, StreamId,
    TradeDate, limits::MAX_MEMBERS,
};
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use self::replies::PreparedOrigins;
pub(crate) use self::{
    codec::ManifestCodec,
    forward::forward_own_commands,
    replies::{
        PreparedPayload, RelayedReply, deliver_replies, prepare_payloads,
        should_answer_all_gateways,
    },
};
use crate::node::Node;

/// A faulty gateway can name any number of keys, so the cache is emptied at this size.
const MAX_PAIR_KEYS: usize = 4 * MAX_MEMBERS;
/// A gateway sends its status every second. Its link stays open much longer after it stops.
const MAX_STATUS_AGE: Duration = Duration::from_secs(4);
/// A leader with one core proposes at most one entry in this time, unless it is full or has a control
/// command. An entry costs the leader of five replicas 16 packets.
const ENTRY_INTERVAL_PER_CORE: Duration = Duration::from_millis(8);
/// The same for the bundles of all gateways together.
const BUNDLE_INTERVAL_PER_CORE: Duration = Duration::from_micros(600);
/// More cores send no more messages, because few threads handle the connections.
const MAX_MESSAGE_CORES: usize = 8;

#[derive(Default)]
pub(crate) struct Relay {
    verifier: kairn_signatures::Verifier,
    pub links: Mutex<BTreeMap<GatewayId, LinkHandle>>,
    pub directory: watch::Sender<GatewayDirectory>,
    pub topology_hash: AtomicU64,
    /// Whether this replica's disk, or a majority's, is nearly full.
    pub is_disk_full: AtomicBool,
    pub expected_matches: Mutex<ExpectedMatches>,
    /// Each signals that a member waits for its stream to show a command; see [`Self::watch_flushes`].
    flush_signals: Mutex<BTreeMap<StreamId, watch::Sender<()>>>,
    /// By member key.
    pair_keys: RwLock<HashMap<PublicKey, Arc<PairKey>>>,
    /// Those of each entry's commands, from the end of its preparation until `Settlement` has applied it.
    origins: Mutex<BTreeMap<LogIndex, PreparedOrigins>>,
    /// A moving average over the last few hundred entries.
    pub apply_latency: Mutex<Duration>,
    /// The hops from the leader's queue to `Admission`.
    pub hop_stats: Mutex<HopStats>,
    /// Whether the leader commits entries, but does not answer on the connection that forwards commands.
    pub is_leader_unreachable: AtomicBool,
}

/// A gateway's newest `Link` call. Dropping it ends the call.
pub(crate) struct LinkHandle {
    pub replies: mpsc::Sender<Vec<RelayedReply>>,
    /// Whether the gateway takes its replies from this replica.
    pub is_source: bool,
    /// With the time of its arrival.
    pub status: Option<(GatewayStatus, Instant)>,
    /// The gateway's totals as of its last status.
    pub hop_stats: HopStats,
}

impl Relay {
    pub fn update_directory(&self, directory: &Directory) {
        let (replicas, gateways) = (directory.list_replicas(), directory.list_gateways());
        self.topology_hash.store(compute_topology_hash(&replicas, &gateways), Ordering::Relaxed);
        let member_ids = (0..directory.member_count() as u16).map(MemberId);
        let member_keys = member_ids.map(|id| {
            // The list is by id, so a removed member has a key whose secret nobody knows.
            let derive_placeholder =
                || PublicKey(kairn_protocol::Digest::hash_value("kairn removed member", &id).0);
            directory.get_key(Principal::Member(id)).unwrap_or_else(derive_placeholder)
        });
        let view = GatewayDirectory { member_keys: member_keys.collect(), replicas, gateways };
        if *self.directory.borrow() != view {
            self.directory.send_replace(view);
        }
    }

    /// Returns a receiver that changes whenever history has a new control command of the stream's member,
    /// whose node answers its back office only once the books show that command.
    pub fn watch_flushes(&self, stream: StreamId) -> watch::Receiver<()> {
        let mut signals = self.flush_signals.lock();
        if !signals.contains_key(&stream) {
            signals.retain(|_, signal| !signal.is_closed());
        }
        signals.entry(stream).or_default().subscribe()
    }

    pub fn flush_stream(&self, stream: StreamId) {
        self.flush_signals.lock().get(&stream).inspect(|signal| signal.send_replace(()));
    }

    pub fn list_gateways(&self) -> Vec<GatewayView> {
        let gateways = self.directory.borrow().gateways.clone();
        let links = self.links.lock();
        let get_status = |id| {
            let (status, time) =
                links.get(&id).filter(|it| !it.replies.is_closed())?.status.as_ref()?;
            (time.elapsed() < MAX_STATUS_AGE).then(|| status.clone())
        };
        gateways.into_iter().map(|info| GatewayView { status: get_status(info.id), info }).collect()
    }
}

/// Returns the hops that this replica has measured, those of its embedded gateway included.
pub(crate) fn get_hop_stats(node: &Node) -> HopStats {
    let mut stats = node.intake.get_hop_stats();
    stats.add_stats(&node.relay.hop_stats.lock());
    stats
}

/// Returns `None` if `member_key` is not a valid key.
pub(crate) fn get_pair_key(node: &Node, member_key: PublicKey) -> Option<Arc<PairKey>> {
    if let Some(key) = node.relay.pair_keys.read().get(&member_key) {
        return Some(key.clone());
    }
    let key = Arc::new(PairKey::derive_as_replica(node.network_id, member_key, &node.key)?);
    let mut keys = node.relay.pair_keys.write();
    if keys.len() >= MAX_PAIR_KEYS {
        keys.clear();
    }
    keys.insert(member_key, key.clone());
    Some(key)
}

fn divide_among_cores(node: &Node, interval: Duration) -> Duration {
    interval / node.core_count.min(MAX_MESSAGE_CORES) as u32
}

/// Returns the least time between two entries with trades, while this replica leads.
pub(crate) fn compute_entry_interval(node: &Node) -> Duration {
    divide_among_cores(node, ENTRY_INTERVAL_PER_CORE)
}

/// Returns the least time between two bundles of one gateway to a leader like this replica.
pub(crate) fn compute_bundle_interval(node: &Node) -> Duration {
    let gateway_count = node.relay.directory.borrow().gateways.len() as u32;
    let share = divide_among_cores(node, BUNDLE_INTERVAL_PER_CORE * gateway_count);
    share.max(compute_entry_interval(node) / 4)
}

pub(crate) fn get_intake_conditions(node: &Node) -> IntakeConditions {
    let rate_per_core = node.config.tuning.member_bytes_per_second_per_core;
    let progress = *node.admission_progress.borrow();
    let ledger_date_ms = progress.ledger_date.map(TradeDate::to_time_ms);
    IntakeConditions {
        is_disk_full: node.relay.is_disk_full.load(Ordering::Relaxed),
        member_bytes_per_second: rate_per_core * node.core_count as u64,
        known_time_ms: ledger_date_ms.or(progress.pipeline.next_close_ms),
        max_time_ms: node.consensus.get_majority_time().map(|time| time.max_time_ms),
    }
}
