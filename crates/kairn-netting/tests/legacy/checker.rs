//! Checks every documented property of a frozen batch and its resolution.

use std::{collections::BTreeMap, panic::catch_unwind};

use kairn_netting::{
    Parallelism,
    legacy::{FrozenBatch, MemberStatus, Readmission, Resolution, RollCause, RolledTrade},
};
use kairn_protocol::{AssetId, MemberId, Position, Side, Trade};

use crate::{
    naive::{self, Nets},
    problem::{CASH, Problem},
};

pub fn check_resolution(problem: &Problem, batch: &FrozenBatch, resolution: &Resolution) {
    check_frozen_batch(problem, batch);
    let Resolution { rolled, exclusions, counts, .. } = resolution;
    assert!(rolled.is_sorted_by(|left, right| left.trade_index < right.trade_index));
    let causes =
        BTreeMap::from_iter(rolled.iter().map(|rolled| (rolled.trade_index, rolled.cause)));

    let (mut eligible, mut settled) = (Vec::new(), Vec::new());
    for (trade, index) in problem.trades.iter().zip(0..) {
        let cause = causes.get(&index).copied();
        let has_status = |member: MemberId, status| problem.statuses[member.to_index()] == status;
        if [trade.buyer, trade.seller]
            .iter()
            .any(|&party| has_status(party, MemberStatus::Suspended))
        {
            assert_eq!(cause, Some(RollCause::Suspended));
            continue;
        }
        if problem.withheld.contains(&index) {
            assert_eq!(cause, Some(RollCause::Withheld));
            continue;
        }
        eligible.push(*trade);
        let mut excluded_parties = exclusions
            .iter()
            .filter(|exclusion| [trade.buyer, trade.seller].contains(&exclusion.member));
        if let Some(cause) = cause {
            assert!(cause.get_short_side().is_some(), "{trade:?} rolled for {cause:?}");
            assert!(excluded_parties.next().is_some(), "{trade:?} of two survivors rolled");
        } else {
            let stays_out = excluded_parties.any(|exclusion| {
                problem.readmission == Readmission::Disabled
                    || has_status(exclusion.member, MemberStatus::Unauthorised)
            });
            assert!(!stays_out, "{trade:?} settled although a party stays out");
            settled.push(*trade);
        }
    }
    assert_eq!(*exclusions, naive::exclude_members(&eligible, problem));
    let nets = naive::compute_nets(&settled);
    assert_eq!(naive::list_deficits(&nets, problem), [], "a debit exceeds its cover");
    check_transfers(resolution, &nets);
    check_shortfalls(problem, resolution, &settled);

    assert_eq!(counts.settled_count, settled.len() as u64);
    assert_eq!(counts.settled_count + counts.rolled_count, problem.trades.len() as u64);
    assert_eq!(
        (counts.value, counts.settled_value),
        (sum_value(&problem.trades), sum_value(&settled))
    );
    assert_eq!(counts.excluded_count, exclusions.len() as u64);
    assert!(counts.exclusion_edge_visits <= counts.edge_count);
    assert!(counts.exclusion_leg_visits <= batch.count_legs(Parallelism::Sequential));
}

fn sum_value<'a>(trades: impl IntoIterator<Item = &'a Trade>) -> u128 {
    trades.into_iter().map(|trade| u128::from(trade.amount)).sum()
}

fn list_positions(nets: &Nets, member: MemberId) -> Vec<Position> {
    let range = nets.range((member, AssetId::CASH)..=(member, AssetId(u32::MAX)));
    range.map(|(&(_, asset), &net)| Position { asset, net }).collect()
}

fn check_frozen_batch(problem: &Problem, batch: &FrozenBatch) {
    let nets = naive::compute_nets(&problem.trades);
    let worst_cases = naive::compute_worst_cases(&problem.trades);
    let deficits = naive::list_deficits(&nets, problem);
    for member in (0..problem.statuses.len() as u16).map(MemberId) {
        assert_eq!(batch.positions(member), list_positions(&nets, member));
        let worst_case = worst_cases.get(&(member, AssetId::CASH)).copied().unwrap_or(0);
        assert_eq!(batch.worst_case_cash(member), worst_case.unsigned_abs());
        let purchases = problem.trades.iter().filter(|trade| trade.buyer == member);
        assert_eq!(batch.gross_purchases(member), sum_value(purchases));
        let is_short = deficits.iter().any(|deficit| deficit.0 == member);
        assert_eq!(batch.is_member_short(member, problem), is_short);
    }
    let bilateral_nets = naive::compute_bilateral_nets(&problem.trades);
    let cash_count = bilateral_nets.keys().filter(|(_, asset, _)| *asset == AssetId::CASH).count();
    assert_eq!(2 * batch.edge_count(), cash_count as u64);
    assert_eq!(
        2 * batch.count_legs(Parallelism::Sequential),
        (bilateral_nets.len() - cash_count) as u64
    );
}

fn check_transfers(resolution: &Resolution, nets: &Nets) {
    let (mut sent, mut received) = (Vec::new(), Vec::new());
    for (member, transfers) in (0..).map(MemberId).zip(&resolution.transfers) {
        assert_eq!(Vec::from_iter(naive::iter_nets(transfers)), list_positions(nets, member));
        for transfer in transfers {
            assert_eq!(
                i128::from(transfer.amount.signum()),
                nets[&(member, transfer.asset)].signum()
            );
            if transfer.amount < 0 {
                sent.push((transfer.asset, member, transfer.counterparty, -transfer.amount));
            } else {
                received.push((transfer.asset, transfer.counterparty, member, transfer.amount));
            }
        }
    }
    sent.sort();
    received.sort();
    assert_eq!(sent, received, "a sender and its receiver disagree");
    assert_eq!(resolution.counts.transfer_count, sent.len() as u64);

    let mut counts_by_asset: BTreeMap<AssetId, [usize; 2]> = BTreeMap::new();
    for (&(_, asset), net) in nets {
        counts_by_asset.entry(asset).or_default()[usize::from(*net > 0)] += 1;
    }
    let mut lower_bound = 0;
    for (asset, [debtor_count, creditor_count]) in counts_by_asset {
        let transfer_count = sent.iter().filter(|transfer| transfer.0 == asset).count();
        assert!(transfer_count < debtor_count + creditor_count);
        lower_bound += debtor_count.max(creditor_count) as u64;
    }
    assert_eq!(resolution.counts.transfer_lower_bound, lower_bound);
}

/// Applies where each rolled trade has one responsible party, which is so unless both stay out.
fn check_shortfalls(problem: &Problem, resolution: &Resolution, settled: &[Trade]) {
    let unauthorised =
        problem.statuses.iter().filter(|status| **status == MemberStatus::Unauthorised);
    if problem.readmission == Readmission::Disabled || unauthorised.count() > 1 {
        return;
    }
    for (member, shortfalls) in (0..).map(MemberId).zip(&resolution.shortfalls) {
        let own_rolled = resolution.rolled.iter().filter_map(|rolled| {
            let trade = &problem.trades[rolled.trade_index as usize];
            let side = rolled.cause.get_short_side()?;
            (member == if side == Side::Buy { trade.buyer } else { trade.seller }).then_some(trade)
        });
        let own_settled =
            settled.iter().filter(|trade| [trade.buyer, trade.seller].contains(&member));
        let deficits =
            naive::list_deficits(&naive::compute_nets(own_settled.chain(own_rolled)), problem);
        let own_deficits = deficits.into_iter().filter(|deficit| deficit.0 == member);
        let expected = Vec::from_iter(own_deficits.map(|(_, asset, deficit)| (asset, deficit)));
        assert_eq!(*shortfalls, expected, "member {member}");
    }
}

#[test]
fn checker_rejects_each_wrong_resolution() {
    let mut problem = Problem::with_ample_securities(4);
    problem.add_payment(0, 1, 10);
    problem.add_payment(2, 3, 7);
    problem.set_cover(2, CASH, 7);
    let defects: [fn(&mut Resolution); 7] = [
        |resolution| resolution.rolled.clear(),
        |resolution| {
            resolution.rolled.push(RolledTrade { trade_index: 1, cause: RollCause::BuyerCash })
        },
        |resolution| resolution.rolled[0].cause = RollCause::SellerSecurities,
        |resolution| resolution.transfers[3][0].amount += 1,
        |resolution| resolution.transfers[3][0].counterparty = MemberId(0),
        |resolution| resolution.shortfalls[0][0].1 -= 1,
        |resolution| resolution.exclusions[0].round += 1,
    ];
    problem.resolve_checked();
    for (index, plant_defect) in defects.into_iter().enumerate() {
        let (batch, mut resolution) = problem.resolve_unchecked(Parallelism::Sequential);
        plant_defect(&mut resolution);
        let result = catch_unwind(|| check_resolution(&problem, &batch, &resolution));
        assert!(result.is_err(), "defect {index} was not detected");
    }
}
