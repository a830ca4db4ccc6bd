//! What quotas and metrics need to know of a reply, which a gateway cannot read.

use kairn_protocol::{
    Deferral, Outcome, Receipt, Refusal, RowResult, TradeAck, TradeNumber, TradeRejection,
};
use serde::{Deserialize, Serialize};

/// The further quota that a repeated trade id costs: it may need a disk read on every replica.
pub const REPEATED_TRADE_COST_BYTES: usize = 256;
/// A duplicate from this many batches earlier is old. Both parties submitting a trade is not.
pub const OLD_TRADE_AGE_BATCHES: u64 = 6;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReplySummary {
    pub(crate) trade_count: u32,
    pub(crate) repeated_trade_count: u32,
    pub(crate) old_trade_count: u32,
    pub(crate) refusal: Option<Refusal>,
}

/// The rows of a trade group, by their result.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowCounts {
    pub row_count: u32,
    pub duplicate_count: u32,
    old_duplicate_count: u32,
    conflict_count: u32,
    /// The quota that deferred a row, if any did.
    quota: Option<Refusal>,
}

impl RowCounts {
    /// Returns zeros unless `outcome` has the results of rows.
    pub fn new(outcome: &Outcome) -> Self {
        let mut counts = Self::default();
        match outcome {
            Outcome::Applied(Receipt::Trades(acks)) => {
                counts.row_count = acks.row_count;
                for (_, ack) in &acks.exceptions {
                    match *ack {
                        TradeAck::Duplicate(number) => {
                            counts.add_duplicate(number, acks.first_number)
                        }
                        TradeAck::Rejected(rejection) => counts.add_rejection(rejection),
                        TradeAck::Accepted(_) => {}
                    }
                }
            }
            Outcome::Applied(Receipt::Rows(results)) => {
                for result in results.iter().map_while(Result::ok) {
                    counts.row_count += u32::from(!matches!(result, RowResult::Deferred(_)));
                    match result {
                        RowResult::Duplicate(number) => {
                            counts.add_duplicate(number, results.first_number)
                        }
                        RowResult::Rejected(rejection) => counts.add_rejection(rejection),
                        RowResult::Deferred(Deferral::BatchFull) => {
                            counts.quota = Some(Refusal::BatchFull)
                        }
                        RowResult::Deferred(Deferral::PendingQuota | Deferral::PairQuota) => {
                            counts.quota.get_or_insert(Refusal::PendingQuota);
                        }
                        RowResult::Accepted { .. } | RowResult::Deferred(Deferral::TermsNeeded) => {
                        }
                    }
                }
            }
            _ => {}
        }
        counts
    }

    fn add_duplicate(&mut self, number: TradeNumber, next_number: TradeNumber) {
        self.duplicate_count += 1;
        let is_old = number.batch_id().0 + OLD_TRADE_AGE_BATCHES <= next_number.batch_id().0;
        self.old_duplicate_count += u32::from(is_old);
    }

    fn add_rejection(&mut self, rejection: TradeRejection) {
        use TradeRejection::{ConflictingTerms, ConflictingTermsHeld};
        self.conflict_count +=
            u32::from(matches!(rejection, ConflictingTerms | ConflictingTermsHeld));
    }
}

impl ReplySummary {
    /// `match_count` of the duplicates in `outcome` are matches, which cost no more than new trades.
    /// A conflict does not show its age, and so counts as old.
    pub fn new(outcome: &Outcome, counts: RowCounts, match_count: u32) -> Self {
        let repeat_count = counts.duplicate_count.saturating_sub(match_count);
        // Before rules 6, a late match reads the disk like any other old duplicate.
        let max_old_count = if matches!(outcome, Outcome::Applied(Receipt::Rows(_))) {
            repeat_count
        } else {
            u32::MAX
        };
        Self {
            trade_count: counts.row_count,
            repeated_trade_count: repeat_count + counts.conflict_count,
            old_trade_count: counts.old_duplicate_count.min(max_old_count) + counts.conflict_count,
            refusal: if let Outcome::Refused(refusal) = outcome {
                Some(*refusal)
            } else {
                counts.quota
            },
        }
    }

    /// Returns the refusal, or the one that stands for a quota that deferred rows.
    pub fn refusal(&self) -> Option<Refusal> {
        self.refusal
    }
}
