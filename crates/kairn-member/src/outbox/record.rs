//! The outbox on disk: a log of unsigned trades, signed groups and their completions.

use std::{collections::BTreeMap, ops::Range};

use kairn_protocol::{BatchId, RequestKey, SignedCommand, TradeGroup, decode};
use kairn_storage::{Log, LogOptions, StorageError};
use serde::{Deserialize, Serialize};

use super::durable_end::DurableEnd;
use crate::{MemberError, books::FinishedRequest, disk::Disk};

const RECOVERY_READ_BYTES: usize = 8 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredCommand {
    /// The command's first sequence. A later record with the same `id` replaces this one.
    pub id: u64,
    pub request_key: Option<RequestKey>,
    pub command: SignedCommand,
}

/// Unsigned trades that fit one group.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredChunk {
    /// The index of the chunk's first record. A later record with the same `id` replaces this one.
    pub id: u64,
    /// The node's next sequence when the first trade was queued.
    pub first_sequence: u64,
    pub holds_conflicts: bool,
    pub trade_count: usize,
    pub group: TradeGroup,
    /// A start queues the chunks by descending `priority`, and then by `id`. It is 0 for new rows.
    #[serde(skip)]
    pub priority: u64,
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
    Queued(StoredChunk),
    /// Release 0.5.0: like `Signed`, for a group that takes the place of the chunks up to `last_chunk_id`.
    Dequeued {
        group: StoredCommand,
        last_chunk_id: u64,
    },
    /// A command whose result the back office may know applied under this sequence. A restart checks that it still has.
    Confirmed(u64),
    /// Like `Queued`, for rows that precede those of chunks with lower ids.
    Requeued {
        chunk: StoredChunk,
        priority: u64,
    },
}

/// A stored group that has no outcome, or whose trades `batch_id` acknowledged.
pub(super) struct RecoveredCommand {
    pub stored: StoredCommand,
    pub record_index: u64,
    pub batch_id: Option<BatchId>,
}

pub struct RecoveredOutbox {
    pub(super) log: Log,
    pub(super) durable_end: DurableEnd,
    /// By id, each with the index of its last record.
    pub(super) chunks: BTreeMap<u64, (u64, StoredChunk)>,
    pub(super) commands: BTreeMap<u64, RecoveredCommand>,
    pub highest_sequence: u64,
    pub(super) confirmed_sequence: u64,
}

impl RecoveredOutbox {
    pub fn read(disk: &Disk) -> Result<Self, MemberError> {
        let directory = disk.resolve("outbox");
        let log = Log::open(&disk.environment, &directory, LogOptions::SMALL)?;
        let mut unread = log.get_range();
        let (chunks, commands) = Default::default();
        let mut recovered = Self {
            durable_end: DurableEnd::load(disk, unread.end)?,
            log,
            chunks,
            commands,
            highest_sequence: 0,
            confirmed_sequence: 0,
        };
        while !unread.is_empty() {
            for bytes in recovered.log.read(unread.clone(), RECOVERY_READ_BYTES)? {
                let record = decode(&bytes).map_err(|error| StorageError::Corrupt {
                    path: directory.clone(),
                    reason: error.to_string(),
                })?;
                recovered.apply_record(unread.start, record);
                unread.start += 1;
            }
        }
        Ok(recovered)
    }

    /// Returns the number of records ever appended.
    pub fn get_end_index(&self) -> u64 {
        self.log.get_range().end
    }

    pub fn has_unanswered_trades(&self) -> bool {
        !self.chunks.is_empty() || self.commands.values().any(|group| group.batch_id.is_none())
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
            Record::Completed { id, batch_id, .. } => match self.commands.get_mut(&id) {
                Some(group) if batch_id.is_some() => {
                    group.batch_id = batch_id;
                    group.stored.command.payload = Default::default();
                }
                _ => drop(self.commands.remove(&id)),
            },
            Record::Queued(chunk) if chunk.trade_count == 0 => drop(self.chunks.remove(&chunk.id)),
            Record::Queued(chunk) => drop(self.chunks.insert(chunk.id, (record_index, chunk))),
            Record::Requeued { chunk, priority } => {
                self.apply_record(record_index, Record::Queued(StoredChunk { priority, ..chunk }))
            }
            Record::Dequeued { group, last_chunk_id } => {
                self.chunks = self.chunks.split_off(&(last_chunk_id + 1));
                self.apply_record(record_index, Record::Signed(group));
            }
            Record::Confirmed(sequence) => {
                self.confirmed_sequence = self.confirmed_sequence.max(sequence)
            }
            // Release 0.6.0 has moved these into the checkpoint.
            Record::RecordedRequest(_) | Record::Requests(_) => {}
        }
    }
}

/// The records that wait for the disk.
pub(super) struct RecordBuffer {
    records: Vec<Record>,
    /// The size of the trades in `records`.
    byte_count: usize,
    /// The indexes that the log has once `records` are written.
    live_indexes: Range<u64>,
}

impl RecordBuffer {
    pub fn new(live_indexes: Range<u64>) -> Self {
        Self { records: Vec::new(), byte_count: 0, live_indexes }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count + size_of_val(&self.records[..])
    }

    pub fn end_index(&self) -> u64 {
        self.live_indexes.end
    }

    /// Returns the index of `record`.
    pub fn append(&mut self, record: Record) -> u64 {
        self.byte_count += match &record {
            Record::Signed(group) | Record::Dequeued { group, .. } => group.command.payload.len(),
            Record::Queued(chunk) | Record::Requeued { chunk, .. } => chunk.group.rows.len(),
            _ => 0,
        };
        self.records.push(record);
        self.live_indexes.end += 1;
        self.live_indexes.end - 1
    }

    /// Schedules the removal of the records before `oldest_needed`, or of all if it is `None`. It
    /// waits until there are enough of them to justify the sync that it costs. Returns whether it did.
    pub fn purge(&mut self, oldest_needed: Option<u64>) -> bool {
        const MIN_PURGED_RECORDS: u64 = 256;
        let Range { start, end } = &mut self.live_indexes;
        let before_index = oldest_needed.unwrap_or(*end);
        assert!(before_index >= *start, "the needed record {before_index} was purged");
        let is_due = before_index - *start >= MIN_PURGED_RECORDS;
        if is_due {
            *start = before_index;
        }
        is_due
    }

    /// Returns the records to append, and the indexes that the log must then have.
    pub fn take_records(&mut self) -> (Vec<Record>, Range<u64>) {
        self.byte_count = 0;
        (std::mem::take(&mut self.records), self.live_indexes.clone())
    }
}
