//! Does the likely work of `CloseFunding` while members answer the funding call.
//!
//! If the batch is likely to settle whole, that is its transfers and every statement. Otherwise it
//! is the indexes of exclusion and readmission.

use kairn_netting::{
    Parallelism,
    legacy::{Resolution, resolve_funded_batch},
};
use kairn_protocol::{Digest, MemberId};

use super::{
    LegacySettlement, freeze::OpenBatch, statements::MemberOutcome, statements::MemberResult,
    statements::build_member_result,
};
use crate::{
    member_table::{iter_member_ids, map_members},
    settlement::cover::BatchCover,
};

/// About 1 ms of work on one thread, after which the caller can apply authorisations.
const STEP_TRANSFERS: usize = 1 << 15;
/// Funding is late once the next batch has this fraction of the frozen one's trades.
const LATE_FUNDING_DIVISOR: usize = 8;
/// The indexes take about 70 bytes a trade, too much to build on a guess for a larger batch.
const MAX_LATE_FUNDING_TRADES: usize = 1 << 21;

#[derive(Debug, Default)]
pub(super) struct PreparedClose {
    /// The resolution if the batch settles whole.
    resolution: Option<Resolution>,
    /// For the first members: the result in that case, unless a balance is too low for it.
    members: Vec<Option<PreparedResult>>,
    is_exclusion_prepared: bool,
}

/// A member's result if its batch authorisation covers all its debits.
#[derive(Debug)]
pub(super) struct PreparedResult {
    result: MemberResult,
    /// Between a `Settle` and the next `CloseFunding`, every change of a balance changes this.
    movements_digest: Digest,
}

impl PreparedResult {
    fn is_valid(&self, member: MemberId, cover: &BatchCover) -> bool {
        self.movements_digest == cover.accounts[member.to_index()].movements_digest
            && cover.is_within_batch_caps(member, &self.result.nets)
    }
}

impl LegacySettlement {
    /// Does one step of the next `CloseFunding`, and returns whether there was one to do. It
    /// affects speed, never a result.
    pub fn prepare_close(&mut self) -> bool {
        if let Some(batch) = &self.closed_batch {
            // Only the report needs this, so it waits until the replicas are attesting.
            batch.count_legs(self);
            return false;
        }
        let Some(batch) = self.open_batches.front_mut() else { return false };
        if batch.frozen.carried.as_ref().is_some_and(|it| it.added_counts.get().is_none()) {
            batch.frozen.count_carried_edges_and_legs(&self.waiting);
            return true;
        }
        // Withheld and retried trades change the nets and the indexes.
        let may_retry = batch.frozen.carried.is_some() && self.waiting.has_changes();
        if may_retry || batch.may_withhold_trades(&self.instructions) {
            return false;
        }
        let (frozen, trade_count) = (&*batch.frozen, batch.frozen.netted.trades().len());
        let parallelism = self.options.choose_parallelism(trade_count);
        let Some(prepared) = &mut batch.prepared.0 else {
            // A member that was short in the last batch is likely to be short again.
            let is_likely_whole = frozen.retried_count == 0;
            let resolution =
                is_likely_whole.then(|| resolve_funded_batch(&frozen.netted, parallelism));
            batch.prepared.0 =
                Some(PreparedClose { resolution: resolution.flatten(), ..Default::default() });
            return true;
        };

        let first_index = prepared.members.len();
        if let Some(resolution) = &prepared.resolution
            && first_index < resolution.transfers.len()
        {
            let mut free_count = match parallelism {
                Parallelism::Sequential => STEP_TRANSFERS,
                Parallelism::CurrentPool => usize::MAX,
            };
            let members = iter_member_ids().zip(&resolution.transfers).skip(first_index);
            let members = members.take_while(|(_, transfers)| {
                let next_count = free_count.saturating_sub(transfers.len());
                std::mem::replace(&mut free_count, next_count) > 0
            });
            prepared.members.extend(map_members(parallelism, members, |_, (member, transfers)| {
                let account = &self.register.accounts[member.to_index()];
                let outcome = MemberOutcome {
                    transfers: transfers.clone(),
                    backlog: self.backlog_totals.get_summary(member),
                    ..Default::default()
                };
                let result = build_member_result(frozen, member, account, outcome, |_| Vec::new())?;
                Some(PreparedResult { result, movements_digest: account.movements_digest })
            }));
            return true;
        }

        let is_funding_late = trade_count <= MAX_LATE_FUNDING_TRADES
            && self.collecting.trades.len() > trade_count / LATE_FUNDING_DIVISOR;
        let is_exclusion_likely =
            prepared.resolution.is_none() || frozen.carried.is_some() || is_funding_late;
        if prepared.is_exclusion_prepared || !is_exclusion_likely {
            return false;
        }
        frozen.netted.prepare_exclusion(parallelism);
        prepared.is_exclusion_prepared = true;
        true
    }

    /// Returns the prepared resolution if `batch` does settle whole, with the members' results that
    /// are still valid.
    pub(super) fn take_prepared_resolution(
        &self,
        batch: &mut OpenBatch,
        parallelism: Parallelism,
    ) -> Option<(Resolution, Vec<Option<MemberResult>>)> {
        let PreparedClose { resolution, mut members, .. } = batch.prepared.0.take()?;
        let (resolution, frozen) = (resolution?, &batch.frozen);
        let mut states = iter_member_ids().zip(&self.members[..batch.caps.len()]);
        if batch.may_withhold_trades(&self.instructions)
            || states.any(|(member, state)| state.is_suspended && frozen.has_trades(member))
        {
            return None;
        }
        let cover = BatchCover { accounts: &self.register.accounts, caps: &batch.caps };
        members.resize_with(batch.caps.len(), || None);
        let results = map_members(parallelism, members, |member, prepared| {
            match prepared.filter(|prepared| prepared.is_valid(member, &cover)) {
                Some(prepared) => Some(Some(prepared.result)),
                None => (!frozen.netted.is_member_short(member, &cover)).then_some(None),
            }
        });
        Some((resolution, results.into_iter().collect::<Option<_>>()?))
    }
}
