//! What the recorder saw, and the file that holds it.

use std::io::{Read, Write};

use anyhow::{Context, ensure};
use bytes::Bytes;
use kairn_protocol::{
    Answer, BatchId, Command, Digest, Genesis, Holding, LogIndex, MemberId, Query, Receipt,
    Rejection, ReplicaId, StreamId, TradeAck, TradeId, TradeTerms, decode, encode,
};
use serde::{Deserialize, Serialize};

/// The magic and the format version.
const FILE_HEADER: &[u8; 12] = b"KAIRNREC\x01\0\0\0";

/// One exchange, with the Unix times of its start and end. All times come from one monotonic clock.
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
    /// The cash cap that a member told its node to grant.
    FundingDecision { member: MemberId, batch_id: BatchId, cash_cap: u64 },
    /// A page of events as a replica served it, before any verification.
    Page { stream: StreamId, replica: ReplicaId, through_index: LogIndex, frames: Bytes },
    /// One attempt to read from one replica.
    Read { replica: ReplicaId, query: Box<Query>, answer: Result<Box<Answer>, String> },
    /// A member node reported a batch as final.
    Booked { member: MemberId, batch_id: BatchId, settlement_digest: Digest },
    /// A member node's own books, after the drain.
    Books { member: MemberId, holdings: Vec<Holding> },
    /// A member node stopped, or the recorder timed out.
    Failure(String),
    /// The last record: every trade had settled by `batch_id`, and every replica has been read.
    Finished { batch_id: BatchId },
}

/// Writes the file header, then each record as length, CRC-32C and postcard encoding.
pub fn write_records(
    mut writer: impl Write,
    records: impl Iterator<Item = Record>,
) -> std::io::Result<()> {
    writer.write_all(FILE_HEADER)?;
    for record in records {
        let payload = encode(&record);
        writer.write_all(&(payload.len() as u32).to_le_bytes())?;
        writer.write_all(&crc32c::crc32c(&payload).to_le_bytes())?;
        writer.write_all(&payload)?;
    }
    writer.flush()
}

/// Reads the output of [`write_records`]. A torn last record is dropped; the checker then reports
/// the missing [`Exchange::Finished`].
pub fn read_records(mut reader: impl Read) -> anyhow::Result<Vec<Record>> {
    let mut header = [0; FILE_HEADER.len()];
    reader.read_exact(&mut header).context("cannot read the file header")?;
    ensure!(&header == FILE_HEADER, "the file is not a record file of format version 1");
    let (mut records, mut payload) = (Vec::new(), Vec::new());
    loop {
        let mut words = [[0; 4]; 2];
        match reader.read_exact(words.as_flattened_mut()) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => return Ok(records),
            result => result?,
        }
        let [length, checksum] = words.map(u32::from_le_bytes);
        payload.clear();
        if reader.by_ref().take(length.into()).read_to_end(&mut payload)? < length as usize {
            return Ok(records);
        }
        ensure!(crc32c::crc32c(&payload) == checksum, "record {} is corrupt", records.len());
        records.push(decode(&payload)?);
    }
}
