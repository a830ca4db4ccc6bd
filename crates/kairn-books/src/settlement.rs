//! Books a certified statement.

use std::sync::Arc;

use kairn_protocol::{CertifiedStatement, LogIndex, Rules, TradeDate};

use super::{
    AccountChange, Books, BooksError, BooksUpdate, NetTotals, RollExplanation, StatementDetail,
    StatementRecord,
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
            let batch_ids = outcomes.earlier.keys().copied();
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
        let waiting = self.save_waiting_nets();
        verified.backlog_nets.shortages = self.net_shortages(&verified.outcomes);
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
            let paid = extension.cash_paid.entry(verified.date).or_default();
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
        // A closed batch tries no trade, so the last close that did still explains them.
        if !batch.is_network_closed || verified.cover.is_none() {
            extension.cover = verified.cover.map(Arc::new);
        }
        checkpoint.signers.advance(&certified.certificate);
        self.invalidate_shortfalls();
        if !self.checkpoint.extension.settings.is_readmission_enabled {
            self.update_exclusion_reason();
        }
        let (batch_id, date, movements) = (batch.call.batch_id, verified.date, verified.movements);
        let mut detail = if let Some(net) = batch.carried {
            StatementDetail::Carried(self.carried_recorder.create_record(
                date,
                batch_id,
                net.positions,
            ))
        } else if RollExplanation::is_needed(&verified.statement, Rules::new(result.rules_version))
        {
            let explanation = Arc::new(self.explain_statement(&verified.statement));
            self.last_explanation = Some((batch_id, explanation.clone()));
            StatementDetail::Explained(explanation)
        } else {
            StatementDetail::None
        };
        if let Some(NetTotals { trade_count, positions, .. }) = waiting.as_deref() {
            detail = StatementDetail::Waiting {
                trade_count: *trade_count,
                net: self.carried_recorder.create_record(date, batch_id, positions.clone()),
                explanation: detail.get_explanation().cloned(),
            };
        }
        if result.business_day.is_some_and(|day| day.is_last) {
            detail = StatementDetail::DayEnd(Arc::new(self.collect_fails()), Box::new(detail));
        }
        let close_date = TradeDate::from_time_ms(result.close_time_ms);
        update.days.extend(verified.opening);
        update.statements.push(StatementRecord { date, certified, movements, trades, detail });
        self.expire_id_records(close_date)
    }

    fn expire_id_records(&mut self, close_date: TradeDate) -> Result<(), BooksError> {
        let retention_days = self.checkpoint.extension.settings.retention_days;
        let floor = TradeDate(close_date.0.saturating_sub(retention_days));
        let current = &self.account.current;
        match current.id_records.keys().take(1).chain(current.rejected_ids.keys().take(1)).min() {
            Some((date, _)) if *date < floor => {
                self.add_change(AccountChange::IdRecordsExpired(floor))
            }
            _ => Ok(()),
        }
    }
}
