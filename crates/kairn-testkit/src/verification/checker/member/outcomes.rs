//! Checks whether each trade of a batch settles, rolls or is cancelled as the rules require.

use kairn_protocol::{RollReason, Statement, Trade, TradeStatus};
use rustc_hash::FxHashMap;

use super::{MemberBatch, OpenBatch, PendingTrade, Replay};
use crate::verification::checker::verdict::check;

impl Replay {
    /// Gives each trade of `open` the outcome that `statement` reports, and returns those that settle.
    pub(super) fn resolve_trades(
        &mut self,
        open: &OpenBatch,
        statement: &Statement,
        batch: &mut MemberBatch,
    ) -> Vec<Trade> {
        let (member, batch_id, trades) = (self.member, open.call.batch_id, &open.trades);
        let mut rolled = FxHashMap::default();
        for (reason, numbers) in &statement.rolled {
            rolled.extend(numbers.iter().map(|number| (number, *reason)));
        }
        let in_batch = trades.iter().map(|trade| (trade.number, false));
        let cancelled = statement.cancelled.iter().map(|number| (number, true));
        let mut settled = Vec::new();
        for (number, is_listed_as_cancelled) in in_batch.chain(cancelled) {
            let pending = self.pending.get_mut(&number);
            let pending = pending.filter(|pending| pending.is_rolled == is_listed_as_cancelled);
            check!(
                self.verdict,
                ExactlyOnce,
                pending.is_some(),
                "member {member}: batch {batch_id} resolves trade {number}, which is not pending in it"
            );
            let Some(pending) = pending else { continue };
            let PendingTrade { trade, hash, accepted_index, .. } = *pending;
            let (reason, required_reason) = (rolled.remove(&number), pending.get_required_reason());
            let (status, count_name) = match reason {
                _ if is_listed_as_cancelled => {
                    (TradeStatus::Cancelled(batch_id), "trades_cancelled")
                }
                Some(_) => (TradeStatus::Pending, "rolls"),
                None => (TradeStatus::Settled(batch_id), "trades_settled"),
            };
            let stated_reason =
                if is_listed_as_cancelled { Some(RollReason::Cancelling) } else { reason };
            if required_reason.is_none()
                && reason.is_some_and(|reason| reason < RollReason::OwnHold)
            {
                batch.uncovered_counterparties.insert(trade.to_terms(member).counterparty);
            } else {
                check!(
                    self.verdict,
                    Exclusion,
                    stated_reason == required_reason,
                    "member {member}: trade {number} is {status:?} for {stated_reason:?}, expected {required_reason:?}"
                );
            }
            pending.is_rolled = true;
            if status != TradeStatus::Pending {
                self.pending.remove(&number);
            }
            if status == TradeStatus::Settled(batch_id) {
                settled.push(trade);
            }
            if let Some(index) = accepted_index {
                self.history.accepted[index as usize].set_final_status(status);
            }
            // An odd factor keeps the hashes of different trades different.
            let hash = hash.wrapping_mul(match status {
                TradeStatus::Pending => 1,
                TradeStatus::Settled(_) => 3,
                TradeStatus::Cancelled(_) => 5,
            });
            let signed_hash = if trade.buyer == member { hash } else { hash.wrapping_neg() };
            batch.outcome_fingerprint = batch.outcome_fingerprint.wrapping_add(signed_hash);
            if trade.buyer == member {
                self.verdict.add_count(count_name, 1);
                self.backlog_count += i64::from(number.batch_id() == batch_id)
                    - i64::from(status != TradeStatus::Pending);
            }
        }
        check!(
            self.verdict,
            ExactlyOnce,
            rolled.is_empty(),
            "member {member}: batch {batch_id} rolls {} trades that are not in it",
            rolled.len()
        );
        settled
    }
}
