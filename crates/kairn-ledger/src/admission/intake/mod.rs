//! From rules 6: members' trade streams, matching, and instructions for ids.

mod agreements;
mod id_records;
mod instructions;
mod rows;
mod trade_stream;
mod unmatched;

use std::{collections::BTreeMap, io, sync::Arc};

use kairn_protocol::{BatchId, CounterpartyRecord, MemberId, TradeDate, prefetch_value};

pub use self::unmatched::ExpectedMatches;
use self::unmatched::UnmatchedTrades;
pub(super) use self::{
    agreements::{Agreements, PairState},
    id_records::{IdRecord, IdRecords},
    rows::GroupRules,
    trade_stream::TradeStream,
};
use crate::{
    admission::entry_index::EntryIndex,
    book_change::BookChange,
    lookahead::PrefetchStep,
    prepare::PreparedRowGroup,
    snapshot::{SnapshotReader, SnapshotWriter},
};

#[derive(Clone, Debug, Default)]
pub(super) struct TradeIntake {
    pub agreements: Agreements,
    pub id_records: IdRecords,
    /// By the member that instructed, and then by counterparty.
    pub counterparty_records: BTreeMap<MemberId, Arc<BTreeMap<MemberId, CounterpartyRecord>>>,
    pub unmatched: UnmatchedTrades,
    /// By trade date: the latest settlement date that extends the retention of its ids.
    pub settlement_dates: BTreeMap<TradeDate, TradeDate>,
    /// By member.
    pub streams: Vec<Arc<TradeStream>>,
}

impl TradeIntake {
    pub fn add_members(&mut self, member_count: usize) {
        self.agreements.add_members(member_count);
        self.streams.resize_with(member_count, Arc::default);
    }

    /// `submitter` and the rows may be invalid.
    #[inline(always)]
    pub fn prefetch_group(
        &self,
        submitter: MemberId,
        group: &PreparedRowGroup,
        index: &EntryIndex,
        step: PrefetchStep,
    ) {
        let Some(stream) = self.streams.get(submitter.to_index()) else { return };
        match step {
            PrefetchStep::Pointees => {
                group.prefetch_rows();
                prefetch_value(&**stream);
                self.agreements.prefetch_submitter(submitter);
            }
            PrefetchStep::Rows => stream.prefetch_results(),
            PrefetchStep::Targets => {
                group.match_rows.iter().for_each(|row| self.unmatched.prefetch_trade(row.0));
                for row in &group.terms_rows {
                    match index.find_first_trade(row.lookup_index) {
                        Some(record) => self.unmatched.prefetch_trade(record.number),
                        None => self.agreements.prefetch_pair(submitter, row.terms.counterparty),
                    }
                }
            }
        }
    }

    /// Follows the `Freeze` of `batch_id`, after which the ledger's clock shows `time_ms`.
    pub fn end_batch(
        &mut self,
        batch_id: BatchId,
        time_ms: u64,
        index_floor: TradeDate,
    ) -> Vec<BookChange> {
        self.agreements.reset_batch_counts();
        self.id_records.remove_dates_before(index_floor);
        self.settlement_dates.retain(|trade_date, _| *trade_date >= index_floor);
        self.unmatched.hand_over_old_trades(batch_id, time_ms)
    }

    pub fn write_snapshot(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        assert_eq!(self.agreements.get_late_batch(), None, "a snapshot needs the final totals");
        writer.write_items(&self.agreements.members)?;
        writer.write_value(&self.agreements.default_limits)?;
        writer.write_items(&self.id_records.0)?;
        writer.write_items(&self.counterparty_records)?;
        writer.write_value(&self.settlement_dates)?;
        writer.write_items(&self.streams)?;
        self.unmatched.write_snapshot(writer)
    }

    pub fn read_snapshot(reader: &mut SnapshotReader) -> io::Result<Self> {
        Ok(Self {
            agreements: Agreements::new(reader.collect_items::<Arc<_>, _>()?, reader.read_value()?),
            id_records: IdRecords(reader.collect_items::<(_, Arc<_>), _>()?),
            counterparty_records: reader.collect_items::<(_, Arc<_>), _>()?,
            settlement_dates: reader.read_value()?,
            streams: reader.collect_items::<Arc<_>, _>()?,
            unmatched: UnmatchedTrades::read_snapshot(reader)?,
        })
    }
}
