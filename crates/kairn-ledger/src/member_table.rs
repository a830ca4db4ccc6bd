//! Helpers for vectors that are indexed by member id.

use kairn_netting::Parallelism;
use kairn_protocol::MemberId;
use rayon::prelude::*;

/// Returns every possible id in order, to zip with a table.
pub(crate) fn iter_member_ids() -> impl Iterator<Item = MemberId> {
    (0..u16::MAX).map(MemberId)
}

/// Returns the item of `member`, after it has filled any gap with default items.
#[inline]
pub(crate) fn get_or_extend<T: Default>(table: &mut Vec<T>, member: MemberId) -> &mut T {
    if table.len() <= member.to_index() {
        table.resize_with(member.to_index() + 1, T::default);
    }
    &mut table[member.to_index()]
}

/// Maps one input per member, in order of member id.
pub(crate) fn map_members<I: Send, T: Send>(
    parallelism: Parallelism,
    inputs: impl IntoIterator<Item = I>,
    map: impl Fn(MemberId, I) -> T + Send + Sync,
) -> Vec<T> {
    let inputs = iter_member_ids().zip(inputs);
    match parallelism {
        Parallelism::Sequential => inputs.map(|(member, input)| map(member, input)).collect(),
        // One task per member, because the largest has thousands of times the work of the smallest.
        Parallelism::CurrentPool => {
            let inputs = inputs.collect::<Vec<_>>().into_par_iter().with_max_len(1);
            inputs.map(|(member, input)| map(member, input)).collect()
        }
    }
}
