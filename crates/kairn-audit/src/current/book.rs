//! The unsettled trades, and the batch or the backlog that each is in.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use hashbrown::HashMap;
use kairn_protocol::{
    BatchId, Deferral, MatchDigest, MemberId, OptionalTerms, RollReason, TradeDate, TradeNumber,
    TradeSplit, limits::MAX_MARKED_IDS,
};

use super::{
    PartyRecord,
    backlog::Backlog,
    book_trade::{BookTrade, TradeIdentity, TradeState},
    instruments::Servicing,
    record::BulkRecord,
    trade_store::TradeStore,
};
use crate::{
    Auditor,
    row_rules::{DatedId, IdHasher},
};

/// What a member has asked for an id that none of its trades has.
#[derive(Clone, Copy, Default)]
pub(crate) struct IdRecord {
    pub(crate) record: PartyRecord,
    /// The member's row was rejected during a recovery.
    pub(crate) needs_match: bool,
}

/// A batch that is collecting or funding.
#[derive(Default)]
pub(super) struct OpenTrades {
    pub(super) is_frozen: bool,
    /// Two numbers of each rejected split belong to no trade.
    pub(super) number_count: u32,
    /// The trades that have joined it, and that an earlier batch accepted.
    pub(super) earlier: BTreeSet<TradeNumber>,
}

/// The trades that the batch whose funding has closed makes final, or lists as rolled.
#[derive(Default)]
pub(super) struct ClosedTrades {
    pub(super) number_count: u32,
    pub(super) settled: Vec<TradeNumber>,
    pub(super) cancelled: Vec<TradeNumber>,
    /// With the reasons, by party index.
    pub(super) rolled: HashMap<TradeNumber, [RollReason; 2]>,
}

#[derive(Default)]
pub(crate) struct Book {
    pub(crate) trades: TradeStore,
    pub(crate) migrated_id_hasher: Option<IdHasher>,
    /// The last batch that collected under earlier rules.
    pub(crate) migration_batch: BatchId,
    pub(super) batches: BTreeMap<BatchId, OpenTrades>,
    pub(super) backlog: Backlog,
    pub(super) closed: ClosedTrades,
    /// The cancelled and the split trades that no statement has listed as such, after the first batch that may.
    pub(super) cancelled: BTreeSet<(BatchId, TradeNumber)>,
    /// The trades that an open batch evaluates again once their date is due. Some may have changed since.
    pub(super) opening_trades: BTreeMap<TradeDate, Vec<TradeNumber>>,
    /// Whether no trade can join the collecting batch.
    pub(super) is_closed: bool,
    pub(super) links: Links,
    /// By submitted trade.
    pub(super) families: HashMap<TradeNumber, Family>,
    /// Those of the last accepted trade that had any. A day's trades mostly have equal ones.
    last_terms: Arc<OptionalTerms>,
    pub(crate) id_records: HashMap<MemberId, BTreeMap<DatedId, IdRecord>>,
    /// By the member that instructed, and the counterparty.
    pub(crate) bulk_records: HashMap<(MemberId, MemberId), BulkRecord>,
    /// By submitter: the sequence of its last group with a deferred row, by counterparty, or under `None`
    /// for all of them.
    pub(super) deferrals: HashMap<MemberId, BTreeMap<Option<MemberId>, (u64, Deferral)>>,
    /// The members that have not reported the rules since their activation.
    pub(crate) outdated_members: BTreeSet<MemberId>,
    /// Whether a member has become available, or an instrument was unblocked, since the last `Freeze`.
    pub(super) has_lifted_cause: bool,
    pub(crate) servicing: Servicing,
}

impl Book {
    /// Finds the unsettled trade of `party` with `id`.
    pub(super) fn find_by_id(&self, party: MemberId, id: DatedId) -> Option<&BookTrade> {
        self.trades.find_by_identity(party, TradeIdentity::Exact(id)).or_else(|| {
            let hash = self.migrated_id_hasher.as_ref()?.hash_id(id);
            self.trades.find_by_identity(party, TradeIdentity::Migrated(hash))
        })
    }

    /// Returns the numbers in no particular order.
    pub(super) fn list_numbers(&self, is_listed: impl Fn(&BookTrade) -> bool) -> Vec<TradeNumber> {
        self.trades
            .values()
            .filter(|entry| is_listed(entry))
            .map(|entry| entry.trade.number)
            .collect()
    }

    pub(super) fn get_trade_mut(&mut self, number: TradeNumber) -> &mut BookTrade {
        self.trades.get_mut(&number).expect("the trade is unsettled")
    }

    pub(super) fn share_terms(&mut self, terms: &OptionalTerms) -> Arc<OptionalTerms> {
        if *self.last_terms != *terms {
            self.last_terms = Arc::new(*terms);
        }
        self.last_terms.clone()
    }

    pub(super) fn remove_trade(&mut self, number: TradeNumber) {
        self.trades.remove(number).expect("the trade is unsettled");
    }

    /// Returns `None` if `member` has no room for another record.
    pub(super) fn get_or_insert_id_record(
        &mut self,
        member: MemberId,
        id: DatedId,
    ) -> Option<&mut IdRecord> {
        let records = self.id_records.entry(member).or_default();
        (records.len() < MAX_MARKED_IDS || records.contains_key(&id))
            .then(|| records.entry(id).or_default())
    }

    /// Returns the trades that `batch_id` accepted or that have joined it, in ascending order of number.
    pub(super) fn iter_batch(&self, batch_id: BatchId) -> impl Iterator<Item = &BookTrade> {
        let OpenTrades { number_count, earlier, .. } = &self.batches[&batch_id];
        let accepted = (0..*number_count).map(move |index| TradeNumber::new(batch_id, index));
        earlier.iter().copied().chain(accepted).filter_map(|number| self.trades.get(&number))
    }

    pub(super) fn set_state(&mut self, number: TradeNumber, state: TradeState) {
        let entry = self.trades.get_mut(&number).expect("the trade is unsettled");
        let (trade, old_state) = (entry.trade, std::mem::replace(&mut entry.state, state));
        if let TradeState::Joined(batch_id) = old_state
            && self.batches.get(&batch_id).is_some_and(|batch| batch.is_frozen)
        {
            entry.age.get_or_insert(batch_id);
        }
        match old_state {
            TradeState::Waiting(blocker) => self.backlog.remove_trade(&trade, blocker),
            TradeState::Joined(batch_id) if batch_id != number.batch_id() => {
                self.batches.entry(batch_id).or_default().earlier.remove(&number);
            }
            _ => {}
        }
        match state {
            TradeState::Waiting(blocker) => self.backlog.add_trade(&trade, blocker),
            TradeState::Joined(batch_id) if batch_id != number.batch_id() => {
                self.batches.entry(batch_id).or_default().earlier.insert(number);
            }
            _ => {}
        }
    }
}

impl Auditor {
    pub(super) fn get_next_number(&self) -> TradeNumber {
        let batch = self.book.batches.get(&self.collecting_batch);
        TradeNumber::new(self.collecting_batch, batch.map_or(0, |batch| batch.number_count))
    }

    /// A trade of the collecting batch must have its next number.
    pub(crate) fn insert_trade(&mut self, entry: BookTrade) {
        let number = entry.trade.number;
        if number.batch_id() == self.collecting_batch {
            self.book.batches.entry(self.collecting_batch).or_default().number_count += 1;
        }
        self.book
            .cancelled
            .extend(entry.is_cancelled().then(|| (number.batch_id().next(), number)));
        self.book.trades.insert(entry);
        self.update_eligibility(number);
    }
}

/// The splits of one submitted trade and its descendants. Their parents stay in the book, where
/// instructions and successors find them, until none of the family is left to become final.
#[derive(Default)]
pub(super) struct Family {
    pub splits: Vec<TradeSplit>,
    /// The parents and children that no settled batch has made final.
    pub unsettled_count: usize,
}

#[derive(Default)]
pub(super) struct Links {
    /// By predecessor, while that is pending. All are submitted trades, and may have been split since.
    pub successors: HashMap<TradeNumber, Vec<TradeNumber>>,
    /// The ids of the trades that are cancelled in whole or in part, with their parties in ascending order.
    pub cancelled_ids: BTreeSet<(DatedId, [MemberId; 2])>,
    /// The successors that were cancelled while unmatched, with their date. A match by number may still find
    /// one after it is final, because that cancellation is no command.
    pub cancelled_unmatched: HashMap<TradeNumber, (TradeDate, (MemberId, MatchDigest))>,
}

impl Links {
    pub(super) fn forget_ids_before(&mut self, first_id: DatedId) {
        self.cancelled_ids = self.cancelled_ids.split_off(&(first_id, [MemberId(0); 2]));
        self.cancelled_unmatched.retain(|_, (date, _)| *date >= first_id.0);
    }

    /// Returns what [`super::BookTrade::get_awaited_match`] returned when the successor was cancelled.
    pub(super) fn find_awaited_match(
        &self,
        number: TradeNumber,
    ) -> Option<(MemberId, MatchDigest)> {
        self.cancelled_unmatched.get(&number).map(|(_, awaited)| *awaited)
    }
}
