//! The Raft log and vote. A change is visible in memory at once, and a writer thread makes it
//! durable, so a leader replicates an entry while it syncs it.

mod adapter;
mod disk;
mod generations;
mod view;
mod writer;

use std::{io, ops::Range, sync::Arc, time::Duration};

use kairn_coordinator::{
    generations::GenerationVector,
    rejoin::{Ballot, LogId},
};
use kairn_platform::Environment;
use kairn_protocol::LogIndex;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::{mpsc, oneshot, watch};

use self::writer::{Callback, Operation, WriteTimes, Writer, run_purges};
pub(crate) use self::{
    disk::{Disk, PERMISSION_FILE_NAME},
    generations::read_generations,
    view::LogView,
};
use crate::{
    codec::AppendObserver,
    config::ConsensusConfig,
    entry::{Entry, EntryKind, get_next_index},
    error::FatalError,
    lifecycle::Lifecycle,
};

/// When Raft began to store its vote, and when that was durable. It handles no message in between.
#[derive(Clone, Copy)]
pub(crate) struct VoteWrite {
    pub start: tokio::time::Instant,
    pub end: tokio::time::Instant,
}

/// Appends wait while more than this is not yet durable.
const MAX_UNSYNCED_BYTES: u64 = 256 << 20;

struct State {
    view: LogView,
    vote: Ballot,
    is_vote_committed: bool,
    has_lost_disk: bool,
    /// Whether the files, after the queued operations, keep release 0.6.0 from starting.
    is_reduced: bool,
}

#[derive(Clone)]
pub(crate) struct LogStore {
    state: Arc<Mutex<State>>,
    log: kairn_storage::Log,
    environment: Environment,
    queue: mpsc::UnboundedSender<(Operation, Callback)>,
    durable_log_id: watch::Receiver<Option<LogId>>,
    write_times: Arc<Mutex<WriteTimes>>,
    cache_bytes: u64,
    append_observer: Option<Arc<dyn AppendObserver>>,
    has_abandoned_log: bool,
    /// Whether the process started with the operator's permission to lose a majority.
    pub is_lost_majority_allowed: bool,
    pub last_vote_write: Arc<Mutex<Option<VoteWrite>>>,
    /// An injected fault: the time added to each sync.
    pub sync_delay: watch::Sender<Duration>,
}

impl LogStore {
    pub async fn open(
        environment: &Environment,
        config: &ConsensusConfig,
        restored: Option<LogId>,
        lifecycle: &Lifecycle,
    ) -> Result<Self, FatalError> {
        let arguments = (environment.clone(), config.clone());
        let open_files = move || Disk::open(&arguments.0, &arguments.1, restored);
        let (disk, view) = environment.run_blocking(open_files).await?;
        disk.log.enable_packing(Entry::locate_payload);
        let (queue, receiver) = mpsc::unbounded_channel();
        let last_log_id = view.get_last();
        let durable_log_id = watch::Sender::new(last_log_id);
        let metadata @ disk::Metadata { vote, is_vote_committed, has_lost_disk, is_reduced, .. } =
            disk.get_metadata();
        let store = Self {
            state: Arc::new(Mutex::new(State {
                view,
                vote,
                is_vote_committed,
                has_lost_disk,
                is_reduced,
            })),
            log: disk.log.clone(),
            environment: environment.clone(),
            queue,
            durable_log_id: durable_log_id.subscribe(),
            write_times: Arc::default(),
            cache_bytes: config.tuning.log_cache_bytes,
            append_observer: config.append_observer.clone(),
            has_abandoned_log: metadata.has_abandoned_log(),
            is_lost_majority_allowed: disk.is_lost_majority_allowed,
            last_vote_write: Arc::default(),
            sync_delay: watch::Sender::default(),
        };
        let (purge_target, purge_targets) = watch::channel(None);
        let purger = lifecycle.track(run_purges(disk.clone(), purge_targets, lifecycle.clone()));
        // Not at a low priority, because a vote may wait for its write of the metadata.
        environment.spawn_worker("raft-purge", purger);
        let writer = Writer {
            purge_target,
            times: store.write_times.clone(),
            disk,
            last_log_id,
            durable_log_id,
            sync_delay: store.sync_delay.subscribe(),
        };
        let writer = lifecycle.track(writer.run(receiver, lifecycle.clone()));
        environment.spawn_worker("raft-log", writer);
        Ok(store)
    }

    pub fn enable_format_3(&self) {
        self.log.enable_format_3();
    }

    pub fn lock_view(&self) -> MappedMutexGuard<'_, LogView> {
        MutexGuard::map(self.state.lock(), |state| &mut state.view)
    }

    pub fn get_vote(&self) -> Ballot {
        self.state.lock().vote
    }

    pub fn has_lost_disk(&self) -> bool {
        self.state.lock().has_lost_disk
    }

    pub fn has_abandoned_log(&self) -> bool {
        self.has_abandoned_log
    }

    pub fn get_durable_log_id(&self) -> Option<LogId> {
        *self.durable_log_id.borrow()
    }

    /// Returns the duration of the last write, or of the one in progress if that is longer.
    pub fn get_write_duration(&self) -> Duration {
        let times = self.write_times.lock();
        times.last_duration.max(times.start.map_or(Duration::ZERO, |start| start.elapsed()))
    }

    pub fn watch_durable_log_id(&self) -> watch::Receiver<Option<LogId>> {
        self.durable_log_id.clone()
    }

    /// Returns a page of entries, as [`LogView::iter_page`] defines it. It is empty if the entries
    /// are purged or replaced while they are read.
    pub async fn read_page(
        &self,
        range: Range<LogIndex>,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>> {
        let page: Vec<_> = (self.lock_view().iter_page(range.clone(), max_bytes))
            .map(|slot| (slot.header.clone(), slot.payload.clone()))
            .collect();
        let evicted_count = page.iter().take_while(|(_, payload)| payload.is_none()).count();
        if evicted_count == 0 {
            let entries =
                page.into_iter().map(|(header, payload)| Some(Entry { header, payload: payload? }));
            return Ok(entries.map_while(|entry| entry).collect());
        }
        let log = self.log.clone();
        let evicted_range = range.start..range.start + evicted_count as u64;
        let result =
            self.environment.run_blocking(move || log.read(evicted_range, usize::MAX)).await;
        let records = match result {
            Err(error) if error.is_missing() => return Ok(Vec::new()),
            result => result?,
        };
        let mut entries = Vec::new();
        for (record, (header, _)) in records.iter().zip(page) {
            let entry = Entry::decode_record(record).map_err(io::Error::other)?;
            if entry.header != header {
                break;
            }
            entries.push(entry);
        }
        Ok(entries)
    }

    /// Appends `entries`, and calls `callback` once they are durable.
    pub async fn append(&self, entries: Vec<Entry>, callback: Callback) -> io::Result<()> {
        let durable_end_index = get_next_index(self.get_durable_log_id());
        if self.lock_view().count_bytes_from(durable_end_index) > MAX_UNSYNCED_BYTES {
            self.flush().await?;
        }
        if let Some(observer) = &self.append_observer {
            for entry in entries.iter().filter(|entry| !entry.payload.is_empty()) {
                observer.observe_append(entry.header.log_id.index, &entry.payload);
            }
        }
        let mut state = self.state.lock();
        if entries
            .iter()
            .any(|it| matches!(&it.header.kind, EntryKind::Membership(it) if it.is_reduced()))
        {
            self.store_reduction(&mut state, true)?;
        }
        let view = &mut state.view;
        entries.iter().for_each(|entry| view.append(entry.clone()));
        view.evict(durable_end_index, self.cache_bytes);
        let operation =
            if entries.is_empty() { Operation::Flush } else { Operation::Append(entries) };
        self.enqueue(operation, callback)
    }

    /// Lets release 0.6.0 start on the files, unless the active set `is_committed_reduced`, or is reduced by the last entry
    /// that changes it.
    pub fn update_reduction(&self, is_committed_reduced: bool) -> io::Result<()> {
        let mut state = self.state.lock();
        let is_last_reduced = state.view.get_last_membership().is_some_and(|it| it.is_reduced());
        self.store_reduction(&mut state, is_committed_reduced || is_last_reduced)
    }

    fn store_reduction(&self, state: &mut State, is_reduced: bool) -> io::Result<()> {
        if std::mem::replace(&mut state.is_reduced, is_reduced) == is_reduced {
            return Ok(());
        }
        self.enqueue(Operation::SetReduced(is_reduced), Box::new(|| {}))
    }

    pub async fn append_durably(&self, entries: Vec<Entry>) -> io::Result<()> {
        self.append(entries, Box::new(|| {})).await?;
        self.flush().await
    }

    pub async fn truncate_after(&self, log_id: Option<LogId>) -> io::Result<()> {
        if get_next_index(log_id) >= self.lock_view().get_range().end {
            return Ok(());
        }
        self.lock_view().truncate(get_next_index(log_id));
        self.execute(Operation::TruncateAfter(log_id)).await
    }

    /// Removes the entries through `log_id`, which a durable snapshot covers, without waiting.
    pub fn purge(&self, log_id: LogId) -> io::Result<()> {
        let mut view = self.lock_view();
        if log_id.index < view.get_range().start {
            return Ok(());
        }
        view.purge(log_id);
        self.enqueue(Operation::Purge(log_id), Box::new(|| {}))
    }

    /// Makes the log consistent with a snapshot at `log_id`. Raft must be stopped.
    ///
    /// A crash between installing a snapshot and purging leaves a log that is shorter than the
    /// snapshot or conflicts with it. No entry of such a log is needed.
    pub async fn reconcile_with_snapshot(&self, log_id: LogId) -> io::Result<()> {
        if !self.lock_view().contains(log_id) {
            let purged = self.lock_view().get_purged();
            let has_conflict = log_id.index < self.lock_view().get_range().end;
            if has_conflict {
                self.truncate_after(purged).await?;
            }
            self.purge(log_id)?;
        }
        self.raise_vote(log_id.ballot).await?;
        self.flush().await
    }

    pub async fn save_vote(&self, vote: Ballot, is_committed: bool) -> io::Result<()> {
        {
            let mut state = self.state.lock();
            (state.vote, state.is_vote_committed) = (vote, is_committed);
        }
        self.execute(Operation::SaveVote { vote, is_committed }).await
    }

    /// Stores `vector` before any later change, without waiting.
    pub fn save_generations(&self, vector: GenerationVector) -> io::Result<()> {
        self.enqueue(Operation::SaveGenerations(vector), Box::new(|| {}))
    }

    /// Makes the vote at least `floor`. Raft must be stopped.
    pub async fn raise_vote(&self, floor: Ballot) -> io::Result<()> {
        if floor > self.get_vote() { self.save_vote(floor, false).await } else { Ok(()) }
    }

    /// Records that the disk is current, and ends any permission to lose a majority.
    pub async fn mark_rejoined(&self) -> io::Result<()> {
        self.execute(Operation::MarkRejoined).await?;
        self.state.lock().has_lost_disk = false;
        Ok(())
    }

    pub async fn flush(&self) -> io::Result<()> {
        self.execute(Operation::Flush).await
    }

    async fn execute(&self, operation: Operation) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.enqueue(operation, Box::new(move || _ = sender.send(())))?;
        receiver.await.map_err(|_| create_stopped_error())
    }

    fn enqueue(&self, operation: Operation, callback: Callback) -> io::Result<()> {
        self.queue.send((operation, callback)).map_err(|_| create_stopped_error())
    }
}

fn create_stopped_error() -> io::Error {
    io::Error::other("the log writer has stopped")
}
