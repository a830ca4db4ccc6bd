//! The unsettled trades that `Settlement` holds. Each is parked, or is in the collecting batch, a frozen
//! batch, the backlog or the closed batch.

mod batch_trades;
mod closed_state;
mod closed_trades;
mod dated_trades;
mod default_state;
mod defaults;
mod instructions;
mod instrument_state;
mod instruments;
mod link_table;
mod links;
mod opening;
mod parked_trade;
mod pending_copy;
mod phases;
mod schedule;
mod snapshot;
mod split_table;
mod splits;
mod terms;

use std::collections::{BTreeSet, VecDeque};

use kairn_netting::close::{Backlog, Collector, EligibleTrade, FrozenBatch, SlotCache};
use kairn_protocol::{BatchId, MemberBacklog, MemberId, OptionalTerms, Trade, TradeNumber};

pub(super) use self::{
    batch_trades::{BatchTrades, ParkingCause},
    pending_copy::PendingCopy,
    snapshot::BookSnapshot,
};
use self::{
    closed_state::ClosedTrades,
    default_state::Defaults,
    instrument_state::Instruments,
    link_table::Links,
    parked_trade::{NO_AGE, ParkedTrade},
    schedule::Schedule,
    split_table::Splits,
    terms::{TermsFlag, TermsTable},
};
use crate::{
    book_change::{BookChange, PairTotal, PartyRecords, SubmittedTrade},
    member_table::{get_or_extend, iter_member_ids},
    settlement::exported_state::ExportedTrade,
    trade_map::TradeMap,
};

#[derive(Debug)]
pub(super) struct Book {
    collecting: BatchTrades,
    collector: Collector,
    /// The batches whose funding is open, oldest first.
    frozen: VecDeque<(BatchTrades, FrozenBatch)>,
    /// That of the first of `frozen`.
    slot_cache: SlotCache,
    closed: Option<ClosedTrades>,
    /// It may lack the changes of `closed`. Call [`Self::update_backlog`] before using it.
    backlog: Backlog,
    /// The parked trades, except those of `schedule`.
    parked: TradeMap<ParkedTrade>,
    /// By party, the sum of `parked`.
    parked_totals: Vec<PairTotal>,
    records: TradeMap<PartyRecords>,
    /// The parked trades that are cancelled or split. They leave once a statement has listed them.
    cancelled: BTreeSet<TradeNumber>,
    /// By member: whether its trades may be eligible.
    is_available: Vec<bool>,
    /// A member has become available or an instrument was unblocked, so the next `Freeze` reads all parked trades.
    is_scan_due: bool,
    terms: TermsTable,
    schedule: Schedule,
    links: Links,
    splits: Splits,
    defaults: Defaults,
    instruments: Instruments,
}

impl Book {
    pub fn new(collecting_batch: BatchId) -> Self {
        Self {
            collecting: BatchTrades::new(collecting_batch),
            collector: Collector::default(),
            frozen: VecDeque::new(),
            slot_cache: SlotCache::default(),
            closed: None,
            backlog: Backlog::default(),
            parked: TradeMap::default(),
            parked_totals: Vec::new(),
            records: TradeMap::default(),
            cancelled: BTreeSet::new(),
            is_available: Vec::new(),
            is_scan_due: false,
            terms: TermsTable::default(),
            schedule: Schedule::default(),
            links: Links::default(),
            splits: Splits::default(),
            defaults: Defaults::default(),
            instruments: Instruments::default(),
        }
    }

    pub fn collecting_batch(&self) -> BatchId {
        self.collecting.batch_id
    }

    pub fn add_member(&mut self, is_available: bool) {
        self.is_available.push(is_available);
    }

    /// Parks a trade of the earlier rules. No member may be available.
    pub fn import_trade(&mut self, ExportedTrade { trade, is_unmatched, records }: ExportedTrade) {
        let number = trade.trade.number;
        if number.batch_id() == self.collecting.batch_id {
            self.accept_trade(&trade.trade, trade.get_parties()[0]);
        }
        self.records.extend(records.map(|records| (number, records)));
        self.place_trade(ParkedTrade { submitted: trade, age: number.batch_id(), is_unmatched });
    }

    /// Must be called for each accepted trade, in order of number, before any change of it.
    #[inline]
    pub fn accept_trade(&mut self, trade: &Trade, submitter: MemberId) {
        self.collecting.accept_trade(trade, submitter);
    }

    /// Follows [`Self::accept_trade`] for a trade that is not plain.
    #[inline]
    pub fn set_optional_terms(&mut self, trade: &Trade, terms: &OptionalTerms) {
        self.terms.insert_terms(trade, terms);
    }

    /// Starts to load what `change` will update, for a caller that has several to apply.
    #[inline]
    pub fn prefetch_change(&self, change: &BookChange) {
        if let BookChange::Add(submitted) | BookChange::AddMatched(submitted) = change {
            self.collector.prefetch_trade(&submitted.trade);
            self.collecting.prefetch_trade(submitted.trade.number);
        }
    }

    /// Adds a trade that has no instruction record, and needs no match.
    #[inline]
    pub fn add_trade(&mut self, submitted: SubmittedTrade) {
        let parked = ParkedTrade { submitted, age: NO_AGE, is_unmatched: false };
        self.place_with_cause(parked, self.find_external_cause(&submitted.trade));
    }

    /// Returns whether that changed anything.
    pub fn set_available(&mut self, member: MemberId, is_available: bool) -> bool {
        if std::mem::replace(&mut self.is_available[member.to_index()], is_available)
            == is_available
        {
            return false;
        }
        if is_available {
            self.is_scan_due = true;
            return true;
        }
        self.update_backlog();
        let mut trades = self.backlog.withdraw_member(member);
        self.frozen.iter_mut().for_each(|(_, batch)| trades.extend(batch.withdraw_member(member)));
        trades.extend(self.collector.withdraw_member(member));
        trades.sort_by_key(|eligible| eligible.trade.number);
        trades
            .into_iter()
            .for_each(|it| self.park_trade(it.into(), ParkingCause::PartyUnavailable));
        true
    }

    pub fn is_trade_pending(&self, number: TradeNumber) -> bool {
        let frozen = self.frozen.iter().map(|(trades, _)| trades);
        let mut batches = frozen.chain([&self.collecting]);
        self.parked.get(number).is_some()
            || self.find_dated(number).is_some()
            || self.splits.has_family(number)
            || batches.any(|trades| trades.find_locator(number).is_some())
            || self.backlog.find_trade(number).is_some()
            || self.closed.as_ref().is_some_and(|closed| closed.find_parties(number).is_some())
    }

    /// Returns the members that have waiting or parked trades, in descending order of value. It omits the
    /// trades that only wait for their date or for the opening.
    pub fn list_member_backlogs(&self) -> Vec<MemberBacklog> {
        let backlogs = iter_member_ids().take(self.is_available.len()).map(|member| {
            let parked = self.parked_totals.get(member.to_index()).copied().unwrap_or_default();
            MemberBacklog {
                member,
                trade_count: self.backlog.count_member_trades(member) + parked.trade_count,
                value: self.backlog.sum_amounts(member) + parked.value,
            }
        });
        let mut backlogs: Vec<_> = backlogs.filter(|backlog| backlog.trade_count > 0).collect();
        backlogs.sort_by_key(|backlog| std::cmp::Reverse(backlog.value));
        backlogs
    }

    #[inline]
    fn are_parties_available(&self, trade: &Trade) -> bool {
        self.is_available[trade.buyer.to_index()] && self.is_available[trade.seller.to_index()]
    }

    /// The one definition of eligibility: `None` means that the trade is eligible.
    fn find_parking_cause(&self, parked: &ParkedTrade) -> Option<ParkingCause> {
        let SubmittedTrade { trade, is_submitted_by_buyer } = parked.submitted;
        let records = self.records.get(trade.number).copied().unwrap_or_default();
        let is_holding =
            records.map(|record| record.is_holding(|| self.terms.compute_digest(&trade)));
        Some(match is_holding {
            _ if self.terms.has_flag(trade.number, TermsFlag::IsSplit) => ParkingCause::Split,
            _ if records.iter().all(|record| record.is_cancel_requested()) => {
                ParkingCause::Cancelled
            }
            [true, true] => ParkingCause::HeldByBoth,
            [true, false] => ParkingCause::HeldByBuyer,
            [false, true] => ParkingCause::HeldBySeller,
            _ if parked.is_unmatched && is_submitted_by_buyer => ParkingCause::AwaitsSeller,
            _ if parked.is_unmatched => ParkingCause::AwaitsBuyer,
            _ => return self.find_external_cause(&trade),
        })
    }

    /// Returns the first cause that does not depend on a submission or an instruction.
    #[inline]
    fn find_external_cause(&self, trade: &Trade) -> Option<ParkingCause> {
        if let Some(terms) = self.terms.find_entry(trade.number) {
            if terms.settlement_date > self.schedule.due_date {
                return Some(ParkingCause::NotDue);
            } else if terms.has_flag(TermsFlag::AwaitsPredecessor) {
                return Some(ParkingCause::AwaitsPredecessor);
            }
        }
        (!self.are_parties_available(trade)).then_some(ParkingCause::PartyUnavailable)
    }

    /// Collects or parks a trade that is in no other place.
    fn place_trade(&mut self, parked: ParkedTrade) {
        self.place_with_cause(parked, self.find_parking_cause(&parked));
    }

    /// A blocked instrument or a closed network keeps a trade from joining a batch, but withdraws none from a frozen one.
    #[inline]
    fn place_with_cause(&mut self, parked: ParkedTrade, cause: Option<ParkingCause>) {
        let is_blocked = self.instruments.is_blocked(parked.submitted.trade.instrument);
        let cause = cause.or(is_blocked.then_some(ParkingCause::InstrumentBlocked));
        match cause.or(self.schedule.is_closed.then_some(ParkingCause::NetworkClosed)) {
            Some(cause) => self.park_trade(parked, cause),
            None => self.collect_trade(parked),
        }
    }

    #[inline]
    fn collect_trade(&mut self, ParkedTrade { submitted, age, .. }: ParkedTrade) {
        let SubmittedTrade { trade, is_submitted_by_buyer } = submitted;
        self.collecting.add_trade(&trade);
        self.collector.add(EligibleTrade { trade, age, is_submitted_by_buyer });
    }

    /// The trade must not be in a collector, a frozen batch or the backlog.
    fn park_trade(&mut self, parked: ParkedTrade, cause: ParkingCause) {
        let number = parked.submitted.trade.number;
        let frozen = self.frozen.iter_mut().map(|(trades, _)| trades);
        frozen.chain([&mut self.collecting]).for_each(|trades| trades.omit_trade(number, cause));
        match cause {
            ParkingCause::NotDue | ParkingCause::NetworkClosed => return self.insert_dated(parked),
            ParkingCause::Cancelled | ParkingCause::Split => _ = self.cancelled.insert(number),
            _ => {}
        }
        self.insert_parked(parked);
    }

    fn insert_parked(&mut self, parked: ParkedTrade) {
        let trade = parked.submitted.trade;
        for party in [trade.buyer, trade.seller] {
            let total = get_or_extend(&mut self.parked_totals, party);
            total.trade_count += 1;
            total.value += u128::from(trade.amount);
        }
        self.defaults.count_parked_trade(&parked, 1);
        self.parked.insert(trade.number, parked);
    }

    fn remove_parked(&mut self, number: TradeNumber) -> Option<ParkedTrade> {
        let parked = self.parked.remove(number)?;
        self.defaults.count_parked_trade(&parked, -1);
        let trade = parked.submitted.trade;
        for party in [trade.buyer, trade.seller] {
            let total = &mut self.parked_totals[party.to_index()];
            total.trade_count -= 1;
            total.value -= u128::from(trade.amount);
        }
        Some(parked)
    }

    /// Returns a trade that no close has selected.
    fn find_trade(&mut self, number: TradeNumber) -> Option<ParkedTrade> {
        if let Some(parked) = self.parked.get(number).copied().or_else(|| self.find_dated(number)) {
            return Some(parked);
        }
        let find_key =
            |trades: &BatchTrades| Some(trades.find_locator(number)?.to_search_key(number));
        let eligible = find_key(&self.collecting).and_then(|key| self.collector.find_trade(&key));
        let eligible = eligible.or_else(|| {
            self.frozen.iter().find_map(|(trades, batch)| batch.find_trade(&find_key(trades)?))
        });
        let eligible = eligible.or_else(|| {
            // A hold that is too late would otherwise delay the statements by the update.
            if self.closed.as_ref().is_some_and(|closed| closed.is_settling(number)) {
                return None;
            }
            self.update_backlog();
            self.backlog.find_trade(number).map(|(eligible, _)| eligible)
        });
        eligible.map(ParkedTrade::from)
    }

    /// Moves a trade from [`Self::find_trade`] to where it belongs, after a change of it or of its records.
    fn update_trade(&mut self, changed: ParkedTrade) {
        let trade = &changed.submitted.trade;
        if self.remove_parked(trade.number).is_some() || self.remove_dated(trade.number) {
            self.place_trade(changed);
        } else if let Some(cause) = self.find_parking_cause(&changed) {
            let is_collecting = self.collecting.find_locator(trade.number).is_some();
            let withdrawn = is_collecting.then(|| self.collector.withdraw(trade)).flatten();
            withdrawn
                .or_else(|| self.frozen.iter_mut().find_map(|(_, batch)| batch.withdraw(trade)))
                .or_else(|| self.backlog.withdraw(trade.number))
                .expect("a trade that is not parked is eligible");
            self.park_trade(changed, cause);
        }
    }
}
