//! The trades of the closed batch, and the changes of the backlog that it has yet to apply.

use std::sync::Arc;

use kairn_netting::{
    Parallelism,
    close::{Close, FrozenBatch, get_shard},
};
use kairn_protocol::{AssetId, MemberId, TradeNumber};

use super::BatchTrades;

#[derive(Clone, Debug)]
pub(super) struct ClosedTrades {
    /// It still lists the trades that the close rolls.
    pub trades: BatchTrades,
    pub close: Arc<Close>,
    pub parallelism: Parallelism,
    pub unapplied: Option<UnappliedChanges>,
}

/// What the backlog does not have yet.
#[derive(Clone, Debug)]
pub(super) struct UnappliedChanges {
    pub batch: Arc<FrozenBatch>,
    /// The covers that changed after the close. `None` stands for all assets of the member.
    pub cover_changes: Vec<(MemberId, Option<AssetId>)>,
}

impl ClosedTrades {
    /// Returns whether the trade joined this batch, and settles in it.
    pub fn is_settling(&self, number: TradeNumber) -> bool {
        self.trades.find_locator(number).is_some_and(|locator| {
            let shard = get_shard(locator.to_search_key(number).instrument);
            self.close.shards[shard].find_change(number).is_none()
        })
    }

    /// Returns the buyer and the seller of a trade that was in the batch, or that the close changed.
    pub fn find_parties(&self, number: TradeNumber) -> Option<[MemberId; 2]> {
        let parties = self.trades.find_locator(number).map(|it| [it.buyer, it.seller]);
        parties.or_else(|| self.close.find_change(number).map(|it| [it.buyer, it.seller]))
    }
}
