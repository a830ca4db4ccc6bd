//! The holders of record that this replica stores, and those that it has yet to write.
//!
//! They are in no snapshot. A replica that installs a snapshot or a backup lacks those of the batches before it.

use std::collections::VecDeque;

use kairn_ledger::HolderCopy;
use kairn_storage::HolderFiles;
use parking_lot::Mutex;
use tokio::sync::watch;

pub(crate) struct HolderRecords {
    pub files: HolderFiles,
    queue: Mutex<VecDeque<HolderCopy>>,
    counts: watch::Sender<WriteCounts>,
}

#[derive(Clone, Copy, Default)]
struct WriteCounts {
    requested: u64,
    finished: u64,
}

impl HolderRecords {
    pub fn new(files: HolderFiles) -> Self {
        Self { files, queue: Mutex::default(), counts: watch::Sender::default() }
    }

    pub fn request_write(&self, copy: HolderCopy) {
        self.queue.lock().push_back(copy);
        self.counts.send_modify(|counts| counts.requested += 1);
    }

    /// Only one worker may call it, and must call [`Self::finish_write`] before the next call.
    pub async fn take_request(&self) -> HolderCopy {
        self.wait_for_counts(|counts| counts.finished < counts.requested).await;
        self.queue.lock().pop_front().expect("only one worker takes requests")
    }

    pub fn finish_write(&self) {
        self.counts.send_modify(|counts| counts.finished += 1);
    }

    /// Waits until every write that was requested before the call is durable.
    pub async fn wait_for_writes(&self) {
        let WriteCounts { requested, finished } = *self.counts.borrow();
        if finished < requested {
            self.wait_for_counts(|counts| counts.finished >= requested).await
        }
    }

    async fn wait_for_counts(&self, condition: impl FnMut(&WriteCounts) -> bool) {
        self.counts.subscribe().wait_for(condition).await.expect("the borrowed sender is alive");
    }
}
