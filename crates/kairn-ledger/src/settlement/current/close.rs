//! `CloseFunding` fixes a batch's result and reserves its debits. `Settle` then applies it.

use std::sync::Arc;

use kairn_netting::close::{self, Funding};
use kairn_protocol::{
    BatchCounts, BatchReport, CertifiedStatement, Digest, Event, EventBuffer, MerkleTree, StreamId,
};

use super::{
    CurrentSettlement,
    closed_batch::{ClosedBatch, Preparation},
    open_batch::OpenBatch,
    preparation::is_close_valid,
    statements::StatementInputs,
};
use crate::{
    FinalTotals,
    admitted::{AdmittedClose, AdmittedSettle},
    member_table::{iter_member_ids, map_members},
    settlement::{
        cover::BatchCover,
        progress::{Diverged, Progress, Proposal, SettlementOutput, Step},
        recording::notify_members,
    },
};

/// About the most that a certificate and a Merkle proof take. It only sizes a buffer.
const MAX_PROOF_BYTES: usize = 2048;

impl CurrentSettlement {
    pub(super) fn close_funding<T>(
        &mut self,
        entry: AdmittedClose,
        events: &mut EventBuffer,
        on_step: &mut dyn FnMut(Option<Step>),
        publish: impl FnOnce(SettlementOutput, &EventBuffer) -> T,
    ) -> T {
        let batch_id = entry.batch_id;
        assert_eq!(self.get_funding_batch(), Some(batch_id), "the stages disagree on the phase");
        let batch = self.open_batches.pop_front().expect("a batch is funding");
        if !self.book.get_funding_batch().0.is_closed {
            self.record_answers(&batch);
        }
        self.note_limiting_caps(&batch.caps);
        let redemptions = self.sweep_cash(&batch, &entry.sweep_thresholds, events);

        let parallelism = self.options.choose_parallelism(self.book.count_batch_trades());
        let cover = BatchCover { accounts: &self.register.accounts, caps: &batch.caps };
        let is_authorised: Vec<_> =
            iter_member_ids().take(batch.caps.len()).map(|it| cover.is_authorised(it)).collect();
        let is_readmission_enabled = entry.is_readmission_enabled;
        let funding =
            Funding { cover: &cover, is_authorised: &is_authorised, is_readmission_enabled };
        let trade_count = self.book.get_funding_batch().1.count_trades();
        let (close, prepared) = match std::mem::take(&mut self.preparation) {
            Preparation::Covered(close, statements)
                if is_close_valid((&close, &statements), trade_count, &cover, parallelism) =>
            {
                (*close, statements)
            }
            outdated => {
                let on_step = &mut |ended| match ended {
                    close::Step::Cover => on_step(Some(Step::Exclusion)),
                    close::Step::Exclusion => on_step(Some(Step::Readmission)),
                    close::Step::Transfers => on_step(None),
                    _ => {}
                };
                (
                    self.book.compute_close(&funding, outdated.get_close(), parallelism, on_step),
                    Vec::new(),
                )
            }
        };
        let cancelled = self.book.list_cancelled_trades(batch_id);
        let inputs = StatementInputs {
            batch: &batch,
            trades: &self.book.get_funding_batch().0,
            close: &close,
            cancelled: &cancelled,
            cover: &cover,
            members: &self.members,
        };
        let decision = (batch.digests.batch_salt, &close.decision);
        let (members, decision_digest) = parallelism.join(
            || inputs.build_statements(prepared, parallelism),
            || Digest::hash_value("kairn close decision", &decision),
        );
        let tree =
            MerkleTree::new(&Vec::from_iter(members.iter().map(|result| result.statement_digest)));
        let backlog = (Vec::new(), decision_digest);
        let proposal = Arc::new(Proposal::new(
            entry,
            &self.chain,
            (batch.digests, batch.business_day),
            &tree,
            backlog,
            self.options,
        ));

        events.push(StreamId::NETWORK, &Event::FundingClosed { batch_id });
        redemptions.iter().for_each(|event| events.push(StreamId::NETWORK, event));
        notify_members(members.len(), &Event::FundingClosed { batch_id }, events);
        let progress = Some(Progress::FundingClosed(proposal.clone()));
        let published = publish(SettlementOutput { replies: Vec::new(), progress }, events);

        let final_totals = self.book.sum_final_trades(&close, &cancelled, parallelism);
        let empty_accounts = self.list_empty_accounts();
        let final_totals = Arc::new(FinalTotals { empty_accounts, ..final_totals });
        for ((state, account), result) in
            self.members.iter_mut().zip(&mut self.register.accounts).zip(&members)
        {
            account.draw_standing_caps(&result.standing_draws);
            state.summary = result.summary;
        }
        let counts = BatchCounts {
            cancelled_count: cancelled.len() as u64,
            backlog_count: members.iter().map(|result| result.summary.trade_count).sum::<u64>() / 2,
            ..close.counts
        };
        let (exclusions, is_unfinished) =
            (close.decision.exclusions.clone(), close.decision.work.is_unfinished);
        self.book.record_close(close, parallelism);
        self.closed_batch = Some(ClosedBatch {
            proposal,
            final_totals,
            members,
            cancelled,
            tree,
            counts,
            exclusions,
            is_unfinished,
        });
        published
    }

    /// Marks the members that did not answer as absent, and tells the backlog which caps have changed.
    fn record_answers(&mut self, batch: &OpenBatch) {
        let answers = batch.calls.iter().zip(&batch.caps);
        for ((member, state), (call, caps)) in iter_member_ids().zip(&mut self.members).zip(answers)
        {
            state.is_absent |= call.has_trades && caps.is_none() && !state.is_suspended;
            match (std::mem::replace(&mut state.last_caps, caps.clone()), caps) {
                (Some(last_caps), Some(caps)) => caps
                    .iter_differences(&last_caps)
                    .for_each(|it| self.book.note_cover_change(member, it)),
                (None, None) => {}
                _ => self.book.note_member_change(member),
            }
        }
    }

    pub(super) fn settle_batch<T>(
        &mut self,
        settle: AdmittedSettle,
        events: &mut EventBuffer,
        publish: impl FnOnce(SettlementOutput, &EventBuffer) -> T,
    ) -> Result<T, Diverged> {
        let AdmittedSettle { certificate, chain, is_snapshot_due } = settle;
        let batch = self.closed_batch.take().expect("the stages agree on the phase");
        let ClosedBatch {
            proposal,
            members,
            cancelled,
            tree,
            counts,
            exclusions,
            is_unfinished,
            ..
        } = batch;
        proposal.check_certificate(&chain)?;
        self.chain = chain;
        self.settled_trade_count += counts.settled_count + counts.cancelled_count;
        let parallelism = self.options.choose_parallelism(counts.settled_count as usize);
        let byte_count = members.iter().map(|it| it.statement.len() + MAX_PROOF_BYTES).sum();
        parallelism.touch_pages(events.reserve_bytes(byte_count));
        for (member, result) in iter_member_ids().zip(&members) {
            let (proof, statement) =
                (tree.build_proof(member.to_index()), result.statement.clone());
            let statement =
                CertifiedStatement { certificate: certificate.clone(), proof, statement };
            events.push(member.into(), &Event::Settled(Box::new(statement)));
        }
        let first_round = exclusions.iter().filter(|exclusion| exclusion.round == 1);
        let short_members = first_round.map(|exclusion| exclusion.member).collect();
        let report = Box::new(BatchReport { certificate, counts, exclusions, is_unfinished });
        events.push(StreamId::NETWORK, &Event::BatchSettled(report.clone()));
        let progress = Some(Progress::Settled { report, is_snapshot_due });
        let published = publish(SettlementOutput { replies: Vec::new(), progress }, events);

        let accounts = self.register.accounts.iter_mut().zip(&members);
        parallelism.join(
            || self.book.remove_final_trades(&cancelled),
            || map_members(parallelism, accounts, |_, (account, it)| account.apply_nets(&it.nets)),
        );
        self.update_defaults(&proposal.result, &short_members);
        self.book.withdraw_blocked_backlog(self.chain.batch_id);
        self.note_settled_batch(&proposal.result);
        Ok(published)
    }
}
