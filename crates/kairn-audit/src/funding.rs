//! The batches whose funding is open: their calls, their authorisations, and the cover that those give.

use kairn_protocol::{
    AssetId, BatchAuthorisation, BatchId, BusinessDay, Digest, Exclusion, MemberId,
};

use crate::{Auditor, ViolationKind, violation::Check};

/// The last round of exclusion. It keeps only the members whose worst case is covered.
pub(crate) const CLOSING_ROUND: u32 = 17;
/// The round of a member that is not excluded.
pub(crate) const NO_ROUND: u32 = u32::MAX;

pub(crate) struct FundingBatch {
    pub(crate) batch_id: BatchId,
    pub(crate) close_time_ms: u64,
    pub(crate) business_day: Option<BusinessDay>,
    /// One per member that was admitted before the freeze.
    pub(crate) calls: Vec<OpenCall>,
}

pub(crate) struct OpenCall {
    pub(crate) digest: Digest,
    pub(crate) trades_digest: Option<Digest>,
    pub(crate) authorisation: Option<BatchAuthorisation>,
    /// Whether a stop of funding removes `authorisation`.
    pub(crate) is_automatic: bool,
    /// The version of the last authorisation, even if it was removed since.
    pub(crate) answer_version: u64,
}

impl OpenCall {
    pub(crate) fn get_batch_cap(&self, asset: AssetId) -> u64 {
        let Some(authorisation) = &self.authorisation else { return 0 };
        let caps = &authorisation.delivery_caps;
        match caps.binary_search_by_key(&asset, |cap| cap.asset) {
            _ if asset == AssetId::CASH => authorisation.cash_cap,
            Ok(index) => caps[index].amount,
            // The cap is the gross deliveries, which the net of any subset of the trades cannot exceed.
            Err(_) => u64::MAX,
        }
    }
}

impl Auditor {
    /// Returns the funding calls of `member` that are still open.
    pub(crate) fn iter_calls_mut(
        &mut self,
        member: MemberId,
    ) -> impl Iterator<Item = &mut OpenCall> {
        self.funding_batches
            .iter_mut()
            .filter_map(move |batch| batch.calls.get_mut(member.to_index()))
    }

    /// Returns the most that `batch` may debit. Every earlier batch must have settled.
    pub(crate) fn get_cover(&self, batch: &FundingBatch, member: MemberId, asset: AssetId) -> i128 {
        let holding = self.accounts[member.to_index()].get_holding(asset);
        let batch_cap = batch.calls[member.to_index()].get_batch_cap(asset);
        holding.balance.min(batch_cap.saturating_add(holding.standing_cap)).into()
    }

    /// Returns the part of a balance that the batch whose funding has closed will debit.
    pub(crate) fn get_reserved(&self, member: MemberId, asset: AssetId) -> u128 {
        let movements = self.reserved.as_ref().and_then(|it| it.get(member.to_index()));
        movements.map_or(0, |it| it.get_net(asset).min(0).unsigned_abs())
    }
}

/// Returns each member's round in `exclusions`, or [`NO_ROUND`].
pub(crate) fn list_exclusion_rounds(
    exclusions: &[Exclusion],
    member_count: usize,
) -> Check<Vec<u32>> {
    let mut rounds = vec![NO_ROUND; member_count];
    for Exclusion { member, round, .. } in exclusions {
        let slot = rounds.get_mut(member.to_index());
        let slot = slot.filter(|slot| **slot == NO_ROUND && (1..=CLOSING_ROUND).contains(round));
        *slot.ok_or(ViolationKind::UnjustifiedExclusion(*member))? = *round;
    }
    Ok(rounds)
}
