//! Snapshots of `Settlement`. They hold no derived data: positions are netted again on reading.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, Write},
    sync::Arc,
};

use kairn_netting::legacy::{CoverChanges, WaitingTrades};
use kairn_protocol::{AssetId, BatchId, Digest, MemberId, Principal, Trade};

use super::{
    LegacySettlement, backlog::Backlog, backlog::Tag, backlog_totals::BacklogTotals,
    freeze::Frozen, freeze::OpenBatch, freeze_preparation::NettedPrefix,
    instructions::Instructions, trade_list::TradeList,
};
use crate::{
    settlement::{
        cover::MemberState,
        progress::SettlementOptions,
        register::{Account, Register, SNAPSHOT_MAGIC},
    },
    snapshot::{Sections, SnapshotReader, SnapshotWriter},
};

/// The state of a [`Settlement`] after one entry. Another thread can write it out.
#[derive(Clone, Debug)]
pub struct LegacySnapshot {
    /// Without its waiting trades, which the next entry would otherwise have to copy.
    state: LegacySettlement,
    changed_queues: Vec<(MemberId, AssetId)>,
    cover_changes: CoverChanges,
}

impl LegacySnapshot {
    /// Writes bytes that depend only on the applied entries.
    pub fn write(self, writer: &mut dyn Write) -> io::Result<()> {
        let Self { state, changed_queues, cover_changes } = self;
        let mut sections = Sections::default();
        sections.insert("unmatched", &state.instructions.unmatched);
        sections.insert("hold_sequences", &state.instructions.hold_sequences);
        sections.insert("trade_hashers", &state.trade_hashers);
        let certifying = state.iter_frozen().filter(|batch| !batch.trades_digests.is_empty());
        let trades_digests = certifying.map(|batch| (batch.batch_id, batch.trades_digests.clone()));
        sections.insert("trades_digests", &BTreeMap::from_iter(trades_digests));
        sections.insert("held_conflicts", &state.held_conflicts);
        sections.insert("funding_switches", &state.funding_switches);
        sections.insert("authorisation_origins", &state.authorisation_origins);
        sections.insert("uncredited_references", &state.uncredited_references);
        sections.insert("marks", &state.backlog.list_marks());
        sections.insert("changed_queues", &changed_queues);
        sections.insert("cover_changes", &cover_changes);
        sections.insert("last_resolution", &state.last_resolution);
        sections.insert("last_absences", &state.last_absences);
        let carrying = state.iter_frozen().find(|batch| batch.carried.is_some());
        sections
            .insert("carrying_batch", &carrying.map(|it| (it.batch_id, it.call_digests.clone())));
        let mut writer = SnapshotWriter::new(writer, SNAPSHOT_MAGIC, sections, false)?;
        let counts =
            (state.accepted_trade_count, state.settled_trade_count, state.open_batches.len());
        writer.write_value(&(&state.chain, &state.members, &state.instructions, counts))?;
        state.register.write_snapshot(&mut writer)?;
        writer.write_items(&state.outcomes)?;
        writer.write_value(&state.backlog.cursor)?;
        writer.write_items(state.backlog.iter())?;
        for OpenBatch { frozen, caps, has_withheld_trades, .. } in &state.open_batches {
            writer.write_value(&(frozen.batch_id, frozen.close_time_ms, has_withheld_trades))?;
            writer.write_items(caps)?;
            writer.write_items(frozen.netted.trades().iter().zip(&frozen.submitters))?;
        }
        writer.write_items(state.collecting.iter())?;
        writer.write_sections()
    }
}

impl LegacySettlement {
    /// Shares the state copy-on-write. Returns `None` between `CloseFunding` and `Settle`.
    pub fn take_snapshot(&self) -> Option<LegacySnapshot> {
        self.closed_batch.is_none().then(|| LegacySnapshot {
            state: Self { waiting: Arc::default(), ..self.clone() },
            changed_queues: self.waiting.list_changes(),
            cover_changes: self.waiting.cover_changes.clone(),
        })
    }

    /// Reads exactly the bytes that [`LegacySnapshot::write`] wrote.
    pub fn read_snapshot(
        mut reader: SnapshotReader,
        options: SettlementOptions,
    ) -> io::Result<Self> {
        let (chain, members, mut instructions, counts): (_, Vec<MemberState>, Instructions, _) =
            reader.read_value()?;
        let (accepted_trade_count, settled_trade_count, open_batch_count): (_, _, usize) = counts;
        let register = Register::read_snapshot(&mut reader, members.len())?;
        let outcomes = reader.collect_items::<(Principal, Arc<_>), _>()?;

        let cursor = reader.read_value()?;
        let mut backlog = reader.collect_items::<(Trade, MemberId, Tag), Backlog>()?;
        backlog.cursor = cursor;
        let mut backlog_totals = BacklogTotals::default();
        backlog
            .iter()
            .for_each(|(trade, submitter, _)| backlog_totals.add_trade(&trade, submitter));
        backlog_totals.take_totals(true);

        let open_batches = (0..open_batch_count)
            .map(|_| read_open_batch(&mut reader, &register.accounts, options));
        let mut open_batches = open_batches.collect::<io::Result<VecDeque<_>>>()?;
        let collecting = Arc::new(reader.collect_items()?);
        let mut sections = reader.read_sections()?;
        let mut trades_digests: BTreeMap<BatchId, _> = sections.take("trades_digests")?;
        for frozen in open_batches.iter_mut().filter_map(|batch| Arc::get_mut(&mut batch.frozen)) {
            frozen.trades_digests = trades_digests.remove(&frozen.batch_id).unwrap_or_default();
        }
        instructions.unmatched = sections.take("unmatched")?;
        instructions.hold_sequences = sections.take("hold_sequences")?;
        instructions.index_cancelled_trades();
        backlog.restore_marks(sections.take("marks")?);
        let mut waiting = WaitingTrades::default();
        backlog.for_each_queued(|trades, kinds| waiting.add_trades(trades, kinds));
        for (member, asset) in sections.take::<Vec<_>>("changed_queues")? {
            waiting.mark_changed(member, asset);
        }
        waiting.cover_changes = sections.take("cover_changes")?;
        if let Some((batch_id, call_digests)) =
            sections.take::<Option<(BatchId, Vec<Digest>)>>("carrying_batch")?
        {
            let batch = open_batches.iter_mut().find(|batch| batch.frozen.batch_id == batch_id);
            let frozen = batch.and_then(|batch| Arc::get_mut(&mut batch.frozen));
            frozen.ok_or(io::ErrorKind::InvalidData)?.carry_trades(&waiting, call_digests);
        }
        let settlement = Self {
            waiting: Arc::new(waiting),
            last_resolution: sections.take("last_resolution")?,
            last_absences: sections.take("last_absences")?,
            options,
            chain,
            members,
            register,
            outcomes,
            collecting,
            spare_list: Default::default(),
            prepared_freeze: Default::default(),
            open_batches,
            closed_batch: None,
            backlog,
            backlog_totals,
            instructions,
            accepted_trade_count,
            settled_trade_count,
            trade_hashers: sections.take("trade_hashers")?,
            held_conflicts: sections.take("held_conflicts")?,
            funding_switches: sections.take("funding_switches")?,
            authorisation_origins: sections.take("authorisation_origins")?,
            uncredited_references: sections.take("uncredited_references")?,
        };
        sections.finish().map(|()| settlement)
    }
}

fn read_open_batch(
    reader: &mut SnapshotReader,
    accounts: &[Account],
    options: SettlementOptions,
) -> io::Result<OpenBatch> {
    let (batch_id, close_time_ms, has_withheld_trades) = reader.read_value()?;
    let caps = reader.collect_items::<Option<Arc<_>>, Vec<_>>()?;
    let list: TradeList = reader.collect_items()?;
    let parallelism = options.choose_parallelism(list.trades.len());
    let accounts = accounts.get(..caps.len()).ok_or(io::ErrorKind::InvalidData)?;
    let prefix = NettedPrefix::new(accounts.len());
    let (frozen, _) = Frozen::new(batch_id, close_time_ms, list, prefix, accounts, parallelism);
    let (search, prepared) = Default::default();
    Ok(OpenBatch { frozen: Arc::new(frozen), caps, has_withheld_trades, search, prepared })
}
