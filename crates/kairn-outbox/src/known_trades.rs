//! The counterparties' recent unmatched trades, which a later row can match by number.
//!
//! It is only a cache: a row without an entry is sent with its terms. The books have the same trades, but signing
//! must not wait for their lock.

use std::time::Duration;

use kairn_protocol::{
    OptionalTerms, SubmissionNotice, TaggedFields, TradeDate, TradeKind, TradeNumber, TradeTerms,
    limits::MAX_AMOUNT,
};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::row::{IdHash, NewRow, NewTrade};

/// An entry lasts for one to two generations, each of which ends at this age or size.
const GENERATION_DURATION: Duration = Duration::from_secs(30);
const MAX_GENERATION_TRADES: usize = 400_000;

/// A trade of the member that the ledger has accepted.
#[derive(Clone, Debug)]
pub struct KnownTrade {
    pub number: TradeNumber,
    pub trade: NewTrade,
    pub optional_terms: Option<Box<OptionalTerms>>,
    pub is_own_submission: bool,
    /// Whether it waits for the member's own submission.
    pub awaits_match: bool,
    pub(crate) id_hash: IdHash,
}

impl KnownTrade {
    /// Returns a counterparty's trade that needs no match and has no optional terms.
    pub fn new(number: TradeNumber, trade: NewTrade) -> Self {
        let id_hash = IdHash::from_id(&trade.trade_id);
        let (is_own_submission, awaits_match) = (false, false);
        Self { number, trade, optional_terms: None, is_own_submission, awaits_match, id_hash }
    }

    pub fn has_terms_of(&self, row: &NewRow) -> bool {
        (&self.trade, &self.optional_terms) == (&row.trade, &row.optional_terms)
    }

    /// Returns whether `row`, which has the trade's date and id, disputes it.
    pub fn is_disputed_by(&self, row: &NewRow) -> bool {
        let TradeTerms { counterparty, quantity, amount, .. } = row.trade.terms;
        // The ledger rejects invalid terms before it compares them.
        let kind = row.optional_terms.as_ref().map_or(TradeKind::Dvp, |terms| terms.kind);
        let is_valid = |value, is_absent| {
            if is_absent { value == 0 } else { (1..=MAX_AMOUNT).contains(&value) }
        };
        is_valid(quantity, kind == TradeKind::Payment)
            && is_valid(amount, kind == TradeKind::Free)
            && counterparty == self.trade.terms.counterparty
            && !(self.has_terms_of(row) || row.ignores_conflict || self.is_own_submission)
    }
}

impl From<SubmissionNotice> for KnownTrade {
    fn from(notice: SubmissionNotice) -> Self {
        let SubmissionNotice { number, trade_date, trade_id, terms, is_unmatched, optional_terms } =
            notice;
        Self {
            optional_terms: (!optional_terms.is_empty()).then(|| Box::new(optional_terms)),
            awaits_match: is_unmatched,
            ..Self::new(number, NewTrade { trade_date, trade_id, terms })
        }
    }
}

/// By [`IdHash::add_date`].
type Generation = FxHashMap<u64, (TradeNumber, TradeTerms, Option<Box<OptionalTerms>>)>;

#[derive(Default)]
pub(crate) struct UnmatchedTrades {
    /// The newer one first.
    generations: [Generation; 2],
    generation_start: Option<Instant>,
}

impl UnmatchedTrades {
    pub fn insert_trade(&mut self, known: KnownTrade, now: Instant) {
        let [current, previous] = &mut self.generations;
        let age = now - *self.generation_start.get_or_insert(now);
        if age >= GENERATION_DURATION || current.len() >= MAX_GENERATION_TRADES {
            // Growing would rehash the table under the outbox's lock.
            let next = Generation::with_capacity_and_hasher(current.len(), Default::default());
            (*previous, self.generation_start) = (std::mem::replace(current, next), Some(now));
        }
        let key = known.id_hash.add_date(known.trade.trade_date);
        current.insert(key, (known.number, known.trade.terms, known.optional_terms));
    }

    /// Loads the entries of the ids in a loop that is short enough for their cache misses to overlap.
    pub fn prefetch_ids(&self, ids: impl Iterator<Item = (IdHash, TradeDate)> + Clone) {
        for generation in self.generations.iter().filter(|it| !it.is_empty()) {
            let keys = ids.clone().map(|(id_hash, date)| id_hash.add_date(date));
            std::hint::black_box(keys.filter(|key| generation.contains_key(key)).count());
        }
    }

    /// Removes the trade with the date and id of `row`. Returns its number, and whether it has the row's terms.
    pub fn take_trade(&mut self, id_hash: IdHash, row: &NewRow) -> Option<(TradeNumber, bool)> {
        let key = id_hash.add_date(row.trade.trade_date);
        let mut generations = self.generations.iter_mut().filter(|it| !it.is_empty());
        let (number, terms, optional_terms) = generations.find_map(|it| it.remove(&key))?;
        Some((number, (terms, &optional_terms) == (row.trade.terms, &row.optional_terms)))
    }
}
