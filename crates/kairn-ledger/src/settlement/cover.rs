//! Batch authorisations, and the cover that they give.

use std::sync::Arc;

use itertools::Itertools;
use kairn_netting::Cover;
use kairn_protocol::{AssetAmount, AssetId, MemberId};
use serde::{Deserialize, Serialize};

use super::{nets::get_debit, register::Account};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct MemberState {
    pub is_suspended: bool,
    /// The member missed a funding call, and is not waited for until it reports ready.
    pub is_absent: bool,
}

/// The caps of one member's batch authorisation.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BatchCaps {
    pub cash_cap: u64,
    pub delivery_caps: Vec<AssetAmount>,
}

impl BatchCaps {
    /// Returns the assets whose caps differ from those of `other`.
    pub fn iter_differences(&self, other: &Self) -> impl Iterator<Item = AssetId> {
        let pairs = self.delivery_caps.iter().merge_join_by(&other.delivery_caps, |left, right| {
            (left.asset, left.amount).cmp(&(right.asset, right.amount))
        });
        let instruments = pairs.filter(|pair| !pair.is_both()).map(|pair| pair.into_left().asset);
        instruments.chain((self.cash_cap != other.cash_cap).then_some(AssetId::CASH))
    }
}

/// The command that last set a member's [`BatchCaps`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AuthorisationOrigin {
    pub sequence: u64,
    pub is_automatic: bool,
}

/// What one batch may debit. It is exact only once the previous batch has settled.
pub(super) struct BatchCover<'a> {
    pub accounts: &'a [Account],
    pub caps: &'a [Option<Arc<BatchCaps>>],
}

impl BatchCover<'_> {
    /// Returns whether `member` has a batch authorisation or any standing cap.
    pub fn is_authorised(&self, member: MemberId) -> bool {
        self.caps[member.to_index()].is_some()
            || !self.accounts[member.to_index()].standing_caps.is_empty()
    }

    #[inline]
    pub fn get_batch_cap(&self, member: MemberId, asset: AssetId) -> u64 {
        match self.caps.get(member.to_index()).and_then(Option::as_ref) {
            None => 0,
            Some(caps) if asset == AssetId::CASH => caps.cash_cap,
            // No set of trades debits more than the gross deliveries, so that cap never binds.
            Some(caps) => (caps.delivery_caps.binary_search_by_key(&asset, |cap| cap.asset))
                .map_or(u64::MAX, |index| caps.delivery_caps[index].amount),
        }
    }

    /// Returns whether the batch authorisation alone allows `nets`, in ascending order of asset.
    pub fn is_within_batch_caps(&self, member: MemberId, nets: &[(AssetId, i64)]) -> bool {
        let is_allowed = |asset, cap| get_debit(nets, asset) <= cap;
        match &self.caps[member.to_index()] {
            None => nets.iter().all(|(_, net)| *net >= 0),
            Some(caps) => {
                is_allowed(AssetId::CASH, caps.cash_cap)
                    && caps.delivery_caps.iter().all(|cap| is_allowed(cap.asset, cap.amount))
            }
        }
    }
}

impl Cover for BatchCover<'_> {
    #[inline]
    fn get_cover(&self, member: MemberId, asset: AssetId) -> u64 {
        let account = &self.accounts[member.to_index()];
        let cap = match self.get_batch_cap(member, asset) {
            u64::MAX => u64::MAX,
            batch_cap => batch_cap.saturating_add(account.standing_caps.get(asset)),
        };
        if cap == 0 { 0 } else { cap.min(account.balances.get(asset)) }
    }

    #[inline]
    fn prefetch_cover(&self, member: MemberId, asset: AssetId) {
        self.accounts[member.to_index()].balances.prefetch_amount(asset);
    }
}

/// The cover of members that authorise everything.
pub(super) struct BalanceCover<'a>(pub &'a [Account]);

impl Cover for BalanceCover<'_> {
    #[inline]
    fn get_cover(&self, member: MemberId, asset: AssetId) -> u64 {
        self.0[member.to_index()].balances.get(asset)
    }

    #[inline]
    fn prefetch_cover(&self, member: MemberId, asset: AssetId) {
        self.0[member.to_index()].balances.prefetch_amount(asset);
    }
}

/// The batch authorisation is drawn first.
pub(super) fn compute_standing_draws(
    cover: &BatchCover,
    member: MemberId,
    nets: &[(AssetId, i64)],
) -> Vec<AssetAmount> {
    if cover.is_within_batch_caps(member, nets) {
        return Vec::new();
    }
    let draws = nets.iter().map(|&(asset, net)| {
        let amount = net.min(0).unsigned_abs().saturating_sub(cover.get_batch_cap(member, asset));
        AssetAmount { asset, amount }
    });
    draws.filter(|draw| draw.amount > 0).collect()
}
