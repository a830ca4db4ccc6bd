//! One shard's waiting trades, in pages that snapshots share. A trade never moves.

use std::sync::Arc;

use hashbrown::HashTable;
use kairn_protocol::{BatchId, TradeNumber};

use crate::close::{
    Blocker,
    record::{Record, hash_number},
};

pub(super) const PAGE_LENGTH: usize = 1024;
/// A page other than the last takes new trades only if it has this many free entries. That bounds
/// both the unused memory and the unchanged trades that a snapshot writes again.
const MIN_FREE_COUNT: usize = PAGE_LENGTH / 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Page {
    /// The last batch that wrote a trade to the page.
    pub version: BatchId,
    /// It is empty if `trade_count` is 0.
    pub records: Arc<Vec<Record>>,
    pub trade_count: usize,
}

#[derive(Debug, Default)]
pub(in crate::close) struct Store {
    pub(super) pages: Vec<Page>,
    /// By index, for whole pages. A free entry has none.
    pub(super) blockers: Vec<Option<Blocker>>,
    by_number: HashTable<u32>,
}

#[inline]
fn get_page_record(pages: &[Page], index: u32) -> &Record {
    &pages[index as usize / PAGE_LENGTH].records[index as usize % PAGE_LENGTH]
}

impl Store {
    pub(super) fn from_pages(pages: Vec<Page>, blockers: Vec<Option<Blocker>>) -> Self {
        let mut store = Self { pages, blockers, by_number: HashTable::new() };
        let indexes: Vec<_> = store.iter_indexes().collect();
        store.index_numbers(&indexes);
        store
    }

    #[inline]
    pub fn get_record(&self, index: u32) -> &Record {
        get_page_record(&self.pages, index)
    }

    /// Returns `None` for a free entry, and for an index past the end.
    #[inline]
    pub fn get_blocker(&self, index: u32) -> Option<Blocker> {
        *self.blockers.get(index as usize)?
    }

    pub fn find_index(&self, number: TradeNumber) -> Option<u32> {
        let is_match = |index: &u32| self.get_record(*index).number == number;
        self.by_number.find(hash_number(number), is_match).copied()
    }

    pub fn count_trades(&self) -> usize {
        self.by_number.len()
    }

    pub(super) fn estimate_memory(&self) -> usize {
        let record_count: usize = self.pages.iter().map(|page| page.records.capacity()).sum();
        record_count * size_of::<Record>()
            + self.blockers.capacity()
            + self.by_number.allocation_size()
    }

    /// Returns a bound above every trade's index.
    pub fn index_bound(&self) -> u32 {
        let last_length = self.pages.last().map_or(0, |page| page.records.len());
        (self.pages.len().saturating_sub(1) * PAGE_LENGTH + last_length) as u32
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = u32> + Clone {
        (0..self.index_bound()).filter(|index| self.get_blocker(*index).is_some())
    }

    /// Stores `trades`, and returns their indexes.
    pub(super) fn insert(&mut self, trades: &[(Record, Blocker)], version: BatchId) -> Vec<u32> {
        let mut indexes = Vec::with_capacity(trades.len());
        for page_index in 0.. {
            if indexes.len() == trades.len() {
                break;
            }
            if page_index == self.pages.len() {
                self.pages.push(Page::default());
                self.blockers.resize(self.pages.len() * PAGE_LENGTH, None);
            }
            let min_free_count =
                if page_index + 1 == self.pages.len() { 1 } else { MIN_FREE_COUNT };
            let page = &mut self.pages[page_index];
            if PAGE_LENGTH - page.trade_count < min_free_count {
                continue;
            }
            let (records, start) = (Arc::make_mut(&mut page.records), page_index * PAGE_LENGTH);
            let remaining = &trades[indexes.len()..];
            records.reserve_exact(remaining.len().min(PAGE_LENGTH - records.len()));
            let blockers = self.blockers[start..][..PAGE_LENGTH].iter_mut().enumerate();
            let free = blockers.filter(|(_, blocker)| blocker.is_none());
            for ((offset, free_blocker), &(record, blocker)) in free.zip(remaining) {
                match records.get_mut(offset) {
                    Some(free_record) => *free_record = record,
                    None => records.push(record),
                }
                *free_blocker = Some(blocker);
                page.trade_count += 1;
                indexes.push(u32::try_from(start + offset).expect("a shard has below 2^32 trades"));
            }
            page.version = version;
        }
        self.index_numbers(&indexes);
        indexes
    }

    fn index_numbers(&mut self, indexes: &[u32]) {
        let hash_index = |index: &u32| hash_number(get_page_record(&self.pages, *index).number);
        self.by_number.reserve(indexes.len(), hash_index);
        for index in indexes {
            self.by_number.insert_unique(hash_index(index), *index, hash_index);
        }
    }

    /// Frees the entry, and its page if that is then empty.
    pub(super) fn remove(&mut self, index: u32) {
        let hash = hash_number(self.get_record(index).number);
        let entry = self.by_number.find_entry(hash, |it| *it == index);
        entry.expect("a waiting trade is in the index").remove();
        self.blockers[index as usize] = None;
        let page = &mut self.pages[index as usize / PAGE_LENGTH];
        page.trade_count -= 1;
        if page.trade_count == 0 {
            *page = Page::default();
        }
    }

    /// Removes the trades that `is_removed` accepts, and returns them with their blockers.
    pub(super) fn extract_trades(
        &mut self,
        is_removed: impl Fn(&Record, Blocker) -> bool,
    ) -> (Vec<Record>, Vec<Blocker>) {
        let mut removed = (Vec::with_capacity(self.count_trades()), Vec::new());
        for (page, blockers) in self.pages.iter_mut().zip(self.blockers.chunks_mut(PAGE_LENGTH)) {
            for (record, blocker) in page.records.iter().zip(blockers) {
                if let Some(blocker) = blocker.take_if(|it| is_removed(record, *it)) {
                    removed.extend([(*record, blocker)]);
                    page.trade_count -= 1;
                }
            }
            if page.trade_count == 0 {
                *page = Page::default();
            }
        }
        self.by_number.retain(|index| self.blockers[*index as usize].is_some());
        self.release_memory();
        removed
    }

    /// Drops the empty pages at the end, and shrinks an index that is mostly empty.
    pub(super) fn release_memory(&mut self) {
        while self.pages.pop_if(|page| page.trade_count == 0).is_some() {}
        self.blockers.truncate(self.pages.len() * PAGE_LENGTH);
        if self.by_number.len() < self.by_number.capacity() / 8 {
            let pages = &self.pages;
            self.by_number.shrink_to_fit(|it| hash_number(get_page_record(pages, *it).number));
            self.blockers.shrink_to_fit();
        }
    }
}
