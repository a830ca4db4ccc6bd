//! What became of the trades of a settled batch.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{BatchId, CertifiedStatement, FundingCall, RollReason, Statement};

use crate::{BookedTrade, trade_rows::Rows};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TradeOutcome {
    Settled,
    Rolled(RollReason),
    Cancelled,
}

impl TradeOutcome {
    pub(crate) fn get_roll_reason(self) -> Option<RollReason> {
        match self {
            Self::Rolled(reason) => Some(reason),
            Self::Settled | Self::Cancelled => None,
        }
    }
}

/// A batch whose statement has passed every check.
pub struct SettledBatch<'a> {
    pub call: &'a FundingCall,
    pub certified: &'a CertifiedStatement,
    pub statement: &'a Statement,
    pub trades: BatchTrades,
}

impl SettledBatch<'_> {
    /// See [`BatchTrades::iter`].
    pub fn iter_trades(&self) -> impl Iterator<Item = (BookedTrade, TradeOutcome)> {
        self.trades.iter()
    }
}

/// The trades of a settled batch. A clone copies none, so an observer can read them later.
#[derive(Clone)]
pub struct BatchTrades {
    pub(crate) backlog_rows: BTreeMap<BatchId, Arc<Rows>>,
    pub(crate) new_rows: Arc<Rows>,
    pub(crate) outcomes: Arc<Outcomes>,
}

impl BatchTrades {
    /// Returns the retried, cancelled and new trades of the batch, in ascending order of number.
    /// The carried trades that the statement does not list have not changed, and are omitted.
    pub fn iter(&self) -> impl Iterator<Item = (BookedTrade, TradeOutcome)> {
        let earlier = self.outcomes.earlier.iter().flat_map(|(batch_id, outcomes)| {
            let rows = &self.backlog_rows[batch_id];
            outcomes.iter().map(|(index, outcome)| (rows.get_trade(*index as usize), *outcome))
        });
        let mut rolled = self.outcomes.new_rolled.iter().peekable();
        earlier.chain((0..self.new_rows.row_count()).map(move |index| {
            let roll = rolled.next_if(|(rolled_index, _)| *rolled_index == index);
            let outcome = roll.map(|(_, reason)| TradeOutcome::Rolled(*reason));
            (self.new_rows.get_trade(index), outcome.unwrap_or(TradeOutcome::Settled))
        }))
    }
}

/// The outcomes of a batch's trades, by table index. New trades that settled are not listed, so
/// that the work is proportional to the exceptions.
#[derive(Default)]
pub(crate) struct Outcomes {
    /// The retried and cancelled trades, by the batch that acknowledged them, and then by ascending index. No list
    /// is empty. After a long default there are millions, and one list of all would need fresh pages.
    pub(crate) earlier: BTreeMap<BatchId, Vec<(u32, TradeOutcome)>>,
    pub(crate) new_rolled: Vec<(usize, RollReason)>,
}

impl Outcomes {
    pub(crate) fn count_earlier(&self) -> usize {
        self.earlier.values().map(Vec::len).sum()
    }

    /// Returns the outcome of the trade at `index` in the table of the earlier batch `batch_id`.
    pub(crate) fn find_earlier(&self, batch_id: BatchId, index: usize) -> Option<TradeOutcome> {
        let outcomes = self.earlier.get(&batch_id)?;
        Some(outcomes[outcomes.binary_search_by_key(&index, |it| it.0 as usize).ok()?].1)
    }
}
