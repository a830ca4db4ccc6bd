//! Checks a close against the rules, from all eligible trades and without any of the library's code.

use std::collections::{BTreeMap, BTreeSet};

use kairn_netting::{
    Cover,
    close::{Blocker, Close, EligibleTrade, OVERDUE_BATCHES, get_shard},
};
use kairn_protocol::{AssetId, BatchId, Exclusion, MemberId, Trade};

use crate::network::{Accounts, Position};

pub type Nets = BTreeMap<Position, i128>;

/// Returns the blocker, the debited position, the credited member and the size of each side.
pub fn list_legs(trade: &Trade) -> [(Blocker, Position, MemberId, i128); 2] {
    [
        (Blocker::Cash, (trade.buyer, AssetId::CASH), trade.seller, trade.amount.into()),
        (Blocker::Securities, (trade.seller, trade.instrument), trade.buyer, trade.quantity.into()),
    ]
}

pub fn compute_nets<'a>(trades: impl IntoIterator<Item = &'a Trade>) -> Nets {
    let mut nets = Nets::new();
    for (_, position, receiver, size) in trades.into_iter().flat_map(list_legs) {
        *nets.entry(position).or_default() -= size;
        *nets.entry((receiver, position.1)).or_default() += size;
    }
    nets.retain(|_, net| *net != 0);
    nets
}

pub fn get_slack(accounts: &Accounts, nets: &Nets, position: Position) -> i128 {
    i128::from(accounts.get_cover(position.0, position.1)) + nets.get(&position).unwrap_or(&0)
}

/// Returns each position's sum of net debits to the individual counterparties, as a negative number.
pub fn compute_worst_cases(trades: &[&Trade]) -> Nets {
    let mut legs = BTreeMap::<_, i128>::new();
    for (_, position, receiver, size) in trades.iter().copied().flat_map(list_legs) {
        *legs.entry((position, receiver)).or_default() -= size;
        *legs.entry(((receiver, position.1), position.0)).or_default() += size;
    }
    let mut worst_cases = Nets::new();
    legs.into_iter()
        .for_each(|((position, _), net)| *worst_cases.entry(position).or_default() += net.min(0));
    worst_cases
}

fn compute_exclusions(trades: &[&Trade], accounts: &Accounts) -> Vec<Exclusion> {
    let (mut exclusions, mut excluded) = (Vec::new(), BTreeSet::new());
    for round in 1..=17 {
        let remaining = trades
            .iter()
            .filter(|it| !excluded.contains(&it.buyer) && !excluded.contains(&it.seller));
        let mut nets = compute_nets(remaining.copied());
        if nets.keys().all(|position| get_slack(accounts, &nets, *position) >= 0) {
            break;
        } else if round == 17 {
            nets = compute_worst_cases(trades);
        }
        for &(member, asset) in nets.keys() {
            let slack = get_slack(accounts, &nets, (member, asset));
            if slack < 0 && excluded.insert(member) {
                exclusions.push(Exclusion {
                    member,
                    round,
                    asset,
                    shortfall: slack.unsigned_abs(),
                });
            }
        }
    }
    exclusions
}

/// Returns the blocker of each trade after `close`.
fn list_blockers(
    close: &Close,
    trades: &[(EligibleTrade, Option<Blocker>)],
) -> Vec<Option<Blocker>> {
    let mut changes = BTreeMap::new();
    for (index, shard) in close.shards.iter().enumerate() {
        for change in &shard.trade_changes {
            assert_eq!(changes.insert((change.number, index), *change), None);
        }
    }
    let blockers = trades.iter().map(|(EligibleTrade { trade, .. }, old)| {
        let change = changes.remove(&(trade.number, get_shard(trade.instrument)));
        assert_eq!(close.find_change(trade.number), change.as_ref());
        let Some(change) = change else { return *old };
        assert_eq!(
            (change.old_blocker, change.buyer, change.seller),
            (*old, trade.buyer, trade.seller)
        );
        assert_ne!(change.blocker, *old, "{trade:?} is listed without a change");
        change.blocker
    });
    let blockers = blockers.collect();
    assert_eq!(changes, BTreeMap::new(), "changes of unknown trades");
    blockers
}

fn check_transfers(close: &Close, nets: &Nets, member_count: usize) {
    let (mut transferred, mut stated_nets) = (BTreeMap::new(), Nets::new());
    for transfers in close.shards.iter().map(|it| &*it.transfers).chain([&close.cash_transfers]) {
        stated_nets.extend(
            transfers.nets().iter().map(|it| ((it.member, it.asset), i128::from(it.amount))),
        );
        for member in (0..member_count as u16).map(MemberId) {
            assert!(transfers.get(member).is_sorted_by_key(|transfer| transfer.asset));
            for it in transfers.get(member) {
                assert_eq!(
                    transferred.insert((it.asset, member, it.counterparty), it.amount),
                    None
                );
            }
        }
    }
    let (mut sums, mut spare_counts) = (Nets::new(), BTreeMap::<_, i64>::new());
    nets.keys().for_each(|(_, asset)| *spare_counts.entry(*asset).or_insert(-1) += 1);
    for (&(asset, member, counterparty), &amount) in &transferred {
        assert_eq!(transferred[&(asset, counterparty, member)], -amount);
        assert_eq!(i128::from(amount.signum()), nets[&(member, asset)].signum());
        *sums.entry((member, asset)).or_default() += i128::from(amount);
        *spare_counts.get_mut(&asset).unwrap() -= i64::from(amount > 0);
    }
    assert_eq!((&sums, &stated_nets), (nets, nets));
    assert!(spare_counts.values().all(|count| *count >= 0), "an asset has over k - 1 transfers");
    assert_eq!(close.counts.transfer_count * 2, transferred.len() as u64);
}

/// `trades` are all eligible trades of the batch and the backlog, with their blockers before `close`.
/// Returns their blockers after it.
pub fn check_close(
    close: &Close,
    batch_id: BatchId,
    trades: &[(EligibleTrade, Option<Blocker>)],
    accounts: &Accounts,
) -> Vec<Option<Blocker>> {
    let blockers = list_blockers(close, trades);
    let waiting_count = trades.iter().filter(|(_, blocker)| blocker.is_some()).count();
    assert_eq!(close.counts.retried_count, waiting_count as u64);
    let outcomes: Vec<_> = trades.iter().map(|it| &it.0).zip(blockers.iter().copied()).collect();
    let all: Vec<_> = trades.iter().map(|it| &it.0.trade).collect();
    let settled: Vec<_> = outcomes.iter().filter(|it| it.1.is_none()).map(|it| it.0).collect();
    let nets = compute_nets(settled.iter().map(|it| &it.trade));
    let get_final_slack = |position| get_slack(accounts, &nets, position);
    assert!(nets.keys().all(|position| get_final_slack(*position) >= 0), "a debit is uncovered");
    check_transfers(close, &nets, accounts.is_authorised.len());
    check_totals(close, &outcomes);

    let exclusions = compute_exclusions(&all, accounts);
    assert_eq!(close.decision.exclusions, exclusions);
    let excluded: BTreeSet<_> = exclusions.iter().map(|it| it.member).collect();
    let mut staying_out: Vec<_> = excluded.iter().copied().collect();
    staying_out
        .retain(|it| !accounts.is_readmission_enabled || !accounts.is_authorised[it.to_index()]);
    assert_eq!(close.decision.staying_out, staying_out);
    let is_locked =
        |trade: &Trade| !excluded.contains(&trade.buyer) && !excluded.contains(&trade.seller);
    let is_barred = |trade: &Trade| {
        list_legs(trade).iter().any(|leg| leg.3 > 0 && staying_out.contains(&leg.1.0))
    };
    let is_overdue_payable = |&EligibleTrade { ref trade, age, .. }: &EligibleTrade| {
        batch_id.0 >= age.0 + u64::from(OVERDUE_BATCHES)
            && list_legs(trade).iter().all(|leg| get_slack(accounts, &Nets::new(), leg.1) >= leg.3)
            && !is_locked(trade)
            && !is_barred(trade)
    };

    let mut displaceable = BTreeMap::<Position, Vec<&EligibleTrade>>::new();
    for it in settled.iter().filter(|it| !is_locked(&it.trade) && !is_overdue_payable(it)) {
        displaceable.entry((it.trade.seller, it.trade.instrument)).or_default().push(it);
    }
    for &(EligibleTrade { trade, age, .. }, blocker) in &outcomes {
        let Some(blocker) = blocker else {
            assert!(!is_barred(trade), "rule 3: {trade:?} settled");
            continue;
        };
        assert!(!is_locked(trade), "rule 1: {trade:?} rolled");
        let (_, position, _, debit) = list_legs(trade)[blocker as usize];
        assert!(debit > 0, "{trade:?} does not debit its blocker");
        if close.decision.work.is_unfinished || staying_out.contains(&position.0) {
            continue;
        }
        assert!(get_final_slack(position) < debit, "rule 2: {blocker:?} covers {trade:?}");
        if is_barred(trade) || get_final_slack((trade.buyer, AssetId::CASH)) < trade.amount.into() {
            continue;
        }
        for newer in displaceable.get(&position).into_iter().flatten().filter(|it| it.age > *age) {
            let Trade { quantity, amount, buyer, .. } = newer.trade;
            let can_swap = get_final_slack(position) + i128::from(quantity) >= debit
                && get_final_slack((buyer, trade.instrument)) >= quantity.into()
                && get_final_slack((trade.seller, AssetId::CASH)) + i128::from(trade.amount)
                    >= amount.into();
            assert!(!can_swap, "rule 4: {newer:?} displaced {trade:?}");
        }
    }

    let mut overdue: Vec<_> = outcomes.iter().filter(|it| is_overdue_payable(it.0)).collect();
    overdue.sort_by_key(|(it, _)| (it.age, it.trade.number));
    let mut taken = compute_nets(all.iter().copied().filter(|trade| is_locked(trade)));
    taken.retain(|_, net| *net < 0);
    for (EligibleTrade { trade, .. }, blocker) in overdue {
        let are_covered = list_legs(trade).map(|(_, position, _, debit)| {
            *taken.entry(position).or_default() -= debit;
            debit == 0 || get_slack(accounts, &taken, position) >= 0
        });
        assert!(blocker.is_none() || are_covered.contains(&false), "rule 5: {trade:?} rolled");
    }
    blockers
}

fn check_totals(close: &Close, outcomes: &[(&EligibleTrade, Option<Blocker>)]) {
    let (mut counts, mut values) = ([0, 0], [0, 0]);
    for (EligibleTrade { trade, .. }, blocker) in outcomes {
        counts[usize::from(blocker.is_some())] += 1;
        values[usize::from(blocker.is_some())] += u128::from(trade.amount);
    }
    assert_eq!([close.counts.settled_count, close.counts.rolled_count], counts);
    assert_eq!(
        [close.counts.settled_value, close.counts.value - close.counts.settled_value],
        values
    );
}
