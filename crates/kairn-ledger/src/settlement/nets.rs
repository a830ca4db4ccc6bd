//! One member's non-zero changes of balance in a batch, in ascending order of asset.

use std::hint::select_unpredictable;

use kairn_protocol::{AssetAmount, AssetId, StatementTransfer};

use super::register::Account;

/// Reading a balance prefetches the one this many ahead.
const PREFETCH_DISTANCE: usize = 32;

/// Returns the debit of `asset` among `nets`, which are in ascending order of asset.
pub(super) fn get_debit(nets: &[(AssetId, i64)], asset: AssetId) -> u64 {
    let index = nets.binary_search_by_key(&asset, |(asset, _)| *asset);
    index.map_or(0, |index| nets[index].1.min(0).unsigned_abs())
}

/// Returns one member's final non-zero nets, or `None` if one overflows. `transfers` are in ascending
/// order of asset, and those of one asset have one sign.
pub(super) fn sum_transfers(transfers: &[StatementTransfer]) -> Option<Vec<(AssetId, i64)>> {
    let mut nets = vec![(AssetId::CASH, 0i64); transfers.len()];
    let Some(first) = transfers.first() else { return Some(nets) };
    // The index advances without a branch, which would be unpredictable.
    let (mut index, mut asset, mut net) = (0, first.asset, 0i64);
    for transfer in transfers {
        let is_new = std::mem::replace(&mut asset, transfer.asset) != transfer.asset;
        index += usize::from(is_new);
        net = select_unpredictable(is_new, 0, net).checked_add(transfer.amount)?;
        nets[index] = (asset, net);
    }
    nets.truncate(index + 1);
    Some(nets)
}

pub(super) fn compute_balances(
    account: &Account,
    nets: &[(AssetId, i64)],
) -> Option<Vec<AssetAmount>> {
    let mut balances = Vec::with_capacity(nets.len());
    let mut later_nets = nets.iter().skip(PREFETCH_DISTANCE);
    for &(asset, net) in nets {
        later_nets.next().inspect(|later| account.balances.prefetch_amount(later.0));
        let amount = account.balances.get(asset).checked_add_signed(net)?;
        balances.push(AssetAmount { asset, amount });
    }
    Some(balances)
}

pub(super) fn assert_zero_sum<'a>(member_nets: impl Iterator<Item = &'a [(AssetId, i64)]> + Clone) {
    let last_assets = member_nets.clone().filter_map(|nets| nets.last());
    let asset_count = last_assets.map(|(asset, _)| asset.to_index() + 1).max().unwrap_or(0);
    // Each partial sum lies between minus and plus the supply, unless the invariant is violated.
    let mut sums = vec![0i64; asset_count];
    for nets in member_nets {
        for (asset, net) in nets {
            sums[asset.to_index()] += net;
        }
    }
    let unbalanced_asset = sums.iter().position(|sum| *sum != 0);
    assert_eq!(unbalanced_asset, None, "the transfers of an asset do not sum to zero");
}
