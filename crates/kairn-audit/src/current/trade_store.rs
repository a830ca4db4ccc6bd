//! Finds the unsettled trades by number and by id.

use std::{hash::BuildHasher, ops::Index};

use hashbrown::{DefaultHashBuilder, HashMap, HashTable, hash_map::Entry};
use kairn_protocol::{MemberId, TradeNumber};

use super::book_trade::{BookTrade, TradeIdentity};
use crate::parties::get_parties;

const PAGE_LENGTH: usize = 64;
const NO_INDEX: u8 = u8::MAX;

/// The trades among [`PAGE_LENGTH`] consecutive numbers. A batch visits its trades in order of number, so
/// keeping neighbours together saves a cache miss at each visit.
struct Page {
    /// By offset: the trade's index in `trades`, or [`NO_INDEX`].
    indexes: [u8; PAGE_LENGTH],
    trades: Vec<BookTrade>,
}

/// Returns the key of the number's page, and its offset there.
fn split_number(number: TradeNumber) -> (u64, usize) {
    (number.0 / PAGE_LENGTH as u64, number.0 as usize % PAGE_LENGTH)
}

/// A caller must not change the number, the identity or the parties of a stored trade.
#[derive(Default)]
pub(crate) struct TradeStore {
    pages: HashMap<u64, Page>,
    /// The hash of the identity and the number of each trade that is no child.
    identities: HashTable<(u64, TradeNumber)>,
    hasher: DefaultHashBuilder,
}

impl TradeStore {
    pub(crate) fn get(&self, number: &TradeNumber) -> Option<&BookTrade> {
        let (key, offset) = split_number(*number);
        let page = self.pages.get(&key)?;
        page.trades.get(usize::from(page.indexes[offset]))
    }

    pub(crate) fn get_mut(&mut self, number: &TradeNumber) -> Option<&mut BookTrade> {
        let (key, offset) = split_number(*number);
        let page = self.pages.get_mut(&key)?;
        page.trades.get_mut(usize::from(page.indexes[offset]))
    }

    pub(crate) fn contains_key(&self, number: &TradeNumber) -> bool {
        self.get(number).is_some()
    }

    /// Returns the trades in no particular order.
    pub(crate) fn values(&self) -> impl Iterator<Item = &BookTrade> {
        self.pages.values().flat_map(|page| &page.trades)
    }

    /// Returns the latest trade of `party` with `identity`.
    pub(super) fn find_by_identity(
        &self,
        party: MemberId,
        identity: TradeIdentity,
    ) -> Option<&BookTrade> {
        let hash = self.hasher.hash_one(identity);
        let numbers = self.identities.iter_hash(hash).filter(|it| it.0 == hash);
        numbers
            .map(|(_, number)| &self[number])
            .filter(|it| it.identity == identity && get_parties(&it.trade).contains(&party))
            .max_by_key(|it| it.trade.number)
    }

    /// Replaces any trade with the same number.
    pub(super) fn insert(&mut self, entry: BookTrade) {
        let number = entry.trade.number;
        self.remove(number);
        if entry.identity != TradeIdentity::Child {
            let hash = self.hasher.hash_one(entry.identity);
            self.identities.insert_unique(hash, (hash, number), |it| it.0);
        }
        let (key, offset) = split_number(number);
        let page = self.pages.entry(key).or_insert_with(|| Page {
            indexes: [NO_INDEX; PAGE_LENGTH],
            trades: Vec::with_capacity(PAGE_LENGTH - offset),
        });
        page.indexes[offset] = page.trades.len() as u8;
        page.trades.push(entry);
    }

    pub(super) fn remove(&mut self, number: TradeNumber) -> Option<BookTrade> {
        let (key, offset) = split_number(number);
        let Entry::Occupied(mut slot) = self.pages.entry(key) else { return None };
        let page = slot.get_mut();
        let index = std::mem::replace(&mut page.indexes[offset], NO_INDEX);
        let removed = (index != NO_INDEX).then(|| page.trades.swap_remove(index.into()))?;
        if let Some(moved) = page.trades.get(usize::from(index)) {
            page.indexes[split_number(moved.trade.number).1] = index;
        }
        match page.trades.len() {
            0 => drop(slot.remove()),
            length if 4 * length <= page.trades.capacity() => page.trades.shrink_to_fit(),
            _ => {}
        }
        let hash = self.hasher.hash_one(removed.identity);
        if let Ok(identity) = self.identities.find_entry(hash, |it| it.1 == number) {
            identity.remove();
        }
        Some(removed)
    }
}

impl Index<&TradeNumber> for TradeStore {
    type Output = BookTrade;

    fn index(&self, number: &TradeNumber) -> &BookTrade {
        self.get(number).expect("the trade is unsettled")
    }
}
