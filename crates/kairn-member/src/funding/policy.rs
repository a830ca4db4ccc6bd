//! The funding policy, as a pure function.

use std::sync::Arc;

use kairn_protocol::{AssetAmount, FundingCall, MemberId, TradeDate, limits::MAX_AMOUNT};
use serde::{Deserialize, Serialize};

/// The default policy never answers, so a new node authorises nothing by itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FundingPolicy {
    /// The cash cap of each batch authorisation. `None` answers no call.
    pub batch_cash_limit: Option<u64>,
    /// The most that the authorisations of one business date may let the network debit, net per batch.
    pub daily_cash_limit: Option<u64>,
    /// Whether every trade of a counterparty waits until the back office has submitted it too. The node
    /// then changes each trusted agreement to a matched one.
    pub requires_own_record: bool,
    /// Whether the node splits off the deliverable part of a sale that has `allows_partial`, and lacked securities.
    /// It is off by default, because the back office then has to book the children.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub splits_deliverable: bool,
    /// The cash balance above which each business day's last batch redeems the member's cash.
    pub sweep_threshold: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FundingDecision {
    pub cash_cap: u64,
    /// See [`kairn_protocol::BatchAuthorisation::delivery_caps`].
    pub delivery_caps: Vec<AssetAmount>,
}

/// A pure function that replaces the cash limits of a [`FundingPolicy`]. `None` declines the call.
pub type FundingRule = Arc<dyn Fn(MemberId, &FundingCall) -> Option<FundingDecision> + Send + Sync>;

/// Around midnight, a batch may count against the other date if it closed within this time of the
/// node's clock.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 60_000;

/// Returns whether the node's clock confirms the date of a batch. If it does not, either clock may be
/// wrong, and the node cannot tell which day's limit the batch draws on.
pub(super) fn is_date_confirmed(close_time_ms: u64, own_time_ms: u64) -> bool {
    TradeDate::from_time_ms(close_time_ms) == TradeDate::from_time_ms(own_time_ms)
        || close_time_ms.abs_diff(own_time_ms) <= MAX_CLOCK_DIFFERENCE_MS
}

impl FundingPolicy {
    /// Returns the authorisation for a batch in which the member's purchases sum to `gross_cash`.
    /// `committed_cash` is what the day's other batches have debited, or still may.
    pub fn decide_funding(&self, gross_cash: u128, committed_cash: u64) -> Option<FundingDecision> {
        let mut cash_cap = self.batch_cash_limit?.min(MAX_AMOUNT);
        if let Some(daily_limit) = self.daily_cash_limit {
            // A cap above `gross_cash` cannot be drawn, and would take the limit from the next
            // batch.
            let gross_cash = u64::try_from(gross_cash).unwrap_or(u64::MAX);
            cash_cap = cash_cap.min(gross_cash).min(daily_limit.saturating_sub(committed_cash));
        }
        Some(FundingDecision { cash_cap, delivery_caps: Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cash_cap_respects_both_limits() {
        // Batch limit, daily limit, gross cash, committed cash, expected cap.
        let cases = [
            (None, Some(100), 50, 0, None),
            (Some(70), None, 50, 900, Some(70)),
            (Some(70), Some(100), 90, 0, Some(70)),
            (Some(70), Some(100), 50, 0, Some(50)),
            (Some(70), Some(100), 90, 80, Some(20)),
            (Some(70), Some(100), 90, 101, Some(0)),
            (Some(u64::MAX), None, u128::MAX, 0, Some(MAX_AMOUNT)),
        ];
        for (batch_cash_limit, daily_cash_limit, gross_cash, committed_cash, expected) in cases {
            let policy =
                FundingPolicy { batch_cash_limit, daily_cash_limit, ..FundingPolicy::default() };
            let decision = policy.decide_funding(gross_cash, committed_cash);
            assert_eq!(decision.map(|decision| decision.cash_cap), expected, "{policy:?}");
        }
    }
}
