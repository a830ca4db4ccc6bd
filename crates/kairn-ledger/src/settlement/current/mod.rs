//! `Settlement` from rules 6.

mod book;
mod cap_increases;
mod close;
mod closed_batch;
mod commands;
mod defaults;
mod freeze;
mod funding;
mod holder_state;
mod holders;
mod member;
mod open_batch;
mod prefetch;
mod preparation;
mod shard_merge;
mod snapshot;
mod statements;
mod sweep;
mod trade_outcomes;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use kairn_protocol::{
    AssetId, BatchId, CertificateChain, Digest, Event, EventBuffer, Genesis, MemberBacklog,
    MemberId, Outcome, Principal, StreamId, TradeDate, TradeKey, TradeNumber,
};

pub use self::holders::HolderCopy;
pub(super) use self::snapshot::CurrentSnapshot;
use self::{
    book::Book,
    closed_batch::{ClosedBatch, Preparation},
    holder_state::{DueRecord, HolderState},
    member::Member,
    open_batch::OpenBatch,
};
use super::{
    exported_state::{ExportedState, ExportedTrade},
    nets::get_debit,
    progress::{Diverged, Proposal, SettlementOptions, SettlementOutput, Step},
    recording::notify_members,
    register::Register,
};
use crate::{
    FinalTotals,
    admitted::{AdmittedBody, AdmittedEntry},
    lookahead::apply_commands,
    member_table::iter_member_ids,
    sequence_window::SequenceWindow,
};

#[derive(Clone, Debug)]
pub(super) struct CurrentSettlement {
    pub options: SettlementOptions,
    pub register: Register,
    chain: CertificateChain,
    members: Vec<Member>,
    /// The outcomes of deferred commands. A signer's window here reaches back at least as far as
    /// its window in `Admission`.
    outcomes: BTreeMap<Principal, Arc<SequenceWindow<Outcome>>>,
    uncredited_references: Arc<BTreeSet<TradeKey>>,
    book: Book,
    /// The frozen batches whose funding has not closed, oldest first.
    open_batches: VecDeque<OpenBatch>,
    preparation: Preparation,
    closed_batch: Option<ClosedBatch>,
    holders: HolderState,
    /// It lasts until the next entry, and is in no snapshot.
    due_record: Option<DueRecord>,
    accepted_trade_count: u64,
    settled_trade_count: u64,
}

impl CurrentSettlement {
    pub fn new(genesis: &Genesis, options: SettlementOptions) -> Self {
        Self {
            options,
            register: Register::default(),
            chain: CertificateChain::new(genesis),
            members: Vec::new(),
            outcomes: BTreeMap::new(),
            uncredited_references: Arc::default(),
            book: Book::new(BatchId::FIRST),
            open_batches: VecDeque::new(),
            preparation: Default::default(),
            closed_batch: None,
            holders: HolderState::default(),
            due_record: None,
            accepted_trade_count: 0,
            settled_trade_count: 0,
        }
    }

    /// Every trade is parked until both its parties have reported the rules.
    pub fn from_legacy_state(
        state: ExportedState<impl Iterator<Item = ExportedTrade>>,
        options: SettlementOptions,
    ) -> Self {
        let mut book = Book::new(state.chain.batch_id.next());
        let members = iter_member_ids().zip(state.members).zip(state.summaries);
        let members = members.map(|((member, earlier), summary)| Member {
            is_suspended: earlier.is_suspended,
            is_outdated: true,
            is_absent: earlier.is_absent,
            funding_switch: state.funding_switches.get(&member).copied(),
            summary,
            trade_hasher: state.trade_hashers.get(member.to_index()).cloned().unwrap_or_default(),
            ..Member::default()
        });
        let members: Vec<_> = members.collect();
        members.iter().for_each(|_| book.add_member(false));
        state.trades.for_each(|trade| book.import_trade(trade));
        Self {
            options,
            register: state.register,
            chain: state.chain,
            members,
            outcomes: state.outcomes,
            uncredited_references: state.uncredited_references,
            book,
            open_batches: VecDeque::new(),
            preparation: Default::default(),
            closed_batch: None,
            holders: HolderState::default(),
            due_record: None,
            accepted_trade_count: state.accepted_trade_count,
            settled_trade_count: state.settled_trade_count,
        }
    }

    /// See [`super::Settlement::apply_and_publish`].
    pub fn apply_and_publish<T>(
        &mut self,
        entry: AdmittedEntry,
        events: &mut EventBuffer,
        on_step: &mut dyn FnMut(Option<Step>),
        publish: impl FnOnce(SettlementOutput, &EventBuffer) -> T,
    ) -> Result<T, Diverged> {
        let mut output = SettlementOutput::default();
        self.due_record = None;
        match entry.0 {
            AdmittedBody::Commands(commands) => {
                apply_commands(self, commands, Self::prefetch_group, |settlement, command| {
                    output.replies.extend(settlement.apply_command(command, events))
                })
            }
            AdmittedBody::Freeze(freeze) => return Ok(self.freeze_batch(freeze, events, publish)),
            AdmittedBody::CloseFunding(close) => {
                return Ok(self.close_funding(close, events, on_step, publish));
            }
            AdmittedBody::Settle(settle) => return self.settle_batch(*settle, events, publish),
            AdmittedBody::BeginEpoch { epoch, .. } => {
                events.push(StreamId::NETWORK, &Event::EpochBegan(epoch));
                notify_members(self.members.len(), &Event::EpochBegan(epoch), events);
                for member in iter_member_ids().take(self.members.len()) {
                    self.set_funding_switch(member, false);
                    self.revoke_authorisations(member);
                }
                notify_members(self.members.len(), &Event::PermissionsReset, events);
            }
            AdmittedBody::ReportDate(date) => {
                events.push(StreamId::NETWORK, &Event::DateReported(date))
            }
        }
        Ok(publish(output, events))
    }

    pub fn get_funding_batch(&self) -> Option<BatchId> {
        self.open_batches
            .front()
            .filter(|_| self.closed_batch.is_none())
            .map(|batch| batch.batch_id)
    }

    pub fn proposal(&self) -> Option<&Arc<Proposal>> {
        self.closed_batch.as_ref().map(|batch| &batch.proposal)
    }

    pub fn get_final_totals(&self) -> Option<Arc<FinalTotals>> {
        self.closed_batch.as_ref().map(|batch| batch.final_totals.clone())
    }

    pub fn get_positions_digest(&self, batch_id: BatchId) -> Option<Digest> {
        let closed = self.proposal().map(|it| (it.result.batch_id, it.result.positions_digest));
        let open = self.open_batches.iter().map(|it| (it.batch_id, it.digests.positions_digest));
        open.chain(closed).find(|(id, _)| *id == batch_id).map(|(_, digest)| digest)
    }

    pub fn chain(&self) -> &CertificateChain {
        &self.chain
    }

    pub fn get_funding_switch(&self, member: MemberId) -> Option<bool> {
        self.members.get(member.to_index())?.funding_switch
    }

    /// Returns the part of a balance that the closed batch will debit.
    pub fn get_reserved(&self, member: MemberId, asset: AssetId) -> u64 {
        let result =
            self.closed_batch.as_ref().and_then(|batch| batch.members.get(member.to_index()));
        result.map_or(0, |result| get_debit(&result.nets, asset))
    }

    pub fn list_member_backlogs(&self) -> Vec<MemberBacklog> {
        self.book.list_member_backlogs()
    }

    pub fn is_trade_pending(&self, number: TradeNumber) -> bool {
        self.book.is_trade_pending(number)
    }

    pub fn count_joined_trades(&self) -> usize {
        self.book.count_joined_trades()
    }

    pub fn estimate_burst_bytes(&self) -> usize {
        self.book.estimate_burst_bytes()
    }

    pub fn find_awaited_date(&self) -> Option<TradeDate> {
        self.book.find_awaited_date()
    }

    pub fn settled_trade_count(&self) -> u64 {
        self.settled_trade_count
    }

    pub fn pending_trade_count(&self) -> u64 {
        self.accepted_trade_count - self.settled_trade_count
    }
}
