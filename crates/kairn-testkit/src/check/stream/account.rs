//! The holdings of one member's account, as its stream states them.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use kairn_protocol::{AssetAmount, AssetId, Holding};
use rustc_hash::FxHashMap;

pub type Amounts = BTreeMap<AssetId, i128>;

pub fn get_amount(amounts: &Amounts, asset: AssetId) -> i128 {
    amounts.get(&asset).copied().unwrap_or(0)
}

/// Returns the non-zero sums.
pub fn sum_by_asset(amounts: impl Iterator<Item = (AssetId, i128)>) -> Amounts {
    let mut sums = FxHashMap::<AssetId, i128>::default();
    amounts.for_each(|(asset, amount)| *sums.entry(asset).or_default() += amount);
    sums.into_iter().filter(|(_, sum)| *sum != 0).collect()
}

pub fn sum_amounts(amounts: &[AssetAmount]) -> Amounts {
    sum_by_asset(amounts.iter().map(|item| (item.asset, item.amount.into())))
}

/// Sums of these compare large multisets without keeping them.
fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Signed, so that a wrong history shows as a negative number and not as an overflow.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct SignedHolding {
    pub balance: i128,
    pub reserved: i128,
    pub standing_cap: i128,
}

#[derive(Default)]
pub struct Account {
    holdings: FxHashMap<AssetId, SignedHolding>,
    /// The sum of the hashes of the non-zero holdings.
    pub fingerprint: u64,
}

impl Account {
    pub fn from_holdings(holdings: &[Holding]) -> Self {
        let mut account = Self::default();
        for holding in holdings {
            account.update_holding(holding.asset, |sum| {
                sum.balance += i128::from(holding.balance);
                sum.reserved += i128::from(holding.reserved);
                sum.standing_cap += i128::from(holding.standing_cap);
            });
        }
        account
    }

    pub fn get_holding(&self, asset: AssetId) -> SignedHolding {
        self.holdings.get(&asset).copied().unwrap_or_default()
    }

    pub fn revoke_standing_caps(&mut self) {
        for asset in Vec::from_iter(self.holdings.keys().copied()) {
            self.update_holding(asset, |holding| holding.standing_cap = 0);
        }
    }

    pub fn update_holding(&mut self, asset: AssetId, update: impl FnOnce(&mut SignedHolding)) {
        let hash_holding = |holding: &SignedHolding| {
            if *holding == SignedHolding::default() { 0 } else { compute_hash((asset, holding)) }
        };
        let holding = self.holdings.entry(asset).or_default();
        self.fingerprint = self.fingerprint.wrapping_sub(hash_holding(holding));
        update(holding);
        self.fingerprint = self.fingerprint.wrapping_add(hash_holding(holding));
    }
}
