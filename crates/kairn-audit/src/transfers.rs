//! Checks that every transfer is in both of its members' statements, with opposite signs. This
//! conserves the supply of every asset.

use std::collections::BTreeMap;

use kairn_protocol::{AssetId, StatementTransfer};

use crate::{
    ViolationKind,
    parties::iter_member_ids,
    statement::{Movements, get_sort_key},
    violation::Check,
    workers::Workers,
};

pub(crate) fn count_transfers(movements: &[Movements]) -> u64 {
    movements.iter().map(|it| it.transfers.len() as u64).sum::<u64>() / 2
}

/// Checks that an asset with k non-zero positions has at most k - 1 transfers.
pub(crate) fn check_transfer_counts(movements: &[Movements]) -> Check {
    let mut counts = BTreeMap::<AssetId, (usize, usize)>::new();
    for Movements { net, transfers, .. } in movements {
        net.iter().for_each(|position| counts.entry(position.asset).or_default().0 += 1);
        let sent = transfers.iter().filter(|transfer| transfer.amount < 0);
        sent.for_each(|transfer| counts.entry(transfer.asset).or_default().1 += 1);
    }
    let excess = counts
        .iter()
        .find(|(_, (position_count, transfer_count))| transfer_count >= position_count);
    excess.map_or(Ok(()), |(asset, _)| Err(ViolationKind::ExcessTransfers(*asset)))
}

pub(crate) fn check_transfers_match(movements: &[Movements], workers: &Workers) -> Check {
    // For each member, the transfers that the other members' statements say it has.
    let mut opposites: Vec<_> =
        movements.iter().map(|moved| Vec::with_capacity(moved.transfers.len())).collect();
    for (member, moved) in iter_member_ids(movements.len()).zip(movements) {
        for &StatementTransfer { asset, counterparty, amount } in &moved.transfers {
            let is_valid = counterparty != member && amount != 0 && amount != i64::MIN;
            let transfers = opposites.get_mut(counterparty.to_index()).filter(|_| is_valid);
            let transfers = transfers.ok_or(ViolationKind::UnmatchedTransfer { member, asset })?;
            transfers.push(StatementTransfer { asset, counterparty: member, amount: -amount });
        }
    }
    let jobs = iter_member_ids(movements.len()).zip(movements).zip(opposites);
    workers.try_map_items(jobs, |((member, moved), mut expected)| {
        expected.sort_unstable_by_key(get_sort_key);
        let actual = &moved.transfers;
        let equal_count =
            actual.iter().zip(&expected).take_while(|(left, right)| left == right).count();
        let unmatched = [actual.get(equal_count), expected.get(equal_count)].into_iter().flatten();
        let asset = unmatched.map(|transfer| transfer.asset).min();
        asset.map_or(Ok(()), |asset| Err(ViolationKind::UnmatchedTransfer { member, asset }))
    })?;
    Ok(())
}
