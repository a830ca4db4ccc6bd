//! What quotas and metrics need to know of a reply, which a gateway cannot read.

use kairn_protocol::{Outcome, Receipt, Refusal, TradeAck, TradeAcks, TradeRejection};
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

impl ReplySummary {
    /// `match_count` of the duplicates in `outcome` are matches, which cost no more than new trades.
    pub fn new(outcome: &Outcome, match_count: u32) -> Self {
        match outcome {
            Outcome::Applied(Receipt::Trades(acks)) => Self {
                trade_count: acks.row_count,
                repeated_trade_count: count_repeated_trades(acks, 0).saturating_sub(match_count),
                old_trade_count: count_repeated_trades(acks, OLD_TRADE_AGE_BATCHES),
                refusal: None,
            },
            Outcome::Refused(refusal) => Self { refusal: Some(*refusal), ..Self::default() },
            _ => Self::default(),
        }
    }
}

/// Counts the repeats of trades at least `min_age_batches` old. A conflict does not show its age.
fn count_repeated_trades(acks: &TradeAcks, min_age_batches: u64) -> u32 {
    use TradeRejection::{ConflictingTerms, ConflictingTermsHeld};
    let is_repeated = |ack: &TradeAck| match ack {
        TradeAck::Duplicate(number) => {
            number.batch_id().0 + min_age_batches <= acks.first_number.batch_id().0
        }
        _ => matches!(ack, TradeAck::Rejected(ConflictingTerms | ConflictingTermsHeld)),
    };
    acks.exceptions.iter().filter(|(_, ack)| is_repeated(ack)).count() as u32
}
