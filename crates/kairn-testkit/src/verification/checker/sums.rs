//! Sums of signed amounts by asset.

use std::collections::BTreeMap;

use kairn_protocol::{AssetAmount, AssetId, MemberId, Trade};
use rustc_hash::FxHashMap;

pub fn compute_net<'a>(
    member: MemberId,
    trades: impl IntoIterator<Item = &'a Trade>,
) -> BTreeMap<AssetId, i128> {
    sum_by_asset(trades.into_iter().flat_map(|trade| {
        let sign = if trade.buyer == member { 1 } else { -1 };
        let (quantity, amount) = (i128::from(trade.quantity), i128::from(trade.amount));
        [(trade.instrument, sign * quantity), (AssetId::CASH, -sign * amount)]
    }))
}

/// Returns the non-zero sums.
pub fn sum_by_asset(amounts: impl Iterator<Item = (AssetId, i128)>) -> BTreeMap<AssetId, i128> {
    let mut sums = FxHashMap::<AssetId, i128>::default();
    amounts.for_each(|(asset, amount)| *sums.entry(asset).or_default() += amount);
    sums.into_iter().filter(|(_, sum)| *sum != 0).collect()
}

pub fn sum_amounts(amounts: &[AssetAmount]) -> BTreeMap<AssetId, i128> {
    sum_by_asset(amounts.iter().map(|item| (item.asset, item.amount.into())))
}
