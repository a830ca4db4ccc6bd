//! What a replica keeps for its gateways: their links, the pair keys, and the route of each reply.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use kairn_api::PairKey;
use kairn_gateway::{
    ReplySummary, WaiterKey,
    link::{GatewayDirectory, compute_topology_hash},
};
use kairn_http::HopStats;
use kairn_ledger::Directory;
use kairn_protocol::{
    GatewayId, GatewayStatus, GatewayView, LogIndex, MemberId, Outcome, Principal, PublicKey,
    Signature, StreamId,
};
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

/// The origins of one entry's commands, and from when to when it waited for its preparation.
#[derive(Clone)]
pub(super) struct PreparedOrigins {
    pub origins: Arc<[Origin]>,
    pub start: Instant,
    pub end: Instant,
}

pub(super) struct Origin {
    pub signature: Signature,
    /// The stream that is flushed once it has the command.
    pub awaited_stream: Option<StreamId>,
    /// The gateway that sent the command, and the key for which its reply is sealed, unless that is the
    /// signer's key in the directory.
    pub route: Option<(GatewayId, Option<PublicKey>)>,
}

pub(crate) struct RelayedReply {
    pub key: WaiterKey,
    pub member_key: PublicKey,
    pub outcome: Outcome,
    pub summary: ReplySummary,
}

/// A gateway sends its status every second. Its link stays open much longer after it stops.
const MAX_STATUS_AGE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Relay {
    pub verifier: kairn_signatures::Verifier,
    pub links: Mutex<BTreeMap<GatewayId, LinkHandle>>,
    pub directory: watch::Sender<GatewayDirectory>,
    pub topology_hash: AtomicU64,
    /// Whether this replica's disk, or a majority's, is nearly full.
    pub is_disk_full: AtomicBool,
    /// Each signals that a member waits for its stream to show a command; see [`Self::watch_flushes`].
    flush_signals: Mutex<BTreeMap<StreamId, watch::Sender<()>>>,
    /// By member key.
    pub pair_keys: RwLock<HashMap<PublicKey, Arc<PairKey>>>,
    /// Those of each entry's commands, from the end of its preparation until `Settlement` has applied it.
    pub(super) origins: Mutex<BTreeMap<LogIndex, PreparedOrigins>>,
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
