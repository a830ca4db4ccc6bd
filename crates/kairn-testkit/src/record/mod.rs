//! The record of a run: what clients sent, and what they got back.

mod file;
mod reader;

use std::sync::Arc;

use bytes::Bytes;
pub(crate) use file::read_blocks;
pub use file::{RecordFile, read_records};
use kairn_protocol::*;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use crate::clock::RunClock;

/// An offset up to this one does not count as a wrong clock, and may stay for the rest of a run.
pub(crate) const MAX_SKEW_MS: i64 = 5_000;

/// One exchange, with the Unix times of its start and end. Each recording process has one
/// monotonic clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub start_us: u64,
    pub end_us: u64,
    pub exchange: Exchange,
}

/// A request and its answer. An `Err` answer leaves the outcome unknown.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Exchange {
    /// Trades sent through a member node, or else straight to `replica`.
    Trades {
        member: MemberId,
        replica: Option<ReplicaId>,
        /// Whether the same signed bytes had been sent before.
        is_repeat: bool,
        trade_date: TradeDate,
        /// Each with the hash of its optional terms, which is 0 for a plain trade.
        trades: Vec<(TradeId, TradeTerms, u64)>,
        answer: Result<Vec<TradeAck>, String>,
    },
    /// Another command of `member`, or else of an issuer or the operator.
    Command { member: Option<MemberId>, key: Option<String>, command: Command, outcome: Outcome },
    /// The limits within which a member's node answers funding calls by itself.
    FundingLimits { member: MemberId, batch_cash: Option<u64>, daily_cash: Option<u64> },
    /// The checksum of the cash cap and the delivery caps that a member told its node to grant.
    FundingDecision { member: MemberId, batch_id: BatchId, checksum: u128 },
    /// A member asked its node to stop or to resume funding.
    FundingSwitch { member: MemberId, is_enabled: bool },
    /// A member node read a command's outcome in its stream; see [`hash_command`].
    Recorded { member: MemberId, checksum: u128 },
    /// A member node verified a funding call.
    Called { member: MemberId, batch_id: BatchId, checksum: u128 },
    /// A member node booked a certified statement, and perhaps hashed the outcomes of its trades.
    Booked { member: MemberId, batch_id: BatchId, checksum: u128, trade_checksum: Option<u128> },
    /// A member node's own books after the run. The record holds everything that it sent.
    Books { member: MemberId, network_id: NetworkId, last_settled: BatchId, holdings: Vec<Holding> },
    /// A page of events as a replica served it during the run, before any verification.
    Page { stream: StreamId, through_index: LogIndex, frames: Bytes },
    /// A whole stream through `through_index`, as `replica` served it after the run.
    StreamCopy { stream: StreamId, replica: ReplicaId, through_index: LogIndex, checksum: u128 },
    /// The stored history of one batch, as `replica` served it after the run.
    HistoryCopy { replica: ReplicaId, batch_id: BatchId, checksum: u128 },
    /// One attempt to read from one replica.
    Read { replica: ReplicaId, query: Box<Query>, answer: Result<Box<Answer>, String> },
    /// From start to end, the replica could exchange nothing with a majority.
    Isolated(ReplicaId),
    /// From start to end, the replica may have held a wrong result that was not yet outvoted.
    WrongResult(ReplicaId),
    /// A replica's clock was shifted, and with `is_majority` so were those of a majority.
    ClockFault { offset_ms: i64, is_majority: bool },
    /// A backup began at the start, and replaced every replica's data at the end.
    Restored,
    /// A node stopped, or the run timed out.
    Failure(String),
    /// The last record: every replica has been read through `batch_id`. With `is_drained`, every
    /// shortage had ended in time for every trade to settle.
    Finished { batch_id: BatchId, is_drained: bool },
    /// The checker's form of a `Command` without a key that was answered between the start of a backup
    /// and its restore. No repeat can show whether the backup has it.
    UncertainCommand { member: MemberId, command: Command, outcome: Outcome },
    /// An attempt of a `Command` with a key, of which only the start counts: its node was replaced, or a
    /// restore abandoned its answer.
    UncertainRequest { member: MemberId, key: String },
}

/// A record holds this instead of a large value that the replicas also store.
pub fn compute_checksum(value: &impl Serialize) -> u128 {
    xxh3_128(&encode(value))
}

/// The signature stands for the payload.
pub fn hash_command(log_index: LogIndex, recorded: &RecordedCommand) -> u128 {
    let RecordedCommand { index_in_entry, command, outcome } = recorded;
    compute_checksum(&(log_index, index_in_entry, command.signature, outcome))
}

/// Returns the frames of `page` up to and including the log index `through_index`.
pub(crate) fn truncate_page(page: &Bytes, through_index: LogIndex) -> Bytes {
    let (mut remainder, mut length) = (&page[..], 0);
    while let Ok(EventFrame { log_index, .. }) = decode_next(&mut remainder)
        && log_index <= through_index
    {
        length = page.len() - remainder.len();
    }
    page.slice(..length)
}

/// Hashes a stream through `through_index`, however it is split into `pages`.
pub fn hash_pages(pages: &[Bytes], through_index: LogIndex) -> u128 {
    let mut hasher = Xxh3::new();
    pages.iter().for_each(|page| hasher.update(&truncate_page(page, through_index)));
    hasher.digest128()
}

#[derive(Clone)]
pub(crate) enum Sink {
    /// The run is checked from the members' summaries alone.
    Discard,
    Memory(Arc<Mutex<Vec<Record>>>),
    File(Arc<RecordFile>),
}

/// Dates exchanges and stores them. No method blocks.
#[derive(Clone)]
pub struct Recorder {
    pub(crate) clock: RunClock,
    pub(crate) sink: Sink,
}

impl Recorder {
    pub(crate) fn from_system_clock(sink: Sink) -> Self {
        Self { clock: RunClock::from_system(), sink }
    }

    pub(crate) fn is_enabled(&self) -> bool {
        !matches!(self.sink, Sink::Discard)
    }

    pub(crate) fn get_time_us(&self) -> u64 {
        self.clock.get_unix_time_us()
    }

    /// Records an exchange that began at `start_us` and has just ended.
    pub(crate) fn record_exchange(&self, start_us: u64, exchange: Exchange) {
        if matches!(exchange, Exchange::Trades { .. } | Exchange::Command { .. }) {
            tracing::debug!("{exchange:?}");
        }
        let record = Record { start_us, end_us: self.get_time_us(), exchange };
        match &self.sink {
            Sink::Discard => {}
            Sink::Memory(records) => records.lock().push(record),
            Sink::File(file) => file.write_record(&record),
        }
    }

    pub fn record_event(&self, exchange: Exchange) {
        self.record_exchange(self.get_time_us(), exchange);
    }

    /// Removes and returns the records, if they are kept in memory.
    pub fn take_records(&self) -> Vec<Record> {
        let Sink::Memory(records) = &self.sink else { return Vec::new() };
        std::mem::take(&mut records.lock())
    }
}
