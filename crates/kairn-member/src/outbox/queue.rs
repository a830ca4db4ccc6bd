//! Trades that wait to be signed, in the packed form of their groups.

use std::collections::VecDeque;

use kairn_protocol::{NodeEpoch, TradeGroup, TradeId, limits::MAX_GROUP_TRADES};
use tokio::time::Instant;

use super::{
    NewTrade,
    record::{Record, RecordBuffer, StoredChunk},
};

/// The most unsigned trades in the outbox, beyond which [`crate::MemberNode::submit_trades`] waits.
pub const MAX_QUEUED_TRADES: usize = 5_000_000;
/// The lowest priority above that of new rows.
const MATCH_PRIORITY: u64 = 1;

/// Consecutive trades that go into one group.
#[derive(Clone)]
pub(super) struct Chunk {
    pub stored: StoredChunk,
    /// `None` until the chunk is in the log.
    pub record_index: Option<u64>,
    /// Whether another process has been active since the trades were queued.
    pub is_inherited: bool,
}

impl Chunk {
    pub fn new(trades: &[NewTrade], holds_conflicts: bool) -> Self {
        let stored = StoredChunk {
            id: 0,
            first_sequence: 0,
            holds_conflicts,
            trade_count: trades.len(),
            group: pack_trades(trades),
            priority: 0,
        };
        Self { stored, record_index: None, is_inherited: false }
    }

    /// Replaces the trades, also on disk. With none, it removes the chunk there.
    pub fn replace_trades(&mut self, trades: &[NewTrade], records: &mut RecordBuffer) {
        self.stored.trade_count = trades.len();
        match trades.is_empty() {
            true => self.stored.group.rows.clear(),
            false => self.stored.group = pack_trades(trades),
        }
        self.store(records);
    }

    pub fn store(&mut self, records: &mut RecordBuffer) {
        if self.record_index.is_none() {
            self.stored.id = records.end_index();
        }
        let chunk = self.stored.clone();
        self.record_index = Some(records.append(match chunk.priority {
            0 => Record::Queued(chunk),
            priority => Record::Requeued { chunk, priority },
        }));
    }
}

/// `trades` have one date, and there is at least one.
pub(super) fn pack_trades(trades: &[NewTrade]) -> TradeGroup {
    let rows = trades.iter().map(|trade| (trade.trade_id.as_bytes(), trade.terms));
    TradeGroup::pack(trades[0].trade_date, rows)
}

pub(super) fn unpack_trades(group: &TradeGroup) -> Vec<NewTrade> {
    let trades = group.iter_rows().flatten().filter_map(|row| {
        let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix)?;
        Some(NewTrade { trade_date: group.trade_date, trade_id, terms: row.terms })
    });
    trades.collect()
}

/// The newest trades, which are not packed yet because more may join them.
#[derive(Default)]
struct OpenChunk {
    trades: Vec<NewTrade>,
    holds_conflicts: bool,
    first_sequence: u64,
}

#[derive(Default)]
pub(super) struct TradeQueue {
    chunks: VecDeque<Chunk>,
    open: OpenChunk,
    trade_count: usize,
    /// Since when the queue has not been empty.
    start_time: Option<Instant>,
    /// The next group waits while this sequence is open; see [`super::variants`].
    pub blocking_sequence: Option<u64>,
}

impl TradeQueue {
    pub fn trade_count(&self) -> usize {
        self.trade_count
    }

    pub fn start_time(&self) -> Option<Instant> {
        self.start_time.filter(|_| self.trade_count > 0)
    }

    pub fn chunks(&self) -> &VecDeque<Chunk> {
        &self.chunks
    }

    fn count_new_trades(&mut self, trade_count: usize, now: Instant) {
        self.start_time = self.start_time().or(Some(now));
        self.trade_count += trade_count;
    }

    pub fn push_chunk(&mut self, chunk: Chunk, now: Instant) {
        self.seal_open_chunk();
        self.count_new_trades(chunk.stored.trade_count, now);
        self.chunks.push_back(chunk);
    }

    /// `chunk` must be stored.
    pub fn push_front(&mut self, chunk: Chunk, now: Instant) {
        self.count_new_trades(chunk.stored.trade_count, now);
        self.chunks.push_front(chunk);
    }

    /// Each chunk of `earlier` must be stored.
    pub fn prepend_queue(&mut self, earlier: Self) {
        earlier.chunks.into_iter().rev().for_each(|chunk| self.push_front(chunk, Instant::now()));
    }

    /// `trades` have one date, and fit one group.
    pub fn push_trades(
        &mut self,
        trades: &[NewTrade],
        holds_conflicts: bool,
        next_sequence: u64,
        now: Instant,
    ) {
        let open_kind =
            self.open.trades.first().map(|it| (it.trade_date, self.open.holds_conflicts));
        if open_kind != Some((trades[0].trade_date, holds_conflicts))
            || self.open.trades.len() + trades.len() > MAX_GROUP_TRADES
            || NodeEpoch::from_sequence(self.open.first_sequence)
                != NodeEpoch::from_sequence(next_sequence)
        {
            self.seal_open_chunk();
        }
        // One of `trades` may have been rejected since the chunk's first row came. A restart must not take
        // that for its answer.
        (self.open.holds_conflicts, self.open.first_sequence) = (holds_conflicts, next_sequence);
        self.count_new_trades(trades.len(), now);
        self.open.trades.extend_from_slice(trades);
    }

    pub fn seal_open_chunk(&mut self) {
        let OpenChunk { trades, holds_conflicts, first_sequence } = &mut self.open;
        if !trades.is_empty() {
            let mut chunk = Chunk::new(trades, *holds_conflicts);
            chunk.stored.first_sequence = *first_sequence;
            self.chunks.push_back(chunk);
            trades.clear();
        }
    }

    /// Appends a record for each sealed chunk that has none. Those are the newest.
    pub fn store_chunks(&mut self, records: &mut RecordBuffer) {
        let stored_count = self.chunks.partition_point(|chunk| chunk.record_index.is_some());
        self.chunks.range_mut(stored_count..).for_each(|chunk| chunk.store(records));
    }

    /// Returns the index of the last stored chunk of priority 0 whose id is below `end_id`.
    pub fn find_new_chunk(&self, end_id: u64) -> Option<usize> {
        let is_before_end = |Chunk { stored, record_index, .. }: &Chunk| {
            stored.priority > 0 || (record_index.is_some() && stored.id < end_id)
        };
        let index = self.chunks.partition_point(is_before_end).checked_sub(1)?;
        (self.chunks[index].stored.priority == 0).then_some(index)
    }

    /// Splits the chunk at `index`, a result of [`Self::find_new_chunk`]. `others` keep their position,
    /// and `matches` move ahead of all chunks of priority 0.
    pub fn split_chunk(
        &mut self,
        index: usize,
        mut matches: Chunk,
        others: &[NewTrade],
        records: &mut RecordBuffer,
    ) {
        // After a torn write a row has two copies, of which a start keeps the first.
        matches.stored.priority = MATCH_PRIORITY;
        matches.store(records);
        self.chunks[index].replace_trades(others, records);
        if others.is_empty() {
            self.chunks.remove(index);
        }
        self.chunks.insert(self.chunks.partition_point(|it| it.stored.priority > 0), matches);
    }

    /// Calls `update` on each sealed chunk, and drops those that it leaves without trades.
    pub fn update_chunks(&mut self, mut update: impl FnMut(&mut Chunk)) {
        self.chunks.retain_mut(|chunk| {
            self.trade_count -= chunk.stored.trade_count;
            update(chunk);
            self.trade_count += chunk.stored.trade_count;
            chunk.stored.trade_count > 0
        });
    }

    /// Returns how many of the oldest chunks, the open one included, fit one group, and their trades.
    /// The first chunk is never split, so it may exceed `max_count`.
    fn measure_next_group(&self, max_count: usize) -> (usize, usize) {
        let sealed = self.chunks.iter().map(|Chunk { stored, .. }| {
            ((stored.group.trade_date, stored.holds_conflicts), stored.trade_count)
        });
        let OpenChunk { trades, holds_conflicts, .. } = &self.open;
        let open = trades.first().map(|first| ((first.trade_date, *holds_conflicts), trades.len()));
        let (mut group_kind, mut chunk_count, mut trade_count) = (None, 0, 0);
        for (kind, count) in sealed.chain(open) {
            let is_full = chunk_count > 0 && trade_count + count > max_count;
            if *group_kind.get_or_insert(kind) != kind || is_full {
                break;
            }
            (chunk_count, trade_count) = (chunk_count + 1, trade_count + count);
        }
        (chunk_count, trade_count)
    }

    /// Returns the trades that [`Self::take_group`] would take.
    pub fn iter_next_group(&self, max_count: usize) -> impl Iterator<Item = NewTrade> {
        let sealed = self.chunks.iter().flat_map(|chunk| unpack_trades(&chunk.stored.group));
        sealed.chain(self.open.trades.iter().copied()).take(self.measure_next_group(max_count).1)
    }

    /// Returns whether no further trade can join the next group.
    pub fn is_next_group_complete(&self, max_count: usize) -> bool {
        let (_, trade_count) = self.measure_next_group(max_count);
        trade_count < self.trade_count || trade_count >= max_count
    }

    /// Merges the oldest chunks into one for a group.
    pub fn take_group(&mut self, max_count: usize) -> (Chunk, Sources) {
        let (chunk_count, trade_count) = self.measure_next_group(max_count);
        if chunk_count > self.chunks.len() {
            self.seal_open_chunk();
        }
        self.trade_count -= trade_count;
        let chunks: Vec<_> = self.chunks.drain(..chunk_count).collect();
        let merged = match &chunks[..] {
            [chunk] => chunk.clone(),
            _ => {
                let trades = chunks.iter().flat_map(|it| unpack_trades(&it.stored.group));
                Chunk::new(&Vec::from_iter(trades), chunks[0].stored.holds_conflicts)
            }
        };
        (merged, Sources { chunks, remaining: Vec::new() })
    }

    /// Like [`Self::take_group`], but it splits a first chunk that exceeds `max_count`.
    pub fn take_rows(&mut self, max_count: usize) -> (Chunk, Sources) {
        let (chunk, mut sources) = self.take_group(max_count);
        if chunk.stored.trade_count <= max_count {
            return (chunk, sources);
        }
        let mut trades = unpack_trades(&chunk.stored.group);
        sources.remaining = trades.split_off(max_count);
        (Chunk::new(&trades, chunk.stored.holds_conflicts), sources)
    }

    /// Removes taken rows from their chunks on disk. The rows must have their new records already.
    pub fn store_sources(&mut self, sources: Sources, records: &mut RecordBuffer) {
        for mut chunk in sources.chunks.into_iter().filter(|chunk| chunk.record_index.is_some()) {
            chunk.replace_trades(&sources.remaining, records);
            if !sources.remaining.is_empty() {
                self.push_front(chunk, Instant::now());
            }
        }
    }
}

/// The chunks from which the rows of a group were taken.
#[must_use]
pub(super) struct Sources {
    chunks: Vec<Chunk>,
    /// The rows that stay in the only chunk.
    remaining: Vec<NewTrade>,
}
