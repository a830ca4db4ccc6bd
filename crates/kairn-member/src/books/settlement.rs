//! Books a certified statement.

use kairn_protocol::{BatchId, CertifiedStatement, LogIndex, TradeDate};

use super::{
    Books, BooksError, BooksUpdate, StatementRecord, TradeTable,
    outcomes::{BatchTrades, Outcomes, SettledBatch, TradeOutcome},
    verification::VerifiedBatch,
};
use crate::Observer;

impl Books {
    pub(super) fn settle_batch(
        &mut self,
        log_index: LogIndex,
        certified: CertifiedStatement,
        observer: Option<&dyn Observer>,
        update: &mut BooksUpdate,
    ) -> Result<(), BooksError> {
        let mut verified = self.verify_batch(&certified)?;
        if let Some(observer) = observer {
            let VerifiedBatch { statement, outcomes, .. } = &verified;
            let (call, certified) = (&*self.frozen[0].call, &certified);
            let backlog = self.checkpoint.backlog.0.iter();
            let trades = BatchTrades {
                backlog_rows: backlog
                    .map(|(batch_id, table)| (*batch_id, table.share_rows()))
                    .collect(),
                new_rows: self.frozen[0].period.trades.share_rows(),
                outcomes: outcomes.clone(),
            };
            observer.on_settled(log_index, &SettledBatch { call, certified, statement, trades });
        }
        let has_earlier_trades = !verified.outcomes.earlier.is_empty();
        let batch = self.frozen.pop_front().expect("the batch was verified");
        self.update_backlog(batch.call.batch_id, batch.period.trades, &verified.outcomes);
        for account in [&mut verified.frozen_account, &mut verified.account] {
            account.extension.conflict_holds.retain(|number| self.find_pending(*number).is_some());
            account.instructions.retain(|number, _| self.find_pending(*number).is_some());
            account.extension.policy_holds.retain(|number, _| self.find_pending(*number).is_some());
        }
        self.account = verified.account;
        let checkpoint = &mut self.checkpoint;
        let (result, extension) = (&certified.certificate.result, &mut checkpoint.extension);
        if verified.cash_paid > 0 {
            let paid = extension
                .cash_paid
                .entry(TradeDate::from_time_ms(result.close_time_ms))
                .or_default();
            *paid = paid.saturating_add(verified.cash_paid);
        }
        extension.history_epoch = result.context.map(|context| context.epoch);
        extension.match_undo_log.retain(|(log_index, ..)| *log_index > batch.freeze_index);
        checkpoint.date = verified.date;
        checkpoint.account = verified.frozen_account;
        checkpoint.cursor = batch.freeze_index;
        checkpoint.settled_batch = batch.call.batch_id;
        checkpoint.settled_digest = verified.digest;
        // A batch that froze before the previous one settled says nothing about its rolled trades.
        if has_earlier_trades || !verified.statement.shortfalls.is_empty() {
            checkpoint.shortfalls = verified.statement.shortfalls;
        }
        checkpoint.signers.advance(&certified.certificate);
        update.days.extend(verified.opening);
        let (date, movements) = (verified.date, verified.movements);
        update.statements.push(StatementRecord { date, certified, movements });
        Ok(())
    }

    fn update_backlog(
        &mut self,
        batch_id: BatchId,
        mut new_trades: TradeTable,
        outcomes: &Outcomes,
    ) {
        let tables = &mut self.checkpoint.backlog.0;
        for rows in outcomes.earlier.chunk_by(|left, right| left.0 == right.0) {
            let table = tables.get_mut(&rows[0].0).expect("the table was located");
            for (_, index, outcome) in rows {
                let roll_reason = match outcome {
                    TradeOutcome::Rolled(reason) => Some(*reason),
                    TradeOutcome::Settled | TradeOutcome::Cancelled => None,
                };
                table.set_outcome(*index, roll_reason);
            }
            table.compact();
        }
        new_trades.retain_rolled(&outcomes.new_rolled);
        tables.insert(batch_id, new_trades);
        tables.retain(|_, table| table.pending_count() > 0);
    }
}
