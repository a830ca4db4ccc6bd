//! The outbox on disk: a log of signed commands and their completions, with group commit.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kairn_protocol::{BatchId, Command, RequestKey, SignedCommand, TradeNumber, decode, encode};
use kairn_storage::{Log, LogOptions, StorageError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::requests::{FinishedRequest, RequestTable};
use crate::{MemberError, disk::Disk};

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
        request: Option<FinishedRequest>,
    },
    /// All remembered idempotency keys, so that earlier records can be purged.
    Requests(Vec<FinishedRequest>),
    /// A request that the stream records, and that this outbox did not send.
    RecordedRequest(FinishedRequest),
}

/// A stored command that has no outcome, or whose trades `batch_id` acknowledged.
pub(super) struct RecoveredCommand {
    pub stored: StoredCommand,
    pub record_index: u64,
    pub batch_id: Option<BatchId>,
}

#[derive(Default)]
pub(crate) struct RecoveredOutbox {
    pub(super) commands: BTreeMap<u64, RecoveredCommand>,
    pub(super) requests: RequestTable,
    pub(super) highest_sequence: u64,
}

impl RecoveredOutbox {
    /// Returns the trades of the `Hold` commands that have no outcome.
    pub fn list_requested_holds(&self) -> BTreeSet<TradeNumber> {
        let commands = self.commands.values().map(|recovered| &recovered.stored.command);
        let holds = commands.filter_map(|command| match command.decode_command() {
            Ok(Command::Hold { trade }) => Some(trade),
            _ => None,
        });
        holds.collect()
    }

    fn apply_record(&mut self, record_index: u64, record: Record, settled_batch: BatchId) {
        match record {
            Record::Signed(stored) => {
                self.highest_sequence = self.highest_sequence.max(stored.command.sequence);
                self.commands
                    .insert(stored.id, RecoveredCommand { stored, record_index, batch_id: None });
            }
            Record::Completed { id, batch_id, request } => {
                match self.commands.get_mut(&id) {
                    Some(command) if batch_id > Some(settled_batch) => command.batch_id = batch_id,
                    _ => drop(self.commands.remove(&id)),
                }
                request.into_iter().for_each(|request| self.requests.insert(request));
            }
            Record::RecordedRequest(request) => self.requests.insert(request),
            Record::Requests(requests) => {
                self.requests = RequestTable::default();
                requests.into_iter().for_each(|request| self.requests.insert(request));
            }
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
    /// Opens the log, and drops the acknowledged trades of `settled_batch` and earlier batches.
    pub async fn open(
        disk: &Arc<Disk>,
        settled_batch: BatchId,
    ) -> Result<(Arc<Self>, RecoveredOutbox), MemberError> {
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
                    recovered.apply_record(unread.start, record, settled_batch);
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

    /// Returns the index of `record`, which is durable after the next [`Self::flush`].
    pub(super) fn append(&self, record: Record) -> u64 {
        let mut buffer = self.buffer.lock();
        buffer.records.push(record);
        buffer.next_index += 1;
        self.appended.notify_one();
        buffer.next_index - 1
    }

    /// Schedules the removal of the records before `oldest_needed`, or of all if it is `None`. It
    /// waits until there are enough of them to justify writing the idempotency keys again.
    pub(super) fn purge(&self, oldest_needed: Option<u64>, requests: &RequestTable) {
        const MIN_PURGED_RECORDS: usize = 256;
        let (before_index, purged_count) = {
            let buffer = self.buffer.lock();
            let before_index = oldest_needed.unwrap_or(buffer.next_index);
            (before_index, before_index.saturating_sub(buffer.purge_before))
        };
        if purged_count as usize >= MIN_PURGED_RECORDS.max(requests.count() / 16) {
            self.append(Record::Requests(requests.list()));
            self.buffer.lock().purge_before = before_index;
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
