//! What a client sent and got back.

use std::time::{Instant, UNIX_EPOCH};

use bytes::Bytes;
use kairn_protocol::{
    Answer, AssetAmount, BatchId, CertifiedStatement, Command, FundingCall, Genesis, Holding,
    LogIndex, MemberId, NetworkId, Query, Receipt, Rejection, ReplicaId, StreamId, TradeAck,
    TradeId, TradeTerms, encode,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

/// One exchange, with the Unix times of its start and end. Each recording process has one
/// monotonic clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub start_us: u64,
    pub end_us: u64,
    pub exchange: Exchange,
}

/// A request and its answer. An `Err(String)` answer leaves the outcome unknown.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Exchange {
    /// The first record.
    Started { genesis: Box<Genesis>, member_count: u16 },
    /// Trades of the run's one trade date, sent through a member node or else straight to `replica`.
    Trades {
        member: MemberId,
        replica: Option<ReplicaId>,
        /// Whether the same signed bytes had been sent before.
        is_repeat: bool,
        trades: Vec<(TradeId, TradeTerms)>,
        answer: Result<Vec<TradeAck>, String>,
    },
    /// Another command of `member`, or of an issuer if that is `None`.
    Command {
        member: Option<MemberId>,
        command: Box<Command>,
        answer: Result<Result<Receipt, Rejection>, String>,
    },
    /// A member node received a funding call, with the checksum of [`hash_call`].
    Called { member: MemberId, batch_id: BatchId, checksum: u128 },
    /// The caps that a member told its node to grant.
    FundingDecision {
        member: MemberId,
        batch_id: BatchId,
        cash_cap: u64,
        delivery_caps: Vec<AssetAmount>,
    },
    /// A page of events as a replica served it, before any verification.
    Page { stream: StreamId, replica: ReplicaId, through_index: LogIndex, frames: Bytes },
    /// The checksum of a whole stream through `through_index`, as `replica` served it after the load.
    StreamCopy { stream: StreamId, replica: ReplicaId, through_index: LogIndex, checksum: u128 },
    /// One attempt to read from one replica.
    Read { replica: ReplicaId, query: Box<Query>, answer: Result<Box<Answer>, String> },
    /// A member node reported a batch as final, with the checksum of [`hash_statement`].
    Booked { member: MemberId, batch_id: BatchId, checksum: u128 },
    /// A member node's own books, after the load.
    Books { member: MemberId, last_settled: BatchId, holdings: Vec<Holding> },
    /// The record holds everything that `member` sent to the network `network_id`.
    MemberFinished { member: MemberId, network_id: NetworkId },
    /// A member node stopped, or the recorder timed out.
    Failure(String),
    /// The last record: every replica has been read through `batch_id`. With `is_drained`, every
    /// shortage had ended in time for every trade to settle.
    Finished { batch_id: BatchId, is_drained: bool },
}

/// A member records this in place of the call, which the replicas still hold.
pub fn hash_call(call: &FundingCall) -> u128 {
    xxh3_128(&encode(call))
}

/// Covers the statement, its proof and its certificate.
pub fn hash_statement(certified: &CertifiedStatement) -> u128 {
    xxh3_128(&encode(certified))
}

/// Hashes the frames of a stream, however they are split into `pages`.
pub fn hash_pages(pages: impl IntoIterator<Item = impl AsRef<[u8]>>) -> u128 {
    let mut hasher = Xxh3::new();
    pages.into_iter().for_each(|page| hasher.update(page.as_ref()));
    hasher.digest128()
}

/// Where records go, and the clock that dates them. No method blocks.
pub trait RecordSink: Send + Sync {
    /// Returns the Unix time. It never decreases.
    fn get_time_us(&self) -> u64;

    fn write_record(&self, record: Record);

    /// Records an exchange that began at `start_us` and has just ended.
    fn record_exchange(&self, start_us: u64, exchange: Exchange) {
        self.write_record(Record { start_us, end_us: self.get_time_us(), exchange });
    }

    fn record_event(&self, exchange: Exchange) {
        self.record_exchange(self.get_time_us(), exchange);
    }
}

/// A monotonic clock that starts at the system's Unix time.
pub(crate) struct Clock {
    start: Instant,
    start_us: u64,
}

impl Clock {
    pub fn new() -> Self {
        let start_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self { start: Instant::now(), start_us }
    }

    pub fn get_time_us(&self) -> u64 {
        self.start_us + self.start.elapsed().as_micros() as u64
    }
}
