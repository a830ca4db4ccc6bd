//! Checks that every transfer is in both of its members' statements, with opposite signs. This
//! conserves the supply of every asset.

use kairn_protocol::{AssetId, MemberId, StatementTransfer};

use crate::{
    ViolationKind, freeze::iter_member_ids, statement::MemberOutcome, violation::Check,
    workers::Workers,
};

#[inline]
pub(crate) fn get_sort_key(transfer: &StatementTransfer) -> (AssetId, MemberId, i64) {
    (transfer.asset, transfer.counterparty, transfer.amount)
}

pub(crate) fn check_transfers_match(outcomes: &[MemberOutcome], workers: &Workers) -> Check {
    // For each member, the transfers that the other members' statements say it has.
    let mut opposites: Vec<_> =
        outcomes.iter().map(|outcome| Vec::with_capacity(outcome.transfers.len())).collect();
    for (member, outcome) in iter_member_ids(outcomes.len()).zip(outcomes) {
        for &StatementTransfer { asset, counterparty, amount } in &outcome.transfers {
            let is_valid = counterparty != member && amount != 0 && amount != i64::MIN;
            let transfers = opposites.get_mut(counterparty.to_index()).filter(|_| is_valid);
            let transfers = transfers.ok_or(ViolationKind::UnmatchedTransfer { member, asset })?;
            transfers.push(StatementTransfer { asset, counterparty: member, amount: -amount });
        }
    }
    let jobs = iter_member_ids(outcomes.len()).zip(outcomes).zip(opposites);
    workers.try_map_items(jobs, |((member, outcome), mut expected)| {
        expected.sort_unstable_by_key(get_sort_key);
        let actual = &outcome.transfers;
        let equal_count =
            actual.iter().zip(&expected).take_while(|(left, right)| left == right).count();
        let unmatched = [actual.get(equal_count), expected.get(equal_count)].into_iter().flatten();
        let asset = unmatched.map(|transfer| transfer.asset).min();
        asset.map_or(Ok(()), |asset| Err(ViolationKind::UnmatchedTransfer { member, asset }))
    })?;
    Ok(())
}
