//! Decodes an entry and verifies its signatures when it is appended, beside its replication and sync.
//!
//! This is a cache: an entry that is not prepared by its commit is prepared then, with the same result.

use std::{collections::BTreeMap, fmt, sync::Arc};

use bytes::Bytes;
use kairn_consensus::AppendObserver;
use kairn_protocol::LogIndex;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::relay::PreparedPayload;

/// These bound the memory of a replica that appends faster than it applies.
const MAX_ENTRIES: usize = 64;
const MAX_PAYLOAD_BYTES: usize = 1 << 20;

pub(crate) struct EarlyPreparation {
    entries: Mutex<BTreeMap<LogIndex, Arc<EarlyEntry>>>,
    jobs: mpsc::Sender<Arc<EarlyEntry>>,
}

pub(crate) struct EarlyEntry {
    pub payload: Bytes,
    /// It is locked while the entry is being prepared.
    pub(super) state: Mutex<State>,
}

pub(super) enum State {
    Waiting,
    Prepared(Box<PreparedPayload>),
    Taken,
}

impl EarlyPreparation {
    /// Also returns the input of [`prepare_appended_entries`].
    pub fn new() -> (Self, mpsc::Receiver<Arc<EarlyEntry>>) {
        let (jobs, receiver) = mpsc::channel(MAX_ENTRIES);
        (Self { entries: Mutex::default(), jobs }, receiver)
    }

    /// Returns the committed entry, if it was prepared early. It blocks while that is in progress.
    pub fn take_entry(&self, index: LogIndex, payload: &Bytes) -> Option<PreparedPayload> {
        // A deposed leader's entry can have had the same index.
        let entry = self.entries.lock().remove(&index).filter(|entry| entry.payload == *payload)?;
        match std::mem::replace(&mut *entry.state.lock(), State::Taken) {
            State::Prepared(prepared) => Some(*prepared),
            State::Waiting | State::Taken => None,
        }
    }

    /// Drops the entries through `index`, which were replaced or skipped.
    pub fn drop_entries(&self, index: LogIndex) {
        let mut entries = self.entries.lock();
        while entries.first_entry().filter(|it| *it.key() <= index).map(|it| it.remove()).is_some()
        {
        }
    }
}

impl AppendObserver for EarlyPreparation {
    fn observe_append(&self, index: LogIndex, payload: &Bytes) {
        let mut entries = self.entries.lock();
        if entries.len() < MAX_ENTRIES && payload.len() <= MAX_PAYLOAD_BYTES {
            let entry =
                Arc::new(EarlyEntry { payload: payload.clone(), state: State::Waiting.into() });
            if self.jobs.try_send(entry.clone()).is_ok() {
                entries.insert(index, entry);
            }
        }
    }
}

impl fmt::Debug for EarlyPreparation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("EarlyPreparation")
    }
}
