//! `outcomes.csv`: follows each accepted trade until it settles, is cancelled, or the run ends.

use std::{collections::BTreeMap, path::Path};

use hashbrown::{HashMap, HashSet};
use kairn_protocol::{
    BatchId, FundingCall, MemberId, Row, RowGroup, RowResult, RowResults, Statement, Trade,
    TradeId, TradeNumber,
};
use serde::{Deserialize, Serialize};

use super::{CollectError, OutputError, TableWriter, carried::CarriedPositions};

/// The keys of `report.json` that a replay writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeTotals {
    pub accepted: u64,
    pub settled: u64,
    pub pending: u64,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub cancelled: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl TradeTotals {
    pub fn new(settled: u64, pending: u64, cancelled: u64) -> Self {
        Self { accepted: settled + pending + cancelled, settled, pending, cancelled }
    }
}

pub(super) struct OutcomeWriter {
    table: TableWriter,
    /// The new trades of each incomplete batch, by their index in the batch.
    new_trades: BTreeMap<BatchId, Vec<Option<(Trade, TradeId)>>>,
    /// The emptied buffer of a complete batch, which saves the next one its page faults.
    spare_buffer: Vec<Option<(Trade, TradeId)>>,
    rolled_trades: HashMap<TradeNumber, (Trade, TradeId)>,
    settled_count: u64,
    cancelled_count: u64,
}

/// Both parties list a trade, so this also removes repeats.
fn sort_numbers(numbers: impl Iterator<Item = TradeNumber>) -> Vec<TradeNumber> {
    let mut numbers: Vec<_> = numbers.collect();
    numbers.sort_unstable();
    numbers.dedup();
    numbers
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
            cancelled_count: 0,
        })
    }

    pub(super) fn record_group(
        &mut self,
        submitter: MemberId,
        group: &RowGroup,
        results: &RowResults,
    ) -> Result<(), CollectError> {
        for (row, result) in group.iter_rows().zip(results.iter()) {
            if let (Row::Terms(row), RowResult::Accepted { number, .. }) = (row?, result?)
                && let Some(trade_id) = TradeId::from_parts(&group.id_prefix, row.id)
            {
                self.record_trade(row.terms.to_trade(submitter, number), trade_id);
            }
        }
        Ok(())
    }

    #[inline]
    pub(super) fn record_trade(&mut self, trade: Trade, trade_id: TradeId) {
        let number = trade.number;
        let trade_ids = self.new_trades.entry(number.batch_id());
        let trade_ids = trade_ids.or_insert_with(|| std::mem::take(&mut self.spare_buffer));
        let index = number.index_in_batch() as usize;
        trade_ids.resize(trade_ids.len().max(index + 1), None);
        trade_ids[index] = Some((trade, trade_id));
    }

    pub(super) fn find_rolled_trade(&self, number: TradeNumber) -> Result<Trade, CollectError> {
        self.rolled_trades
            .get(&number)
            .map(|(trade, _)| *trade)
            .ok_or(CollectError::UnknownTrade(number))
    }

    /// From rules 6: returns the numbers of edges and of legs of a batch, given the calls of all
    /// members. The ledger's counts omit the `waiting` trades.
    pub(super) fn count_edges_and_legs(
        &self,
        batch_id: BatchId,
        calls: &[(MemberId, FundingCall)],
        waiting: impl Iterator<Item = Trade>,
    ) -> Result<(u64, u64), CollectError> {
        let lists = calls.iter().filter_map(|(_, call)| call.carried.as_ref());
        let mut omitted =
            sort_numbers(lists.flat_map(|it| it.withdrawn.iter())).into_iter().peekable();
        let new = self.new_trades.get(&batch_id).into_iter().flatten().flatten().map(|it| it.0);
        let new = new.filter(|trade| omitted.next_if_eq(&trade.number).is_none());
        let earlier = calls.iter().flat_map(|(_, call)| call.retried.iter());
        let mut legs = HashSet::new();
        for trade in new.chain(waiting).map(Ok).chain(earlier.map(|it| self.find_rolled_trade(it)))
        {
            let Trade { buyer, seller, instrument, .. } = trade?;
            legs.insert(((buyer.min(seller), buyer.max(seller)), instrument));
        }
        let edges: HashSet<_> = legs.iter().map(|(edge, _)| edge).collect();
        Ok((edges.len() as u64, legs.len() as u64))
    }

    /// Writes the trades that settled or were cancelled in `batch_id`, given the statements of all members.
    /// It removes them from `carried`, which is present if the batch carries trades.
    pub(super) fn write_batch(
        &mut self,
        batch_id: BatchId,
        statements: &[Statement],
        mut carried: Option<&mut CarriedPositions>,
    ) -> Result<(), CollectError> {
        let retried = statements.iter().flat_map(|it| it.retried.iter().chain(it.cancelled.iter()));
        let rolled = statements.iter().flat_map(|it| &it.rolled).flat_map(|(_, set)| set.iter());
        let cancelled = sort_numbers(statements.iter().flat_map(|it| it.cancelled.iter()));
        let mut rolled = sort_numbers(rolled).into_iter().peekable();
        // Retried trades are older than new ones, so one pass over `rolled` serves both.
        for number in sort_numbers(retried) {
            if rolled.next_if_eq(&number).is_none() {
                let (trade, trade_id) =
                    self.rolled_trades.remove(&number).ok_or(CollectError::UnknownTrade(number))?;
                if cancelled.binary_search(&number).is_ok() {
                    self.cancelled_count += 1;
                    self.write_outcome(trade_id, "cancelled", batch_id)?;
                    continue;
                }
                self.write_settled(trade_id, batch_id)?;
                if let Some(carried) = &mut carried {
                    carried.add_sides(&trade, -1);
                }
            }
        }
        let mut new_trades = self.new_trades.remove(&batch_id).unwrap_or_default();
        for &(trade, trade_id) in new_trades.iter().flatten() {
            if rolled.next_if_eq(&trade.number).is_some() {
                self.rolled_trades.insert(trade.number, (trade, trade_id));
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
        let mut pending: Vec<_> = self.rolled_trades.into_values().collect();
        pending.extend(self.new_trades.into_values().flatten().flatten());
        pending.sort_unstable_by_key(|(trade, _)| trade.number);
        for (_, trade_id) in &pending {
            self.table
                .push_text(trade_id.as_bytes())
                .push_name("pending")
                .push_name("")
                .end_row()?;
        }
        self.table.finish()?;
        Ok(TradeTotals::new(self.settled_count, pending.len() as u64, self.cancelled_count))
    }

    #[inline]
    fn write_settled(&mut self, trade_id: TradeId, batch_id: BatchId) -> Result<(), OutputError> {
        self.settled_count += 1;
        self.write_outcome(trade_id, "settled", batch_id)
    }

    #[inline]
    fn write_outcome(
        &mut self,
        trade_id: TradeId,
        status: &str,
        batch_id: BatchId,
    ) -> Result<(), OutputError> {
        self.table.push_text(trade_id.as_bytes()).push_name(status);
        self.table.push_integer(batch_id.0).end_row()
    }
}
