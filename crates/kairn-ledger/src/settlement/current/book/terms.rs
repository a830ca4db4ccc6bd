//! The optional terms of the unsettled trades, and their part in links and splits. A plain trade has no entry.

use std::io;

use kairn_protocol::{OptionalTerms, TermsDigest, Trade, TradeDate, TradeKind, TradeNumber};
use serde::{Deserialize, Serialize};

use crate::{
    snapshot::{SnapshotReader, SnapshotWriter},
    trade_map::TradeMap,
};

#[derive(Clone, Copy, Debug)]
pub(super) enum TermsFlag {
    HasDate = 1,
    AllowsPartial = 1 << 1,
    /// The trade has `after` or is a child, so its entry does not determine its digest.
    HasStoredDigest = 1 << 2,
    AwaitsPredecessor = 1 << 3,
    HasSuccessors = 1 << 4,
    IsChild = 1 << 5,
    IsSplit = 1 << 6,
}

/// It takes four bytes, because each trade of a coming day has one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct TermsEntry {
    /// 0, which is always due, for a trade without one.
    pub settlement_date: TradeDate,
    kind: TradeKind,
    flags: u8,
}

impl TermsEntry {
    #[inline]
    pub fn has_flag(self, flag: TermsFlag) -> bool {
        self.flags & flag as u8 != 0
    }

    #[inline]
    fn with_flag(self, flag: TermsFlag, is_set: bool) -> Self {
        Self { flags: self.flags & !(flag as u8) | (flag as u8 * u8::from(is_set)), ..self }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct TermsTable {
    entries: TradeMap<TermsEntry>,
    digests: TradeMap<TermsDigest>,
}

impl TermsTable {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.len() == 0
    }

    /// A trade with `after` awaits its predecessor at first.
    #[inline]
    pub fn insert_terms(&mut self, trade: &Trade, terms: &OptionalTerms) {
        let settlement_date = terms.settlement_date.unwrap_or_default();
        let entry = TermsEntry { settlement_date, kind: terms.kind, flags: 0 }
            .with_flag(TermsFlag::HasDate, terms.settlement_date.is_some())
            .with_flag(TermsFlag::AllowsPartial, terms.allows_partial)
            .with_flag(TermsFlag::HasStoredDigest, terms.after.is_some())
            .with_flag(TermsFlag::AwaitsPredecessor, terms.after.is_some());
        self.entries.insert(trade.number, entry);
        if terms.after.is_some() {
            self.digests.insert(trade.number, trade.compute_terms_digest(Some(terms)));
        }
    }

    /// Gives `child` the terms and the digest of `parent`, which is not marked as split yet.
    pub fn insert_child(&mut self, child: TradeNumber, parent: &Trade) {
        let entry = self
            .get_entry(parent.number)
            .with_flag(TermsFlag::HasStoredDigest, true)
            .with_flag(TermsFlag::HasSuccessors, false)
            .with_flag(TermsFlag::IsChild, true);
        self.entries.insert(child, entry);
        self.digests.insert(child, self.compute_digest(parent));
    }

    #[inline]
    pub fn find_entry(&self, number: TradeNumber) -> Option<TermsEntry> {
        if self.is_empty() { None } else { self.entries.get(number).copied() }
    }

    #[inline]
    pub fn get_entry(&self, number: TradeNumber) -> TermsEntry {
        self.find_entry(number).unwrap_or_default()
    }

    #[inline]
    pub fn has_flag(&self, number: TradeNumber, flag: TermsFlag) -> bool {
        self.get_entry(number).has_flag(flag)
    }

    pub fn set_flag(&mut self, number: TradeNumber, flag: TermsFlag, is_set: bool) {
        self.entries.insert(number, self.get_entry(number).with_flag(flag, is_set));
    }

    /// Returns the digest that a release must name to end a dispute of `trade`.
    pub fn compute_digest(&self, trade: &Trade) -> TermsDigest {
        let entry = self.get_entry(trade.number);
        if entry.has_flag(TermsFlag::HasStoredDigest) {
            return *self.digests.get(trade.number).expect("the trade has a stored digest");
        }
        trade.compute_terms_digest(Some(&OptionalTerms {
            settlement_date: entry.has_flag(TermsFlag::HasDate).then_some(entry.settlement_date),
            kind: entry.kind,
            after: None,
            allows_partial: entry.has_flag(TermsFlag::AllowsPartial),
        }))
    }

    /// Returns the ascending numbers from `first` on that have an entry.
    pub fn iter_numbers(&self, first: TradeNumber) -> impl Iterator<Item = TradeNumber> {
        self.entries.iter_from(first).map(|(number, _)| number)
    }

    /// Removes the entries of the ascending `numbers`, and returns those of predecessors and children.
    pub fn remove_entries(
        &mut self,
        numbers: impl IntoIterator<Item = TradeNumber>,
    ) -> Vec<(TradeNumber, TermsEntry)> {
        let mut linked = Vec::new();
        self.entries.remove_ascending(numbers, |number, entry| {
            if entry.has_flag(TermsFlag::HasStoredDigest) {
                self.digests.remove(number);
            }
            if entry.has_flag(TermsFlag::HasSuccessors) || entry.has_flag(TermsFlag::IsChild) {
                linked.push((number, entry));
            }
        });
        linked
    }

    pub fn write_snapshot(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        self.entries.write_pages(writer)?;
        self.digests.write_pages(writer)
    }

    pub fn read_snapshot(reader: &mut SnapshotReader) -> io::Result<Self> {
        Ok(Self { entries: TradeMap::read_pages(reader)?, digests: TradeMap::read_pages(reader)? })
    }
}
