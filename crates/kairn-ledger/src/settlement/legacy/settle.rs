//! `Settle`: applies every transfer of the certified batch, and sends the statements.

use std::sync::Arc;

use kairn_protocol::{
    BatchCounts, BatchReport, CertifiedStatement, Event, EventBuffer, StreamId, TradeNumber,
};

use super::{
    LegacySettlement, backlog::Tag, close::ClosedBatch, close::iter_newly_rolled,
    close::iter_retry_results,
};
use crate::{
    admitted::AdmittedSettle,
    member_table::{iter_member_ids, map_members},
    settlement::progress::{Diverged, Progress},
};

impl LegacySettlement {
    /// Checks the certificate against the closed batch, and emits the statements.
    pub(super) fn announce_settlement(
        &mut self,
        settle: AdmittedSettle,
        events: &mut EventBuffer,
    ) -> Result<Progress, Diverged> {
        let AdmittedSettle { certificate, chain, is_snapshot_due } = settle;
        self.proposal().expect("the stages agree on the phase").check_certificate(&chain)?;
        let batch = self.closed_batch.as_ref().expect("a proposal belongs to a closed batch");
        self.chain = chain;
        self.settled_trade_count += batch.counts.settled_count + batch.counts.cancelled_count;

        for (member, result) in iter_member_ids().zip(&batch.members) {
            let statement = CertifiedStatement {
                certificate: certificate.clone(),
                proof: batch.tree.build_proof(member.to_index()),
                statement: result.statement.clone(),
            };
            events.push(member.into(), &Event::Settled(Box::new(statement)));
        }
        let report = Box::new(BatchReport {
            certificate,
            counts: BatchCounts { leg_count: batch.count_legs(self), ..batch.counts },
            exclusions: batch.exclusions.clone(),
            is_unfinished: false,
        });
        events.push(StreamId::NETWORK, &Event::BatchSettled(report.clone()));
        Ok(Progress::Settled { report, is_snapshot_due })
    }

    /// The part of a `Settle` that no event depends on.
    pub(super) fn complete_settlement(&mut self, batch: ClosedBatch) {
        self.apply_transfers(&batch);
        self.roll_trades(&batch);
        self.record_transfers(&batch);
        // The rest of the batch may refer to its trades.
        let frozen = Arc::clone(&batch.frozen);
        drop(batch);
        let frozen = Arc::into_inner(frozen).filter(|frozen| frozen.retried_count == 0);
        self.spare_list.0 = frozen.and_then(|frozen| frozen.into_trade_list()?.recycle_buffers());
    }

    fn apply_transfers(&mut self, batch: &ClosedBatch) {
        let parallelism = self.options.choose_parallelism(batch.counts.settled_count as usize);
        let accounts = self.register.accounts.iter_mut().zip(&batch.members);
        map_members(parallelism, accounts, |_, (account, result)| account.apply_nets(&result.nets));
    }

    fn roll_trades(&mut self, batch: &ClosedBatch) {
        let (frozen, trades) = (&batch.frozen, batch.frozen.netted.trades());
        let mut ended_numbers = batch.cancelled.clone();
        self.backlog.remove_trades(&batch.cancelled);
        batch.cancelled.iter().for_each(|number| self.instructions.unmatched.remove(*number));
        if let Some(carried) = &batch.carried {
            let settled_numbers = carried.list_settled_numbers();
            self.backlog.remove_trades(&settled_numbers);
            ended_numbers.extend(settled_numbers);
        } else {
            self.backlog.end_retry(frozen.batch_id, iter_retry_results(frozen, &batch.rolled));
        }
        self.backlog.compact_segments();
        self.backlog.extend(iter_newly_rolled(frozen, &batch.rolled).map(|index| {
            let trade = trades[index];
            let is_blocked = self.instructions.is_blocked(&trade, &self.members);
            (trade, frozen.submitters[index], Tag::new(&trade, is_blocked))
        }));
        let instructed = self.instructions.iter_numbers(frozen.get_number_range());
        ended_numbers.extend(instructed.filter(|number| batch.is_settling(*number)));
        self.instructions.remove_trades(&ended_numbers);
        if let Some(carried) = &batch.carried {
            let rolled =
                [(&carried.rolled, &carried.retried[..]), (&batch.rolled, trades)].into_iter();
            let numbers = rolled.flat_map(|(rolled, trades)| {
                rolled.iter().map(|it| trades[it.trade_index as usize].number)
            });
            self.backlog.set_rolled(&numbers.collect::<Vec<TradeNumber>>(), &carried.queue_kinds);
            self.update_queues();
        }
    }
}
