//! The control entries: the phases of the pipeline, the schedule and the ledger's clock.

use std::sync::Arc;

use kairn_protocol::{
    BatchId, Capability, HistoryEpoch, HistoryEpochId, LogIndex, PERMANENT_DATE, PipelineState,
    Rejection, ReplicaId, ReplicaKey, Rules, SettleEntry, TradeDate, compute_backlog_digest,
    limits::MAX_BATCHES_IN_FLIGHT,
};

use super::{
    Admission,
    control_state::{IndexExpiry, RecoveryState},
    intake::TradeStream,
};
use crate::{
    FinalTotals, PreparedEntry,
    admitted::{AdmittedBody, AdmittedClose, AdmittedFreeze, AdmittedSettle, RetryRules},
    member_table::iter_member_ids,
    prepare::PreparedBody,
};

/// From rules 4, a `Freeze` that is early by more than this, and than an interval, resets the schedule.
const EARLY_FREEZE_TOLERANCE_MS: u64 = 60_000;
/// From rules 5, the sum of the batch intervals for which a displaced date keeps its ids. A wrong
/// clock does not shorten it, so the operator has this long to pause and rewind.
const INDEX_EXPIRY_DELAY_MS: u64 = 6 * 3_600_000;

/// Returns the close that follows `close_time_ms`, whose batch froze at `time_ms`.
fn compute_next_close_ms(
    close_time_ms: u64,
    time_ms: u64,
    interval_ms: u64,
    tolerance_ms: u64,
) -> u64 {
    match close_time_ms.checked_sub(time_ms) {
        // Another leader's clock is slightly behind.
        Some(early_ms) if early_ms <= tolerance_ms => close_time_ms.saturating_add(interval_ms),
        // A leader with a wrong clock moved the schedule far ahead: return to the present.
        Some(early_ms) => time_ms + (early_ms - 1) % interval_ms + 1,
        None => time_ms.saturating_add(interval_ms - (time_ms - close_time_ms) % interval_ms),
    }
}

impl Admission {
    /// Returns the signers of the next batch to settle, of the batch after the last closed one, and
    /// of the later batches unless the replicas change.
    pub fn list_signer_sets(&self) -> [Vec<ReplicaId>; 3] {
        let later = self.directory.list_next_signers(self.pipeline.state.last_closed.next());
        [&self.pipeline.chain.signers, &self.pipeline.next_signers, &later]
            .map(|signers| signers.iter().map(|signer| signer.id).collect())
    }

    pub(super) fn freeze_batch(&mut self, batch_id: BatchId, time_ms: u64) -> Option<AdmittedBody> {
        let parameters = self.directory.parameters();
        let state = &mut self.pipeline.state;
        let mut close_time_ms = state.next_close_ms?;
        if batch_id != state.collecting_batch()
            || state.count_batches_in_flight() >= MAX_BATCHES_IN_FLIGHT
        {
            return None;
        }
        let [previous_rules, rules] =
            [state.last_frozen, batch_id].map(|it| self.directory.get_rules(it));
        let is_migration = rules.has(Capability::EligibleTrades) && self.intake.is_none();
        if is_migration && state.last_settled != state.last_frozen {
            return None;
        }
        let (guards_early_freeze, interval_ms) =
            (rules.has(Capability::EarlyFreezeGuard), parameters.batch_interval_ms);
        // The leader proposed this entry before it applied the `SetSchedule` that postponed the close.
        if guards_early_freeze
            && self.pipeline.max_collection_ms.is_none()
            && time_ms < close_time_ms
        {
            return None;
        }
        let tolerance_ms = if guards_early_freeze {
            interval_ms.max(EARLY_FREEZE_TOLERANCE_MS)
        } else {
            parameters.max_clock_step_ms
        };
        state.last_frozen = batch_id;
        state.next_close_ms =
            Some(compute_next_close_ms(close_time_ms, time_ms, interval_ms, tolerance_ms));
        // The close dates the batch, and a date's statement must not grow after that date has ended.
        let is_date_missed = rules.has(Capability::LateBatchDating)
            && TradeDate::from_time_ms(close_time_ms) < TradeDate::from_time_ms(time_ms);
        if is_date_missed
            || (guards_early_freeze && close_time_ms.saturating_sub(time_ms) > tolerance_ms)
        {
            close_time_ms = time_ms;
        }
        self.pipeline.max_collection_ms = Some(interval_ms);
        self.pipeline.collecting_trade_count = 0;
        let business_day = (rules.has(Capability::BusinessDay)).then(|| {
            let has_sweeps = !self.sweep_thresholds.is_empty();
            self.business_clock.date_batch(time_ms, self.pipeline.time_ms, parameters, has_sweeps)
        });
        if rules.has(Capability::ReversibleClock) {
            self.move_reversible_clock(time_ms, rules);
        } else {
            self.pipeline.advance_clock(time_ms, parameters);
        }
        let index_floor = self.index_floor();
        self.index_checksums.retain(|date, _| *date >= index_floor);
        self.legacy.marked_ids.remove_dates_before(index_floor);
        if is_migration {
            self.activate_ordered_streams();
        }
        let ledger_time_ms = self.time_ms();
        let hand_overs =
            self.intake.as_mut().map(|it| it.end_batch(batch_id, ledger_time_ms, index_floor));
        Some(AdmittedBody::Freeze(AdmittedFreeze {
            batch_id,
            time_ms,
            close_time_ms,
            rules,
            hand_overs: hand_overs.unwrap_or_default(),
            business_day: business_day.flatten(),
            due_date: self.business_clock.get_due_date(),
            index_floor,
            retry_rules: RetryRules::new(&self.directory, batch_id),
            certifies_trades: previous_rules.has(Capability::CertifiedTrades),
            activated_rules: (rules.has(Capability::NetworkNotices) && rules != previous_rules)
                .then_some(rules.version()),
        }))
    }

    /// Only trades on newer dates displace a date from the index. A clock that is ahead therefore
    /// leaves the ids of the correct dates in it, and those dates can be accepted again.
    fn move_reversible_clock(&mut self, time_ms: u64, rules: Rules) {
        let (parameters, index_floor) = (self.directory.parameters(), self.index_floor());
        if std::mem::take(&mut self.clock.is_rewind_due) {
            self.pipeline.time_ms = self.pipeline.time_ms.min(time_ms);
            self.pipeline.retention_floor = index_floor;
            self.index_expiry = None;
        }
        self.pipeline.advance_clock(time_ms, parameters);
        let newest_first =
            self.index_checksums.range(..PERMANENT_DATE).rev().map(|(date, _)| *date);
        // The window also has today and tomorrow. Rules 4 count only one of them.
        let extra_date_count = if rules.has(Capability::DelayedIdExpiry) { 2 } else { 1 };
        let mut displaced =
            newest_first.skip(usize::from(parameters.retention_days) + extra_date_count);
        let lookup_floor = self.get_lookup_floor();
        let last_dropped = displaced.find(|date| *date < lookup_floor);
        let mut next_floor = last_dropped.map(|date| TradeDate(date.0 + 1));
        if rules.has(Capability::DelayedIdExpiry) {
            next_floor = self.delay_index_expiry(next_floor, parameters.batch_interval_ms);
        }
        self.clock.index_floor = Some(next_floor.unwrap_or(index_floor));
    }

    /// Returns the next index floor, once a rise to at least that date has been due for long enough.
    fn delay_index_expiry(
        &mut self,
        due_floor: Option<TradeDate>,
        interval_ms: u64,
    ) -> Option<TradeDate> {
        let (earlier, due_floor) = (self.index_expiry.take(), due_floor?);
        let floor = earlier.map_or(due_floor, |it| it.floor.min(due_floor));
        let elapsed_ms = earlier.map_or(0, |it| it.elapsed_ms) + interval_ms;
        if elapsed_ms >= INDEX_EXPIRY_DELAY_MS {
            return Some(floor);
        }
        self.index_expiry = Some(IndexExpiry { floor, elapsed_ms });
        None
    }

    pub(super) fn begin_epoch(
        &mut self,
        id: HistoryEpochId,
        first_index: LogIndex,
        last_settled: BatchId,
    ) -> Option<AdmittedBody> {
        if id <= self.history_epoch().id {
            return None;
        }
        let last_settled = last_settled.min(self.pipeline.state.last_settled);
        let epoch = HistoryEpoch { id, first_index, last_settled };
        self.history.epochs.push(epoch);
        self.history.is_paused = true;
        let rules = self.get_active_rules();
        if rules.has(Capability::PermissionReset) {
            self.recovery = RecoveryState { requires_match: true, blocks_withdrawals: true };
            self.recovering_members =
                iter_member_ids().take(self.directory.member_count()).collect();
            self.sweep_thresholds.clear();
            self.legacy.exposures.iter_mut().for_each(|it| Arc::make_mut(it).require_matching());
            self.intake.iter_mut().for_each(|intake| intake.agreements.require_matching());
        }
        Some(AdmittedBody::BeginEpoch { epoch, rules })
    }

    pub(super) fn report_date(&mut self, date: TradeDate) -> Option<AdmittedBody> {
        self.get_active_rules().has(Capability::DateReports).then(|| {
            self.reported_date = date;
            AdmittedBody::ReportDate(date)
        })
    }

    pub(super) fn close_funding(&mut self, batch_id: BatchId) -> Option<AdmittedBody> {
        let state = &mut self.pipeline.state;
        if batch_id != state.last_settled.next()
            || batch_id <= state.last_closed
            || batch_id > state.last_frozen
        {
            return None;
        }
        state.last_closed = batch_id;
        self.pipeline.next_signers = self.directory.list_next_signers(batch_id);
        let rules = self.directory.get_rules(batch_id);
        Some(AdmittedBody::CloseFunding(AdmittedClose {
            batch_id,
            is_readmission_enabled: self.directory.parameters().is_readmission_enabled,
            lists_backlog_changes: self.lists_backlog_changes(batch_id),
            rules,
            previous_rules: self.directory.get_collection_rules(batch_id),
            context: rules
                .has(Capability::CertifiedContext)
                .then(|| self.directory.build_context(self.history_epoch().id)),
            next_signers: self.pipeline.next_signers.clone(),
            sweep_thresholds: (self.sweep_thresholds.iter())
                .filter(|(member, _)| !self.directory.standings().defaulted.contains(member))
                .map(|(member, threshold)| (*member, *threshold))
                .collect(),
        }))
    }

    /// From rules 6: returns the batch whose [`FinalTotals`] `entry` subtracts. The caller gets them from
    /// [`crate::Settlement::get_final_totals`], once that stage has closed the batch, or else follows
    /// [`Self::get_late_batch`].
    pub fn find_awaited_close(&self, entry: &PreparedEntry) -> Option<BatchId> {
        let (PreparedBody::Settle(settle, _), Some(_)) = (&entry.body, &self.intake) else {
            return None;
        };
        let PipelineState { last_closed, last_settled, .. } = self.pipeline.state;
        Some(settle.certificate.result.batch_id)
            .filter(|id| *id == last_closed && *id > last_settled)
    }

    /// The conversion to ordered streams reads state that only the rules just before them keep.
    pub(super) fn check_activation_step(
        &self,
        rules: Rules,
        first_batch: BatchId,
    ) -> Result<(), Rejection> {
        let required = Capability::RowQuotas.first_rules();
        let active = self.get_active_rules();
        // An earlier release replays an activation that its replicas have not reported with another error.
        let is_supported = |replica: &ReplicaKey| {
            self.directory.get_reported_rules(replica.id) >= Some(rules.version())
        };
        if rules.has(Capability::OrderedStreams)
            && !active.includes(required)
            && self.directory.list_replica_keys().iter().all(is_supported)
        {
            return Err(Rejection::Invalid(format!(
                "rules {rules} from batch {first_batch} need active rules {required}, but those are {active}"
            )));
        }
        Ok(())
    }

    fn activate_ordered_streams(&mut self) {
        let mut intake = std::mem::take(&mut self.legacy).convert_state(&self.order);
        for (member, stream) in iter_member_ids().zip(&mut intake.streams) {
            *stream = Arc::new(TradeStream::new(self.get_active_epoch(member)));
        }
        self.intake = Some(intake);
    }

    /// See [`SettleEntry::backlog`].
    fn lists_backlog_changes(&self, batch_id: BatchId) -> bool {
        self.directory.get_collection_rules(batch_id).has(Capability::CarriedBacklog)
    }

    pub(super) fn settle_batch(
        &mut self,
        settle: SettleEntry,
        final_totals: Option<&FinalTotals>,
    ) -> Option<AdmittedBody> {
        let SettleEntry { certificate, backlog, batch_salt, is_snapshot_due } = settle;
        let batch_id = certificate.result.batch_id;
        if batch_id != self.pipeline.state.last_closed {
            return None;
        }
        let chain = self.pipeline.chain.verify_next(&certificate).ok()?;
        if self.intake.is_none()
            && compute_backlog_digest(batch_salt, &backlog) != certificate.result.backlog_digest
        {
            return None;
        }
        self.pipeline.state.last_settled = batch_id;
        self.pipeline.chain = chain.clone();
        if let Some(intake) = &mut self.intake {
            match final_totals.filter(|totals| totals.batch_id == batch_id) {
                Some(totals) => intake.agreements.subtract_final_trades(totals),
                None => intake.agreements.expect_late_totals(batch_id),
            }
            final_totals
                .filter(|it| it.batch_id == batch_id)
                .inspect(|it| self.finish_removals(it));
        }
        let lists_changes = self.lists_backlog_changes(batch_id);
        let counts_pairs = certificate.result.rules().has(Capability::PairQuota);
        let mut remaining = backlog.as_slice();
        for (submitter, exposure) in self.legacy.exposures.iter_mut().enumerate() {
            let length = remaining.partition_point(|item| item.submitter.to_index() <= submitter);
            let exposure = Arc::make_mut(exposure);
            if !lists_changes {
                exposure.clear_backlog();
            }
            exposure.settle_batch(batch_id, &remaining[..length], counts_pairs);
            remaining = &remaining[length..];
        }
        Some(AdmittedBody::Settle(Box::new(AdmittedSettle { certificate, chain, is_snapshot_due })))
    }
}
