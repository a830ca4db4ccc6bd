//! One shard's part of each member's call or statement.

use kairn_protocol::MemberId;

use crate::grouping::Grouped;

/// Values grouped by member, in one array.
#[derive(Debug)]
pub struct ByMember<T>(Option<Grouped<T>>);

impl<T: Copy> ByMember<T> {
    /// Keeps the order of each member's values.
    pub fn new(member_count: usize, values: impl Iterator<Item = (MemberId, T)> + Clone) -> Self {
        let pairs = values.map(|(member, value)| (member.to_index(), value));
        let first = pairs.clone().next();
        Self(
            first.map(|(_, placeholder)| {
                Grouped::with_placeholder(member_count, pairs, placeholder)
            }),
        )
    }

    /// `offsets` has the start of each member's values, and then the number of `values`.
    pub(super) fn from_offsets(offsets: Vec<u32>, values: Vec<T>) -> Self {
        Self(Some(Grouped::from_offsets(offsets, values)))
    }

    #[inline]
    pub fn get(&self, member: MemberId) -> &[T] {
        self.0.as_ref().map_or(&[], |grouped| grouped.get(member.to_index()))
    }
}
