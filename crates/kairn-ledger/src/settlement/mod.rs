//! The second stage: it owns the register, and takes each batch through freeze, fund and settle.

mod asset_map;
mod backlog;
mod backlog_totals;
mod cache;
mod carried;
mod close;
mod close_preparation;
mod commands;
mod deposits;
mod freeze;
mod freeze_preparation;
mod funding;
mod instructions;
mod matching;
mod register;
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

use kairn_netting::{Parallelism, legacy::WaitingTrades};
use kairn_protocol::{
    AccountView, Agreement, AgreementBacklog, AssetId, BatchId, BatchReport, BatchResult,
    BlockHasher, Capability, CertificateChain, Digest, Event, EventBuffer, Genesis, MemberBacklog,
    MemberId, Outcome, Principal, StreamId, Trade, TradeKey, TradeNumber,
};
use serde::{Deserialize, Serialize};

use self::{
    backlog::Backlog, backlog_totals::BacklogTotals, cache::Cache, carried::LastResolution,
    close::ClosedBatch, freeze::OpenBatch, freeze_preparation::PreparedFreeze,
    funding::AuthorisationOrigin, instructions::Instructions, register::Register,
    trade_list::TradeList,
};
pub use self::{funding::AnswerState, snapshot::SettlementSnapshot};
use crate::{
    admitted::{AdmittedBody, AdmittedEntry, Reply},
    member_table::iter_member_ids,
    sequence_window::SequenceWindow,
};

/// Choices of one process. Only the fault changes a result.
#[derive(Clone, Copy, Debug, Default)]
pub struct SettlementOptions {
    /// Whether large batches use rayon's current pool. If not, no pool is touched.
    pub is_parallel: bool,
    /// Omits `TradeReceived` events and the records of trade groups. It is off by default because
    /// members need them; a replay does not, and saves their encoding (`journal/pipeline.md`).
    pub skips_trade_events: bool,
    /// Fault injection: corrupts each result, to show that the majority outvotes this replica.
    pub has_wrong_result_fault: bool,
}

/// A timed step of `CloseFunding`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Exclusion,
    Readmission,
}

#[derive(Debug, Default)]
pub struct SettlementOutput {
    /// The answers that `Admission` could not give, in entry order.
    pub replies: Vec<Reply>,
    pub progress: Option<Progress>,
}

/// What a control entry did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    Frozen { batch_id: BatchId, close_time_ms: u64, positions_digest: Digest },
    FundingClosed(Arc<Proposal>),
    Settled { report: Box<BatchReport>, is_snapshot_due: bool },
}

/// This replica's result of the batch whose funding has closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub result: BatchResult,
    /// The digest of `result`, which the replica signs.
    pub digest: Digest,
    pub backlog: Vec<AgreementBacklog>,
    pub batch_salt: Digest,
}

/// A majority certified another result than this replica computed. It must stop and be rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("batch {batch_id} was certified as {certified_digest}, but computed as {computed_digest}")]
pub struct Diverged {
    pub batch_id: BatchId,
    pub certified_digest: Digest,
    pub computed_digest: Digest,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct MemberState {
    is_suspended: bool,
    /// The member missed a funding call, and is not waited for until it reports ready.
    is_absent: bool,
}

#[derive(Clone, Debug)]
pub struct Settlement {
    options: SettlementOptions,
    chain: CertificateChain,
    members: Vec<MemberState>,
    register: Register,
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

impl Settlement {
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

    pub fn set_options(&mut self, options: SettlementOptions) {
        self.options = options;
    }

    /// Applies the next output of `Admission`, and appends its events to `events`.
    ///
    /// `on_step` lets the caller time the steps of `CloseFunding`: each call ends the step before,
    /// and starts the one that it names. After an error, the state must be discarded.
    pub fn apply(
        &mut self,
        entry: AdmittedEntry,
        events: &mut EventBuffer,
        on_step: &mut dyn FnMut(Option<Step>),
    ) -> Result<SettlementOutput, Diverged> {
        self.apply_and_publish(entry, events, on_step, |output, _| output)
    }

    /// Like [`Self::apply`], but calls `publish` as soon as the output and the events are complete. A
    /// `Settle` applies its transfers after that, so they do not delay the statements.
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
                    self.notify_members(&Event::EpochBegan(epoch), events);
                }
                if rules.has(Capability::PermissionReset) {
                    for member in iter_member_ids().take(self.members.len()) {
                        self.set_funding_switch(member, false);
                        self.revoke_authorisations(member);
                    }
                    self.notify_members(&Event::PermissionsReset, events);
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

    /// `agreements` come from [`crate::Admission::list_agreements`].
    pub fn get_account(&self, member: MemberId, agreements: Vec<Agreement>) -> AccountView {
        let account = self.register.accounts.get(member.to_index());
        let mut holdings = account.map(|account| account.list_holdings()).unwrap_or_default();
        for holding in &mut holdings {
            holding.reserved = self.get_reserved(member, holding.asset);
        }
        AccountView { last_settled: self.chain.batch_id, holdings, agreements }
    }

    /// See [`kairn_protocol::NodeView::is_funding_enabled`].
    pub fn get_funding_switch(&self, member: MemberId) -> Option<bool> {
        self.funding_switches.get(&member).copied()
    }

    /// Visits the non-zero balances, by member and then by asset.
    pub fn for_each_balance(&self, mut visit: impl FnMut(MemberId, AssetId, u64)) {
        for (member, account) in iter_member_ids().zip(&self.register.accounts) {
            account.balances.iter().for_each(|(asset, amount)| visit(member, asset, amount));
        }
    }

    pub fn get_supply(&self, asset: AssetId) -> u64 {
        self.register.supplies.get(asset)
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

    fn notify_members(&self, event: &Event, events: &mut EventBuffer) {
        iter_member_ids()
            .take(self.members.len())
            .for_each(|member| events.push(member.into(), event));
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
    fn get_reserved(&self, member: MemberId, asset: AssetId) -> u64 {
        self.closed_batch.as_ref().map_or(0, |batch| batch.get_debit(member, asset))
    }
}

impl SettlementOptions {
    fn choose_parallelism(&self, trade_count: usize) -> Parallelism {
        /// Below this, waking the pool costs more than it saves.
        const MIN_PARALLEL_TRADES: usize = 10_000;
        if self.is_parallel && trade_count >= MIN_PARALLEL_TRADES {
            Parallelism::CurrentPool
        } else {
            Parallelism::Sequential
        }
    }
}
