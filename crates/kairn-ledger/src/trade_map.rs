//! A map by trade number, whose clone is a cheap snapshot.

use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc};

use kairn_protocol::{TradeNumber, decode_next, encode_into, prefetch_line};
use serde::{Serialize, de::DeserializeOwned};

use crate::snapshot::{PageIdentity, SnapshotReader, SnapshotWriter};

/// A page covers 2^this consecutive numbers.
const PAGE_BITS: u32 = 12;
const WORD_COUNT: usize = (1 << PAGE_BITS) / 64;

/// Inserting in ascending order appends. A change copies one page at most, if a clone shares that.
#[derive(Clone, Debug)]
pub(crate) struct TradeMap<T> {
    /// No page is empty.
    pages: BTreeMap<u64, Arc<Page<T>>>,
    length: usize,
}

#[derive(Clone, Debug)]
struct Page<T> {
    /// By offset of a number within the page: whether it has an item in `values`.
    words: [u64; WORD_COUNT],
    /// By word: the number of set bits in the words before it.
    ranks: [u16; WORD_COUNT],
    /// In ascending order of number. At most half have been removed.
    values: Vec<Option<T>>,
    live_count: usize,
}

impl<T> Default for TradeMap<T> {
    fn default() -> Self {
        Self { pages: BTreeMap::new(), length: 0 }
    }
}

#[inline]
fn split_number(number: TradeNumber) -> (u64, u16) {
    (number.0 >> PAGE_BITS, (number.0 % (1 << PAGE_BITS)) as u16)
}

/// Returns the offsets of the set bits, in ascending order.
fn iter_offsets(words: &[u64; WORD_COUNT]) -> impl Iterator<Item = u16> {
    (0..).step_by(64).zip(words).flat_map(|(first_offset, word)| {
        let mut word = *word;
        std::iter::from_fn(move || {
            let offset = (word != 0).then(|| first_offset + word.trailing_zeros() as u16);
            word &= word.wrapping_sub(1);
            offset
        })
    })
}

impl<T> Page<T> {
    fn new() -> Self {
        Self { words: [0; WORD_COUNT], ranks: [0; WORD_COUNT], values: Vec::new(), live_count: 0 }
    }

    /// Returns the index of `offset` in `values`, or where it would be inserted.
    #[inline]
    fn find_index(&self, offset: u16) -> Result<usize, usize> {
        let (word_index, bit) = (usize::from(offset / 64), 1 << (offset % 64));
        let word = self.words[word_index];
        let index = usize::from(self.ranks[word_index]) + (word & (bit - 1)).count_ones() as usize;
        if word & bit != 0 { Ok(index) } else { Err(index) }
    }

    /// Returns whether `offset` had no value.
    #[inline]
    fn insert_value(&mut self, offset: u16, value: T) -> bool {
        match self.find_index(offset) {
            Ok(index) => self.values[index].replace(value).is_none(),
            Err(index) => {
                let word_index = usize::from(offset / 64);
                self.words[word_index] |= 1 << (offset % 64);
                // A rank is below 2^PAGE_BITS, and an overflow check would prevent vectorisation.
                self.ranks[word_index + 1..].iter_mut().for_each(|it| *it = it.wrapping_add(1));
                self.values.insert(index, Some(value));
                true
            }
        }
    }

    fn compact_values(&mut self) {
        let mut words = [0u64; WORD_COUNT];
        for (offset, value) in iter_offsets(&self.words).zip(&self.values) {
            words[usize::from(offset / 64)] |= u64::from(value.is_some()) << (offset % 64);
        }
        let mut rank = 0;
        self.ranks = words.map(|word| {
            let next_rank = rank + word.count_ones() as u16;
            std::mem::replace(&mut rank, next_rank)
        });
        self.words = words;
        self.values.retain(Option::is_some);
        self.values.shrink_to_fit();
    }
}

impl<T: Clone> TradeMap<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn get(&self, number: TradeNumber) -> Option<&T> {
        let (page, offset) = split_number(number);
        let page = self.pages.get(&page)?;
        page.values[page.find_index(offset).ok()?].as_ref()
    }

    /// Starts to load the value of `number`, for a caller that has several to read.
    #[inline]
    pub fn prefetch_value(&self, number: TradeNumber)
    where
        T: Copy,
    {
        let (page, offset) = split_number(number);
        if let Some(page) = self.pages.get(&page)
            && let Ok(index) = page.find_index(offset)
        {
            let size = size_of::<Option<T>>();
            [0, size - 1].into_iter().for_each(|it| prefetch_line(&page.values, index * size + it));
        }
    }

    #[inline]
    pub fn insert(&mut self, number: TradeNumber, value: T) {
        let (page, offset) = split_number(number);
        let page = Arc::make_mut(self.pages.entry(page).or_insert_with(|| Arc::new(Page::new())));
        let is_new = page.insert_value(offset, value);
        page.live_count += usize::from(is_new);
        self.length += usize::from(is_new);
    }

    #[inline]
    pub fn remove(&mut self, number: TradeNumber) -> Option<T> {
        self.remove_if(number, |_| true)
    }

    #[inline]
    pub fn remove_if(
        &mut self,
        number: TradeNumber,
        is_removed: impl FnOnce(&T) -> bool,
    ) -> Option<T> {
        let (page_key, offset) = split_number(number);
        let page = self.pages.get_mut(&page_key)?;
        let index = page
            .find_index(offset)
            .ok()
            .filter(|index| page.values[*index].as_ref().is_some_and(is_removed))?;
        let page = Arc::make_mut(page);
        let value = page.values[index].take();
        page.live_count -= 1;
        self.length -= 1;
        if page.live_count == 0 {
            self.pages.remove(&page_key);
        } else if page.live_count < page.values.len() / 2 {
            page.compact_values();
        }
        value
    }

    /// Returns a clone that has all of `numbers`, and few others.
    pub fn clone_range(&self, numbers: &RangeInclusive<TradeNumber>) -> Self {
        let [first, last] = [numbers.start(), numbers.end()].map(|it| split_number(*it).0);
        let pages = self.pages.range(first..).take_while(|(key, _)| **key <= last);
        let pages = BTreeMap::from_iter(pages.map(|(key, page)| (*key, Arc::clone(page))));
        Self { length: pages.values().map(|page| page.live_count).sum(), pages }
    }

    /// Returns the entries in ascending order of number.
    pub fn iter(&self) -> impl Iterator<Item = (TradeNumber, &T)> {
        self.iter_from(TradeNumber(0))
    }

    /// Like [`Self::iter`], for the numbers from `first` on.
    pub fn iter_from(&self, first: TradeNumber) -> impl Iterator<Item = (TradeNumber, &T)> {
        let entries = self.pages.range(split_number(first).0..).flat_map(|(page_key, page)| {
            iter_offsets(&page.words).zip(&page.values).filter_map(move |(offset, value)| {
                Some((TradeNumber(page_key << PAGE_BITS | u64::from(offset)), value.as_ref()?))
            })
        });
        entries.skip_while(move |(number, _)| *number < first)
    }
}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> TradeMap<T> {
    /// A stored page has its key, and then the offset and the value of each entry.
    pub fn write_pages(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        let pages = self.pages.iter().map(|entry| (Arc::downgrade(entry.1) as PageIdentity, entry));
        writer.write_pages(pages, |(page_key, page), bytes| {
            encode_into(page_key, bytes);
            for (offset, value) in iter_offsets(&page.words).zip(&page.values) {
                value.iter().for_each(|value| encode_into(&(offset, value), bytes));
            }
        })
    }

    pub fn read_pages(reader: &mut SnapshotReader) -> io::Result<Self> {
        let mut map = Self::default();
        reader.read_pages(|mut bytes| {
            let page_key: u64 = decode_next(&mut bytes)?;
            while !bytes.is_empty() {
                let (offset, value): (u16, _) = decode_next(&mut bytes)?;
                map.insert(TradeNumber(page_key << PAGE_BITS | u64::from(offset)), value);
            }
            Ok(())
        })?;
        Ok(map)
    }
}

impl<T: Clone> Extend<(TradeNumber, T)> for TradeMap<T> {
    fn extend<I: IntoIterator<Item = (TradeNumber, T)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(number, value)| self.insert(number, value));
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn equals_an_ordered_map_and_leaves_its_clones_unchanged() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut map, mut expected) = (TradeMap::default(), BTreeMap::new());
        let mut clones = Vec::new();
        for step in 0..60_000u64 {
            let recent = TradeNumber((step / 4).saturating_sub(rng.random_range(0..6_000)));
            match rng.random_range(0..8) {
                choice @ ..3 => {
                    let number = if choice == 0 { recent } else { TradeNumber(step / 4) };
                    map.insert(number, step);
                    expected.insert(number, step);
                }
                _ => assert_eq!(map.remove(recent), expected.remove(&recent)),
            }
            assert_eq!((map.get(recent), map.len()), (expected.get(&recent), expected.len()));
            if step % 10_000 == 9_999 {
                clones.push((map.clone(), expected.clone()));
            }
        }
        for (map, expected) in clones {
            assert!(map.iter().eq(expected.iter().map(|(number, value)| (*number, value))));
        }
    }
}
