//! The rows that this process will send, each with the submissions that wait for its answer.
//!
//! The outbox holds one copy of a row. Two copies could get different answers, so that a trade is
//! reported rejected and then settles. A repeat therefore waits for the answer to the first copy.

use std::collections::hash_map::Entry;

use kairn_protocol::{MemberId, limits::MAX_AMOUNT};
use rustc_hash::FxHashMap;

use super::{NewTrade, submission::Waiter};
use crate::request_order::TradeSubject;

/// Set in the counterparty of a row whose quantity or amount is out of range. No member has such an id, so
/// the row conflicts with no trade, as in the ledger.
const INVALID_TERMS_BIT: u16 = 1 << 15;

/// Identifies a submitted trade with all its terms and its conflict flag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RowId {
    pub subject: TradeSubject,
    /// A hash of 47 bits, the counterparty, and in the lowest bit the conflict flag.
    terms: u64,
}

impl RowId {
    pub fn new(trade: &NewTrade, holds_conflicts: bool) -> Self {
        let (key, MemberId(counterparty)) =
            (trade.trade_id.compute_key(), trade.terms.counterparty);
        let hash = key.hash_terms(&trade.terms) ^ trade.terms.side as u64;
        let amounts = [trade.terms.quantity, trade.terms.amount];
        let is_valid = amounts.iter().all(|amount| (1..=MAX_AMOUNT).contains(amount));
        let counterparty = if is_valid { counterparty } else { counterparty | INVALID_TERMS_BIT };
        Self {
            subject: TradeSubject::from_key(trade.trade_date, key),
            terms: hash << 17 | u64::from(counterparty) << 1 | u64::from(holds_conflicts),
        }
    }

    /// Returns whether this row holds the counterparty's trade that `matching_row` would match.
    pub fn is_conflict_with(&self, matching_row: &Self) -> bool {
        let get_counterparty = |row: &Self| (row.terms >> 1) as u16;
        self.holds_conflicts()
            && self != matching_row
            && get_counterparty(self) == get_counterparty(matching_row)
    }

    pub fn holds_conflicts(&self) -> bool {
        self.terms & 1 == 1
    }
}

#[derive(Default)]
pub(super) struct UnansweredRows {
    /// One row of each subject, with its `terms`. A row that was read from the disk has no waiter.
    rows: FxHashMap<TradeSubject, (u64, Option<Waiter>)>,
    /// The rows that arrived while `rows` had their subject with other `terms`.
    variants: FxHashMap<TradeSubject, FxHashMap<u64, Option<Waiter>>>,
    repeats: FxHashMap<RowId, Vec<Waiter>>,
}

impl UnansweredRows {
    /// Returns the waiter of the row, and whether the row is new.
    fn get_or_insert_row(&mut self, id: RowId) -> (&mut Option<Waiter>, bool) {
        let is_variant = self.has_variant_row(&id);
        match self.rows.entry(id.subject) {
            Entry::Vacant(entry) if !is_variant => (&mut entry.insert((id.terms, None)).1, true),
            Entry::Occupied(entry) if entry.get().0 == id.terms => (&mut entry.into_mut().1, false),
            _ => {
                let variants = self.variants.entry(id.subject).or_default();
                (variants.entry(id.terms).or_default(), !is_variant)
            }
        }
    }

    /// Returns whether the row is new, and must be queued.
    pub fn insert_row(&mut self, id: RowId, waiter: Waiter) -> bool {
        if let (first_waiter, true) = self.get_or_insert_row(id) {
            *first_waiter = Some(waiter);
            return true;
        }
        let repeats = self.repeats.entry(id).or_insert_with(|| Vec::with_capacity(1));
        while repeats.pop_if(|last| last.is_abandoned()).is_some() {}
        repeats.push(waiter);
        false
    }

    /// Adds a row that is older than any copy which this process has queued.
    pub fn insert_inherited_row(&mut self, id: RowId) {
        if let Some(waiter) = self.get_or_insert_row(id).0.take() {
            self.repeats.entry(id).or_default().push(waiter);
        }
    }

    /// Returns the waiter that queued the row, and those that repeated it.
    pub fn remove_row(&mut self, id: RowId) -> (Option<Waiter>, Vec<Waiter>) {
        let repeats = if self.repeats.is_empty() { None } else { self.repeats.remove(&id) };
        let waiter = match self.rows.entry(id.subject) {
            Entry::Occupied(entry) if entry.get().0 == id.terms => entry.remove().1,
            _ => self.remove_variant_row(id),
        };
        (waiter, repeats.unwrap_or_default())
    }

    fn remove_variant_row(&mut self, id: RowId) -> Option<Waiter> {
        let variants = self.variants.get_mut(&id.subject)?;
        let waiter = variants.remove(&id.terms).flatten();
        if variants.is_empty() {
            self.variants.remove(&id.subject);
        }
        waiter
    }

    /// Returns the memory of a past backlog.
    pub fn shrink_tables(&mut self) {
        const MIN_CAPACITY: usize = 1 << 14;
        if self.rows.capacity() > 16 * self.rows.len().max(MIN_CAPACITY) {
            self.rows.shrink_to(MIN_CAPACITY);
            self.variants.shrink_to_fit();
            self.repeats.shrink_to_fit();
        }
    }

    fn has_variant_row(&self, id: &RowId) -> bool {
        self.variants.get(&id.subject).is_some_and(|variants| variants.contains_key(&id.terms))
    }

    pub fn has_row(&self, id: &RowId) -> bool {
        self.rows.get(&id.subject).is_some_and(|row| row.0 == id.terms) || self.has_variant_row(id)
    }

    pub fn has_subject(&self, subject: TradeSubject) -> bool {
        self.rows.contains_key(&subject) || self.has_variant(subject)
    }

    /// Returns the rows that hold the counterparty's trade that `matching_row` would match.
    pub fn iter_conflicts(&self, matching_row: RowId) -> impl Iterator<Item = RowId> {
        let subject = matching_row.subject;
        let variants = self.variants.get(&subject).into_iter().flat_map(FxHashMap::keys);
        let all_terms = self.rows.get(&subject).map(|(terms, _)| terms).into_iter().chain(variants);
        let rows = all_terms.map(move |&terms| RowId { subject, terms });
        rows.filter(move |row| row.is_conflict_with(&matching_row))
    }

    /// Returns true only if `id` is unanswered, and no other row has its subject.
    pub fn is_sole_row(&self, id: &RowId) -> bool {
        self.has_row(id) && !self.has_variant(id.subject)
    }

    /// Returns false only if no two rows have the same subject.
    pub fn has_any_variant(&self) -> bool {
        !self.variants.is_empty()
    }

    /// Returns false only if at most one row has `subject`.
    pub fn has_variant(&self, subject: TradeSubject) -> bool {
        self.variants.contains_key(&subject)
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = RowId> {
        let rows = self.rows.iter().map(|(&subject, &(terms, _))| RowId { subject, terms });
        rows.chain(self.variants.iter().flat_map(|(&subject, variants)| {
            variants.keys().map(move |&terms| RowId { subject, terms })
        }))
    }
}
