//! The unsettled trades, and which of them are eligible.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use kairn_protocol::{
    BatchId, Deferral, Event, MemberId, RollReason, Trade, TradeKey, TradeNumber,
    limits::MAX_MARKED_IDS,
};

use super::{
    PartyRecord,
    backlog::{Backlog, Blocker},
};
use crate::{
    Auditor,
    agreements::AgreementParties,
    chunk::Streams,
    parties::get_parties,
    row_rules::{DatedId, IdHash, IdHasher},
    violation::Check,
};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum TradeIdentity {
    Exact(DatedId),
    /// The trade was accepted before rules 6.
    Migrated(IdHash),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TradeState {
    Parked,
    /// The batch is collecting or funding.
    Joined(BatchId),
    /// The trade has rolled for lack of cover.
    Waiting(Blocker),
    /// The batch whose funding has closed settles it.
    Selected,
}

pub(crate) struct BookTrade {
    pub(crate) trade: Trade,
    pub(crate) submitter: MemberId,
    pub(crate) identity: TradeIdentity,
    pub(crate) is_unmatched: bool,
    /// By party index.
    pub(crate) records: Option<Box<[PartyRecord; 2]>>,
    pub(crate) state: TradeState,
    /// The first batch that froze the trade. It is set when the trade leaves that batch.
    pub(crate) age: Option<BatchId>,
    /// By party index: why the trade was last parked. The accepting batch states this if it lacks the trade.
    pub(crate) parking_reasons: Option<[RollReason; 2]>,
}

impl BookTrade {
    pub(crate) fn new(trade: Trade, submitter: MemberId, identity: TradeIdentity) -> Self {
        let (state, age, records, parking_reasons) = (TradeState::Parked, None, None, None);
        let is_unmatched = false;
        Self { trade, submitter, identity, is_unmatched, records, state, age, parking_reasons }
    }

    pub(super) fn get_agreement(&self) -> AgreementParties {
        (self.submitter, self.trade.to_terms(self.submitter).counterparty)
    }

    pub(super) fn is_cancelled(&self) -> bool {
        self.records.as_ref().is_some_and(|records| records.iter().all(|it| it.has_cancel))
    }

    /// Returns, by party index, whether the party holds the trade.
    pub(super) fn list_holds(&self) -> [bool; 2] {
        self.records
            .as_ref()
            .map_or([false; 2], |it| it.map(|record| record.is_holding(&self.trade)))
    }
}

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
    is_frozen: bool,
    pub(super) accepted_count: u32,
    /// The trades that have joined it, and that an earlier batch accepted.
    pub(super) earlier: BTreeSet<TradeNumber>,
}

/// The trades that the batch whose funding has closed makes final, or lists as rolled.
#[derive(Default)]
pub(super) struct ClosedTrades {
    pub(super) accepted_count: u32,
    pub(super) settled: Vec<TradeNumber>,
    pub(super) cancelled: Vec<TradeNumber>,
    /// With the reasons, by party index.
    pub(super) rolled: HashMap<TradeNumber, [RollReason; 2]>,
}

#[derive(Default)]
pub(crate) struct Book {
    pub(super) trades: HashMap<TradeNumber, BookTrade>,
    /// Each of `trades`, under both of its parties.
    numbers: HashMap<(TradeIdentity, MemberId), TradeNumber>,
    pub(crate) migrated_id_hasher: Option<IdHasher>,
    pub(super) batches: BTreeMap<BatchId, OpenTrades>,
    pub(super) backlog: Backlog,
    pub(super) closed: ClosedTrades,
    /// The cancelled trades that no statement has listed as such.
    pub(super) cancelled: BTreeSet<TradeNumber>,
    pub(crate) id_records: HashMap<MemberId, BTreeMap<DatedId, IdRecord>>,
    /// By submitter: the sequence of its last group with a deferred row, by counterparty, or under `None`
    /// for all of them.
    pub(super) deferrals: HashMap<MemberId, BTreeMap<Option<MemberId>, (u64, Deferral)>>,
    /// The members that have not reported the rules since their activation.
    pub(crate) outdated_members: BTreeSet<MemberId>,
    /// Whether a member has become available since the last `Freeze`.
    has_new_available_member: bool,
}

impl Book {
    /// Finds the unsettled trade of `party` with `id`.
    pub(super) fn find_by_id(&self, party: MemberId, id: DatedId) -> Option<&BookTrade> {
        let number = self.numbers.get(&(TradeIdentity::Exact(id), party)).or_else(|| {
            let hash = self.migrated_id_hasher.as_ref()?.hash_id(id);
            self.numbers.get(&(TradeIdentity::Migrated(hash), party))
        });
        self.trades.get(number?)
    }

    pub(super) fn get_trade_mut(&mut self, number: TradeNumber) -> &mut BookTrade {
        self.trades.get_mut(&number).expect("the trade is unsettled")
    }

    pub(super) fn remove_trade(&mut self, number: TradeNumber) -> BookTrade {
        let removed = self.trades.remove(&number).expect("the trade is unsettled");
        for party in get_parties(&removed.trade) {
            self.numbers.remove(&(removed.identity, party));
        }
        removed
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
        let OpenTrades { accepted_count, earlier, .. } = &self.batches[&batch_id];
        let accepted = (0..*accepted_count).map(move |index| TradeNumber::new(batch_id, index));
        earlier.iter().copied().chain(accepted).map(|number| &self.trades[&number])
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
    pub(crate) fn is_available(&self, member: MemberId) -> bool {
        !self.directory.suspended_members.contains(&member)
            && !self.book.outdated_members.contains(&member)
    }

    pub(super) fn get_next_number(&self) -> TradeNumber {
        let batch = self.book.batches.get(&self.collecting_batch);
        TradeNumber::new(self.collecting_batch, batch.map_or(0, |batch| batch.accepted_count))
    }

    /// A trade of the collecting batch must have its next number.
    pub(crate) fn insert_trade(&mut self, entry: BookTrade) {
        let number = entry.trade.number;
        if number.batch_id() == self.collecting_batch {
            self.book.batches.entry(self.collecting_batch).or_default().accepted_count += 1;
        }
        self.book
            .numbers
            .extend(get_parties(&entry.trade).map(|it| ((entry.identity, it), number)));
        self.book.cancelled.extend(entry.is_cancelled().then_some(number));
        self.book.trades.insert(number, entry);
        self.update_eligibility(number);
    }

    /// Returns, by party index, why the trade is not eligible.
    fn find_parking_reasons(&self, entry: &BookTrade) -> Option<[RollReason; 2]> {
        use RollReason::*;
        let (parties, holds) = (get_parties(&entry.trade), entry.list_holds());
        if entry.is_cancelled() {
            Some([Cancelling; 2])
        } else if holds.contains(&true) {
            Some(holds.map(|is_own| if is_own { OwnHold } else { CounterpartyHold }))
        } else if entry.is_unmatched {
            Some(
                parties.map(|it| {
                    if it == entry.submitter { CounterpartyUnmatched } else { OwnUnmatched }
                }),
            )
        } else {
            parties.iter().any(|party| !self.is_available(*party)).then_some([Suspended; 2])
        }
    }

    /// Parks a trade that is not selected, or lets it join the collecting batch. Call it after each change.
    pub(super) fn update_eligibility(&mut self, number: TradeNumber) {
        let entry = &self.book.trades[&number];
        if let reasons @ Some(_) = self.find_parking_reasons(entry) {
            self.book.get_trade_mut(number).parking_reasons = reasons;
            self.book.set_state(number, TradeState::Parked);
        } else if entry.state == TradeState::Parked {
            self.book.set_state(number, TradeState::Joined(self.collecting_batch));
        }
    }

    fn update_trades(&mut self, is_affected: impl Fn(&BookTrade) -> bool) {
        let affected = self.book.trades.values().filter(|entry| is_affected(entry));
        let numbers: Vec<_> = affected.map(|entry| entry.trade.number).collect();
        numbers.into_iter().for_each(|number| self.update_eligibility(number));
    }

    /// Follows a change of [`Self::is_available`].
    pub(crate) fn replay_availability_change(
        &mut self,
        member: MemberId,
        streams: &mut Streams,
    ) -> Check {
        let is_available = self.is_available(member);
        if is_available {
            self.book.has_new_available_member = true;
        } else {
            self.update_trades(|entry| {
                matches!(entry.state, TradeState::Joined(_) | TradeState::Waiting(_))
                    && get_parties(&entry.trade).contains(&member)
            });
        }
        let event = Event::AvailabilityChanged { member, is_available };
        self.expect_broadcast("AvailabilityChanged", &event, streams)
    }

    /// Precedes the `Freeze` of the collecting batch, after the clock has moved.
    pub(crate) fn finish_collection(&mut self) {
        if std::mem::take(&mut self.book.has_new_available_member) {
            self.update_trades(|entry| entry.state == TradeState::Parked);
        }
        self.book.batches.entry(self.collecting_batch).or_default().is_frozen = true;
        let first_id = (self.clock.index_floor, TradeKey(0));
        self.book
            .id_records
            .values_mut()
            .for_each(|records| *records = records.split_off(&first_id));
    }
}
