//! A map by trade number, whose clone is a cheap snapshot.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::TradeNumber;

/// A page covers 2^this consecutive numbers.
const PAGE_BITS: u32 = 12;

/// Inserting in ascending order appends. A change copies one page at most, if a clone shares that.
#[derive(Clone, Debug)]
pub(crate) struct TradeMap<T> {
    /// No page is empty.
    pages: BTreeMap<u64, Arc<Page<T>>>,
    length: usize,
}

#[derive(Clone, Debug)]
struct Page<T> {
    /// The ascending offsets of the numbers within the page.
    offsets: Vec<u16>,
    /// One for each of `offsets`. At most half have been removed.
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

impl<T> Page<T> {
    /// Returns the index of `offset`, or where it would be inserted.
    #[inline]
    fn find_index(&self, offset: u16) -> Result<usize, usize> {
        match self.offsets.last() {
            Some(&last) if offset <= last => {
                // Recent numbers are usually consecutive.
                let guess = self.offsets.len().wrapping_sub(1 + usize::from(last - offset));
                if self.offsets.get(guess) == Some(&offset) {
                    Ok(guess)
                } else {
                    self.offsets.binary_search(&offset)
                }
            }
            _ => Err(self.offsets.len()),
        }
    }

    fn compact_values(&mut self) {
        let mut values = self.values.iter();
        self.offsets.retain(|_| values.next().is_some_and(Option::is_some));
        self.values.retain(Option::is_some);
        self.offsets.shrink_to_fit();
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

    #[inline]
    pub fn insert(&mut self, number: TradeNumber, value: T) {
        let (page, offset) = split_number(number);
        let create_page =
            || Arc::new(Page { offsets: Vec::new(), values: Vec::new(), live_count: 0 });
        let page = Arc::make_mut(self.pages.entry(page).or_insert_with(create_page));
        let is_new = match page.find_index(offset) {
            Ok(index) => page.values[index].replace(value).is_none(),
            Err(index) => {
                page.offsets.insert(index, offset);
                page.values.insert(index, Some(value));
                true
            }
        };
        page.live_count += usize::from(is_new);
        self.length += usize::from(is_new);
    }

    #[inline]
    pub fn remove(&mut self, number: TradeNumber) -> Option<T> {
        let (page_key, offset) = split_number(number);
        let page = self.pages.get_mut(&page_key)?;
        let index = page.find_index(offset).ok().filter(|index| page.values[*index].is_some())?;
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

    /// Returns the entries in ascending order of number.
    pub fn iter(&self) -> impl Iterator<Item = (TradeNumber, &T)> {
        self.iter_from(TradeNumber(0))
    }

    /// Like [`Self::iter`], for the numbers from `first` on.
    pub fn iter_from(&self, first: TradeNumber) -> impl Iterator<Item = (TradeNumber, &T)> {
        let entries = self.pages.range(split_number(first).0..).flat_map(|(page_key, page)| {
            page.offsets.iter().zip(&page.values).filter_map(move |(offset, value)| {
                Some((TradeNumber(page_key << PAGE_BITS | u64::from(*offset)), value.as_ref()?))
            })
        });
        entries.skip_while(move |(number, _)| *number < first)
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
