//! `outcomes.csv`: follows each accepted trade until it settles, is cancelled or split, or the run ends.

use std::{collections::BTreeMap, path::Path};

use hashbrown::{HashMap, HashSet};
use kairn_protocol::{
    AssetId, BatchId, FundingCall, MemberId, Row, RowGroup, RowResult, RowResults, Statement,
    Trade, TradeId, TradeNumber, TradeSplit, TradeStatus,
};
use serde::{Deserialize, Serialize};

use super::{CollectError, OutputError, TableWriter, carried::CarriedPositions};
use crate::scenario::format_trade_id;

/// The keys of `report.json` that a replay writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeTotals {
    pub accepted: u64,
    pub settled: u64,
    pub pending: u64,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub cancelled: u64,
    /// The trades that two children replaced. Children count in every total but `accepted`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub split: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl TradeTotals {
    pub fn new(settled: u64, pending: u64, cancelled: u64) -> Self {
        Self { accepted: settled + pending + cancelled, settled, pending, cancelled, split: 0 }
    }

    pub fn add_splits(self, split: u64) -> Self {
        Self { accepted: self.accepted - split, split, ..self }
    }
}

/// What a split adds to the row of its parent or of a child.
#[derive(Clone, Copy, Default)]
struct Lineage {
    /// For a child: its part, and that of its parent unless that is the submitted trade.
    parts: Option<(u16, Option<u16>)>,
    /// The batch that accepted the trade's children.
    split_batch: Option<BatchId>,
}

pub(super) struct OutcomeWriter {
    /// Whether the file has the columns of children.
    has_splits: bool,
    /// The splits that are not applied yet, by the number of their first child.
    new_splits: BTreeMap<TradeNumber, TradeSplit>,
    lineages: HashMap<TradeNumber, Lineage>,
    split_count: u64,
    pending_count: u64,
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
    pub(super) fn create(output_directory: &Path, has_splits: bool) -> Result<Self, OutputError> {
        let header = match has_splits {
            true => "trade_id,status,batch_id,parent_id,quantity,amount",
            false => "trade_id,status,batch_id",
        };
        Ok(Self {
            has_splits,
            new_splits: BTreeMap::new(),
            lineages: HashMap::new(),
            split_count: 0,
            pending_count: 0,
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

    /// The parent's row may be in another stream, and arrive later.
    pub(super) fn record_split(&mut self, split: TradeSplit) {
        self.new_splits.insert(split.children[0].number, split);
    }

    /// Adds the children that `batch_id` accepted. All rows through that batch must have been recorded.
    pub(super) fn apply_splits(&mut self, batch_id: BatchId) -> Result<(), CollectError> {
        while let Some(entry) =
            self.new_splits.first_entry().filter(|it| it.key().batch_id() <= batch_id)
        {
            let TradeSplit { parent, children } = entry.remove();
            let find_new = || {
                *self.new_trades.get(&parent.batch_id())?.get(parent.index_in_batch() as usize)?
            };
            let found = self.rolled_trades.get(&parent).copied().or_else(find_new);
            let (trade, trade_id) = found.ok_or(CollectError::UnknownTrade(parent))?;
            let lineage = self.lineages.entry(parent).or_default();
            lineage.split_batch = Some(children[0].number.batch_id());
            let parent_part = lineage.parts.map(|(part, _)| part);
            for child in children {
                let lineage = Lineage { parts: Some((child.part, parent_part)), split_batch: None };
                self.lineages.insert(child.number, lineage);
                self.record_trade(child.to_trade(&trade), trade_id);
            }
        }
        Ok(())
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
        let leg_count = legs.iter().filter(|(_, asset)| *asset != AssetId::CASH).count();
        Ok((edges.len() as u64, leg_count as u64))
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
                    self.write_outcome(&trade, &trade_id, TradeStatus::Cancelled(batch_id))?;
                    continue;
                }
                self.write_outcome(&trade, &trade_id, TradeStatus::Settled(batch_id))?;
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
                self.write_outcome(&trade, &trade_id, TradeStatus::Settled(batch_id))?;
            }
        }
        new_trades.clear();
        self.spare_buffer = new_trades;
        rolled.next().map_or(Ok(()), |number| Err(CollectError::UnknownTrade(number)))
    }

    /// Writes the pending trades.
    pub(super) fn finish(mut self) -> Result<TradeTotals, OutputError> {
        let mut pending: Vec<_> = std::mem::take(&mut self.rolled_trades).into_values().collect();
        pending.extend(std::mem::take(&mut self.new_trades).into_values().flatten().flatten());
        pending.sort_unstable_by_key(|(trade, _)| trade.number);
        for (trade, trade_id) in &pending {
            self.write_outcome(trade, trade_id, TradeStatus::Pending)?;
        }
        self.table.finish()?;
        let totals = TradeTotals::new(self.settled_count, self.pending_count, self.cancelled_count);
        Ok(totals.add_splits(self.split_count))
    }

    #[inline]
    fn write_outcome(
        &mut self,
        trade: &Trade,
        trade_id: &TradeId,
        status: TradeStatus,
    ) -> Result<(), OutputError> {
        let lineage = self.has_splits.then(|| self.lineages.remove(&trade.number)).flatten();
        let Lineage { parts, split_batch } = lineage.unwrap_or_default();
        let (name, batch_id, count) = match status {
            _ if split_batch.is_some() => ("split", split_batch, &mut self.split_count),
            TradeStatus::Settled(it) => ("settled", Some(it), &mut self.settled_count),
            TradeStatus::Cancelled(it) => ("cancelled", Some(it), &mut self.cancelled_count),
            TradeStatus::Pending => ("pending", None, &mut self.pending_count),
        };
        *count += 1;
        let row = match parts {
            Some((part, _)) => {
                self.table.push_text(format_trade_id(trade_id, Some(part)).as_bytes())
            }
            None => self.table.push_text(trade_id.as_bytes()),
        };
        match batch_id {
            Some(batch_id) => row.push_name(name).push_integer(batch_id.0),
            None => row.push_name(name).push_name(""),
        };
        if let Some((_, parent_part)) = parts {
            row.push_text(format_trade_id(trade_id, parent_part).as_bytes());
            row.push_integer(trade.quantity).push_integer(trade.amount);
        } else if self.has_splits {
            row.push_name("").push_name("").push_name("");
        }
        row.end_row()
    }
}
