//! The second stage: it owns the register, and takes each batch through freeze, fund and settle.

mod asset_map;
mod cover;
mod current;
mod deposits;
mod exported_state;
mod legacy;
mod nets;
mod progress;
mod recording;
mod register;

use std::{
    io::{self, Read, Write},
    sync::Arc,
};

use kairn_protocol::{
    AccountView, Agreement, AssetId, BatchId, Capability, CertificateChain, Digest, EventBuffer,
    Genesis, MemberBacklog, MemberId, TradeDate, TradeNumber,
};

pub use self::current::HolderCopy;
pub use self::progress::{
    AnswerState, DatedBatch, DefaultRecord, Diverged, Progress, Proposal, SettlementOptions,
    SettlementOutput, Step,
};
use self::{
    current::{CurrentSettlement, CurrentSnapshot},
    legacy::{LegacySettlement, LegacySnapshot},
    register::{Register, SNAPSHOT_MAGIC},
};
use crate::{
    Directory, FinalTotals,
    admitted::{AdmittedBody, AdmittedEntry},
    member_table::iter_member_ids,
    snapshot::{PageInput, PageOutput, SnapshotReader},
};

/// A value in its form of rules 1 to 5, or in its current one.
#[derive(Clone, Debug)]
enum ByRules<L, C> {
    Legacy(Box<L>),
    Current(Box<C>),
}

/// Evaluates one expression for either form.
macro_rules! dispatch {
    ($value:expr, $name:ident => $body:expr) => {
        match $value {
            ByRules::Legacy($name) => $body,
            ByRules::Current($name) => $body,
        }
    };
}

#[derive(Clone, Debug)]
pub struct Settlement(ByRules<LegacySettlement, CurrentSettlement>);

/// The state of a [`Settlement`] after one entry. Another thread can write it out.
#[derive(Clone, Debug)]
pub struct SettlementSnapshot(ByRules<LegacySnapshot, CurrentSnapshot>);

impl SettlementSnapshot {
    /// Writes bytes that depend only on the applied entries.
    pub fn write(self, writer: &mut dyn Write) -> io::Result<()> {
        self.write_paged(writer, None)
    }

    /// Like [`Self::write`], but large pages of waiting trades go to `pages`.
    pub fn write_paged(self, writer: &mut dyn Write, pages: PageOutput) -> io::Result<()> {
        match self.0 {
            ByRules::Legacy(snapshot) => snapshot.write(writer),
            ByRules::Current(snapshot) => snapshot.write(writer, pages),
        }
    }
}

impl Settlement {
    pub fn new(genesis: &Genesis, options: SettlementOptions) -> Self {
        Self(match genesis.rules().has(Capability::EligibleTrades) {
            true => ByRules::Current(Box::new(CurrentSettlement::new(genesis, options))),
            false => ByRules::Legacy(Box::new(LegacySettlement::new(genesis, options))),
        })
    }

    pub fn set_options(&mut self, options: SettlementOptions) {
        dispatch!(&mut self.0, state => state.options = options)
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

    /// Like [`Self::apply`], but calls `publish` as soon as the output and the events are complete.
    /// Work that neither depends on follows, so that it delays no signature and no statement.
    pub fn apply_and_publish<T>(
        &mut self,
        entry: AdmittedEntry,
        events: &mut EventBuffer,
        on_step: &mut dyn FnMut(Option<Step>),
        publish: impl FnOnce(SettlementOutput, &EventBuffer) -> T,
    ) -> Result<T, Diverged> {
        if let (AdmittedBody::Freeze(freeze), ByRules::Legacy(legacy)) = (&entry.0, &self.0)
            && freeze.rules.has(Capability::EligibleTrades)
        {
            let state = CurrentSettlement::from_legacy_state(legacy.export_state(), legacy.options);
            self.0 = ByRules::Current(Box::new(state));
        }
        dispatch!(&mut self.0, state => state.apply_and_publish(entry, events, on_step, publish))
    }

    /// Does one step of the next `CloseFunding`, and returns whether there was one to do. It
    /// affects speed, never a result.
    pub fn prepare_close(&mut self) -> bool {
        dispatch!(&mut self.0, state => state.prepare_close())
    }

    /// Like [`Self::prepare_close`], for the next `Freeze`. `directory` may be out of date.
    pub fn prepare_freeze(&mut self, directory: &Directory) -> bool {
        match &mut self.0 {
            ByRules::Legacy(state) => state.prepare_freeze(directory),
            ByRules::Current(_) => false,
        }
    }

    /// Returns the batch to which a `CloseFunding` would apply now.
    pub fn get_funding_batch(&self) -> Option<BatchId> {
        dispatch!(&self.0, state => state.get_funding_batch())
    }

    /// Returns whether the batch of [`Self::get_funding_batch`] need not wait for its timeout. It is
    /// advice for the leader, cheap enough to ask after every entry, and no result depends on it.
    pub fn is_funding_ready(&mut self) -> bool {
        dispatch!(&mut self.0, state => state.is_funding_ready())
    }

    /// Returns each batch whose funding is open, with the members that have trades in it. It is for
    /// monitoring, and no result depends on it.
    pub fn list_answer_states(&self) -> Vec<(BatchId, Vec<(MemberId, AnswerState)>)> {
        dispatch!(&self.0, state => state.iter_answer_states().map(|(id, it)| (id, it.collect())).collect())
    }

    /// Returns the result of the batch whose funding has closed, until it settles.
    pub fn proposal(&self) -> Option<&Arc<Proposal>> {
        dispatch!(&self.0, state => state.proposal())
    }

    /// From rules 6: returns the totals of the batch whose funding has closed, until it settles.
    pub fn get_final_totals(&self) -> Option<Arc<FinalTotals>> {
        match &self.0 {
            ByRules::Legacy(_) => None,
            ByRules::Current(state) => state.get_final_totals(),
        }
    }

    /// Returns the digest of a batch that is frozen and not yet settled.
    pub fn get_positions_digest(&self, batch_id: BatchId) -> Option<Digest> {
        dispatch!(&self.0, state => state.get_positions_digest(batch_id))
    }

    pub fn chain(&self) -> &CertificateChain {
        dispatch!(&self.0, state => state.chain())
    }

    fn register(&self) -> &Register {
        dispatch!(&self.0, state => &state.register)
    }

    /// `agreements` come from [`crate::Admission::list_agreements`].
    pub fn get_account(&self, member: MemberId, agreements: Vec<Agreement>) -> AccountView {
        let account = self.register().accounts.get(member.to_index());
        let mut holdings = account.map(|account| account.list_holdings()).unwrap_or_default();
        for holding in &mut holdings {
            holding.reserved =
                dispatch!(&self.0, state => state.get_reserved(member, holding.asset));
        }
        AccountView { last_settled: self.chain().batch_id, holdings, agreements }
    }

    /// See [`kairn_protocol::NodeView::is_funding_enabled`].
    pub fn get_funding_switch(&self, member: MemberId) -> Option<bool> {
        dispatch!(&self.0, state => state.get_funding_switch(member))
    }

    /// Visits the non-zero balances, by member and then by asset.
    pub fn for_each_balance(&self, mut visit: impl FnMut(MemberId, AssetId, u64)) {
        for (member, account) in iter_member_ids().zip(&self.register().accounts) {
            account.balances.iter().for_each(|(asset, amount)| visit(member, asset, amount));
        }
    }

    pub fn get_supply(&self, asset: AssetId) -> u64 {
        self.register().supplies.get(asset)
    }

    /// Returns the holders of `asset` after the last settled batch. It is `None` until a batch of rules 6 has
    /// settled, and between `CloseFunding` and `Settle`.
    pub fn copy_holders(&self, asset: AssetId) -> Option<HolderCopy> {
        match &self.0 {
            ByRules::Current(state) => state.copy_holders(Some([asset].into())),
            ByRules::Legacy(_) => None,
        }
    }

    /// Returns the holders that the caller must store, if the last applied entry ended a day, or settled a batch for
    /// which an issuer had requested a record. The ledger does not keep them.
    pub fn copy_due_holders(&self) -> Option<HolderCopy> {
        match &self.0 {
            ByRules::Current(state) => state.copy_due_holders(),
            ByRules::Legacy(_) => None,
        }
    }

    /// From rules 6: returns the current or last default of each member that has had one.
    pub fn list_defaults(&self) -> Vec<(MemberId, DefaultRecord)> {
        match &self.0 {
            ByRules::Current(state) => state.list_defaults(),
            ByRules::Legacy(_) => Vec::new(),
        }
    }

    /// Returns the members that have rolled trades, in descending order of value.
    pub fn list_member_backlogs(&self) -> Vec<MemberBacklog> {
        dispatch!(&self.0, state => state.list_member_backlogs())
    }

    /// From rules 6, a trade for which [`crate::Admission::owns_trade`] holds is pending too.
    pub fn is_trade_pending(&self, number: TradeNumber) -> bool {
        dispatch!(&self.0, state => state.is_trade_pending(number))
    }

    /// From rules 6: returns how many trades of the oldest frozen batch were accepted by an earlier one.
    pub fn count_joined_trades(&self) -> usize {
        match &self.0 {
            ByRules::Legacy(_) => 0,
            ByRules::Current(state) => state.count_joined_trades(),
        }
    }

    /// Returns the earliest settlement date for which a matched trade waits. It is date 0 if a trade without
    /// one waits for the opening.
    pub fn find_awaited_date(&self) -> Option<TradeDate> {
        match &self.0 {
            ByRules::Legacy(_) => None,
            ByRules::Current(state) => state.find_awaited_date(),
        }
    }

    /// Returns about the new memory that one batch needs if a date opens, or a member ends a long outage.
    pub fn estimate_burst_bytes(&self) -> usize {
        match &self.0 {
            ByRules::Legacy(_) => 0,
            ByRules::Current(state) => state.estimate_burst_bytes(),
        }
    }

    /// Returns the number of settled trades, cancelled ones included.
    pub fn settled_trade_count(&self) -> u64 {
        dispatch!(&self.0, state => state.settled_trade_count())
    }

    pub fn pending_trade_count(&self) -> u64 {
        dispatch!(&self.0, state => state.pending_trade_count())
    }

    /// Shares most of the state copy-on-write. Returns `None` between `CloseFunding` and `Settle`.
    pub fn take_snapshot(&self) -> Option<SettlementSnapshot> {
        Some(SettlementSnapshot(match &self.0 {
            ByRules::Legacy(state) => ByRules::Legacy(Box::new(state.take_snapshot()?)),
            ByRules::Current(state) => ByRules::Current(Box::new(state.take_snapshot()?)),
        }))
    }

    /// Reads exactly the bytes that [`SettlementSnapshot::write`] wrote.
    pub fn read_snapshot(reader: &mut dyn Read, options: SettlementOptions) -> io::Result<Self> {
        Self::read_paged_snapshot(reader, None, options)
    }

    /// Reads what [`SettlementSnapshot::write_paged`] wrote.
    pub fn read_paged_snapshot(
        reader: &mut dyn Read,
        pages: PageInput,
        options: SettlementOptions,
    ) -> io::Result<Self> {
        let reader = SnapshotReader::new(reader, SNAPSHOT_MAGIC)?.with_pages(pages);
        Ok(Self(match reader.is_format_3() {
            true => ByRules::Current(Box::new(CurrentSettlement::read_snapshot(reader, options)?)),
            false => ByRules::Legacy(Box::new(LegacySettlement::read_snapshot(reader, options)?)),
        }))
    }
}
