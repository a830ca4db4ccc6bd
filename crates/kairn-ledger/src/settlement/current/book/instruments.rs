//! Keeps the trades of blocked instruments out of batches, and cancels those of retired ones.

use std::collections::{BTreeMap, BTreeSet};

use kairn_netting::close::get_shard;
use kairn_protocol::{AssetId, BatchId, Event, InstrumentStatus};

use super::{Book, ParkingCause};
use crate::settlement::recording::Notices;

/// Removes and returns the instruments for which no earlier batch is in flight.
fn take_due_assets(
    pending: &mut BTreeMap<AssetId, BatchId>,
    last_settled: BatchId,
) -> BTreeSet<AssetId> {
    let due = pending.extract_if(.., |_, first_batch| *first_batch <= last_settled.next());
    due.map(|(asset, _)| asset).collect()
}

/// Returns the shards of `assets`, in ascending order.
pub(super) fn list_shards(assets: &BTreeSet<AssetId>) -> BTreeSet<usize> {
    assets.iter().map(|asset| get_shard(*asset)).collect()
}

impl Book {
    /// It applies from the collecting batch. The frozen batches keep their trades, and still try the backlog.
    pub fn set_status(
        &mut self,
        assets: &[AssetId],
        status: InstrumentStatus,
        last_settled: BatchId,
    ) {
        let (first_batch, is_blocked) =
            (self.collecting_batch(), status != InstrumentStatus::Active);
        let (state, mut newly_blocked) = (&mut self.instruments, BTreeSet::new());
        for &asset in assets {
            state.is_blocked.resize(state.is_blocked.len().max(asset.to_index() + 1), false);
            let was_blocked =
                std::mem::replace(&mut state.is_blocked[asset.to_index()], is_blocked);
            if !is_blocked {
                state.pending_withdrawals.remove(&asset);
            } else if !was_blocked {
                state.pending_withdrawals.insert(asset, first_batch);
                newly_blocked.insert(asset);
            }
            if status == InstrumentStatus::Retired {
                state.pending_cancellations.entry(asset).or_insert(first_batch);
            }
        }
        self.is_scan_due |= !is_blocked;
        let joined =
            list_shards(&newly_blocked).into_iter().flat_map(|it| self.collector.iter_shard(it));
        let mut joined =
            Vec::from_iter(joined.filter(|it| newly_blocked.contains(&it.trade.instrument)));
        joined.sort_by_key(|eligible| eligible.trade.number);
        for eligible in joined {
            self.collector.withdraw(&eligible.trade);
            self.park_trade(eligible.into(), ParkingCause::InstrumentBlocked);
        }
        self.withdraw_blocked_backlog(last_settled);
    }

    /// Follows each `Settle`.
    pub fn withdraw_blocked_backlog(&mut self, last_settled: BatchId) {
        let assets = take_due_assets(&mut self.instruments.pending_withdrawals, last_settled);
        let waiting = list_shards(&assets).into_iter().flat_map(|it| self.backlog.iter_shard(it));
        let mut waiting =
            Vec::from_iter(waiting.filter(|it| assets.contains(&it.trade.instrument)));
        waiting.sort_by_key(|eligible| eligible.trade.number);
        for eligible in waiting {
            self.backlog.withdraw(eligible.trade.number);
            self.park_trade(eligible.into(), ParkingCause::InstrumentBlocked);
        }
    }

    /// Precedes each `Freeze`. Once no earlier batch is in flight, every trade of a retired instrument is parked.
    pub fn cancel_retired_trades(&mut self, last_settled: BatchId, notices: &mut Notices) {
        let assets = take_due_assets(&mut self.instruments.pending_cancellations, last_settled);
        if assets.is_empty() {
            return;
        }
        let parked = self.parked.iter().map(|(_, parked)| parked.submitted.trade);
        let trades = parked.chain(self.schedule.trades.iter_trades());
        let trades = trades
            .filter(|it| assets.contains(&it.instrument) && !self.cancelled.contains(&it.number));
        let mut trades = Vec::from_iter(trades);
        trades.sort_unstable_by_key(|trade| trade.number);
        let mut successors = Vec::new();
        for trade in trades {
            let found = self.find_trade(trade.number).expect("the trade is parked");
            successors.extend(self.cancel_for_both_parties(found));
            let event = || Event::CancelledByRetirement { trade: trade.number };
            notices.extend([trade.buyer, trade.seller].map(|party| (party, event())));
        }
        self.cancel_successors(successors, notices);
    }
}
