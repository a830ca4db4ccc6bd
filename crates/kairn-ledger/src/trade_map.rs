//! A map by trade number, whose clone is a cheap snapshot.

use std::{collections::BTreeSet, io, ops::RangeInclusive, sync::Arc};

use hashbrown::HashMap;
use kairn_protocol::{TradeNumber, decode_next, encode_into, prefetch_line, prefetch_start};
use serde::{Serialize, de::DeserializeOwned};

use crate::snapshot::{PageIdentity, SnapshotReader, SnapshotWriter};

/// A page covers 2^this consecutive numbers.
const PAGE_BITS: u32 = 12;
const WORD_COUNT: usize = (1 << PAGE_BITS) / 64;

/// Inserting in ascending order appends. A change copies one page at most, if a clone shares that.
#[derive(Clone, Debug)]
pub(crate) struct TradeMap<T> {
    /// No page is empty.
    pages: HashMap<u64, Arc<Page<T>>>,
    /// The keys of `pages`.
    page_keys: BTreeSet<u64>,
    /// A page with a higher key than all of `pages`. A clone copies it, so an append needs no atomic operation.
    last_page: Option<(u64, Box<Page<T>>)>,
    length: usize,
}

#[derive(Clone, Debug)]
struct Page<T> {
    /// By offset of a number within the page: whether it has an item in `values`.
    words: [u64; WORD_COUNT],
    /// For each of the first `ranked_count` words: the number of set bits before it. The other words are 0.
    ranks: [u16; WORD_COUNT],
    ranked_count: usize,
    /// In ascending order of number. At most half have been removed.
    values: Vec<Option<T>>,
    live_count: usize,
}

impl<T> Default for TradeMap<T> {
    fn default() -> Self {
        Self { pages: HashMap::new(), page_keys: BTreeSet::new(), last_page: None, length: 0 }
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
    fn with_capacity(capacity: usize) -> Self {
        let (words, ranks, values) =
            ([0; WORD_COUNT], [0; WORD_COUNT], Vec::with_capacity(capacity));
        Self { words, ranks, ranked_count: 0, values, live_count: 0 }
    }

    /// Returns the index of `offset` in `values`, or where it would be inserted if its word has a rank.
    #[inline(always)]
    fn find_index(&self, offset: u16) -> Result<usize, usize> {
        let (word_index, bit) = (usize::from(offset / 64) % WORD_COUNT, 1 << (offset % 64));
        let word = self.words[word_index];
        let index = usize::from(self.ranks[word_index]) + (word & (bit - 1)).count_ones() as usize;
        if word & bit != 0 { Ok(index) } else { Err(index) }
    }

    /// Returns whether `offset` had no value.
    #[inline(always)]
    fn insert_value(&mut self, offset: u16, value: T) -> bool {
        let (word_index, bit) = (usize::from(offset / 64), 1 << (offset % 64));
        if word_index >= self.ranked_count {
            self.ranks[self.ranked_count..=word_index].fill(self.values.len() as u16);
            self.ranked_count = word_index + 1;
        }
        let is_new = if word_index + 1 == self.ranked_count && self.words[word_index] < bit {
            prefetch_start(self.values.spare_capacity_mut().get(16..17).unwrap_or_default());
            self.values.push(Some(value));
            true
        } else {
            self.insert_earlier_value(offset, value)
        };
        self.words[word_index] |= bit;
        self.live_count += usize::from(is_new);
        is_new
    }

    fn insert_earlier_value(&mut self, offset: u16, value: T) -> bool {
        match self.find_index(offset) {
            Ok(index) => self.values[index].replace(value).is_none(),
            Err(index) => {
                // A rank is below 2^PAGE_BITS, and an overflow check would prevent vectorisation.
                let ranks = &mut self.ranks[usize::from(offset / 64) + 1..self.ranked_count];
                ranks.iter_mut().for_each(|it| *it = it.wrapping_add(1));
                self.values.insert(index, Some(value));
                true
            }
        }
    }

    #[inline(always)]
    fn find_live_index(&self, offset: u16, is_expected: impl FnOnce(&T) -> bool) -> Option<usize> {
        let index = self.find_index(offset).ok()?;
        self.values[index].as_ref().is_some_and(is_expected).then_some(index)
    }

    #[inline(always)]
    fn take_value(&mut self, index: usize) -> Option<T> {
        let value = self.values[index].take();
        self.live_count -= 1;
        if self.live_count < self.values.len() / 2 {
            self.compact_values();
        }
        value
    }

    fn iter_values(&self) -> impl Iterator<Item = (u16, &T)> {
        let values = iter_offsets(&self.words).zip(&self.values);
        values.filter_map(|(offset, value)| Some((offset, value.as_ref()?)))
    }

    #[cold]
    fn compact_values(&mut self) {
        let (mut words, mut length) = ([0u64; WORD_COUNT], 0);
        // It has no branch on a value, because half of them are removed at random.
        for (index, offset) in iter_offsets(&self.words).enumerate() {
            let is_live = self.values[index].is_some();
            words[usize::from(offset / 64)] |= u64::from(is_live) << (offset % 64);
            self.values.swap(length, index);
            length += usize::from(is_live);
        }
        let mut rank = 0;
        self.ranks = words.map(|word| {
            let next_rank = rank + word.count_ones() as u16;
            std::mem::replace(&mut rank, next_rank)
        });
        self.words = words;
        self.values.truncate(length);
        self.values.shrink_to_fit();
    }
}

impl<T: Clone> TradeMap<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline(always)]
    fn get_page(&self, page_key: u64) -> Option<&Page<T>> {
        match &self.last_page {
            Some((last_key, page)) if *last_key == page_key => Some(page),
            _ => self.pages.get(&page_key).map(Arc::as_ref),
        }
    }

    #[inline]
    pub fn get(&self, number: TradeNumber) -> Option<&T> {
        let (page_key, offset) = split_number(number);
        let page = self.get_page(page_key)?;
        page.values[page.find_index(offset).ok()?].as_ref()
    }

    /// Starts to load the value of `number`, for a caller that has several to read.
    #[inline(always)]
    pub fn prefetch_value(&self, number: TradeNumber)
    where
        T: Copy,
    {
        let (page_key, offset) = split_number(number);
        if let Some(page) = self.get_page(page_key) {
            let (Ok(index) | Err(index), size) = (page.find_index(offset), size_of::<Option<T>>());
            prefetch_line(&page.values, index * size);
            prefetch_line(&page.values, index * size + size - 1);
        }
    }

    #[inline(always)]
    pub fn insert(&mut self, number: TradeNumber, value: T) {
        let (page_key, offset) = split_number(number);
        let page = match &mut self.last_page {
            Some((last_key, page)) if *last_key == page_key => page,
            _ => self.get_or_insert_page(page_key),
        };
        let is_new = page.insert_value(offset, value);
        self.length += usize::from(is_new);
    }

    /// `page_key` must not be that of `last_page`.
    fn get_or_insert_page(&mut self, page_key: u64) -> &mut Page<T> {
        let highest_key = self.last_page.as_ref().map(|it| &it.0).or_else(|| self.page_keys.last());
        if highest_key >= Some(&page_key) {
            return Arc::make_mut(self.pages.entry(page_key).or_insert_with(|| {
                self.page_keys.insert(page_key);
                Arc::new(Page::with_capacity(0))
            }));
        }
        let mut capacity = 0;
        if let Some((last_key, mut page)) = self.last_page.take() {
            if page.values.capacity() / 2 > page.values.len() {
                page.values.shrink_to_fit();
            }
            capacity = page.values.len().next_power_of_two();
            self.page_keys.insert(last_key);
            self.pages.insert(last_key, page.into());
        }
        &mut self.last_page.insert((page_key, Box::new(Page::with_capacity(capacity)))).1
    }

    /// Moves all entries of `later` here. Each of its pages must follow all of this map's.
    pub fn append(&mut self, mut later: Self) {
        let Some((first_key, _)) = later.iter_pages(0).next() else { return };
        assert!(
            self.iter_pages(first_key).next().is_none(),
            "the maps overlap at page {first_key}"
        );
        if let Some((key, page)) = std::mem::replace(&mut self.last_page, later.last_page) {
            self.page_keys.insert(key);
            self.pages.insert(key, page.into());
        }
        self.page_keys.append(&mut later.page_keys);
        self.pages.extend(later.pages);
        self.length += later.length;
    }

    #[inline]
    pub fn remove(&mut self, number: TradeNumber) -> Option<T> {
        self.remove_if(number, |_| true)
    }

    #[inline(always)]
    pub fn remove_if(
        &mut self,
        number: TradeNumber,
        is_removed: impl FnOnce(&T) -> bool,
    ) -> Option<T> {
        let (page_key, offset) = split_number(number);
        let (index, page) = match &mut self.last_page {
            Some((last_key, page)) if *last_key == page_key => {
                (page.find_live_index(offset, is_removed)?, &mut **page)
            }
            _ => {
                let page = self.pages.get_mut(&page_key)?;
                (page.find_live_index(offset, is_removed)?, Arc::make_mut(page))
            }
        };
        let value = page.take_value(index);
        if page.live_count == 0 {
            self.remove_page(page_key);
        }
        self.length -= 1;
        value
    }

    /// Like [`Self::remove`] of each of the ascending `numbers`, but it finds and compacts each page once.
    pub fn remove_ascending(
        &mut self,
        numbers: impl IntoIterator<Item = TradeNumber>,
        mut visit_removed: impl FnMut(TradeNumber, T),
    ) {
        let (mut page_key, mut offsets) = (0, Vec::new());
        numbers.into_iter().map(split_number).for_each(|(key, offset)| {
            if key != page_key {
                self.remove_offsets(page_key, &offsets, &mut visit_removed);
                offsets.clear();
                page_key = key;
            }
            offsets.push(offset);
        });
        self.remove_offsets(page_key, &offsets, &mut visit_removed);
    }

    fn remove_offsets(
        &mut self,
        page_key: u64,
        offsets: &[u16],
        visit_removed: &mut impl FnMut(TradeNumber, T),
    ) {
        // A shared page is copied only if it changes.
        let has_any =
            |page: &Page<T>| offsets.iter().any(|it| page.find_live_index(*it, |_| true).is_some());
        if !self.get_page(page_key).is_some_and(has_any) {
            return;
        }
        let page = match &mut self.last_page {
            Some((last_key, page)) if *last_key == page_key => &mut **page,
            _ => Arc::make_mut(self.pages.get_mut(&page_key).expect("the page exists")),
        };
        for &offset in offsets {
            if let Some(value) = page.find_index(offset).ok().and_then(|it| page.values[it].take())
            {
                page.live_count -= 1;
                self.length -= 1;
                visit_removed(TradeNumber(page_key << PAGE_BITS | u64::from(offset)), value);
            }
        }
        if page.live_count == 0 {
            self.remove_page(page_key);
        } else if page.live_count < page.values.len() / 2 {
            page.compact_values();
        }
    }

    #[cold]
    fn remove_page(&mut self, page_key: u64) {
        self.last_page.take_if(|it| it.0 == page_key);
        self.pages.remove(&page_key);
        self.page_keys.remove(&page_key);
    }

    /// Returns a clone that has all of `numbers`, and few others.
    pub fn clone_range(&self, numbers: &RangeInclusive<TradeNumber>) -> Self {
        let [first, last] = [numbers.start(), numbers.end()].map(|it| split_number(*it).0);
        let page_keys = self.page_keys.range(first..).copied().take_while(|key| *key <= last);
        let page_keys = BTreeSet::from_iter(page_keys);
        let pages = page_keys.iter().map(|key| (*key, Arc::clone(&self.pages[key]))).collect();
        let last_page = self.last_page.as_ref().filter(|it| (first..=last).contains(&it.0));
        let mut clone = Self { pages, page_keys, last_page: last_page.cloned(), length: 0 };
        clone.length = clone.iter_pages(0).map(|(_, page)| page.live_count).sum();
        clone
    }

    fn iter_pages(&self, first_key: u64) -> impl Iterator<Item = (u64, &Page<T>)> {
        let pages = self.page_keys.range(first_key..).map(|key| (*key, &*self.pages[key]));
        let last_page = self.last_page.iter().filter(move |it| it.0 >= first_key);
        pages.chain(last_page.map(|(key, page)| (*key, &**page)))
    }

    /// Returns the entries in ascending order of number.
    pub fn iter(&self) -> impl Iterator<Item = (TradeNumber, &T)> {
        self.iter_from(TradeNumber(0))
    }

    /// Like [`Self::iter`], for the numbers from `first` on.
    pub fn iter_from(&self, first: TradeNumber) -> impl Iterator<Item = (TradeNumber, &T)> {
        let entries = self.iter_pages(split_number(first).0).flat_map(|(page_key, page)| {
            let to_number = move |offset| TradeNumber(page_key << PAGE_BITS | u64::from(offset));
            page.iter_values().map(move |(offset, value)| (to_number(offset), value))
        });
        entries.skip_while(move |(number, _)| *number < first)
    }
}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> TradeMap<T> {
    /// A stored page has its key, and then the offset and the value of each entry.
    pub fn write_pages(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        let last_page = self.last_page.as_ref().map(|(key, page)| (*key, Arc::from(page.clone())));
        let pages = self.page_keys.iter().map(|key| (key, &self.pages[key]));
        let pages = pages.chain(last_page.iter().map(|(key, page)| (key, page)));
        let pages = pages.map(|entry| (Arc::downgrade(entry.1) as PageIdentity, entry));
        writer.write_pages(pages, |(page_key, page), bytes| {
            encode_into(page_key, bytes);
            page.iter_values().for_each(|entry| encode_into(&entry, bytes));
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
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn appended_maps_equal_one_map() {
        let numbers = [0..5_000, 8_192..8_192, 8_192..8_200, 20_000..30_000];
        let mut map = TradeMap::default();
        for range in numbers.clone() {
            let mut later = TradeMap::default();
            later.extend(range.map(|number| (TradeNumber(number), number)));
            map.append(later);
        }
        assert!(map.iter().map(|(_, value)| *value).eq(numbers.into_iter().flatten()));
        assert_eq!((map.len(), map.get(TradeNumber(4_999))), (15_008, Some(&4_999)));
    }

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
            if step % 3_000 == 0 {
                let numbers =
                    (recent.0..step / 4).filter(|_| rng.random_ratio(9, 10)).map(TradeNumber);
                let (numbers, mut removed) = (Vec::from_iter(numbers), Vec::new());
                map.remove_ascending(numbers.iter().copied(), |number, it| {
                    removed.push((number, it))
                });
                assert!(
                    removed
                        .into_iter()
                        .eq(numbers.iter().filter_map(|it| expected.remove_entry(it)))
                );
            }
            assert_eq!((map.get(recent), map.len()), (expected.get(&recent), expected.len()));
            if step % 10_000 == 9_999 {
                clones.push((map.clone(), expected.clone()));
            }
        }
        for (map, expected) in clones {
            let numbers = TradeNumber(5_000)..=TradeNumber(13_000);
            let part = map.clone_range(&numbers);
            let entries = part.iter_from(*numbers.start()).take_while(|it| it.0 <= *numbers.end());
            assert!(entries.eq(expected.range(numbers.clone()).map(|(number, it)| (*number, it))));
            assert_eq!(part.len(), part.iter().count());
            assert!(map.iter().eq(expected.iter().map(|(number, value)| (*number, value))));
        }
    }
}
