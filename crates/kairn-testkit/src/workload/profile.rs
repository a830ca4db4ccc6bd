//! Each member's balances and way of funding in the mixed workload. Both follow from the seed.

use kairn_member::FundingPolicy;
use kairn_protocol::{limits::MAX_AMOUNT, *};

use super::{Purpose, Workload, WorkloadKind, hash_words};
use crate::random::Random;

const TYPICAL_QUANTITY: u64 = 300;
const TYPICAL_PRICE: u64 = 10_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FundingStyle {
    /// Authorises its worst case.
    Full,
    /// Answers no call in two of every six batches.
    Defaulting,
    /// Answers no call, so consecutive batches compete for one small standing cash cap.
    StandingCap,
    /// Authorises 90% of its net debit.
    TightCap,
    /// Caps one delivery of each batch at half of its net.
    ShortDelivery,
    /// Leaves the decision to the limits of its node.
    Policy { batch_limit: u64, daily_limit: Option<u64> },
}

pub(super) struct Profile {
    pub funding: FundingStyle,
    has_low_cash: bool,
    has_low_securities: bool,
}

impl Profile {
    pub fn is_balance_low(&self, asset: AssetId) -> bool {
        if asset == AssetId::CASH {
            self.has_low_cash
        } else {
            self.has_low_securities && asset.0 % 10 == 1
        }
    }
}

impl Workload {
    /// Returns about the standard deviation of a member's net in `asset` in one batch.
    pub(super) fn compute_typical_net(&self, asset: AssetId) -> u64 {
        let trade_count = self.spec.count_trades_through(2) / self.spec.member_count as u64;
        let price = if asset == AssetId::CASH { TYPICAL_PRICE } else { 1 };
        price * TYPICAL_QUANTITY * trade_count.max(1).isqrt()
    }

    pub(super) fn get_profile(&self, member: MemberId) -> Profile {
        use FundingStyle::*;
        if self.spec.kind != WorkloadKind::Mixed || self.get_probe_member() == Some(member) {
            let funding = self.get_probe_member().map_or(Full, |_| StandingCap);
            return Profile { funding, has_low_cash: false, has_low_securities: false };
        }
        let random =
            Random::new(hash_words(self.spec.seed, Purpose::Profile, [member.0.into(); 3]));
        let net = self.compute_typical_net(AssetId::CASH);
        let batch_limit = random.choose_item([net / 2, 3 * net, MAX_AMOUNT]);
        let policy = Policy { batch_limit, daily_limit: random.draw_bool(0.5).then_some(3 * net) };
        let styles = [Full, Full, Defaulting, StandingCap, TightCap, ShortDelivery, policy, policy];
        let [has_low_cash, has_low_securities] = [0.3; 2].map(|it| random.draw_bool(it));
        Profile { funding: random.choose_item(styles), has_low_cash, has_low_securities }
    }

    /// Returns the limits by which the node of `member` funds, unless [`Self::decide_funding`] does.
    pub(crate) fn get_funding_policy(&self, member: MemberId) -> Option<FundingPolicy> {
        if self.has_deposits() {
            return Some(FundingPolicy {
                batch_cash_limit: Some(MAX_AMOUNT),
                ..Default::default()
            });
        }
        let FundingStyle::Policy { batch_limit, daily_limit } = self.get_profile(member).funding
        else {
            return None;
        };
        let (batch_cash_limit, daily_cash_limit) = (Some(batch_limit), daily_limit);
        Some(FundingPolicy { batch_cash_limit, daily_cash_limit, ..Default::default() })
    }

    /// In the mixed workload, the last member has no generated trades, and sends probes instead.
    pub(crate) fn get_probe_member(&self) -> Option<MemberId> {
        (self.spec.kind == WorkloadKind::Mixed).then(|| MemberId(self.spec.count_traders() as u16))
    }
}
