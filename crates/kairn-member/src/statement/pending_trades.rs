//! The trades of a proof, kept in their encoding. Decoded, a large backlog would take three times the
//! memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use kairn_protocol::{BatchId, RollReason, TradeNumber};

use super::proof::decode_trade;
use crate::{BookedTrade, BooksError};

/// The `trades` of a [`super::proof::ProofBatch`].
pub(super) struct EncodedTrades {
    bytes: Bytes,
    offsets: Vec<(TradeNumber, usize)>,
}

impl EncodedTrades {
    /// Passes each trade to `visit`.
    pub fn new(bytes: &Bytes, mut visit: impl FnMut(&BookedTrade)) -> Result<Self, BooksError> {
        let (mut unread, mut offsets) = (&bytes[..], Vec::new());
        while !unread.is_empty() {
            let offset = bytes.len() - unread.len();
            let trade = decode_trade(&mut unread)?;
            visit(&trade);
            offsets.push((trade.number, offset));
        }
        Ok(Self { bytes: bytes.clone(), offsets })
    }

    pub fn iter_numbers(&self) -> impl Iterator<Item = TradeNumber> {
        self.offsets.iter().map(|(number, _)| *number)
    }

    fn find_offset(&self, number: TradeNumber) -> usize {
        let index = self.offsets.binary_search_by_key(&number, |(number, _)| *number);
        index.map_or(NO_OFFSET, |index| self.offsets[index].1)
    }

    pub fn find_trade(&self, number: TradeNumber) -> Option<BookedTrade> {
        read_trade(&self.bytes, self.find_offset(number))
    }
}

/// The offset of a trade whose terms the proof lacks.
const NO_OFFSET: usize = usize::MAX;

fn read_trade(bytes: &[u8], offset: usize) -> Option<BookedTrade> {
    Some(decode_trade(&mut bytes.get(offset..)?).expect("the trade was decoded before"))
}

struct Row {
    number: TradeNumber,
    offset: usize,
    /// `None` once the trade has ended.
    reason: Option<RollReason>,
}

/// The pending trades that one batch acknowledged.
struct Table {
    bytes: Bytes,
    /// In ascending order of number.
    rows: Vec<Row>,
    /// The trades in `bytes` that are not pending.
    ended_count: usize,
}

impl Table {
    /// Drops the ended trades once they are a large share.
    fn compact(&mut self) {
        if 2 * self.ended_count < self.rows.len() {
            return;
        }
        self.rows.retain(|row| row.reason.is_some());
        self.rows.shrink_to_fit();
        let mut bytes = Vec::new();
        for row in self.rows.iter_mut().filter(|row| row.offset != NO_OFFSET) {
            let start = &self.bytes[std::mem::replace(&mut row.offset, bytes.len())..];
            let mut unread = start;
            decode_trade(&mut unread).expect("the trade was decoded before");
            bytes.extend_from_slice(&start[..start.len() - unread.len()]);
        }
        (self.bytes, self.ended_count) = (bytes.into(), 0);
    }

    fn find_pending(&self, number: TradeNumber) -> Option<usize> {
        let index = self.rows.binary_search_by_key(&number, |row| row.number).ok()?;
        self.rows[index].reason.map(|_| index)
    }
}

#[derive(Default)]
pub(super) struct PendingTrades(BTreeMap<BatchId, Table>);

impl PendingTrades {
    /// Adds the ascending `pending`, with the terms that `trades` has. Their batches must be new.
    pub fn add_trades(
        &mut self,
        trades: &EncodedTrades,
        pending: &[(TradeNumber, RollReason)],
    ) -> Result<(), BooksError> {
        for pending in pending.chunk_by(|left, right| left.0.batch_id() == right.0.batch_id()) {
            let rows = pending.iter().map(|&(number, reason)| Row {
                number,
                offset: trades.find_offset(number),
                reason: Some(reason),
            });
            let ended_count = trades.offsets.len().saturating_sub(pending.len());
            let mut table =
                Table { bytes: trades.bytes.clone(), rows: rows.collect(), ended_count };
            table.compact();
            if !pending.is_sorted_by(|left, right| left.0 < right.0)
                || self.0.insert(pending[0].0.batch_id(), table).is_some()
            {
                return Err(BooksError::UnexpectedTrade(pending[0].0));
            }
        }
        Ok(())
    }

    /// Returns a pending trade if the proof has its terms.
    pub fn find_trade(&self, number: TradeNumber) -> Option<BookedTrade> {
        let table = self.0.get(&number.batch_id())?;
        read_trade(&table.bytes, table.rows[table.find_pending(number)?].offset)
    }

    /// Records that a pending trade rolled again for `reason`, or ended if that is `None`. Returns the
    /// trade if the proof has its terms.
    pub fn set_outcome(
        &mut self,
        number: TradeNumber,
        reason: Option<RollReason>,
    ) -> Result<Option<BookedTrade>, BooksError> {
        let found = self.0.get_mut(&number.batch_id());
        let found = found.and_then(|table| Some((table.find_pending(number)?, table)));
        let (index, table) = found.ok_or(BooksError::UnexpectedTrade(number))?;
        let trade = read_trade(&table.bytes, table.rows[index].offset);
        table.rows[index].reason = reason;
        table.ended_count += usize::from(reason.is_none());
        table.compact();
        if table.rows.is_empty() {
            self.0.remove(&number.batch_id());
        }
        Ok(trade)
    }

    /// Returns the trades in ascending order, each with its terms if the proof has them.
    pub fn iter(&self) -> impl Iterator<Item = (TradeNumber, Option<BookedTrade>, RollReason)> {
        self.0.values().flat_map(|table| {
            table.rows.iter().filter_map(|row| {
                row.reason.map(|reason| (row.number, read_trade(&table.bytes, row.offset), reason))
            })
        })
    }
}
