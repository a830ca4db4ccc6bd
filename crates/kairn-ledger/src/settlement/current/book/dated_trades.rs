//! The matched trades that wait for their settlement date or for the opening, at 26 bytes each.
//!
//! They are matched in any order, so a page only appends. It is sorted once, when its date opens.

use std::{collections::BTreeMap, io, sync::Arc};

use kairn_protocol::{
    AssetId, MemberId, Trade, TradeDate, TradeNumber, decode, encode_into, prefetch_line,
};
use serde::{Deserialize, Serialize};

use crate::{
    book_change::SubmittedTrade,
    snapshot::{PageIdentity, SnapshotReader, SnapshotWriter},
};

/// A page has trades of one date among 2^this consecutive numbers.
const PAGE_BITS: u32 = 12;
const OFFSET_MASK: u16 = (1 << PAGE_BITS) - 1;
const SUBMITTED_BY_BUYER_FLAG: u16 = 1 << PAGE_BITS;
const NEEDS_EVALUATION_FLAG: u16 = 1 << (PAGE_BITS + 1);

#[derive(Clone, Copy, Debug)]
pub(super) struct DatedTrade {
    pub submitted: SubmittedTrade,
    /// Whether the trade has an age or a predecessor, which the opening must look up.
    pub needs_evaluation: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct StoredTerms {
    quantity: u64,
    amount: u64,
    instrument: AssetId,
    buyer: MemberId,
    seller: MemberId,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Page {
    /// For each of `terms`: the offset of its number in the page, and the flags.
    tags: Vec<u16>,
    terms: Vec<StoredTerms>,
}

impl Page {
    fn find_index(&self, offset: u16) -> Option<usize> {
        // A search without an early exit is vectorised.
        const CHUNK_LENGTH: usize = 64;
        let has_offset = |tag: &u16| tag & OFFSET_MASK == offset;
        let mut chunks = self.tags.chunks(CHUNK_LENGTH);
        let chunk =
            chunks.position(|tags| tags.iter().fold(false, |any, it| any | has_offset(it)))?;
        let start = chunk * CHUNK_LENGTH;
        Some(start + self.tags[start..].iter().position(has_offset)?)
    }

    #[inline]
    fn get_trade(&self, page_key: u64, index: usize) -> DatedTrade {
        let (tag, StoredTerms { quantity, amount, instrument, buyer, seller }) =
            (self.tags[index], self.terms[index]);
        let number = TradeNumber(page_key << PAGE_BITS | u64::from(tag & OFFSET_MASK));
        let trade = Trade { number, quantity, amount, instrument, buyer, seller };
        let is_submitted_by_buyer = tag & SUBMITTED_BY_BUYER_FLAG != 0;
        DatedTrade {
            submitted: SubmittedTrade { trade, is_submitted_by_buyer },
            needs_evaluation: tag & NEEDS_EVALUATION_FLAG != 0,
        }
    }
}

#[inline]
fn split_number(number: TradeNumber) -> (u64, u16) {
    (number.0 >> PAGE_BITS, number.0 as u16 & OFFSET_MASK)
}

/// A clone shares the pages.
#[derive(Clone, Debug, Default)]
pub(super) struct DatedTrades {
    /// By settlement date, and then by the high bits of the number. No page is empty.
    pages: BTreeMap<(TradeDate, u64), Arc<Page>>,
}

/// The pages of all due dates for one range of numbers.
pub(super) struct DuePages {
    page_key: u64,
    pages: Vec<Arc<Page>>,
}

impl DuePages {
    pub fn count_trades(&self) -> usize {
        self.pages.iter().map(|page| page.tags.len()).sum()
    }

    #[inline]
    pub fn iter_trades(&self) -> impl Iterator<Item = DatedTrade> {
        self.pages
            .iter()
            .flat_map(|page| (0..page.tags.len()).map(|index| page.get_trade(self.page_key, index)))
    }

    /// Visits the trades in ascending order of number.
    #[inline]
    pub fn visit_sorted_trades(self, mut visit: impl FnMut(DatedTrade)) {
        // By offset: the index of the trade's page plus 1, and its index there.
        let mut positions = [(0u16, 0u16); 1 << PAGE_BITS];
        for (page, page_number) in self.pages.iter().zip(1..) {
            // The trades are read out of order, which the processor's prefetcher cannot follow.
            (0..size_of_val(&page.terms[..]))
                .step_by(64)
                .for_each(|it| prefetch_line(&page.terms, it));
            for (tag, index) in page.tags.iter().zip(0..) {
                positions[usize::from(tag & OFFSET_MASK)] = (page_number, index);
            }
        }
        for (page_number, index) in positions.into_iter().filter(|it| it.0 > 0) {
            visit(self.pages[usize::from(page_number) - 1].get_trade(self.page_key, index.into()));
        }
    }
}

impl DatedTrades {
    pub fn count_due_trades(&self, due_date: TradeDate) -> usize {
        self.pages.range(..=(due_date, u64::MAX)).map(|(_, page)| page.tags.len()).sum()
    }

    pub fn iter_trades(&self) -> impl Iterator<Item = Trade> {
        self.pages.iter().flat_map(|(&(_, page_key), page)| {
            (0..page.tags.len()).map(move |index| page.get_trade(page_key, index).submitted.trade)
        })
    }

    pub fn find_first_date(&self) -> Option<TradeDate> {
        self.pages.first_key_value().map(|((date, _), _)| *date)
    }

    #[inline]
    pub fn insert_trade(&mut self, date: TradeDate, dated: DatedTrade) {
        let SubmittedTrade { trade, is_submitted_by_buyer } = dated.submitted;
        let Trade { number, quantity, amount, instrument, buyer, seller } = trade;
        let (page_key, offset) = split_number(number);
        let page = Arc::make_mut(self.pages.entry((date, page_key)).or_default());
        page.tags.push(
            offset
                | (u16::from(is_submitted_by_buyer) * SUBMITTED_BY_BUYER_FLAG)
                | (u16::from(dated.needs_evaluation) * NEEDS_EVALUATION_FLAG),
        );
        page.terms.push(StoredTerms { quantity, amount, instrument, buyer, seller });
    }

    pub fn find_trade(&self, date: TradeDate, number: TradeNumber) -> Option<SubmittedTrade> {
        let (page_key, offset) = split_number(number);
        let page = self.pages.get(&(date, page_key))?;
        Some(page.get_trade(page_key, page.find_index(offset)?).submitted)
    }

    /// Returns whether the trade was here.
    pub fn remove_trade(&mut self, date: TradeDate, number: TradeNumber) -> bool {
        let (page_key, offset) = split_number(number);
        let Some(page) = self.pages.get_mut(&(date, page_key)) else { return false };
        let Some(index) = page.find_index(offset) else { return false };
        let page = Arc::make_mut(page);
        page.tags.swap_remove(index);
        page.terms.swap_remove(index);
        if page.tags.is_empty() {
            self.pages.remove(&(date, page_key));
        }
        true
    }

    /// Removes the trades of `due_date` and all earlier dates, and returns them in ascending order of number.
    pub fn remove_due_pages(&mut self, due_date: TradeDate) -> Vec<DuePages> {
        let mut due = BTreeMap::<u64, Vec<_>>::new();
        while let Some(entry) = self.pages.first_entry().filter(|it| it.key().0 <= due_date) {
            due.entry(entry.key().1).or_default().push(entry.remove());
        }
        due.into_iter().map(|(page_key, pages)| DuePages { page_key, pages }).collect()
    }

    pub fn write_snapshot(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        let pages = self.pages.iter().map(|entry| (Arc::downgrade(entry.1) as PageIdentity, entry));
        writer.write_pages(pages, |entry, bytes| encode_into(&entry, bytes))
    }

    pub fn read_snapshot(reader: &mut SnapshotReader) -> io::Result<Self> {
        let mut pages = BTreeMap::new();
        reader.read_pages(|bytes| decode(bytes).map(|(key, page)| _ = pages.insert(key, page)))?;
        Ok(Self { pages })
    }
}
