//! The outbox on disk: a log of the rows that waited, of their removal, and of the [`Evidence`].
//!
//! A row that has its result before the next write gets no record. Once most of the log is obsolete, the live
//! rows are written again, a slice at each write, and the earlier records are purged.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use kairn_protocol::{
    BatchId, DecodeError, LogIndex, NodeEpoch, RequestVersion, RowGroup, TradeNumber, decode,
    encode, limits::MAX_GROUP_TRADES,
};
use serde::{Deserialize, Serialize};

use crate::{
    evidence::{Evidence, StreamSequences, raise_sequence},
    row::{NewRow, list_group_rows},
    row_table::{RowHandle, RowTable},
};

/// The first byte of each record. Those of release 0.6.0, which may precede them, start with a lower one.
const RECORD_MARKER: u8 = 0x40;
/// One [`RecordBatch`] has at most this many new rows, and as many rewritten ones. It bounds the time under the lock.
const MAX_BATCH_ROWS: usize = 1 << 15;
/// The log's size is counted in rows. A record by itself counts as this many.
const RECORD_SIZE: usize = 16;
const MIN_OBSOLETE_SIZE: usize = 4096;

/// The order of the variants and of their fields is the stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// Rows without a result. Each replaces an earlier one with its serial. `serial_steps` has the first serial, and
    /// then the differences.
    Rows {
        serial_steps: Vec<u64>,
        first_sequence: u64,
        group: RowGroup,
    },
    /// The rows with these serials have their results.
    Answered {
        serial_steps: Vec<u64>,
    },
    Evidence {
        confirmed: StreamSequences,
        acknowledged: Vec<(u64, BatchId)>,
    },
    /// The earlier records reflect the member's stream up to this index.
    Cursor(LogIndex),
    /// The earlier records of this format have everything that those of release 0.6.0 had.
    Converted,
    /// The node has read its counterparties' trades up to this number.
    LastNotice(TradeNumber),
}

impl Record {
    pub fn encode_bytes(&self) -> Vec<u8> {
        encode(&(RECORD_MARKER, self))
    }

    /// Returns `None` for a record of release 0.6.0.
    pub fn decode_bytes(bytes: &[u8]) -> Result<Option<Self>, DecodeError> {
        bytes.strip_prefix(&[RECORD_MARKER]).map(decode).transpose()
    }

    fn compute_size(&self) -> usize {
        RECORD_SIZE
            + match self {
                Self::Rows { serial_steps, .. } => serial_steps.len(),
                Self::Evidence { acknowledged, .. } => acknowledged.len(),
                Self::Answered { .. } | Self::Cursor(_) | Self::Converted | Self::LastNotice(_) => {
                    0
                }
            }
    }
}

fn compute_steps(serials: impl Iterator<Item = u64>) -> Vec<u64> {
    serials.scan(0, |last, serial| Some(serial - std::mem::replace(last, serial))).collect()
}

fn iter_serials(steps: Vec<u64>) -> impl Iterator<Item = u64> {
    steps.into_iter().scan(0, |serial: &mut u64, step| {
        *serial = serial.wrapping_add(step);
        Some(*serial)
    })
}

#[derive(Clone, Debug)]
pub struct StoredRow {
    pub row: NewRow,
    pub version: RequestVersion,
    /// No result of the row has a lower sequence.
    pub first_sequence: u64,
}

/// What the records of a log amount to.
#[derive(Default)]
pub struct RecoveredRecords {
    pub(crate) rows: BTreeMap<u64, StoredRow>,
    /// The rows of release 0.6.0, oldest first, unless they have been converted.
    pub unconverted_rows: Option<Vec<StoredRow>>,
    /// See [`Record::Cursor`]. A checkpoint of the books after it may hide the result of a row.
    pub cursor: Option<LogIndex>,
    /// The last epoch that a process claimed on this directory, or 0. No record has it, so the owner sets it.
    pub last_epoch: NodeEpoch,
    pub(crate) last_notice: TradeNumber,
    pub(crate) next_serial: u64,
    pub(crate) confirmed: StreamSequences,
    pub(crate) acknowledged: BTreeMap<u64, BatchId>,
    pub(crate) log_size: usize,
}

impl RecoveredRecords {
    pub fn apply_record(&mut self, record: Record) {
        self.log_size += record.compute_size();
        match record {
            Record::Rows { serial_steps, first_sequence, group } => {
                for (serial, row) in iter_serials(serial_steps).zip(list_group_rows(&group)) {
                    let (row, version) = row.and_then(Result::ok).expect("the log has checksums");
                    self.rows.insert(serial, StoredRow { row, version, first_sequence });
                    self.next_serial = self.next_serial.max(serial + 1);
                }
            }
            Record::Answered { serial_steps } => {
                iter_serials(serial_steps).for_each(|serial| drop(self.rows.remove(&serial)));
            }
            Record::Evidence { confirmed, acknowledged } => {
                confirmed.into_iter().for_each(|it| raise_sequence(&mut self.confirmed, it));
                self.acknowledged.extend(acknowledged);
            }
            Record::Cursor(cursor) => self.cursor = Some(cursor),
            Record::Converted => {}
            Record::LastNotice(number) => self.last_notice = number,
        }
    }
}

pub struct RecordBatch {
    /// To be appended to the log, which is then synced.
    pub records: Vec<Record>,
    /// The indexes that the log must have afterwards. It is purged only after the sync.
    pub live_indexes: Range<u64>,
    /// The number of changed rows that the batch covers, out of [`crate::OutboxState::count_unstored_rows`].
    pub row_count: usize,
}

/// What the log lacks.
#[derive(Default)]
pub(crate) struct RecordWriter {
    /// The rows that were added or changed, some of which may be gone.
    pub changed_rows: VecDeque<RowHandle>,
    pub answered_serials: Vec<u64>,
    pub acknowledged: Vec<(u64, BatchId)>,
    pub stored_confirmed: StreamSequences,
    /// The cursor that the log must have, or 0, and whether it lacks that.
    pub cursor: (LogIndex, bool),
    /// The same for [`Record::LastNotice`].
    pub last_notice: (TradeNumber, bool),
    /// The number of `changed_rows` after which [`Record::Converted`] is due.
    pub unconverted_count: Option<usize>,
    pub live_indexes: Range<u64>,
    pub log_size: usize,
    /// While the rows are written again: the index at which that began, and the next slot.
    rewrite: Option<(u64, usize)>,
}

impl RecordWriter {
    pub fn has_changes(&self, evidence: &Evidence) -> bool {
        !(self.changed_rows.is_empty()
            && self.answered_serials.is_empty()
            && self.acknowledged.is_empty())
            || self.stored_confirmed != evidence.confirmed
            || self.unconverted_count.is_some()
            || self.rewrite.is_some()
    }

    pub fn take_records(&mut self, table: &mut RowTable, evidence: &Evidence) -> RecordBatch {
        let live_size = table.row_count() + evidence.groups.len();
        if self.log_size >= 2 * live_size + MIN_OBSOLETE_SIZE
            && (self.rewrite, self.unconverted_count) == (None, None)
        {
            (self.rewrite, self.log_size) = (Some((self.live_indexes.end, 0)), 0);
            self.acknowledged =
                evidence.groups.iter().map(|(key, it)| (*key, it.batch_id)).collect();
            (self.stored_confirmed, self.cursor.1) =
                (StreamSequences::default(), self.cursor.0 > 0);
            self.last_notice.1 = self.last_notice.0 > TradeNumber(0);
        }
        let row_count = self.changed_rows.len().min(MAX_BATCH_ROWS);
        let mut handles = Vec::from_iter(self.changed_rows.drain(..row_count));
        handles.retain(|handle| table.get_row(*handle).is_some_and(|row| !row.is_record_current));
        if let Some((start_index, slot)) = self.rewrite.take() {
            let (live, has_more) = table.list_slots(slot..slot + MAX_BATCH_ROWS);
            handles.extend(
                live.into_iter().filter(|it| table.get_row(*it).is_some_and(|row| row.is_stored)),
            );
            match has_more && table.row_count() > 0 {
                true => self.rewrite = Some((start_index, slot + MAX_BATCH_ROWS)),
                false => self.live_indexes.start = start_index,
            }
        }
        let mut records = pack_rows(handles, table);
        if !self.answered_serials.is_empty() {
            self.answered_serials.sort_unstable();
            let serial_steps =
                compute_steps(std::mem::take(&mut self.answered_serials).into_iter());
            records.push(Record::Answered { serial_steps });
        }
        let confirmed = evidence.confirmed;
        if std::mem::replace(&mut self.stored_confirmed, confirmed) != confirmed
            || !self.acknowledged.is_empty()
        {
            records.push(Record::Evidence {
                confirmed,
                acknowledged: std::mem::take(&mut self.acknowledged),
            });
        }
        records.extend(std::mem::take(&mut self.cursor.1).then_some(Record::Cursor(self.cursor.0)));
        records.extend(
            std::mem::take(&mut self.last_notice.1)
                .then_some(Record::LastNotice(self.last_notice.0)),
        );
        self.unconverted_count =
            self.unconverted_count.map(|count| count.saturating_sub(row_count));
        records
            .extend(self.unconverted_count.take_if(|count| *count == 0).map(|_| Record::Converted));
        if self.changed_rows.is_empty() {
            self.changed_rows.shrink_to(4 * MAX_BATCH_ROWS);
        }
        self.log_size += records.iter().map(Record::compute_size).sum::<usize>();
        self.live_indexes.end += records.len() as u64;
        RecordBatch { records, live_indexes: self.live_indexes.clone(), row_count }
    }
}

/// Each of `handles` has a row, which then counts as stored.
fn pack_rows(mut handles: Vec<RowHandle>, table: &mut RowTable) -> Vec<Record> {
    handles.sort_unstable();
    handles.dedup();
    let rows = Vec::from_iter(handles.into_iter().filter_map(|handle| {
        let row = table.get_row_mut(handle)?;
        (row.is_stored, row.is_record_current) = (true, true);
        let shared = (row.row.trade.trade_date, row.first_sequence);
        Some((shared, handle.serial, row.row.to_terms_row(row.version)))
    }));
    let runs = rows.chunk_by(|left, right| left.0 == right.0);
    let records = runs.flat_map(|rows| rows.chunks(MAX_GROUP_TRADES)).map(|rows| {
        let (trade_date, first_sequence) = rows[0].0;
        let group = RowGroup::pack(trade_date, 0, rows.iter().map(|it| &it.2));
        Record::Rows {
            serial_steps: compute_steps(rows.iter().map(|it| it.1)),
            first_sequence,
            group,
        }
    });
    records.collect()
}
