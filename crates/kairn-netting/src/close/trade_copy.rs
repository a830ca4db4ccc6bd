//! The trades of a collector or a frozen batch, copied for a snapshot while `Settlement` waits.

use super::{
    EligibleTrade, SHARD_COUNT,
    record::{Record, get_shard},
};

#[derive(Clone, Debug)]
pub struct TradeCopy {
    /// By shard: its trades, and the ascending indexes of those that were withdrawn after the `Freeze`.
    pub(super) shards: Vec<(Vec<Record>, Vec<usize>)>,
}

impl TradeCopy {
    /// Returns each trade with whether it was withdrawn, in the order of its source's `iter_trades`.
    pub fn iter_trades(&self) -> impl Iterator<Item = (EligibleTrade, bool)> {
        self.shards.iter().enumerate().flat_map(|(shard, (records, withdrawn))| {
            let records = records.iter().enumerate();
            records.map(move |(index, it)| {
                (it.to_trade(shard), withdrawn.binary_search(&index).is_ok())
            })
        })
    }
}

impl Default for TradeCopy {
    fn default() -> Self {
        Self { shards: vec![Default::default(); SHARD_COUNT] }
    }
}

impl Extend<(EligibleTrade, bool)> for TradeCopy {
    fn extend<I: IntoIterator<Item = (EligibleTrade, bool)>>(&mut self, trades: I) {
        for (eligible, is_withdrawn) in trades {
            let (records, withdrawn) = &mut self.shards[get_shard(eligible.trade.instrument)];
            withdrawn.extend(is_withdrawn.then_some(records.len()));
            records.push(Record::from_trade(&eligible));
        }
    }
}
