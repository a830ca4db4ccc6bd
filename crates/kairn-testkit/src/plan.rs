//! What a run plays: a scenario's files or a generated workload, at some speed.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use kairn_api::Validate;
use kairn_member::FundingPolicy;
use kairn_protocol::*;
use kairn_scenario::{InputError, Scenario, ScheduledTrade, TradeReader, TradeRecordRow};
use serde::{Deserialize, Serialize};

use crate::{
    DEALER, PlannedSubmission, Workload, WorkloadSpec, instruction_order::InstructionOrder,
};

/// A generated workload ends exactly on a multiple of the batch interval. Its batches close this
/// much later (at most a tenth of the interval), so that the last trades, which are still on their
/// way at that instant, do not add a nearly empty batch to the measured time.
const MAX_CLOSE_OFFSET_MS: u64 = 200;

/// Far longer than any repair.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(300);

/// The contents of `plan.toml`. Every machine derives the same trades from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkloadPlan {
    pub is_readmission_enabled: bool,
    pub workload: WorkloadSpec,
}

impl Validate for WorkloadPlan {
    /// [`RunPlan::from_workload`] checks the ranges.
    fn validate(&self) -> Result<(), String> {
        Ok(())
    }
}

enum TradeSource {
    Generated(Workload),
    Files { directory: PathBuf, by_submitter: Vec<Arc<Vec<ScheduledTrade>>> },
}

pub(crate) type TradeIterator = Box<dyn Iterator<Item = ScheduledTrade> + Send>;
pub(crate) type SubmissionIterator = Box<dyn Iterator<Item = PlannedSubmission> + Send>;

pub struct RunPlan {
    pub(crate) scenario: Scenario,
    /// The network's parameters, with the batch interval divided by the speed.
    pub(crate) parameters: Parameters,
    pub(crate) instruction_order: InstructionOrder,
    trades: TradeSource,
    last_trade_time_ms: Option<u64>,
}

impl RunPlan {
    /// Reads and validates every file of a scenario, so that no run starts on a malformed one.
    pub fn load_scenario(directory: &Path, is_readmission_enabled: bool) -> Result<Self> {
        let scenario = Scenario::load(directory)?;
        let mut by_submitter = vec![Vec::new(); scenario.members.len()];
        let (mut last_trade_time_ms, mut file_order) = (None, Vec::new());
        for row in TradeReader::open(directory, &scenario)? {
            let row = row?;
            last_trade_time_ms = Some(row.get_time_us() / 1000);
            if let TradeRecordRow::Valid(trade) = row {
                let rows = &mut by_submitter[trade.submitter.to_index()];
                file_order.push((trade.submitter, rows.len()));
                rows.push(trade);
            }
        }
        let rows = file_order
            .iter()
            .map(|(member, index)| (*index, &by_submitter[member.to_index()][*index]));
        let end_ms = scenario
            .compute_last_batch(last_trade_time_ms)
            .0
            .saturating_mul(scenario.settings.batch_interval_ms);
        // A cluster follows the real clock, on which only a calendar can open the next date early.
        let opened_days = u64::from(scenario.settings.opening_ms.is_some()) + 1..=end_ms / DAY_MS;
        for (_, trade) in rows.clone() {
            ensure!(
                trade
                    .optional_terms
                    .settlement_days
                    .is_none_or(|it| !opened_days.contains(&it.into())),
                "trades.csv: the settlement_date of trade {} opens during the scenario, but a cluster \
                 opens only the next date, at opening_ms; use kairn replay",
                trade.trade_id
            );
        }
        let instruction_order = InstructionOrder::new(&scenario.instructions, rows);
        let by_submitter = by_submitter.into_iter().map(Arc::new).collect();
        let trades = TradeSource::Files { directory: directory.to_owned(), by_submitter };
        let parameters = scenario.build_parameters(is_readmission_enabled);
        Ok(Self { scenario, parameters, instruction_order, trades, last_trade_time_ms })
    }

    pub fn from_workload(plan: &WorkloadPlan) -> Result<Self> {
        let workload = Workload::new(plan.workload.clone())?;
        let scenario = workload.build_scenario();
        let parameters = scenario.build_parameters(plan.is_readmission_enabled);
        let duration_ms = plan.workload.get_load_period_us().end / 1000;
        let trades = TradeSource::Generated(workload);
        let (instruction_order, last_trade_time_ms) = (Default::default(), Some(duration_ms - 1));
        Ok(Self { scenario, parameters, instruction_order, trades, last_trade_time_ms })
    }

    /// Reads a `plan.toml`.
    pub fn load_workload(path: &Path) -> Result<Self> {
        Self::from_workload(&kairn_api::load_toml(path)?)
    }

    /// Divides the batch interval by `speed`, to the nearest millisecond. All other times shrink by
    /// the same rounded ratio, so that each row stays in its batch.
    pub fn with_speed(mut self, speed: f64) -> Result<Self> {
        ensure!(speed.is_finite() && speed > 0.0, "speed is {speed}, but must be above 0");
        let interval_ms = self.scenario.settings.batch_interval_ms as f64 / speed;
        let batch_interval_ms = (interval_ms.round() as u64).max(1);
        ensure!(batch_interval_ms <= DAY_MS, "speed {speed} makes the batch interval exceed a day");
        let max_clock_step_ms =
            self.parameters.max_clock_step_ms.max(batch_interval_ms.saturating_mul(2));
        self.parameters = Parameters { batch_interval_ms, max_clock_step_ms, ..self.parameters };
        Ok(self)
    }

    pub(crate) fn get_workload(&self) -> Option<&Workload> {
        match &self.trades {
            TradeSource::Generated(workload) => Some(workload),
            TradeSource::Files { .. } => None,
        }
    }

    /// Identifies the plan, so that a merge refuses summaries of another one.
    pub(crate) fn compute_digest(&self) -> Digest {
        let spec = self.get_workload().map(Workload::get_spec);
        Digest::hash_value("kairn run plan", &(spec, &self.parameters))
    }

    pub(crate) fn count_trades(&self) -> u64 {
        match &self.trades {
            TradeSource::Generated(workload) => workload.count_trades(),
            TradeSource::Files { by_submitter, .. } => {
                by_submitter.iter().map(|trades| trades.len() as u64).sum()
            }
        }
    }

    /// Converts a time of the scenario to a time of the run.
    pub(crate) fn scale_time_us(&self, time_us: u64) -> u64 {
        let scaled_interval_ms = self.parameters.batch_interval_ms;
        let interval_ms = self.scenario.settings.batch_interval_ms;
        if scaled_interval_ms == interval_ms {
            return time_us;
        }
        let scaled = u128::from(time_us) * u128::from(scaled_interval_ms) / u128::from(interval_ms);
        u64::try_from(scaled).unwrap_or(u64::MAX)
    }

    /// Returns the run's time at which batch 1 closes.
    pub(crate) fn compute_first_close_ms(&self) -> u64 {
        let interval_ms = self.parameters.batch_interval_ms;
        let offset_ms =
            self.get_workload().map_or(0, |_| MAX_CLOSE_OFFSET_MS.min(interval_ms / 10));
        interval_ms + offset_ms
    }

    /// Returns the number of submissions of all members.
    pub(crate) fn count_submissions(&self) -> u64 {
        self.count_trades() * (1 + u64::from(self.is_two_sided()))
    }

    /// Returns the last batch, drain included, of a run in which nothing is late.
    pub(crate) fn compute_last_batch(&self) -> BatchId {
        self.scenario.compute_last_batch(self.last_trade_time_ms)
    }

    /// Returns the last batch that is scheduled to receive a trade or an event.
    pub(crate) fn compute_last_active_batch(&self) -> BatchId {
        BatchId(self.compute_last_batch().0 - self.scenario.settings.drain_batches)
    }

    /// Returns the batch that every run reaches. A generated workload drains only as long as needed.
    pub(crate) fn compute_min_last_batch(&self) -> BatchId {
        match self.trades {
            TradeSource::Generated(_) => self.compute_last_active_batch(),
            TradeSource::Files { .. } => self.compute_last_batch(),
        }
    }

    /// Returns the time without any progress that fails a run.
    pub(crate) fn compute_stall_timeout(&self) -> Duration {
        let Parameters { batch_interval_ms, funding_timeout_ms, .. } = self.parameters;
        MIN_STALL_TIMEOUT + Duration::from_millis(3 * batch_interval_ms + funding_timeout_ms)
    }

    /// Returns a generated workload's trades per second of real time.
    pub(crate) fn compute_offered_rate(&self) -> Option<u64> {
        let spec = self.get_workload()?.get_spec();
        Some(spec.rate * spec.batch_interval_ms / self.parameters.batch_interval_ms)
    }

    pub(crate) fn describe_provisioning(&self) -> String {
        let Scenario { members, isins, opening_balances, .. } = &self.scenario;
        format!(
            "provisioning {} members, {} instruments and {} balances",
            members.len(),
            isins.len(),
            opening_balances.len()
        )
    }

    pub(crate) fn describe_load(&self) -> String {
        format!(
            "playing {} trades in {} batches of {} ms",
            self.count_trades(),
            self.compute_last_active_batch(),
            self.parameters.batch_interval_ms
        )
    }

    /// Returns the duration of the batches that receive trades or events.
    pub(crate) fn compute_load_duration_ms(&self) -> u64 {
        self.compute_last_active_batch().0.saturating_mul(self.parameters.batch_interval_ms)
    }

    /// Returns the run's times from the end of any opening backlog to the end of the load.
    pub(crate) fn compute_load_period_ms(&self) -> Range<u64> {
        let start_ms = self.count_backlog_batches() as u64 * self.parameters.batch_interval_ms;
        start_ms..self.compute_load_duration_ms()
    }

    /// Returns the run's times at which a scheduled submission counts in the latencies.
    pub(crate) fn get_measured_period_us(&self) -> Range<u64> {
        self.get_workload().map_or(0..u64::MAX, |workload| {
            let Range { start, end } = workload.get_spec().get_load_period_us();
            self.scale_time_us(start)..self.scale_time_us(end - 1) + 1
        })
    }

    /// Returns the number of batches that precede the load, and count in no figure.
    pub(crate) fn count_backlog_batches(&self) -> usize {
        self.get_workload().map_or(0, |it| *it.get_spec().get_load_batches().start() as usize - 1)
    }

    /// Returns whether both parties submit each trade from their own records.
    pub(crate) fn is_two_sided(&self) -> bool {
        self.get_workload().is_some_and(Workload::is_two_sided)
    }

    /// Returns whether each member submits the trades that it receives.
    pub(crate) fn is_matched(&self) -> bool {
        self.get_workload().is_some_and(|it| it.get_spec().is_matched && !it.is_two_sided())
    }

    /// Returns whether `member` submits through its node's HTTP API, unless the run is simulated. A
    /// scenario's members do not, because concurrent requests would reorder their rows.
    pub(crate) fn uses_http(&self, member: MemberId) -> bool {
        self.get_workload().is_some()
            && (member == DEALER || member.0 % 10 == 1)
            && self.get_probe_member() != Some(member)
    }

    /// Returns the command with which `member` lets every other member submit trades with it.
    pub(crate) fn build_agreements(&self, member: MemberId) -> Command {
        let mut command = self.scenario.build_agreements(member);
        if let Command::SetAgreements(agreements) = &mut command
            && (self.is_matched() || self.is_two_sided())
        {
            let limit = AgreementLimit::new(AgreementMode::Matched, None);
            agreements.iter_mut().for_each(|agreement| agreement.limit = limit);
        }
        command
    }

    pub(crate) fn is_mixed(&self) -> bool {
        self.get_probe_member().is_some()
    }

    pub(crate) fn get_probe_member(&self) -> Option<MemberId> {
        self.get_workload()?.get_probe_member()
    }

    /// Returns the limits by which the node of `member` funds, unless the workload decides each call.
    pub(crate) fn get_funding_policy(&self, member: MemberId) -> Option<FundingPolicy> {
        let batch_cash_limit = self.scenario.members[member.to_index()].batch_cash_limit;
        let policy = FundingPolicy { batch_cash_limit, ..FundingPolicy::default() };
        self.get_workload().map_or(Some(policy), |workload| workload.get_funding_policy(member))
    }

    /// Returns `submitter`'s valid submissions in time order, with the scenario's times.
    pub(crate) fn iter_submissions(&self, submitter: MemberId) -> SubmissionIterator {
        match &self.trades {
            TradeSource::Generated(workload) => workload.generate_submissions(submitter),
            TradeSource::Files { by_submitter, .. } => {
                let trades = Arc::clone(&by_submitter[submitter.to_index()]);
                Box::new((0..trades.len()).map(move |index| trades[index].into()))
            }
        }
    }

    /// Returns the trades of [`Self::iter_submissions`].
    pub(crate) fn iter_trades(&self, submitter: MemberId) -> TradeIterator {
        Box::new(self.iter_submissions(submitter).map(|submission| submission.trade))
    }

    /// Returns all rows in the order of `trades.csv`, or of time for a generated workload.
    pub(crate) fn iter_rows(
        &self,
    ) -> Result<Box<dyn Iterator<Item = Result<TradeRecordRow, InputError>>>> {
        Ok(match &self.trades {
            TradeSource::Files { directory, .. } => {
                Box::new(TradeReader::open(directory, &self.scenario)?)
            }
            TradeSource::Generated(workload) => {
                Box::new(workload.merge_submissions().map(|it| Ok(TradeRecordRow::Valid(it.trade))))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WorkloadKind;

    fn build_plan() -> RunPlan {
        let defaults = WorkloadSpec::new(WorkloadKind::Ordinary);
        let workload = WorkloadSpec {
            rate: 300,
            member_count: 5,
            instrument_count: 5,
            batch_count: 2,
            ..defaults
        };
        RunPlan::from_workload(&WorkloadPlan { is_readmission_enabled: true, workload }).unwrap()
    }

    #[test]
    fn rounded_speed_keeps_each_time_in_its_batch() {
        let plan = build_plan().with_speed(3.0).unwrap();
        assert_eq!(plan.parameters.batch_interval_ms, 3333);
        assert_eq!(plan.parameters.funding_timeout_ms, 2000);
        let compute_batch_index = |time_ms: u64| plan.scale_time_us(time_ms * 1000) / 3_333_000;
        assert_eq!([9_999_999, 10_000_000].map(compute_batch_index), [999, 1000]);
    }

    #[test]
    fn rows_of_a_workload_are_all_members_trades_in_time_order() {
        let plan = build_plan();
        let times: Vec<_> =
            plan.iter_rows().unwrap().map(|row| row.unwrap().get_time_us()).collect();
        assert_eq!(times.len() as u64, plan.count_trades());
        assert!(times.is_sorted());
    }
}
