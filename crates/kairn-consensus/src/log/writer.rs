//! The worker that changes the log's files, in order and with group commit, and the one that purges them.

use std::{mem, sync::Arc, time::Duration};

use kairn_coordinator::{
    generations::GenerationVector,
    rejoin::{Ballot, LogId},
};
use kairn_storage::StorageError;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use super::{disk::Disk, generations::write_generations};
use crate::{
    entry::{Entry, get_next_index},
    lifecycle::Lifecycle,
};

const MAX_GROUP_SIZE: usize = 1024;
/// Once two writes in a row take this long, the next one starts only after a *commit delay*. The entries that
/// the last commit causes arrive a round trip later, and would otherwise wait for a whole further write.
/// See `journal/slow-replicas.md`.
const MIN_SLOW_WRITE: Duration = Duration::from_millis(500);
/// The commit delay is this part of a write's duration.
const COMMIT_DELAY_DIVISOR: u32 = 16;
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(250);

pub(super) enum Operation {
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    SaveVote {
        vote: Ballot,
        is_committed: bool,
    },
    SaveGenerations(GenerationVector),
    MarkRejoined,
    SetReduced(bool),
    /// Changes nothing; its callback runs when all earlier operations but purges are durable.
    Flush,
}

/// Called once an operation is durable. It is dropped instead if the writer stops first.
pub(super) type Callback = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(super) struct WriteTimes {
    pub last_duration: Duration,
    /// The start of the write in progress.
    pub start: Option<Instant>,
}

pub(super) struct Writer {
    pub times: Arc<Mutex<WriteTimes>>,
    pub disk: Disk,
    pub last_log_id: Option<LogId>,
    pub durable_log_id: watch::Sender<Option<LogId>>,
    pub sync_delay: watch::Receiver<Duration>,
    /// The input of [`run_purges`].
    pub purge_target: watch::Sender<Option<LogId>>,
}

/// Purges through the newest of `targets`. That takes four syncs and may remove files, which no append
/// should wait for.
pub(super) async fn run_purges(
    disk: Disk,
    mut targets: watch::Receiver<Option<LogId>>,
    lifecycle: Lifecycle,
) {
    while let Some(Ok(())) = lifecycle.run(targets.changed()).await {
        let target = *targets.borrow_and_update();
        if let Some(Err(error)) = target.map(|log_id| disk.purge(log_id)) {
            return lifecycle.fail(error.into());
        }
    }
}

impl Writer {
    pub async fn run(
        mut self,
        mut queue: mpsc::UnboundedReceiver<(Operation, Callback)>,
        lifecycle: Lifecycle,
    ) {
        let (mut group, mut previous_duration) = (Vec::new(), Duration::ZERO);
        while let Some(1..) = lifecycle.run(queue.recv_many(&mut group, MAX_GROUP_SIZE)).await {
            let (operations, callbacks): (Vec<_>, Vec<_>) = group.drain(..).unzip();
            let start = *self.times.lock().start.insert(Instant::now());
            if let Err(error) = self.write_group(operations) {
                return lifecycle.fail(error.into());
            }
            let delay = *self.sync_delay.borrow();
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let last_duration = start.elapsed();
            *self.times.lock() = WriteTimes { last_duration, start: None };
            self.durable_log_id.send_replace(self.last_log_id);
            callbacks.into_iter().for_each(|callback| callback());
            let duration = last_duration.min(mem::replace(&mut previous_duration, last_duration));
            if duration >= MIN_SLOW_WRITE {
                tokio::time::sleep(MAX_COMMIT_DELAY.min(duration / COMMIT_DELAY_DIVISOR)).await;
            }
        }
    }

    fn write_group(&mut self, operations: Vec<Operation>) -> Result<(), StorageError> {
        operations.into_iter().try_for_each(|operation| self.execute(operation))?;
        self.disk.log.sync().map(drop)
    }

    fn execute(&mut self, operation: Operation) -> Result<(), StorageError> {
        match operation {
            Operation::Append(entries) => {
                let records: Vec<_> = entries.iter().map(Entry::encode_record).collect();
                self.disk.log.append(get_next_index(self.last_log_id), &records)?;
                self.last_log_id = entries.last().map(|entry| entry.header.log_id);
            }
            Operation::TruncateAfter(log_id) => {
                self.disk.log.truncate_suffix(get_next_index(log_id))?;
                self.last_log_id = log_id;
            }
            // No later operation changes an entry that a snapshot covers, so the order does not matter.
            Operation::Purge(log_id) if log_id.index + 1 < get_next_index(self.last_log_id) => {
                self.purge_target.send_replace(Some(log_id));
            }
            // The next append follows the snapshot.
            Operation::Purge(log_id) => {
                self.disk.purge(log_id)?;
                self.last_log_id = Some(log_id);
            }
            Operation::SaveVote { vote, is_committed } => {
                self.disk.update_metadata(|metadata| {
                    (metadata.vote, metadata.is_vote_committed) = (vote, is_committed);
                })?;
            }
            Operation::SaveGenerations(vector) => {
                write_generations(&self.disk.environment, &self.disk.directory, &vector)?;
            }
            Operation::MarkRejoined => self.disk.mark_rejoined()?,
            Operation::SetReduced(is_reduced) => {
                self.disk.update_metadata(|metadata| metadata.is_reduced = is_reduced)?;
            }
            Operation::Flush => {}
        }
        Ok(())
    }
}
