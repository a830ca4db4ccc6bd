//! The outbox on disk: a log of signed trade groups and their completions, with group commit.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{BatchId, RequestKey, SignedCommand, decode, encode};
use kairn_storage::{Log, LogOptions, StorageError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::{MemberError, books::FinishedRequest, disk::Disk};

const RECOVERY_READ_BYTES: usize = 8 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredCommand {
    /// The command's first sequence. A later record with the same `id` replaces this one.
    pub id: u64,
    pub request_key: Option<RequestKey>,
    pub command: SignedCommand,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Signed(StoredCommand),
    /// `batch_id` is present if the command was a group with an accepted trade.
    Completed {
        id: u64,
        batch_id: Option<BatchId>,
        /// Only format 1 has one.
        request: Option<FinishedRequest>,
    },
    /// Format 1: all remembered idempotency keys.
    Requests(Vec<FinishedRequest>),
    /// Format 1: a request that the stream records, and that this outbox did not send.
    RecordedRequest(FinishedRequest),
}

/// A stored group that has no outcome, or whose trades `batch_id` acknowledged.
pub(super) struct RecoveredCommand {
    pub stored: StoredCommand,
    pub record_index: u64,
    pub batch_id: Option<BatchId>,
}

#[derive(Default)]
pub(crate) struct RecoveredOutbox {
    pub(super) commands: BTreeMap<u64, RecoveredCommand>,
    pub format_1_requests: Vec<FinishedRequest>,
    pub highest_sequence: u64,
}

impl RecoveredOutbox {
    pub fn has_unanswered_groups(&self) -> bool {
        self.commands.values().any(|group| group.batch_id.is_none())
    }

    fn apply_record(&mut self, record_index: u64, record: Record) {
        match record {
            Record::Signed(stored) => {
                self.highest_sequence = self.highest_sequence.max(stored.command.sequence);
                // Format 1 also stored other commands. Their callers got no answer, and repeat them.
                if stored.command.is_trade_group() {
                    self.commands.insert(
                        stored.id,
                        RecoveredCommand { stored, record_index, batch_id: None },
                    );
                }
            }
            Record::Completed { id, batch_id, request } => {
                match self.commands.get_mut(&id) {
                    Some(group) if batch_id.is_some() => {
                        group.batch_id = batch_id;
                        group.stored.command.payload = Default::default();
                    }
                    _ => drop(self.commands.remove(&id)),
                }
                self.format_1_requests.extend(request);
            }
            Record::RecordedRequest(request) => self.format_1_requests.push(request),
            Record::Requests(requests) => self.format_1_requests = requests,
        }
    }
}

struct Buffer {
    records: Vec<Record>,
    next_index: u64,
    purge_before: u64,
}

pub(crate) struct OutboxLog {
    disk: Arc<Disk>,
    /// Held for a whole flush. The flushes that wait for it then find their records written.
    log: Mutex<Log>,
    buffer: Mutex<Buffer>,
    /// Notified at each append.
    pub appended: Notify,
}

impl OutboxLog {
    pub async fn open(disk: &Arc<Disk>) -> Result<(Arc<Self>, RecoveredOutbox), MemberError> {
        let recover = move |disk: &Disk| {
            let directory = disk.resolve("outbox");
            let log = Log::open(&disk.environment, &directory, LogOptions::SMALL)?;
            let mut recovered = RecoveredOutbox::default();
            let mut unread = log.get_range();
            while !unread.is_empty() {
                for bytes in log.read(unread.clone(), RECOVERY_READ_BYTES)? {
                    let record = decode(&bytes).map_err(|error| StorageError::Corrupt {
                        path: directory.clone(),
                        reason: error.to_string(),
                    })?;
                    recovered.apply_record(unread.start, record);
                    unread.start += 1;
                }
            }
            Ok((log, recovered))
        };
        let (log, recovered) = disk.run(recover).await?;
        let range = log.get_range();
        let buffer =
            Buffer { records: Vec::new(), next_index: range.end, purge_before: range.start };
        let (log, buffer) = (Mutex::new(log), Mutex::new(buffer));
        Ok((Arc::new(Self { disk: disk.clone(), log, buffer, appended: Notify::new() }), recovered))
    }

    /// Returns the number of records ever appended.
    pub fn get_end_index(&self) -> u64 {
        self.buffer.lock().next_index
    }

    /// Returns the index of `record`, which is durable after the next [`Self::flush`].
    pub(super) fn append(&self, record: Record) -> u64 {
        let mut buffer = self.buffer.lock();
        buffer.records.push(record);
        buffer.next_index += 1;
        self.appended.notify_one();
        buffer.next_index - 1
    }

    /// Schedules the removal of the records before `oldest_needed`, or of all if it is `None`. It
    /// waits until there are enough of them to justify the sync that it costs.
    pub(super) fn purge(&self, oldest_needed: Option<u64>) {
        const MIN_PURGED_RECORDS: u64 = 256;
        let mut buffer = self.buffer.lock();
        let before_index = oldest_needed.unwrap_or(buffer.next_index);
        assert!(before_index >= buffer.purge_before, "the needed record {before_index} was purged");
        if before_index - buffer.purge_before >= MIN_PURGED_RECORDS {
            buffer.purge_before = before_index;
        }
    }

    /// Makes every appended record durable.
    pub async fn flush(self: &Arc<Self>) -> Result<(), MemberError> {
        let outbox = self.clone();
        let write = move |_: &Disk| {
            let log = outbox.log.lock();
            let (records, next_index, purge_before) = {
                let mut buffer = outbox.buffer.lock();
                (std::mem::take(&mut buffer.records), buffer.next_index, buffer.purge_before)
            };
            if !records.is_empty() {
                let records: Vec<_> = records.iter().map(encode).collect();
                log.append(next_index - records.len() as u64, &records)?;
            }
            log.sync()?;
            if purge_before > log.get_range().start {
                log.purge_prefix(purge_before)?;
            }
            Ok(())
        };
        self.disk.run(write).await
    }
}
