//! An ordered list of waiting trades that finds the oldest one below a size without reading the rest.
//!
//! It is a B-tree of two levels. Each chunk knows the least debit of its entries.

use kairn_protocol::prefetch_line;

/// The most entries of a chunk.
const CHUNK_LENGTH: usize = 128;
/// Chunks grow by this many entries, because doubling would waste a quarter of the memory.
const GROWTH_LENGTH: usize = 8;
/// The bits of a size that its class keeps, below the highest.
const MANTISSA_BITS: u32 = 9;

/// The debit of an entry that its position does not block: a purchase, or a sale that waits for cash.
/// No limit of at most `MAX_AMOUNT` admits it.
pub(in crate::close) const NO_DEBIT: u64 = u64::MAX;
/// The size class of [`NO_DEBIT`].
pub(in crate::close) const UNBLOCKED: u16 = get_size_class(NO_DEBIT);

/// Returns a class that does not fall as `size` grows. That of `MAX_AMOUNT` is below [`UNBLOCKED`].
#[inline]
pub(in crate::close) const fn get_size_class(size: u64) -> u16 {
    let shift = (size | 1).ilog2().saturating_sub(MANTISSA_BITS);
    (((shift as u64) << MANTISSA_BITS) + (size >> shift)) as u16
}

#[derive(Clone, Copy, Debug)]
#[repr(C, packed(2))]
pub(in crate::close) struct Entry {
    /// It is exact, so that a scan reads no trade that exceeds its limit, by however little.
    pub debit: u64,
    /// The trade's index in its shard's store.
    pub index: u32,
    /// In a grouped queue, the member. In a cash queue, the shard.
    pub tag: u16,
}

#[derive(Debug)]
struct Chunk {
    /// A lower bound of its entries' keys, and above all those of the previous chunk.
    first_key: u128,
    min_debit: u64,
    entries: Vec<Entry>,
}

impl Chunk {
    fn update_min_debit(&mut self) {
        self.min_debit = self.entries.iter().map(|entry| entry.debit).min().unwrap_or(NO_DEBIT);
    }
}

/// A point between two entries. It is valid until the queue changes.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::close) struct Cursor {
    chunk: u32,
    offset: u16,
    group: u16,
}

/// Entries, oldest first. If `IS_GROUPED`, they are ordered by tag first.
#[derive(Debug, Default)]
pub(in crate::close) struct Queue<const IS_GROUPED: bool> {
    chunks: Vec<Chunk>,
    length: usize,
    /// An upper bound of the entries' orders.
    max_order: u128,
}

impl<const IS_GROUPED: bool> Queue<IS_GROUPED> {
    /// `entries` come with their orders, and ascend by group and then by order.
    pub(super) fn from_sorted(entries: &[(Entry, u128)]) -> Self {
        // A full chunk would split at its first insertion.
        let parts = entries.chunks(CHUNK_LENGTH - GROWTH_LENGTH).enumerate();
        let chunks = parts.map(|(index, part)| {
            let first_key = if index == 0 { 0 } else { Self::get_key(part[0].0.tag, part[0].1) };
            let entries = part.iter().map(|(entry, _)| *entry).collect();
            let mut chunk = Chunk { first_key, min_debit: NO_DEBIT, entries };
            chunk.update_min_debit();
            chunk
        });
        let max_order = entries.iter().map(|(_, order)| *order).max().unwrap_or(0);
        Self { chunks: chunks.collect(), length: entries.len(), max_order }
    }

    pub fn count_entries(&self) -> usize {
        self.length
    }

    pub(super) fn estimate_memory(&self) -> usize {
        let entry_count: usize = self.chunks.iter().map(|chunk| chunk.entries.capacity()).sum();
        self.chunks.capacity() * size_of::<Chunk>() + entry_count * size_of::<Entry>()
    }

    #[inline]
    fn get_group(tag: u16) -> u16 {
        if IS_GROUPED { tag } else { 0 }
    }

    #[inline]
    fn get_key(tag: u16, order: u128) -> u128 {
        (u128::from(Self::get_group(tag)) << 96) | order
    }

    #[inline]
    fn find_chunk(&self, key: u128) -> usize {
        self.chunks.partition_point(|chunk| chunk.first_key <= key).saturating_sub(1)
    }

    /// `get_order` returns the order of an entry's trade. It is seldom called for the newest trade.
    pub(super) fn insert(&mut self, entry: Entry, order: u128, get_order: impl Fn(&Entry) -> u128) {
        if self.chunks.is_empty() {
            self.chunks = vec![Chunk { first_key: 0, min_debit: NO_DEBIT, entries: Vec::new() }];
        }
        let key = Self::get_key(entry.tag, order);
        let mut chunk_index = self.find_chunk(key);
        if self.chunks[chunk_index].entries.len() == CHUNK_LENGTH {
            let chunk = &mut self.chunks[chunk_index];
            let entries = chunk.entries.split_off(CHUNK_LENGTH / 2);
            chunk.entries.shrink_to_fit();
            chunk.update_min_debit();
            let first_key = Self::get_key(entries[0].tag, get_order(&entries[0]));
            let mut upper = Chunk { first_key, min_debit: NO_DEBIT, entries };
            upper.update_min_debit();
            self.chunks.insert(chunk_index + 1, upper);
            chunk_index += usize::from(first_key <= key);
        }
        let (chunk, group) = (&mut self.chunks[chunk_index], Self::get_group(entry.tag));
        let is_newest = order > self.max_order;
        let offset = chunk.entries.partition_point(|other| {
            let other_group = Self::get_group(other.tag);
            other_group < group || other_group == group && (is_newest || get_order(other) < order)
        });
        if chunk.entries.len() == chunk.entries.capacity() {
            chunk.entries.reserve_exact(chunk.entries.len().clamp(1, GROWTH_LENGTH));
        }
        chunk.entries.insert(offset, entry);
        chunk.min_debit = chunk.min_debit.min(entry.debit);
        self.max_order = self.max_order.max(order);
        self.length += 1;
    }

    fn find_entry(&mut self, index: u32, tag: u16, order: u128) -> (&mut Chunk, usize) {
        let chunk_index = self.find_chunk(Self::get_key(tag, order));
        let chunk = &mut self.chunks[chunk_index];
        let offset = chunk.entries.iter().position(|it| it.index == index && it.tag == tag);
        (chunk, offset.expect("a waiting trade is in each of its queues"))
    }

    pub(super) fn set_debit(&mut self, entry: Entry, order: u128) {
        let (chunk, offset) = self.find_entry(entry.index, entry.tag, order);
        chunk.entries[offset] = entry;
        chunk.update_min_debit();
    }

    pub(super) fn remove(&mut self, index: u32, tag: u16, order: u128) {
        let (chunk, offset) = self.find_entry(index, tag, order);
        let debit = chunk.entries.remove(offset).debit;
        if debit == chunk.min_debit && debit != NO_DEBIT {
            chunk.update_min_debit();
        }
        if chunk.entries.capacity() > chunk.entries.len() + 2 * GROWTH_LENGTH {
            chunk.entries.shrink_to_fit();
        }
        self.length -= 1;
        self.release_chunks();
    }

    /// Removes the entries that `is_kept` rejects, in one pass.
    pub(super) fn retain_entries(&mut self, is_kept: impl Fn(&Entry) -> bool) {
        for chunk in &mut self.chunks {
            let old_length = chunk.entries.len();
            chunk.entries.retain(&is_kept);
            if chunk.entries.len() < old_length {
                self.length -= old_length - chunk.entries.len();
                chunk.entries.shrink_to_fit();
                chunk.update_min_debit();
            }
        }
        self.release_chunks();
    }

    fn release_chunks(&mut self) {
        if self.length == 0 {
            *self = Self::default();
        } else if self.chunks.len() > 2 + self.length / (CHUNK_LENGTH / 4) {
            self.merge_chunks();
        }
    }

    /// Leaves every two adjacent chunks with more than `CHUNK_LENGTH` entries.
    fn merge_chunks(&mut self) {
        self.chunks.dedup_by(|chunk, previous| {
            let fits = previous.entries.len() + chunk.entries.len() <= CHUNK_LENGTH;
            if fits {
                previous.entries.reserve_exact(chunk.entries.len());
                previous.entries.append(&mut chunk.entries);
                previous.min_debit = previous.min_debit.min(chunk.min_debit);
            }
            fits
        });
        self.chunks.shrink_to_fit();
    }

    /// Returns the cursor before the first entry of `group`, which is 0 unless `IS_GROUPED`.
    #[inline]
    pub fn seek_group(&self, group: u16) -> Cursor {
        let chunk = self.find_chunk(Self::get_key(group, 0));
        let entries = self.chunks.get(chunk).map_or(&[][..], |chunk| &chunk.entries);
        let offset = entries.partition_point(|entry| Self::get_group(entry.tag) < group);
        Cursor { chunk: chunk as u32, offset: offset as u16, group }
    }

    /// Moves `cursor` past the next entry of its group with at most `max_debit`, and returns it.
    #[inline]
    pub fn find_next(&self, cursor: &mut Cursor, max_debit: u64) -> Option<Entry> {
        loop {
            let chunk = self.chunks.get(cursor.chunk as usize)?;
            if (chunk.first_key >> 96) as u16 > cursor.group {
                return None;
            }
            if chunk.min_debit <= max_debit {
                for (offset, entry) in chunk.entries.iter().enumerate().skip(cursor.offset.into()) {
                    if Self::get_group(entry.tag) > cursor.group {
                        return None;
                    }
                    if entry.debit <= max_debit {
                        cursor.offset = offset as u16 + 1;
                        return Some(*entry);
                    }
                }
            }
            (cursor.chunk, cursor.offset) = (cursor.chunk + 1, 0);
        }
    }

    /// Returns the entry `distance` after `cursor`, if it is in the same chunk.
    #[inline]
    pub fn peek_entry(&self, cursor: &Cursor, distance: usize) -> Option<&Entry> {
        self.chunks.get(cursor.chunk as usize)?.entries.get(usize::from(cursor.offset) + distance)
    }

    #[inline]
    pub(super) fn prefetch_chunks(&self) {
        if let Some(chunk) = self.chunks.first() {
            prefetch_line(&chunk.entries, 0);
        }
    }

    /// Returns the entries of `group` with at most `max_debit`, oldest first.
    pub fn iter_group(&self, group: u16, max_debit: u64) -> impl Iterator<Item = Entry> {
        let mut cursor = self.seek_group(group);
        std::iter::from_fn(move || self.find_next(&mut cursor, max_debit))
    }

    /// Returns the least debit in `group`, or `None` if it has no entry.
    pub(super) fn find_min_debit(&self, group: u16) -> Option<u64> {
        let mut cursor = self.seek_group(group);
        let mut min_debit = self.find_next(&mut cursor, NO_DEBIT)?.debit;
        while let Some(entry) =
            min_debit.checked_sub(1).and_then(|it| self.find_next(&mut cursor, it))
        {
            min_debit = entry.debit;
        }
        Some(min_debit)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use kairn_protocol::limits::MAX_AMOUNT;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn size_classes_do_not_fall() {
        let sizes = (0..64).flat_map(|bits| [(1u64 << bits) - 1, 1 << bits, (1 << bits) + 1]);
        let mut sizes: Vec<_> = sizes.chain(0..5000).chain([MAX_AMOUNT]).collect();
        sizes.sort();
        assert!(sizes.iter().map(|size| get_size_class(*size)).is_sorted());
        assert!(get_size_class(MAX_AMOUNT) < UNBLOCKED);
    }

    #[test]
    fn equals_an_ordered_map_while_it_grows_and_shrinks() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut queue, mut expected) = (Queue::<true>::default(), BTreeMap::new());
        let get_order = |entry: &Entry| u128::from(entry.index);
        for step in 0..40_000 {
            let (tag, index) = (rng.random_range(0..4), rng.random_range(0..step.min(1000) + 1));
            let debit = if rng.random_bool(0.3) { NO_DEBIT } else { rng.random_range(0..2000) };
            let (entry, is_growing) = (Entry { index, tag, debit }, step % 20_000 < 5000);
            match (expected.remove(&(tag, index)), is_growing) {
                (None, true) => queue.insert(entry, index.into(), get_order),
                (Some(_), true) => queue.set_debit(entry, index.into()),
                (Some(_), false) => queue.remove(index, tag, index.into()),
                (None, false) => continue,
            }
            expected.extend(is_growing.then_some(((tag, index), debit)));
            if step % 3000 == 0 {
                queue.retain_entries(|entry| entry.index % 7 == 0);
                expected.retain(|(_, index), _| index % 7 == 0);
            }
            if step % 16 == 0 {
                let group = expected.range((tag, 0)..(tag + 1, 0));
                assert_eq!(queue.find_min_debit(tag), group.clone().map(|it| *it.1).min());
                let indexes = group.filter(|it| *it.1 <= debit).map(|((_, index), _)| *index);
                assert!(queue.iter_group(tag, debit).map(|it| it.index).eq(indexes), "step {step}");
                assert!(queue.chunks.len() <= 3 + expected.len() / 32);
            }
        }
    }
}
