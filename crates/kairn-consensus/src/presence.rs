//! What the polls have shown of each peer: how long no replica has heard it, and which release it runs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kairn_protocol::ReplicaId;
use parking_lot::Mutex;

use crate::wire::proto::PollReply;

#[derive(Default)]
struct Peer {
    /// Counts only the time in which this replica had a majority.
    silence: Duration,
    /// By its own last answer, or else by another replica's.
    supports_active_set: Option<bool>,
}

#[derive(Default)]
pub(crate) struct Presence(Mutex<BTreeMap<ReplicaId, Peer>>);

impl Presence {
    pub fn record_reply(&self, sender: ReplicaId, reply: &PollReply) {
        let peers = &mut *self.0.lock();
        for id in reply.responsive_replicas.iter().copied().map(ReplicaId) {
            peers.entry(id).or_default().silence = Duration::ZERO;
        }
        for id in reply.supporting_replicas.iter().copied().map(ReplicaId) {
            peers.entry(id).or_default().supports_active_set.get_or_insert(true);
        }
        let supports_active_set = Some(reply.supporting_replicas.contains(&sender.0));
        peers.insert(sender, Peer { silence: Duration::ZERO, supports_active_set });
    }

    pub fn add_silence(&self, ids: &BTreeSet<ReplicaId>, duration: Duration) {
        let peers = &mut *self.0.lock();
        ids.iter().for_each(|id| peers.entry(*id).or_default().silence += duration);
    }

    pub fn list_silent(&self, min_silence: Duration) -> BTreeSet<ReplicaId> {
        self.select_peers(|peer| peer.silence >= min_silence)
    }

    /// Returns the peers that are known to support the active set, or known not to.
    pub fn list_by_support(&self, supports_active_set: bool) -> BTreeSet<ReplicaId> {
        self.select_peers(|peer| peer.supports_active_set == Some(supports_active_set))
    }

    fn select_peers(&self, condition: impl Fn(&Peer) -> bool) -> BTreeSet<ReplicaId> {
        self.0.lock().iter().filter(|(_, peer)| condition(peer)).map(|(id, _)| *id).collect()
    }
}
