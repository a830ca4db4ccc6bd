//! Reads the outbox of release 0.6.0: a log of unsigned trades, signed groups and their completions.
//!
//! Its unanswered trades become rows. Its holds are in the ledger, because it stored no other command.

use std::{cmp::Reverse, collections::BTreeMap};

use kairn_outbox::{NewRow, Record, RecoveredRecords, StoredRow, list_legacy_trades};
use kairn_protocol::{
    BatchId, Command, DecodeError, RequestKey, RequestVersion, SignedCommand, TradeGroup, decode,
};
use serde::Deserialize;

use crate::books::FinishedRequest;

#[derive(Deserialize)]
struct StoredCommand {
    /// The command's first sequence. A later record with the same `id` replaces this one.
    id: u64,
    _request_key: Option<RequestKey>,
    command: SignedCommand,
}

/// Unsigned trades that fit one group.
#[derive(Deserialize)]
struct StoredChunk {
    /// The index of the chunk's first record. A later record with the same `id` replaces this one.
    id: u64,
    /// The node's next sequence when the first trade was queued.
    first_sequence: u64,
    holds_conflicts: bool,
    trade_count: usize,
    group: TradeGroup,
}

#[derive(Deserialize)]
enum LegacyRecord {
    Signed(StoredCommand),
    /// `batch_id` is present if the command was a group with an accepted trade.
    Completed {
        id: u64,
        batch_id: Option<BatchId>,
        _request: Option<FinishedRequest>,
    },
    /// Release 0.6.0 has moved these two into the checkpoint.
    Requests {
        _requests: Vec<FinishedRequest>,
    },
    RecordedRequest {
        _request: FinishedRequest,
    },
    Queued(StoredChunk),
    /// Like `Signed`, for a group that replaces the chunks up to `last_chunk_id`.
    Dequeued {
        group: StoredCommand,
        last_chunk_id: u64,
    },
    /// A command whose result the back office may know applied under this sequence.
    Confirmed(u64),
    /// Like `Queued`, for rows that precede those of a lower `priority`.
    Requeued {
        chunk: StoredChunk,
        priority: u64,
    },
}

#[derive(Default)]
pub(crate) struct LegacyOutbox {
    /// By id, each with its priority.
    chunks: BTreeMap<u64, (u64, StoredChunk)>,
    unanswered_groups: BTreeMap<u64, SignedCommand>,
    acknowledged: Vec<(u64, BatchId)>,
    confirmed_sequence: u64,
}

impl LegacyOutbox {
    pub fn apply_record(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        match decode(bytes)? {
            LegacyRecord::Signed(group) => self.insert_group(group),
            LegacyRecord::Completed { id, batch_id, .. } => {
                let sequence = self.unanswered_groups.remove(&id).map(|command| command.sequence);
                self.acknowledged.extend(sequence.zip(batch_id));
            }
            LegacyRecord::Queued(chunk) => self.insert_chunk(chunk, 0),
            LegacyRecord::Requeued { chunk, priority } => self.insert_chunk(chunk, priority),
            LegacyRecord::Dequeued { group, last_chunk_id } => {
                self.chunks = self.chunks.split_off(&(last_chunk_id + 1));
                self.insert_group(group);
            }
            LegacyRecord::Confirmed(sequence) => {
                self.confirmed_sequence = self.confirmed_sequence.max(sequence);
            }
            LegacyRecord::RecordedRequest { .. } | LegacyRecord::Requests { .. } => {}
        }
        Ok(())
    }

    /// Format 1 also stored other commands. Their callers got no answer, and repeat them.
    fn insert_group(&mut self, StoredCommand { id, command, .. }: StoredCommand) {
        if command.is_trade_group() {
            self.unanswered_groups.insert(id, command);
        }
    }

    fn insert_chunk(&mut self, chunk: StoredChunk, priority: u64) {
        match chunk.trade_count {
            0 => self.chunks.remove(&chunk.id),
            _ => self.chunks.insert(chunk.id, (priority, chunk)),
        };
    }

    /// A row's version is the sequence at which it was queued, which is how rules 5 ordered it.
    pub fn add_contents(self, recovered: &mut RecoveredRecords) {
        let signed = self.unanswered_groups.into_iter().filter_map(|(id, command)| {
            let parts = command.decode_parts().ok()?;
            let Command::SubmitTrades(group) = parts.command else { return None };
            Some((group, parts.holds_conflicts, id))
        });
        let mut chunks = Vec::from_iter(self.chunks.into_values());
        chunks.sort_by_key(|(priority, _)| Reverse(*priority));
        let unsigned =
            chunks.into_iter().map(|(_, it)| (it.group, it.holds_conflicts, it.first_sequence));
        let mut rows = Vec::new();
        for (group, holds_conflicts, first_sequence) in signed.chain(unsigned) {
            rows.extend(list_legacy_trades(&group).flatten().map(|trade| StoredRow {
                row: NewRow { ignores_conflict: !holds_conflicts, ..trade.into() },
                version: RequestVersion(first_sequence),
                first_sequence,
            }));
        }
        recovered.unconverted_rows = Some(rows);
        let (confirmed, acknowledged) = ([self.confirmed_sequence, 0], self.acknowledged);
        recovered.apply_record(Record::Evidence { confirmed, acknowledged });
    }
}
