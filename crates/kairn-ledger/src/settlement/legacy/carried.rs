//! Carries the backlog from batch to batch by reference, from rules 4.
//!
//! At most one unsettled batch carries it. From that batch's `Freeze` to its `CloseFunding`, the
//! waiting trades do not change, so they are the batch's frozen share of the backlog.

use std::sync::Arc;

use kairn_netting::legacy::{QueueKind, RolledTrade, WaitingTrades};
use kairn_protocol::{AssetId, CarriedTrades, MemberId, Trade, TradeNumber, TradeNumberSet};
use serde::{Deserialize, Serialize};

use super::{LegacySettlement, close::ClosedBatch, freeze::OpenBatch};
use crate::{
    member_table::iter_member_ids,
    settlement::cover::{BatchCaps, BatchCover},
};

/// The conditions under which the waiting trades were last resolved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LastResolution {
    /// By member, like `is_authorised`.
    caps: Vec<Option<Arc<BatchCaps>>>,
    is_authorised: Vec<bool>,
    /// See [`kairn_netting::legacy::CarriedResolution::is_complete`].
    pub is_incomplete: bool,
}

/// What a batch under rules 4 does with the backlog.
#[derive(Clone, Debug, Default)]
pub(super) struct CarriedOutcome {
    /// The carried trades that were tried, in ascending order.
    pub retried: Arc<Vec<Trade>>,
    /// Those of `retried` that roll again.
    pub rolled: Vec<RolledTrade>,
    /// The carried trades that were blocked after the `Freeze`, in ascending order.
    pub withheld: Vec<Trade>,
    /// For `rolled`, and then for the batch's new trades that roll.
    pub queue_kinds: Vec<QueueKind>,
}

impl CarriedOutcome {
    pub fn list_settled_numbers(&self) -> Vec<TradeNumber> {
        let mut rolled = self.rolled.iter().peekable();
        let settled = (0..)
            .zip(self.retried.iter())
            .filter(|(index, _)| rolled.next_if(|trade| trade.trade_index == *index).is_none());
        settled.map(|(_, trade)| trade.number).collect()
    }

    pub fn is_settling(&self, number: TradeNumber) -> bool {
        self.retried.binary_search_by_key(&number, |trade| trade.number).is_ok_and(|index| {
            self.rolled.binary_search_by_key(&(index as u32), |trade| trade.trade_index).is_err()
        })
    }
}

/// A member's `retried` and `carried` of a funding call.
pub(super) type CarriedCall = (TradeNumberSet, Option<CarriedTrades>);

impl LegacySettlement {
    pub(super) fn is_backlog_carried(&self) -> bool {
        self.iter_frozen().any(|batch| batch.carried.is_some())
    }

    /// Returns, by member, what the batch that is freezing carries, or `None` if it carries nothing.
    pub(super) fn carry_backlog(&mut self) -> Option<Vec<CarriedCall>> {
        if self.is_backlog_carried() {
            return None;
        }
        self.update_queues();
        let mut changes = vec![<[TradeNumberSet; 2]>::default(); self.members.len()];
        self.backlog.announce_changes(|trade, is_carried| {
            for party in [trade.buyer, trade.seller] {
                changes[party.to_index()][usize::from(is_carried)].push(trade.number);
            }
        });
        let calls = iter_member_ids().zip(changes).map(|(member, [withdrawn, joined])| {
            let totals = self.waiting.get_totals(member);
            let is_carrying = totals.trade_count > 0 || !withdrawn.is_empty();
            (joined, is_carrying.then_some(CarriedTrades { withdrawn, totals }))
        });
        let calls: Vec<_> = calls.collect();
        calls.iter().any(|(_, carried)| carried.is_some()).then_some(calls)
    }

    /// Queues the trades that can rejoin a batch, unless a batch is carrying the queued ones.
    pub(super) fn update_queues(&mut self) {
        if !self.is_backlog_carried() {
            self.backlog.update_queues(Arc::make_mut(&mut self.waiting));
        }
    }

    /// Must follow a command that changes a balance or a standing cap.
    pub(super) fn record_cover_change(&mut self, member: MemberId, asset: AssetId) {
        self.resume_shortfall_search();
        let cover =
            BatchCover { accounts: &self.register.accounts, caps: &self.last_resolution.caps };
        let waiting = Arc::make_mut(&mut self.waiting);
        waiting.record_cover_change(member, asset, &cover);
        // The trades that the closed batch rolls again are not back in their queues yet.
        let outcome = self.closed_batch.as_ref().and_then(|batch| batch.carried.as_ref());
        if outcome.is_some_and(|outcome| !outcome.rolled.is_empty()) {
            waiting.mark_changed(member, asset);
            waiting.insert_cover_change(member, asset);
        }
    }

    /// Follows the transfers of `batch`.
    pub(super) fn record_transfers(&mut self, batch: &ClosedBatch) {
        let cover =
            BatchCover { accounts: &self.register.accounts, caps: &self.last_resolution.caps };
        let waiting = Arc::make_mut(&mut self.waiting);
        for (member, result) in iter_member_ids().zip(&batch.members) {
            if waiting.get_totals(member).trade_count > 0 {
                for &(asset, net) in &result.nets {
                    match net {
                        ..0 => waiting.record_cover_change(member, asset, &cover),
                        _ => waiting.record_cover_increase(member, asset),
                    }
                }
            }
        }
    }

    /// Brings the waiting trades up to date for the `CloseFunding` of `batch`, which carries them.
    /// Returns those that were blocked after its `Freeze`.
    pub(super) fn prepare_waiting_trades(
        &mut self,
        batch: &OpenBatch,
        is_readmission_enabled: bool,
    ) -> Vec<Trade> {
        let (waiting, last) = (Arc::make_mut(&mut self.waiting), &mut self.last_resolution);
        let withheld = self.backlog.dequeue_blocked_trades(waiting);
        if last.is_incomplete && is_readmission_enabled {
            *waiting = WaitingTrades::default();
            self.backlog.for_each_queued(|trades, _| {
                waiting.add_trades(trades, &vec![QueueKind::Due; trades.len()]);
                trades.iter().for_each(|trade| waiting.mark_queue_changed(trade, QueueKind::Due));
            });
        }

        let cover = BatchCover { accounts: &self.register.accounts, caps: &batch.caps };
        last.caps.resize(batch.caps.len(), None);
        last.is_authorised.resize(batch.caps.len(), false);
        for (member, caps) in iter_member_ids().zip(&batch.caps) {
            let (index, is_authorised) = (member.to_index(), cover.is_authorised(member));
            let was_authorised = std::mem::replace(&mut last.is_authorised[index], is_authorised);
            match (std::mem::replace(&mut last.caps[index], caps.clone()), caps) {
                (Some(old_caps), Some(caps)) => {
                    for asset in caps.iter_differences(&old_caps) {
                        waiting.record_cover_change(member, asset, &cover);
                    }
                }
                (None, None) if was_authorised == is_authorised => {}
                _ => waiting.record_account_change(member),
            }
        }
        withheld
    }
}
