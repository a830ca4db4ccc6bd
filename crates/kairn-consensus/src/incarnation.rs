//! The identity of a process, and the evidence that it was resumed from a memory image.
//!
//! Such a process skips Rejoin, although it has forgotten promises. Each answer to a poll is
//! therefore numbered, and each poll returns the last number to the process that issued it.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use kairn_protocol::ReplicaId;
use parking_lot::Mutex;

use crate::wire::proto::PollStamp;

pub(crate) struct Incarnation {
    /// A random number.
    pub id: u64,
    pub answer_count: AtomicU64,
    peer_stamps: Mutex<BTreeMap<ReplicaId, PollStamp>>,
}

impl Incarnation {
    pub fn new(id: u64) -> Self {
        Self { id, answer_count: AtomicU64::new(0), peer_stamps: Mutex::default() }
    }

    pub fn issue_stamp(&self) -> PollStamp {
        PollStamp { incarnation: self.id, answer_count: self.answer_count.fetch_add(1, SeqCst) + 1 }
    }

    /// Returns whether `stamp` is this process's, and not issued yet as far as it remembers.
    pub fn is_future_stamp(&self, stamp: PollStamp) -> bool {
        stamp.incarnation == self.id && stamp.answer_count > self.answer_count.load(SeqCst)
    }

    pub fn get_peer_stamp(&self, peer: ReplicaId) -> Option<PollStamp> {
        self.peer_stamps.lock().get(&peer).copied()
    }

    pub fn record_peer_stamp(&self, peer: ReplicaId, stamp: PollStamp) {
        let mut stamps = self.peer_stamps.lock();
        let last = stamps.entry(peer).or_insert(stamp);
        if last.incarnation != stamp.incarnation || last.answer_count < stamp.answer_count {
            *last = stamp;
        }
    }
}
