//! Members, and the two parties of a trade.

use kairn_protocol::{MemberId, Trade};

/// Returns the ids from 0, in order.
pub(crate) fn iter_member_ids(member_count: usize) -> impl Iterator<Item = MemberId> {
    (0..member_count as u16).map(MemberId)
}

/// Returns the buyer and the seller. A *party index* is an index into this array.
#[inline]
pub(crate) fn get_parties(trade: &Trade) -> [MemberId; 2] {
    [trade.buyer, trade.seller]
}

/// Returns the item of `member`, and first extends `items` up to it.
#[inline]
pub(crate) fn get_or_extend<T: Default>(items: &mut Vec<T>, member: MemberId) -> &mut T {
    if items.len() <= member.to_index() {
        items.resize_with(member.to_index() + 1, T::default);
    }
    &mut items[member.to_index()]
}
