//! Netting and exclusion recomputed from the trades with maps, as the rules state them.

use std::collections::BTreeMap;

use kairn_netting::legacy::{Cover, MAX_EXCLUSION_ROUNDS};
use kairn_protocol::{AssetId, Exclusion, MemberId, Position, StatementTransfer, Trade};

pub type Nets = BTreeMap<(MemberId, AssetId), i128>;

/// Returns each member's net with each counterparty in each asset, including zeros.
pub fn compute_bilateral_nets<'a>(
    trades: impl IntoIterator<Item = &'a Trade>,
) -> BTreeMap<(MemberId, AssetId, MemberId), i128> {
    let mut nets = BTreeMap::new();
    for trade in trades {
        for (sender, receiver, asset, amount) in [
            (trade.buyer, trade.seller, AssetId::CASH, trade.amount),
            (trade.seller, trade.buyer, trade.instrument, trade.quantity),
        ] {
            *nets.entry((sender, asset, receiver)).or_default() -= i128::from(amount);
            *nets.entry((receiver, asset, sender)).or_default() += i128::from(amount);
        }
    }
    nets
}

/// Returns the non-zero sums of `transform` applied to the bilateral nets.
fn sum_bilateral_nets<'a>(
    trades: impl IntoIterator<Item = &'a Trade>,
    transform: fn(i128) -> i128,
) -> Nets {
    let mut sums = Nets::new();
    for ((member, asset, _), net) in compute_bilateral_nets(trades) {
        *sums.entry((member, asset)).or_default() += transform(net);
    }
    sums.retain(|_, sum| *sum != 0);
    sums
}

pub fn compute_nets<'a>(trades: impl IntoIterator<Item = &'a Trade>) -> Nets {
    sum_bilateral_nets(trades, |net| net)
}

/// Returns the worst cases, as negative nets.
pub fn compute_worst_cases(trades: &[Trade]) -> Nets {
    sum_bilateral_nets(trades, |net| net.min(0))
}

/// Returns the uncovered part of each debit, in ascending order of member and asset.
pub fn list_deficits(nets: &Nets, cover: &impl Cover) -> Vec<(MemberId, AssetId, u128)> {
    let deficits = nets.iter().filter_map(|(&(member, asset), net)| {
        let slack = i128::from(cover.get_cover(member, asset)) + net;
        (slack < 0).then(|| (member, asset, slack.unsigned_abs()))
    });
    deficits.collect()
}

pub fn has_excluded_party(trade: &Trade, exclusions: &[Exclusion]) -> bool {
    exclusions.iter().any(|exclusion| [trade.buyer, trade.seller].contains(&exclusion.member))
}

/// Returns the exclusions, with shortfalls of the closing round saturated to 64 bits as the
/// worst cases are.
pub fn exclude_members(trades: &[Trade], cover: &impl Cover) -> Vec<Exclusion> {
    let mut exclusions: Vec<Exclusion> = Vec::new();
    for round in 1..=MAX_EXCLUSION_ROUNDS + 1 {
        let survivors = trades.iter().filter(|trade| !has_excluded_party(trade, &exclusions));
        let mut deficits = list_deficits(&compute_nets(survivors), cover);
        if deficits.is_empty() {
            break;
        }
        if round > MAX_EXCLUSION_ROUNDS {
            let mut worst_cases = compute_worst_cases(trades);
            worst_cases.values_mut().for_each(|net| *net = (*net).max(-i128::from(u64::MAX)));
            deficits = list_deficits(&worst_cases, cover);
        }
        for (member, asset, shortfall) in deficits {
            if exclusions.iter().all(|exclusion| exclusion.member != member) {
                exclusions.push(Exclusion { member, round, asset, shortfall });
            }
        }
    }
    exclusions
}

/// Returns one member's final non-zero nets, given its transfers in ascending order of asset.
pub fn iter_nets(transfers: &[StatementTransfer]) -> impl Iterator<Item = Position> + '_ {
    transfers.chunk_by(|left, right| left.asset == right.asset).map(|transfers| Position {
        asset: transfers[0].asset,
        net: transfers.iter().map(|transfer| i128::from(transfer.amount)).sum(),
    })
}
