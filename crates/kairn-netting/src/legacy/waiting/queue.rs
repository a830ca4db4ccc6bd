//! The trades that wait for the cover of one position.

use std::cmp::Reverse;

use kairn_protocol::{BatchId, MemberId, Trade, TradeNumber};
use smallvec::SmallVec;

use super::{PositionKey, QueueKind};

/// The batch that acknowledged a run's trades, then their counterparty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct RunKey(u64);

impl RunKey {
    fn new(batch_id: BatchId, counterparty: MemberId) -> Self {
        Self(batch_id.0 << u16::BITS | u64::from(counterparty.0))
    }

    fn counterparty(self) -> MemberId {
        MemberId(self.0 as u16)
    }

    fn get_batch_id(self) -> BatchId {
        BatchId(self.0 >> u16::BITS)
    }

    fn to_number(self, debit: Debit) -> TradeNumber {
        TradeNumber::new(self.get_batch_id(), debit.index_in_batch)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed(4))]
struct Debit {
    size: u64,
    index_in_batch: u32,
}

/// Entries sort by queue, and then in the order in which a queue stores them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueEntry {
    pub position: PositionKey,
    key: RunKey,
    debit: Reverse<Debit>,
}

impl QueueEntry {
    #[inline]
    pub fn new(trade: &Trade, kind: QueueKind) -> Self {
        let (position, size) = kind.get_debit(trade);
        let key = RunKey::new(trade.number.batch_id(), trade.to_terms(position.0).counterparty);
        let debit = Debit { size, index_in_batch: trade.number.index_in_batch() };
        Self { position, key, debit: Reverse(debit) }
    }
}

#[derive(Clone, Debug)]
struct Run {
    key: RunKey,
    /// In descending order, so the smallest is at the end.
    debits: SmallVec<[Debit; 1]>,
}

/// Operations read the runs, and only the trades that they take.
#[derive(Clone, Debug)]
pub(super) struct Queue {
    /// In ascending order of key, so the oldest is first. None is empty.
    runs: Vec<Run>,
    trade_count: usize,
    min_size: u64,
}

impl Default for Queue {
    fn default() -> Self {
        Self { runs: Vec::with_capacity(1), trade_count: 0, min_size: u64::MAX }
    }
}

impl Queue {
    pub fn count_trades(&self) -> usize {
        self.trade_count
    }

    pub fn iter_numbers(&self) -> impl Iterator<Item = TradeNumber> {
        self.runs.iter().flat_map(|run| run.debits.iter().map(|debit| run.key.to_number(*debit)))
    }

    pub fn get_min_size(&self) -> u64 {
        self.min_size
    }

    /// Returns the batch and the counterparty of each run, oldest first, with the size and the number
    /// of each of its trades, smallest first.
    pub fn iter_runs(
        &self,
    ) -> impl Iterator<Item = (BatchId, MemberId, impl Iterator<Item = (u64, TradeNumber)>)> {
        self.runs.iter().map(|Run { key, debits }| {
            let debits = debits.iter().rev().map(|debit| (debit.size, key.to_number(*debit)));
            (key.get_batch_id(), key.counterparty(), debits)
        })
    }

    pub fn contains_entry(&self, entry: QueueEntry) -> bool {
        self.runs.binary_search_by_key(&entry.key, |run| run.key).is_ok_and(|index| {
            self.runs[index].debits.binary_search_by_key(&entry.debit, |it| Reverse(*it)).is_ok()
        })
    }

    /// `entries` are in ascending order.
    pub fn insert_entries(&mut self, entries: &[QueueEntry]) {
        let old_run_count = self.runs.len();
        for entries in entries.chunk_by(|left, right| left.key == right.key) {
            let QueueEntry { key, debit: Reverse(largest), .. } = entries[0];
            let debits = entries.iter().map(|entry| entry.debit.0);
            self.min_size = self.min_size.min(entries[entries.len() - 1].debit.0.size);
            let old_runs = &mut self.runs[..old_run_count];
            if old_runs.last().is_some_and(|last| last.key >= key)
                && let Ok(index) = old_runs.binary_search_by_key(&key, |run| run.key)
            {
                let old_debits = &mut old_runs[index].debits;
                let sorted_count = old_debits.partition_point(|debit| *debit > largest);
                old_debits.extend(debits);
                old_debits[sorted_count..].sort_by_key(|debit| Reverse(*debit));
            } else {
                self.runs.push(Run { key, debits: debits.collect() });
            }
        }
        if !self.runs[old_run_count.saturating_sub(1)..].is_sorted_by_key(|run| run.key) {
            self.runs.sort_by_key(|run| run.key);
        }
        self.trade_count += entries.len();
    }

    /// `entries` are in ascending order.
    pub fn remove_entries(&mut self, entries: &[QueueEntry]) {
        for entries in entries.chunk_by(|left, right| left.key == right.key) {
            let index = self.runs.binary_search_by_key(&entries[0].key, |run| run.key);
            let mut removed = entries.iter().map(|entry| entry.debit.0).peekable();
            let run = &mut self.runs[index.expect("a removed trade is in its queue")];
            run.debits.retain(|debit| removed.next_if_eq(debit).is_none());
            assert_eq!(removed.next(), None, "a removed trade is not in its queue");
        }
        self.update_totals();
    }

    /// Takes the trades that fit in `budget`, oldest first, and subtracts them from it.
    pub fn take_within_budget(&mut self, budget: &mut u128, taken: &mut Vec<TradeNumber>) {
        if u128::from(self.min_size) <= *budget {
            self.take_accepted(taken, |_, size| {
                budget.checked_sub(size.into()).map(|remainder| *budget = remainder).is_some()
            });
        }
    }

    /// Takes the trades of at most `max_size` whose counterparty `accept` accepts, oldest first.
    pub fn take_up_to_size(
        &mut self,
        max_size: u128,
        taken: &mut Vec<TradeNumber>,
        mut accept: impl FnMut(MemberId) -> bool,
    ) {
        if u128::from(self.min_size) <= max_size {
            self.take_accepted(taken, |counterparty, size| {
                u128::from(size) <= max_size && accept(counterparty)
            });
        }
    }

    /// Takes the smallest trades of each run while `accept` accepts their counterparty and size.
    #[inline]
    fn take_accepted(
        &mut self,
        taken: &mut Vec<TradeNumber>,
        mut accept: impl FnMut(MemberId, u64) -> bool,
    ) {
        let old_count = taken.len();
        for Run { key, debits } in &mut self.runs {
            while let Some(&debit) = debits.last()
                && accept(key.counterparty(), debit.size)
            {
                taken.push(key.to_number(debit));
                debits.pop();
            }
        }
        if taken.len() > old_count {
            self.update_totals();
        }
    }

    fn update_totals(&mut self) {
        (self.trade_count, self.min_size) = (0, u64::MAX);
        self.runs.retain(|run| {
            let Some(smallest) = run.debits.last() else { return false };
            self.trade_count += run.debits.len();
            self.min_size = self.min_size.min(smallest.size);
            true
        });
    }
}
