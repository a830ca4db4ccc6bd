//! Books a certified statement.

use std::sync::Arc;

use kairn_protocol::{Capability, CertifiedStatement, LogIndex, Rules, TradeDate};

use super::{
    AccountChange, Books, BooksError, BooksUpdate, StatementRecord,
    outcomes::{BatchTrades, SettledBatch},
    verification::VerifiedBatch,
};
use crate::Observer;

impl Books {
    pub(crate) fn settle_batch(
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
            let batch_ids =
                outcomes.earlier.chunk_by(|left, right| left.0 == right.0).map(|rows| rows[0].0);
            let share_rows = |batch_id| Some((batch_id, self.get_table(batch_id)?.share_rows()));
            let trades = BatchTrades {
                backlog_rows: batch_ids.filter_map(share_rows).collect(),
                new_rows: self.frozen[0].period.trades.share_rows(),
                outcomes: outcomes.clone(),
            };
            observer.on_settled(log_index, &SettledBatch { call, certified, statement, trades });
        }
        self.update_late_trades((verified.statement.batch_id, verified.date), &verified.outcomes);
        self.update_cancelled_joins(&verified.outcomes);
        let batch = self.frozen.pop_front().expect("the batch was verified");
        let trades = Some(batch.period.trades.share_rows());
        self.backlog_nets = verified.backlog_nets;
        self.checkpoint.backlog.apply_batch(
            &batch.call,
            batch.period.trades,
            &verified.outcomes,
            &mut self.backlog_index,
        );
        for account in [&mut verified.frozen_account, &mut verified.account] {
            let listed =
                verified.statement.retried.iter().chain(verified.statement.cancelled.iter());
            account.remove_final_trades(batch.call.batch_id, listed, |number| {
                self.find_pending(number).is_some()
            });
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
        let is_backlog_unchanged =
            verified.outcomes.earlier.is_empty() && verified.outcomes.new_rolled.is_empty();
        let opening_id =
            verified.opening.as_ref().map(|opening| (opening.date, opening.first_batch));
        extension.backlog_source =
            extension.backlog_source.or(opening_id).filter(|_| is_backlog_unchanged);
        extension.history_epoch = result.context.map(|context| context.epoch);
        extension.match_undo_log.retain(|(log_index, ..)| *log_index > batch.freeze_index);
        checkpoint.date = verified.date;
        checkpoint.account = verified.frozen_account;
        checkpoint.cursor = batch.freeze_index;
        checkpoint.settled_batch = batch.call.batch_id;
        checkpoint.settled_digest = verified.digest;
        let (cover, is_backlog_carried) = (
            Arc::new(verified.cover),
            Rules::new(result.rules_version).has(Capability::CarriedBacklog),
        );
        let has_backlog = cover.has_backlog;
        let has_new_uncovered = is_backlog_carried
            && verified.outcomes.new_rolled.iter().any(|it| it.1.is_own_shortage());
        if verified.shortfalls.is_some() || cover.is_informative() || has_new_uncovered {
            if is_backlog_carried {
                self.update_tried_batches(&cover);
            }
            self.last_cover = Some(cover);
        }
        let checkpoint = &mut self.checkpoint;
        let is_cover_stored = !has_backlog || !checkpoint.extension.tried_batches.is_empty();
        checkpoint.extension.last_cover = self.last_cover.clone().filter(|_| is_cover_stored);
        if let Some(shortfalls) = verified.shortfalls {
            (checkpoint.shortfalls, checkpoint.extension.shortage_reasons) = shortfalls;
        }
        checkpoint.signers.advance(&certified.certificate);
        update.days.extend(verified.opening);
        let (date, movements) = (verified.date, verified.movements);
        let carried = batch.carried.map(|net| {
            self.carried_recorder.create_record(date, batch.call.batch_id, net.positions)
        });
        update.statements.push(StatementRecord { date, certified, movements, trades, carried });
        self.expire_id_records()
    }

    fn expire_id_records(&mut self) -> Result<(), BooksError> {
        let retention_days = self.checkpoint.extension.settings.retention_days;
        let floor = TradeDate(self.checkpoint.date.0.saturating_sub(retention_days));
        let current = &self.account.current;
        match current.id_records.keys().take(1).chain(current.rejected_ids.keys().take(1)).min() {
            Some((date, _)) if *date < floor => {
                self.add_change(AccountChange::IdRecordsExpired(floor))
            }
            _ => Ok(()),
        }
    }
}
