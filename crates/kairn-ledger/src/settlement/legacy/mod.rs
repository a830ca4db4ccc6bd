//! `Settlement` under rules 1 to 5. Stored logs are replayed with it, so none of its results may change.

mod backlog;
mod backlog_totals;
mod cache;
mod carried;
mod close;
mod close_preparation;
mod commands;
mod freeze;
mod freeze_preparation;
mod funding;
mod instructions;
mod matching;
mod migration;
mod resolution;
mod retry_slice;
mod settle;
mod snapshot;
mod statements;
mod trade_list;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use kairn_netting::legacy::WaitingTrades;
use kairn_protocol::{
    AssetId, BatchId, BlockHasher, Capability, CertificateChain, Digest, Event, EventBuffer,
    Genesis, MemberBacklog, MemberId, Outcome, Principal, StreamId, Trade, TradeKey, TradeNumber,
};

pub use self::snapshot::LegacySnapshot;
use self::{
    backlog::Backlog, backlog_totals::BacklogTotals, cache::Cache, carried::LastResolution,
    close::ClosedBatch, freeze::OpenBatch, freeze_preparation::PreparedFreeze,
    instructions::Instructions, trade_list::TradeList,
};
use crate::{
    admitted::{AdmittedBody, AdmittedEntry},
    member_table::iter_member_ids,
    sequence_window::SequenceWindow,
    settlement::{
        cover::{AuthorisationOrigin, MemberState},
        progress::{Diverged, Proposal, SettlementOptions, SettlementOutput, Step},
        recording::notify_members,
        register::Register,
    },
};

#[derive(Clone, Debug)]
pub struct LegacySettlement {
    pub options: SettlementOptions,
    chain: CertificateChain,
    members: Vec<MemberState>,
    pub register: Register,
    /// The outcomes of deferred commands. A signer's window here reaches back at least as far as
    /// its window in `Admission`, which holds all its commands.
    outcomes: BTreeMap<Principal, Arc<SequenceWindow<Outcome>>>,
    /// In place of the outcome of a group with conflicts: the indexes of the exceptions that held a trade.
    held_conflicts: BTreeMap<Principal, Arc<SequenceWindow<Arc<[u16]>>>>,
    collecting: Arc<TradeList>,
    /// The buffers of the last settled batch, whose pages are mapped already.
    spare_list: Cache<TradeList>,
    /// By member, the hash of its trades in `collecting` that arrived under rules 4. It grows on demand.
    trade_hashers: Vec<BlockHasher>,
    prepared_freeze: Cache<PreparedFreeze>,
    /// The frozen batches whose funding has not closed, oldest first.
    open_batches: VecDeque<OpenBatch>,
    closed_batch: Option<ClosedBatch>,
    backlog: Backlog,
    /// The queued trades of `backlog`, netted.
    waiting: Arc<WaitingTrades>,
    last_resolution: LastResolution,
    /// See [`kairn_netting::legacy::BacklogRules::Rules5`].
    last_absences: Vec<kairn_netting::legacy::Absence>,
    /// What `backlog` will hold once `closed_batch` has settled.
    backlog_totals: BacklogTotals,
    instructions: Instructions,
    /// The members that have set their funding switch under rules 4.
    funding_switches: BTreeMap<MemberId, bool>,
    /// Each member's last authorisation of each of `open_batches`, under rules 4.
    authorisation_origins: BTreeMap<(BatchId, MemberId), AuthorisationOrigin>,
    /// The deposit references that `Admission` has bound, and whose command exceeded a supply.
    uncredited_references: Arc<BTreeSet<TradeKey>>,
    accepted_trade_count: u64,
    settled_trade_count: u64,
}

impl LegacySettlement {
    pub fn new(genesis: &Genesis, options: SettlementOptions) -> Self {
        Self {
            options,
            chain: CertificateChain::new(genesis),
            members: Vec::new(),
            register: Register::default(),
            outcomes: BTreeMap::new(),
            held_conflicts: BTreeMap::new(),
            collecting: Arc::default(),
            spare_list: Cache::default(),
            trade_hashers: Vec::new(),
            prepared_freeze: Cache::default(),
            open_batches: VecDeque::new(),
            closed_batch: None,
            backlog: Backlog::default(),
            waiting: Arc::default(),
            last_absences: Vec::new(),
            last_resolution: LastResolution::default(),
            backlog_totals: BacklogTotals::default(),
            instructions: Instructions::default(),
            funding_switches: BTreeMap::new(),
            authorisation_origins: BTreeMap::new(),
            uncredited_references: Arc::default(),
            accepted_trade_count: 0,
            settled_trade_count: 0,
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
        let (mut output, mut settled_batch) = (SettlementOutput::default(), None);
        match entry.0 {
            AdmittedBody::Commands(commands) => output.replies.extend(
                commands.into_iter().filter_map(|command| self.apply_command(command, events)),
            ),
            AdmittedBody::Freeze(freeze) => {
                output.progress = Some(self.freeze_batch(&freeze, events))
            }
            AdmittedBody::CloseFunding(close) => {
                output.progress = Some(self.close_funding(close, events, on_step));
            }
            AdmittedBody::Settle(settle) => {
                output.progress = Some(self.announce_settlement(*settle, events)?);
                settled_batch = self.closed_batch.take();
            }
            AdmittedBody::BeginEpoch { epoch, rules } => {
                events.push(StreamId::NETWORK, &Event::EpochBegan(epoch));
                if rules.has(Capability::NetworkNotices) {
                    notify_members(self.members.len(), &Event::EpochBegan(epoch), events);
                }
                if rules.has(Capability::PermissionReset) {
                    for member in iter_member_ids().take(self.members.len()) {
                        self.set_funding_switch(member, false);
                        self.revoke_authorisations(member);
                    }
                    notify_members(self.members.len(), &Event::PermissionsReset, events);
                }
            }
            AdmittedBody::ReportDate(date) => {
                events.push(StreamId::NETWORK, &Event::DateReported(date))
            }
        }
        let result = publish(output, events);
        if let Some(batch) = settled_batch {
            self.complete_settlement(batch);
        }
        Ok(result)
    }

    /// Returns the batch to which a `CloseFunding` would apply now.
    pub fn get_funding_batch(&self) -> Option<BatchId> {
        self.open_batches
            .front()
            .filter(|_| self.closed_batch.is_none())
            .map(|batch| batch.frozen.batch_id)
    }

    /// Returns the result of the batch whose funding has closed, until it settles.
    pub fn proposal(&self) -> Option<&Arc<Proposal>> {
        self.closed_batch.as_ref().map(|batch| &batch.proposal)
    }

    /// Returns the digest of a batch that is frozen and not yet settled.
    pub fn get_positions_digest(&self, batch_id: BatchId) -> Option<Digest> {
        self.iter_frozen()
            .find(|batch| batch.batch_id == batch_id)
            .map(|batch| batch.positions_digest)
    }

    pub fn chain(&self) -> &CertificateChain {
        &self.chain
    }

    /// See [`kairn_protocol::NodeView::is_funding_enabled`].
    pub fn get_funding_switch(&self, member: MemberId) -> Option<bool> {
        self.funding_switches.get(&member).copied()
    }

    /// Returns the members that have rolled trades, in descending order of value.
    pub fn list_member_backlogs(&self) -> Vec<MemberBacklog> {
        self.backlog_totals.sum_by_member(self.members.len())
    }

    pub fn is_trade_pending(&self, number: TradeNumber) -> bool {
        self.find_pending_trade(number).is_some()
    }

    /// Returns the number of settled trades, cancelled ones included.
    pub fn settled_trade_count(&self) -> u64 {
        self.settled_trade_count
    }

    pub fn pending_trade_count(&self) -> u64 {
        self.accepted_trade_count - self.settled_trade_count
    }

    /// Returns the trade and its submitter.
    fn find_pending_trade(&self, number: TradeNumber) -> Option<(Trade, MemberId)> {
        let mut lists = self
            .iter_frozen()
            .map(|batch| (batch.netted.trades(), &batch.submitters))
            .chain([(&self.collecting.trades[..], &self.collecting.submitters)]);
        let found = lists.find_map(|(trades, submitters)| {
            trade_list::find_index(trades, number).map(|index| (trades[index], submitters[index]))
        });
        found.or_else(|| self.backlog.find_trade(number))
    }

    /// Returns the frozen batches that have not settled, oldest first.
    fn iter_frozen(&self) -> impl Iterator<Item = &freeze::Frozen> {
        let closed = self.closed_batch.iter().map(|batch| &*batch.frozen);
        closed.chain(self.open_batches.iter().map(|batch| &*batch.frozen))
    }

    fn get_collecting_batch(&self) -> BatchId {
        self.iter_frozen().last().map_or(self.chain.batch_id, |batch| batch.batch_id).next()
    }

    /// Returns the part of a balance that the closed batch will debit.
    pub fn get_reserved(&self, member: MemberId, asset: AssetId) -> u64 {
        self.closed_batch.as_ref().map_or(0, |batch| batch.get_debit(member, asset))
    }
}
