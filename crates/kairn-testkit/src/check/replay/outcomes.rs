//! Checks whether each trade of a batch settles, rolls or is cancelled as the rules require.

use kairn_protocol::{RollReason::*, *};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{MemberBatch, PendingTrade, Replay};
use crate::check::check;

/// The reasons that say that one party's cover did not suffice.
const COVER_REASONS: [RollReason; 6] = [
    OwnCash,
    OwnSecurities,
    OwnNotAuthorised,
    OwnNoAnswer,
    CounterpartyCash,
    CounterpartySecurities,
];

impl Replay {
    /// Returns the reason for which `pending` must not settle, whatever its parties' cover.
    pub(super) fn get_required_reason(&self, pending: &PendingTrade) -> Option<RollReason> {
        let parties = [pending.trade.buyer, pending.trade.seller];
        match (pending.is_cancelled, pending.is_held, pending.is_unmatched) {
            ([true, true], ..) => Some(Cancelling),
            (_, [true, _], _) => Some(OwnHold),
            (_, [_, true], _) => Some(CounterpartyHold),
            (.., [true, _]) => Some(OwnUnmatched),
            (.., [_, true]) => Some(CounterpartyUnmatched),
            _ => parties.iter().any(|it| self.suspended_members.contains(it)).then_some(Suspended),
        }
    }

    /// Gives each of `trades` the outcome that `statement` reports, and adds it to `batch`.
    pub(super) fn resolve_trades(
        &mut self,
        trades: &[Trade],
        statement: &Statement,
        batch: &mut MemberBatch,
    ) {
        let (member, batch_id) = (self.member, statement.batch_id);
        let mut rolled = FxHashMap::default();
        for (reason, numbers) in &statement.rolled {
            rolled.extend(numbers.iter().map(|number| (number, *reason)));
            self.verdict.add_count(&format!("rolled.{reason:?}"), numbers.iter().count() as u64);
        }
        let retried: FxHashSet<_> = statement.retried.iter().collect();
        let in_batch = trades.iter().map(|trade| (trade.number, false));
        let cancelled = statement.cancelled.iter().map(|number| (number, true));
        for (number, is_cancelled) in in_batch.chain(cancelled) {
            let pending =
                self.pending.remove(&number).filter(|it| it.rolled_batch.is_some() == is_cancelled);
            check!(self.verdict, ExactlyOnce, pending.is_some(), "trade {number} is not pending");
            let Some(pending) = pending else { continue };
            let is_unlisted = batch.summary.carried.is_some()
                && !is_cancelled
                && number.batch_id() < batch_id
                && !retried.contains(&number);
            let reason = if is_cancelled {
                Some(Cancelling)
            } else if is_unlisted {
                // It still lacks cover, of whichever kind.
                Some(COVER_REASONS[0])
            } else {
                rolled.remove(&number)
            };
            let (status, count_name) = match reason {
                _ if is_cancelled => (TradeStatus::Cancelled(batch_id), "trades_cancelled"),
                Some(_) => (TradeStatus::Pending, "rolls"),
                None => (TradeStatus::Settled(batch_id), "trades_settled"),
            };
            let (trade, required_reason) = (pending.trade, self.get_required_reason(&pending));
            if required_reason.is_none() && reason.is_some_and(|it| COVER_REASONS.contains(&it)) {
                batch.uncovered_counterparties.insert(trade.to_terms(member).counterparty);
            } else {
                check!(
                    self.verdict,
                    Exclusion,
                    reason == required_reason,
                    "trade {number} is {status:?} for {reason:?}, expected {required_reason:?}"
                );
            }
            if !is_unlisted {
                batch.summary.add_outcome(
                    (member, batch_id),
                    &trade,
                    status,
                    pending.compute_hash(member),
                );
            }
            if let Some(index) = pending.accepted_index {
                self.history.accepted[index as usize].set_final_status(status);
            }
            if trade.buyer == member {
                self.verdict.add_count(count_name, 1);
                self.backlog_count += i64::from(number.batch_id() == batch_id)
                    - i64::from(status != TradeStatus::Pending);
            }
            if status == TradeStatus::Pending {
                self.pending
                    .insert(number, PendingTrade { rolled_batch: Some(batch_id), ..pending });
            }
        }
        check!(self.verdict, ExactlyOnce, rolled.is_empty(), "trades outside the batch rolled");
        batch.backlog_count = self.backlog_count;
    }
}
