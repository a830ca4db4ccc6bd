//! Finds trades by the key of their id.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use kairn_protocol::{TradeKey, TradeNumber};

const BUFFER_LENGTH: usize = 64;

/// It stores 64 bits of each key, so the caller must compare the id of each trade that it finds.
#[derive(Debug, Default)]
pub(crate) struct KeyIndex {
    /// Seeded, because a counterparty chooses the ids.
    hasher: DefaultHashBuilder,
    entries: HashTable<(u64, TradeNumber)>,
    /// Those of [`Self::insert_buffered`] that `entries` lacks.
    buffer: Vec<(u64, TradeNumber)>,
}

impl KeyIndex {
    pub fn reserve(&mut self, additional_count: usize) {
        self.entries.reserve(additional_count, |entry| entry.0);
    }

    #[inline]
    pub fn insert(&mut self, key: TradeKey, number: TradeNumber) {
        let hash = self.hasher.hash_one(key.0);
        self.entries.insert_unique(hash, (hash, number), |entry| entry.0);
    }

    /// Like [`Self::insert`], but several entries reach the table together, so that their cache misses overlap.
    /// [`Self::remove`] does not find the others.
    #[inline]
    pub fn insert_buffered(&mut self, key: TradeKey, number: TradeNumber) {
        self.buffer.push((self.hasher.hash_one(key.0), number));
        if self.buffer.len() == BUFFER_LENGTH {
            for entry in self.buffer.drain(..) {
                self.entries.insert_unique(entry.0, entry, |entry| entry.0);
            }
        }
    }

    /// It hashes several keys first, so that the cache misses of their entries overlap.
    pub fn update_all(
        &mut self,
        mut entries: impl Iterator<Item = (TradeKey, TradeNumber)>,
        update: impl Fn(&mut Self, TradeKey, TradeNumber),
    ) {
        const CHUNK_LENGTH: usize = 256;
        let mut chunk = Vec::new();
        loop {
            chunk.extend(entries.by_ref().take(CHUNK_LENGTH));
            if chunk.is_empty() {
                return;
            }
            chunk.drain(..).for_each(|(key, number)| update(self, key, number));
        }
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len() + self.buffer.len()
    }

    #[inline]
    pub fn remove(&mut self, key: TradeKey, number: TradeNumber) {
        let hash = self.hasher.hash_one(key.0);
        if let Ok(entry) = self.entries.find_entry(hash, |entry| *entry == (hash, number)) {
            entry.remove();
        }
    }

    /// Frees the memory of the removed entries once they are a large majority.
    pub fn shrink(&mut self) {
        if self.entries.len() * 8 < self.entries.capacity() {
            self.entries.shrink_to(self.entries.len() * 2, |entry| entry.0);
        }
    }

    /// The order differs between processes.
    pub fn iter_candidates(&self, key: TradeKey) -> impl Iterator<Item = TradeNumber> {
        let hash = self.hasher.hash_one(key.0);
        self.entries
            .iter_hash(hash)
            .chain(&self.buffer)
            .filter(move |entry| entry.0 == hash)
            .map(|entry| entry.1)
    }
}
