//! Indexes of a triangular matrix of members. A pair's index does not depend on the member count.

use std::hint::select_unpredictable;

use kairn_protocol::MemberId;

/// Returns the number of unordered pairs of `member_count` members.
#[inline]
pub(crate) fn count_pairs(member_count: usize) -> usize {
    member_count * member_count.saturating_sub(1) / 2
}

/// Returns the index of an unordered pair of distinct members in a triangular matrix.
#[inline]
pub(crate) fn get_pair_index(first: MemberId, second: MemberId) -> usize {
    let (low, high) = select_unpredictable(first < second, (first, second), (second, first));
    count_pairs(high.to_index()) + low.to_index()
}
