//! What the members of a workload authorise.

use kairn_member::FundingDecision;
use kairn_protocol::{AssetAmount, AssetId, FundingCall, MemberId, limits::MAX_AMOUNT};

use super::{DEALER, Purpose, Workload, WorkloadKind, hash_words, profile::FundingStyle};

/// With scarce cash, a member authorises its net debit and this share of the distance from it to
/// its worst case.
const SPARE_CASH_PERCENT: u128 = 10;
const SHORT_DELIVERY_PERCENT: u64 = 2;

impl Workload {
    /// Returns `member`'s answer to `call`, or `None` if it does not answer. The call's positions must
    /// include the trades that wait for cover.
    ///
    /// The ledger's cover is the lesser of balance and authorisation, so a low cap has the effect
    /// of a low balance. Unlike a balance, it can follow each batch's positions, at any rate.
    pub fn decide_funding(&self, member: MemberId, call: &FundingCall) -> Option<FundingDecision> {
        let cash = call.positions.first().filter(|position| position.asset == AssetId::CASH);
        let net_debit = cash.map_or(0, |position| position.net.min(0).unsigned_abs());
        let spare_percent = match self.spec.kind {
            WorkloadKind::DealerDefault | WorkloadKind::DeliveryFails => SPARE_CASH_PERCENT,
            _ => 100,
        };
        let spare_cash = call.worst_case_cash.saturating_sub(net_debit) * spare_percent / 100;
        let outage_end =
            self.spec.outage_batches.unwrap_or(self.spec.batch_count - 1).saturating_add(2);
        let is_outage = (self.spec.kind, member) == (WorkloadKind::DealerDefault, DEALER)
            && (2..outage_end).contains(&call.batch_id.0);
        let (mut cash_cap, mut delivery_caps) =
            (net_debit + spare_cash, self.select_short_deliveries(member, call));
        match self.get_profile(member).funding {
            _ if is_outage => return None,
            _ if self.spec.is_flooder(member) => cash_cap = 0,
            FundingStyle::Defaulting if matches!(call.batch_id.0 % 6, 2 | 3) => return None,
            FundingStyle::StandingCap => return None,
            FundingStyle::TightCap => cash_cap = net_debit / 10 * 9,
            FundingStyle::ShortDelivery => {
                let delivery =
                    call.positions.iter().find(|it| it.asset != AssetId::CASH && it.net < 0);
                delivery_caps.extend(
                    delivery.map(|it| AssetAmount { asset: it.asset, amount: -it.net as u64 / 2 }),
                );
            }
            _ => {}
        }
        Some(FundingDecision { cash_cap: cash_cap.min(MAX_AMOUNT.into()) as u64, delivery_caps })
    }

    /// Caps a new random sample of the net deliveries in each batch with new trades, each at a
    /// random share of the net.
    fn select_short_deliveries(&self, member: MemberId, call: &FundingCall) -> Vec<AssetAmount> {
        if self.spec.kind != WorkloadKind::DeliveryFails || call.batch_id.0 > self.spec.batch_count
        {
            return Vec::new();
        }
        call.positions
            .iter()
            .filter(|position| position.asset != AssetId::CASH && position.net < 0)
            .filter_map(|position| {
                let words = [call.batch_id.0, member.0.into(), position.asset.0.into()];
                let hash = hash_words(self.spec.seed, Purpose::DeliveryFail, words);
                (hash % 100 < SHORT_DELIVERY_PERCENT).then(|| {
                    let amount = (position.net.unsigned_abs() * u128::from(hash >> 48)) >> 16;
                    AssetAmount { asset: position.asset, amount: amount as u64 }
                })
            })
            .collect()
    }
}
