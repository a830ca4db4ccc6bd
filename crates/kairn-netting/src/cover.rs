//! What a batch may debit.

use kairn_protocol::{AssetId, MemberId, limits::MAX_AMOUNT};

/// The most that a batch may debit, net: the lesser of the unreserved balance and the
/// authorisations. It must not change during a call.
///
/// No result debits more than a member's gross deliveries, so an authorisation "up to gross
/// deliveries" is equivalent to an unlimited one.
pub trait Cover: Sync {
    fn get_cover(&self, member: MemberId, asset: AssetId) -> u64;

    /// Starts to load what [`Self::get_cover`] reads, for a caller that has several covers to read.
    fn prefetch_cover(&self, _member: MemberId, _asset: AssetId) {}
}

impl<F: Fn(MemberId, AssetId) -> u64 + Sync> Cover for F {
    #[inline]
    fn get_cover(&self, member: MemberId, asset: AssetId) -> u64 {
        self(member, asset)
    }
}

/// No balance exceeds `MAX_AMOUNT`. Enforcing that here keeps every transfer within an `i64`.
#[inline]
pub(crate) fn get_capped_cover(
    cover: &(impl Cover + ?Sized),
    member: MemberId,
    asset: AssetId,
) -> u64 {
    cover.get_cover(member, asset).min(MAX_AMOUNT)
}
