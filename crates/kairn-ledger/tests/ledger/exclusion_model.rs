//! Member exclusion, recomputed from every trade of a batch.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::*;

use crate::model::compute_nets;

const CLOSING_ROUND: u32 = 17;

/// Returns the round of each excluded member.
pub fn compute_exclusions(
    trades: &[Trade],
    get_cover: impl Fn(MemberId, AssetId) -> i128,
) -> BTreeMap<MemberId, u32> {
    let mut rounds = BTreeMap::new();
    for round in 1..=CLOSING_ROUND {
        let remaining = trades
            .iter()
            .filter(|it| !rounds.contains_key(&it.buyer) && !rounds.contains_key(&it.seller));
        let mut nets = compute_nets(remaining);
        nets.retain(|(member, asset), net| *net + get_cover(*member, *asset) < 0);
        if nets.is_empty() {
            break;
        }
        if round == CLOSING_ROUND {
            nets = compute_worst_cases(trades);
            nets.retain(|(member, asset), net| *net + get_cover(*member, *asset) < 0);
        }
        nets.keys().for_each(|(member, _)| _ = rounds.entry(*member).or_insert(round));
    }
    rounds
}

fn get_edge(trade: &Trade) -> (MemberId, MemberId) {
    (trade.buyer.min(trade.seller), trade.buyer.max(trade.seller))
}

fn compute_worst_cases(trades: &[Trade]) -> BTreeMap<(MemberId, AssetId), i128> {
    let mut worst_cases = BTreeMap::new();
    for edge in trades.iter().map(get_edge).collect::<BTreeSet<_>>() {
        for (key, net) in compute_nets(trades.iter().filter(|trade| get_edge(trade) == edge)) {
            *worst_cases.entry(key).or_default() += net.min(0);
        }
    }
    worst_cases
}

pub fn check_size_counts(trades: &[Trade], counts: &BatchCounts) {
    let edges: BTreeSet<_> = trades.iter().map(get_edge).collect();
    let legs: BTreeSet<_> = trades.iter().map(|it| (get_edge(it), it.instrument)).collect();
    assert_eq!(
        [counts.trade_count, counts.edge_count, counts.leg_count],
        [trades.len(), edges.len(), legs.len()].map(|count| count as u64)
    );
    assert_eq!(counts.trade_count, counts.settled_count + counts.rolled_count);
    assert_eq!(counts.value, trades.iter().map(|it| u128::from(it.amount)).sum::<u128>());
    assert!(counts.exclusion_edge_visits <= counts.edge_count);
    assert!(counts.exclusion_leg_visits <= counts.leg_count);
}
