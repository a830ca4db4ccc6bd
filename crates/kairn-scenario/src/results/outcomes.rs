//! `outcomes.csv`: follows each accepted trade until it settles or the run ends.

use std::{collections::BTreeMap, path::Path};

use hashbrown::HashMap;
use kairn_protocol::{BatchId, Statement, TradeAck, TradeAcks, TradeGroup, TradeId, TradeNumber};
use serde::{Deserialize, Serialize};

use super::{CollectError, OutputError, TableWriter};

/// The first three keys of `report.json`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeTotals {
    pub accepted: u64,
    pub settled: u64,
    pub pending: u64,
}

pub(super) struct OutcomeWriter {
    table: TableWriter,
    /// The new trades of each incomplete batch, by their index in the batch.
    new_trades: BTreeMap<BatchId, Vec<Option<TradeId>>>,
    /// The emptied buffer of a complete batch, which saves the next one its page faults.
    spare_buffer: Vec<Option<TradeId>>,
    rolled_trades: HashMap<TradeNumber, TradeId>,
    settled_count: u64,
}

/// Both parties list a trade, so this also removes repeats.
fn sort_numbers(numbers: impl Iterator<Item = TradeNumber>) -> Vec<TradeNumber> {
    let mut numbers: Vec<_> = numbers.collect();
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}

fn iter_new_trades(
    batch_id: BatchId,
    trade_ids: &[Option<TradeId>],
) -> impl Iterator<Item = (TradeNumber, TradeId)> {
    let numbers = (0..).map(move |index| TradeNumber::new(batch_id, index));
    numbers.zip(trade_ids).filter_map(|(number, trade_id)| Some((number, (*trade_id)?)))
}

impl OutcomeWriter {
    pub(super) fn create(output_directory: &Path) -> Result<Self, OutputError> {
        let header = "trade_id,status,batch_id";
        Ok(Self {
            table: TableWriter::create(output_directory, "outcomes.csv", header)?,
            new_trades: BTreeMap::new(),
            spare_buffer: Vec::new(),
            rolled_trades: HashMap::new(),
            settled_count: 0,
        })
    }

    pub(super) fn record_group(
        &mut self,
        group: &TradeGroup,
        acks: &TradeAcks,
    ) -> Result<(), CollectError> {
        for (row, ack) in group.iter_rows().zip(acks.iter()) {
            let trade_id = TradeId::from_parts(&group.id_prefix, row?.id_suffix);
            if let (TradeAck::Accepted(number), Some(trade_id)) = (ack, trade_id) {
                self.record_trade(number, trade_id);
            }
        }
        Ok(())
    }

    #[inline]
    pub(super) fn record_trade(&mut self, number: TradeNumber, trade_id: TradeId) {
        let trade_ids = self.new_trades.entry(number.batch_id());
        let trade_ids = trade_ids.or_insert_with(|| std::mem::take(&mut self.spare_buffer));
        let index = number.index_in_batch() as usize;
        trade_ids.resize(trade_ids.len().max(index + 1), None);
        trade_ids[index] = Some(trade_id);
    }

    /// Writes the trades that settled in `batch_id`, given the statements of all members.
    pub(super) fn write_batch(
        &mut self,
        batch_id: BatchId,
        statements: &[Statement],
    ) -> Result<(), CollectError> {
        let retried = statements.iter().flat_map(|it| it.retried.iter().chain(it.cancelled.iter()));
        let rolled = statements.iter().flat_map(|it| &it.rolled).flat_map(|(_, set)| set.iter());
        let mut rolled = sort_numbers(rolled).into_iter().peekable();
        // Retried trades are older than new ones, so one pass over `rolled` serves both.
        for number in sort_numbers(retried) {
            if rolled.next_if_eq(&number).is_none() {
                let trade_id = self.rolled_trades.remove(&number);
                self.write_settled(trade_id.ok_or(CollectError::UnknownTrade(number))?, batch_id)?;
            }
        }
        let mut new_trades = self.new_trades.remove(&batch_id).unwrap_or_default();
        for (number, trade_id) in iter_new_trades(batch_id, &new_trades) {
            if rolled.next_if_eq(&number).is_some() {
                self.rolled_trades.insert(number, trade_id);
            } else {
                self.write_settled(trade_id, batch_id)?;
            }
        }
        new_trades.clear();
        self.spare_buffer = new_trades;
        rolled.next().map_or(Ok(()), |number| Err(CollectError::UnknownTrade(number)))
    }

    /// Writes the pending trades.
    pub(super) fn finish(mut self) -> Result<TradeTotals, OutputError> {
        let mut pending: Vec<_> = self.rolled_trades.into_iter().collect();
        for (batch_id, trade_ids) in &self.new_trades {
            pending.extend(iter_new_trades(*batch_id, trade_ids));
        }
        pending.sort_unstable_by_key(|(number, _)| *number);
        for (_, trade_id) in &pending {
            self.table
                .push_text(trade_id.as_bytes())
                .push_name("pending")
                .push_name("")
                .end_row()?;
        }
        self.table.finish()?;
        let (settled, pending) = (self.settled_count, pending.len() as u64);
        Ok(TradeTotals { accepted: settled + pending, settled, pending })
    }

    #[inline]
    fn write_settled(&mut self, trade_id: TradeId, batch_id: BatchId) -> Result<(), OutputError> {
        self.settled_count += 1;
        self.table.push_text(trade_id.as_bytes()).push_name("settled");
        self.table.push_integer(batch_id.0).end_row()
    }
}
