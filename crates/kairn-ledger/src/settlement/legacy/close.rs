//! `CloseFunding`: decides which trades settle, reserves their debits and builds the result.

use std::sync::Arc;

use kairn_netting::legacy::{Resolution, RolledTrade};
use kairn_protocol::{
    AssetId, BatchCounts, Capability, Event, EventBuffer, Exclusion, MemberId, MerkleTree,
    StreamId, TradeNumber, compute_backlog_digest,
};

use super::{
    LegacySettlement, carried::CarriedOutcome, freeze::Frozen, freeze::OpenBatch,
    resolution::BatchResolution, statements::MemberResult,
};
use crate::{
    admitted::AdmittedClose,
    member_table::iter_member_ids,
    settlement::{
        nets::get_debit,
        progress::{FrozenDigests, Progress, Proposal, Step},
    },
};

/// A batch whose result is fixed, and waits for its certificate.
#[derive(Clone, Debug)]
pub(super) struct ClosedBatch {
    pub frozen: Arc<Frozen>,
    pub proposal: Arc<Proposal>,
    /// In ascending order of index. Every other trade of the batch settles.
    pub rolled: Vec<RolledTrade>,
    /// Present from rules 4.
    pub carried: Option<CarriedOutcome>,
    /// The trades of the backlog that settle with their linked opposite trades, in ascending order.
    pub cancelled: Vec<TradeNumber>,
    pub members: Vec<MemberResult>,
    pub tree: MerkleTree,
    /// Without `leg_count`.
    pub counts: BatchCounts,
    pub exclusions: Vec<Exclusion>,
}

impl ClosedBatch {
    pub fn get_debit(&self, member: MemberId, asset: AssetId) -> u64 {
        let nets = self.members.get(member.to_index()).map_or(&[][..], |result| &result.nets);
        get_debit(nets, asset)
    }

    /// Only the first call does any work.
    pub fn count_legs(&self, settlement: &LegacySettlement) -> u64 {
        let netted = &self.frozen.netted;
        netted.count_legs(settlement.options.choose_parallelism(netted.trades().len()))
            + self.frozen.count_carried_edges_and_legs(&settlement.waiting).1
    }

    /// Returns whether the trade stops being pending when this batch settles.
    pub fn is_settling(&self, number: TradeNumber) -> bool {
        match self.frozen.netted.find_trade_index(number) {
            Some(index) => {
                self.rolled.binary_search_by_key(&index, |trade| trade.trade_index).is_err()
            }
            None => {
                self.cancelled.binary_search(&number).is_ok()
                    || self.carried.as_ref().is_some_and(|carried| carried.is_settling(number))
            }
        }
    }
}

/// Returns whether each retried trade of `frozen` is in `rolled`.
pub(super) fn iter_retry_results(
    frozen: &Frozen,
    rolled: &[RolledTrade],
) -> impl Iterator<Item = bool> {
    let mut rolled = rolled.iter().peekable();
    (0..frozen.retried_count as u32)
        .map(move |index| rolled.next_if(|trade| trade.trade_index == index).is_some())
}

/// Returns the indexes of the new trades of `frozen` that are in `rolled`.
pub(super) fn iter_newly_rolled(
    frozen: &Frozen,
    rolled: &[RolledTrade],
) -> impl Iterator<Item = usize> {
    let first = rolled.partition_point(|trade| (trade.trade_index as usize) < frozen.retried_count);
    rolled[first..].iter().map(|trade| trade.trade_index as usize)
}

impl LegacySettlement {
    pub(super) fn close_funding(
        &mut self,
        close: AdmittedClose,
        events: &mut EventBuffer,
        on_step: &mut dyn FnMut(Option<Step>),
    ) -> Progress {
        let batch_id = close.batch_id;
        assert_eq!(self.get_funding_batch(), Some(batch_id), "the stages disagree on the phase");
        let mut batch = self.open_batches.pop_front().expect("a batch is funding");
        let trade_count = batch.frozen.netted.trades().len() + self.waiting.count_trades() as usize;
        let parallelism = self.options.choose_parallelism(trade_count);

        let mut resolved = self.resolve_funding(&mut batch, &close, parallelism, on_step);
        // Rules 4 may have left chains and outdated causes in the backlog. The next batch that
        // carries it has all the trades that rolled under those rules, and tries every one.
        self.last_resolution.is_incomplete |= close.previous_rules.has(Capability::CarriedBacklog)
            && !close.previous_rules.has(Capability::BacklogSetSearch)
            && close.rules.has(Capability::BacklogSetSearch);
        let frozen = &batch.frozen;
        if resolved.carried.is_some() && frozen.carried.is_none() {
            // A cancelled trade must leave its queue first.
            self.update_queues();
        }
        // The members' books cannot yet drop a trade that a later batch's call withdraws.
        let may_cancel = !self.is_backlog_carried();
        let cancelled = self.instructions.iter_cancelled();
        let cancelled: Vec<_> =
            cancelled.filter(|it| may_cancel && self.backlog.is_outside_batches(*it)).collect();
        self.update_backlog_totals(frozen, &resolved.resolution.rolled);
        let settled = resolved.carried.as_ref().map(CarriedOutcome::list_settled_numbers);
        for numbers in [&settled.unwrap_or_default(), &cancelled] {
            self.backlog
                .iter_trades(numbers)
                .for_each(|(trade, submitter)| self.backlog_totals.remove_trade(trade, submitter));
        }
        let members = self.build_statements(&batch, &mut resolved, &cancelled, parallelism);
        let BatchResolution { resolution, carried, .. } = resolved;
        let Resolution { rolled, exclusions, mut counts, .. } = resolution;

        for (account, result) in self.register.accounts.iter_mut().zip(&members) {
            account.draw_standing_caps(&result.standing_draws);
        }
        self.authorisation_origins.retain(|(open_batch, _), _| *open_batch > batch_id);
        // If everything settles, funding may have closed before a prompt member could answer.
        if !exclusions.is_empty() || counts.rolled_count > 0 {
            self.mark_absent_members(&batch);
        }
        let backlog = self.backlog_totals.take_totals(close.lists_backlog_changes);
        counts.retried_count += frozen.retried_count as u64;
        counts.cancelled_count = cancelled.len() as u64;
        counts.backlog_count = self.backlog_totals.trade_count;

        let leaves: Vec<_> = members.iter().map(|result| result.statement_digest).collect();
        let tree = MerkleTree::new(&leaves);
        let Frozen { close_time_ms, batch_salt, positions_digest, .. } = **frozen;
        let backlog_digest = compute_backlog_digest(batch_salt, &backlog);
        let digests = FrozenDigests { close_time_ms, batch_salt, positions_digest };
        let proposal = Arc::new(Proposal::new(
            close,
            &self.chain,
            (digests, None),
            &tree,
            (backlog, backlog_digest),
            self.options,
        ));

        let member_streams = iter_member_ids().take(members.len()).map(StreamId::from);
        for stream in [StreamId::NETWORK].into_iter().chain(member_streams) {
            events.push(stream, &Event::FundingClosed { batch_id });
        }
        let progress = Progress::FundingClosed(proposal.clone());
        let frozen = batch.frozen;
        self.closed_batch = Some(ClosedBatch {
            frozen,
            proposal,
            rolled,
            carried,
            cancelled,
            members,
            tree,
            counts,
            exclusions,
        });
        progress
    }

    fn mark_absent_members(&mut self, batch: &OpenBatch) {
        for ((member, state), caps) in iter_member_ids().zip(&mut self.members).zip(&batch.caps) {
            state.is_absent |=
                caps.is_none() && !state.is_suspended && batch.frozen.has_trades(member);
        }
    }

    fn update_backlog_totals(&mut self, frozen: &Frozen, rolled: &[RolledTrade]) {
        let (trades, totals) = (frozen.netted.trades(), &mut self.backlog_totals);
        for (index, has_rolled) in iter_retry_results(frozen, rolled).enumerate() {
            if !has_rolled {
                totals.remove_trade(&trades[index], frozen.submitters[index]);
            }
        }
        for index in iter_newly_rolled(frozen, rolled) {
            totals.add_trade(&trades[index], frozen.submitters[index]);
        }
    }
}
