//! The leader's batch timers: when to propose `Freeze`, `CloseFunding` and `Settle`.
//!
//! Safety does not depend on this module. The ledger ignores a control entry in the wrong phase, so
//! a repeated proposal, or one from a deposed leader, changes nothing. [`crate::funding`] has the
//! rules of the funding timeout.

use kairn_protocol::{BatchId, HistoryEpochId, PipelineState, limits::MAX_BATCHES_IN_FLIGHT};

use crate::{
    clock::MajorityTime,
    funding::{FundingAnswers, FundingTimers, FundingView, compute_commit_extension_ms},
};

/// The time after which a proposal that has not been applied is repeated.
const PROPOSAL_RETRY_MS: u64 = 500;
/// The time, after computing a result, for which a leader tries to gather its certificate.
const CERTIFICATE_TIMEOUT_MS: u64 = 10_000;
/// Without a majority's clocks, the leader's own must be within this, and a batch interval, of the
/// ledger's.
const MAX_UNCONFIRMED_SKEW_MS: u64 = 60_000;
/// The time for which a leader without any confirmed clock keeps leading.
const CLOCK_TIMEOUT_MS: u64 = 2_000;

/// What the leader knows of the pipeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PipelineView {
    /// The phases in the log, as `Admission` has applied them.
    pub pipeline: PipelineState,
    pub history_epoch: HistoryEpochId,
    /// No batch freezes or closes while this is set. One that has closed still settles.
    pub is_paused: bool,
    /// Whether a `Freeze` can open a business date, so that the leader's own clock must not time it.
    pub needs_majority_time: bool,
    /// The ledger's clock, as a Unix time.
    pub ledger_time_ms: u64,
    /// The most time from the last `Freeze` to the next, unless the operator has set the close.
    pub max_collection_ms: Option<u64>,
    pub batch_interval_ms: u64,
    pub funding_timeout_ms: u64,
    /// How long the leader's last entry of commands took to commit.
    pub commit_duration_ms: u64,
    /// The last batch whose funding calls members can read. It decreases during an outage.
    pub last_called: BatchId,
    /// The last batch in which nobody is short, or all awaited members have answered.
    pub last_funded: BatchId,
    /// The last batch whose result `Settlement` has computed.
    pub last_computed: BatchId,
    /// The last batch for which the leader holds a majority certificate.
    pub last_certified: BatchId,
}

/// One reading of the leader's clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    pub monotonic_ms: u64,
    /// The leader's own Unix time.
    pub own_time_ms: u64,
    /// `None` while too few voters report their clocks.
    pub majority_time: Option<MajorityTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Freeze {
        batch_id: BatchId,
        time_ms: u64,
    },
    CloseFunding {
        batch_id: BatchId,
    },
    Settle {
        batch_id: BatchId,
    },
    /// The leader cannot gather a certificate or confirm the time, so another replica should lead.
    StepDown,
}

/// What to do now, and when to call [`Scheduler::poll`] again if the view does not change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub actions: Vec<Action>,
    pub wake_after_ms: u64,
}

/// The monotonic time at which a value was first seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Timer(Option<(u64, u64)>);

impl Timer {
    /// Returns the time since `value` was first passed.
    fn observe(&mut self, value: u64, now: Now) -> u64 {
        let (_, start_ms) = *self
            .0
            .insert(self.0.filter(|(seen, _)| *seen == value).unwrap_or((value, now.monotonic_ms)));
        now.monotonic_ms - start_ms
    }

    /// Returns true the first time that `value` is passed, and then once per `period_ms`.
    fn fire_periodically(&mut self, value: u64, period_ms: u64, now: Now) -> bool {
        let is_new = self.0.is_none_or(|(seen, _)| seen != value);
        let is_due = is_new || self.observe(value, now) >= period_ms;
        if is_due {
            self.0 = Some((value, now.monotonic_ms));
        }
        is_due
    }
}

/// The timers of one replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Scheduler {
    ledger_clock: Timer,
    unconfirmed_clock: Timer,
    last_freeze: Timer,
    funding: FundingTimers,
    certification: Timer,
    freeze_proposal: Timer,
    close_proposal: Timer,
    settle_proposal: Timer,
}

impl Scheduler {
    /// Restarts the timers of proposals and of the funding timeout. The others continue, so that frequent
    /// changes of leader cannot postpone a `Freeze` or a close without bound.
    pub fn start_term(&mut self) {
        self.funding.record_interruption();
        let Self { ledger_clock, last_freeze, funding, .. } = std::mem::take(self);
        *self = Self { ledger_clock, last_freeze, funding, ..Self::default() };
    }

    /// Takes `duration_ms` since the last poll, in which the leader read no answer, out of the funding
    /// timeouts.
    pub fn exclude_stall(&mut self, duration_ms: u64) {
        self.funding.exclude_stall(duration_ms);
    }

    /// Takes the monotonic time at which this replica last began or ceased to serve. Members reconnect then.
    pub fn set_serving_change(&mut self, monotonic_ms: Option<u64>) {
        self.funding.serving_change_ms = monotonic_ms;
    }

    /// Call this whenever `view` changes, and after [`Plan::wake_after_ms`].
    pub fn poll(&mut self, view: &PipelineView, answers: &FundingAnswers, now: Now) -> Plan {
        let mut plan = Plan { actions: Vec::new(), wake_after_ms: PROPOSAL_RETRY_MS };
        self.plan_settlement(view, now, &mut plan);
        let remaining_ms = self.observe_funding(view, answers, now.monotonic_ms);
        if !view.is_paused {
            self.plan_close(view, remaining_ms, now, &mut plan);
            self.plan_freeze(view, now, &mut plan);
        }
        plan
    }

    /// Returns the time until funding may close without the missing answers, if a timeout runs. A follower
    /// calls this too, so that as the next leader it knows how long the batch has been open.
    pub fn observe_funding(
        &mut self,
        view: &PipelineView,
        answers: &FundingAnswers,
        monotonic_ms: u64,
    ) -> Option<u64> {
        if view.is_paused {
            self.funding.record_pause();
            return None;
        }
        let batch_id = view.pipeline.last_closed.next();
        self.funding.poll(&FundingView {
            batch_id,
            timeout_ms: view.funding_timeout_ms
                + answers.compute_extension_ms(batch_id)
                + compute_commit_extension_ms(view.commit_duration_ms),
            last_called: view.last_called,
            can_close: view.pipeline.last_settled == view.pipeline.last_closed,
            answers,
            now_ms: monotonic_ms,
        })
    }

    /// Returns the Unix time by which to schedule.
    fn choose_time_ms(&mut self, view: &PipelineView, now: Now, plan: &mut Plan) -> u64 {
        let ledger_age_ms = self.ledger_clock.observe(view.ledger_time_ms, now);
        let extrapolated_ms = view.ledger_time_ms.saturating_add(ledger_age_ms);
        let max_skew_ms = MAX_UNCONFIRMED_SKEW_MS.saturating_add(view.batch_interval_ms);
        let confirmed_ms = match now.majority_time {
            // The estimate can be far behind after a start among few voters, one with a slow clock.
            Some(time) => Some(extrapolated_ms.clamp(time.time_ms, time.max_time_ms)),
            None => Some(now.own_time_ms).filter(|it| it.abs_diff(extrapolated_ms) <= max_skew_ms),
        };
        if confirmed_ms.is_some() {
            self.unconfirmed_clock = Timer::default();
        } else if self.unconfirmed_clock.observe(0, now) >= CLOCK_TIMEOUT_MS {
            self.unconfirmed_clock = Timer::default();
            plan.actions.push(Action::StepDown);
        }
        confirmed_ms.unwrap_or(extrapolated_ms)
    }

    fn plan_freeze(&mut self, view: &PipelineView, now: Now, plan: &mut Plan) {
        let freeze_age_ms = self.last_freeze.observe(view.pipeline.last_frozen.0, now);
        let Some(close_ms) = view.pipeline.next_close_ms else { return };
        let time_ms = self.choose_time_ms(view, now, plan);
        if view.pipeline.count_batches_in_flight() >= MAX_BATCHES_IN_FLIGHT
            || (view.needs_majority_time && now.majority_time.is_none())
        {
            return;
        }
        // A `Freeze` by clocks that were ahead leaves `close_ms` far in the future.
        let max_remaining_ms = view.max_collection_ms.unwrap_or(u64::MAX);
        let remaining_ms =
            close_ms.saturating_sub(time_ms).min(max_remaining_ms.saturating_sub(freeze_age_ms));
        let batch_id = view.pipeline.collecting_batch();
        if remaining_ms > 0 {
            plan.wake_after_ms = plan.wake_after_ms.min(remaining_ms);
        } else if self.freeze_proposal.fire_periodically(batch_id.0, PROPOSAL_RETRY_MS, now) {
            plan.actions.push(Action::Freeze { batch_id, time_ms });
        }
    }

    fn plan_close(
        &mut self,
        view: &PipelineView,
        remaining_ms: Option<u64>,
        now: Now,
        plan: &mut Plan,
    ) {
        let batch_id = view.pipeline.last_closed.next();
        let is_funded =
            view.last_funded >= batch_id && view.pipeline.last_settled == view.pipeline.last_closed;
        let Some(remaining_ms) = is_funded.then_some(0).or(remaining_ms) else { return };
        if remaining_ms > 0 {
            plan.wake_after_ms = plan.wake_after_ms.min(remaining_ms);
        } else if self.close_proposal.fire_periodically(batch_id.0, PROPOSAL_RETRY_MS, now) {
            plan.actions.push(Action::CloseFunding { batch_id });
        }
    }

    fn plan_settlement(&mut self, view: &PipelineView, now: Now, plan: &mut Plan) {
        let batch_id = view.pipeline.last_settled.next();
        if view.last_certified >= batch_id {
            if self.settle_proposal.fire_periodically(batch_id.0, PROPOSAL_RETRY_MS, now) {
                plan.actions.push(Action::Settle { batch_id });
            }
        } else if view.last_computed >= batch_id
            && self.certification.observe(batch_id.0, now) >= CERTIFICATE_TIMEOUT_MS
        {
            self.certification = Timer::default();
            plan.actions.push(Action::StepDown);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_000_000_000;

    fn make_view(last_frozen: u64, last_closed: u64, last_settled: u64) -> PipelineView {
        PipelineView {
            pipeline: PipelineState {
                last_frozen: BatchId(last_frozen),
                last_closed: BatchId(last_closed),
                last_settled: BatchId(last_settled),
                next_close_ms: Some(START_MS + 10_000),
            },
            ledger_time_ms: START_MS,
            batch_interval_ms: 10_000,
            funding_timeout_ms: 2_000,
            last_called: BatchId(last_frozen),
            last_computed: BatchId(last_closed),
            ..PipelineView::default()
        }
    }

    fn make_now(monotonic_ms: u64, time_ms: u64, max_time_ms: u64) -> Now {
        let majority_time = Some(MajorityTime { time_ms, max_time_ms });
        Now { monotonic_ms, own_time_ms: u64::MAX, majority_time }
    }

    fn poll_at(scheduler: &mut Scheduler, view: &PipelineView, elapsed_ms: u64) -> Vec<Action> {
        let time_ms = START_MS + elapsed_ms;
        scheduler.poll(view, &Default::default(), make_now(elapsed_ms, time_ms, time_ms)).actions
    }

    #[test]
    fn freezes_at_the_scheduled_close_and_repeats_a_lost_proposal() {
        let (mut scheduler, view) = (Scheduler::default(), make_view(0, 0, 0));
        let freeze_at =
            |elapsed_ms| [Action::Freeze { batch_id: BatchId(1), time_ms: START_MS + elapsed_ms }];
        assert_eq!(poll_at(&mut scheduler, &view, 9_999), []);
        assert_eq!(poll_at(&mut scheduler, &view, 10_000), freeze_at(10_000));
        assert_eq!(poll_at(&mut scheduler, &view, 10_499), []);
        assert_eq!(poll_at(&mut scheduler, &view, 10_500), freeze_at(10_500));
    }

    #[test]
    fn full_pipeline_delays_freeze_and_funding_waits_for_the_previous_batch() {
        let view = PipelineView { last_funded: BatchId(2), ..make_view(2, 1, 0) };
        assert_eq!(poll_at(&mut Scheduler::default(), &view, 30_000), []);
    }

    #[test]
    fn funding_closes_when_funded_or_at_a_timeout_that_a_new_leader_restarts() {
        let close = [Action::CloseFunding { batch_id: BatchId(1) }];
        let (mut scheduler, view) = (Scheduler::default(), make_view(1, 0, 0));
        assert_eq!(poll_at(&mut scheduler, &view, 0), []);
        assert_eq!(poll_at(&mut scheduler, &view, 1_999), []);
        assert_eq!(poll_at(&mut scheduler, &view, 2_000), close);
        assert_eq!(poll_at(&mut Scheduler::default(), &view, 2_000), []);
        let funded = PipelineView { last_funded: BatchId(1), ..view };
        assert_eq!(poll_at(&mut Scheduler::default(), &funded, 0), close);
    }

    #[test]
    fn funding_timeout_of_an_opening_grows_with_its_trades() {
        let (mut scheduler, view) = (Scheduler::default(), make_view(1, 0, 0));
        let answers =
            FundingAnswers { batch_id: BatchId(1), joined_count: 10_900_000, ..Default::default() };
        let closing_ms = (0..10_000).step_by(100).find(|&time_ms| {
            !scheduler
                .poll(&view, &answers, make_now(time_ms, START_MS, START_MS))
                .actions
                .is_empty()
        });
        assert_eq!(closing_ms, Some(6_000));
    }

    #[test]
    fn funding_timeout_grows_by_a_slow_commit() {
        for (commit_duration_ms, expected_ms) in [(400, 2_000), (3_500, 5_500), (60_000, 12_000)] {
            let view = PipelineView { commit_duration_ms, ..make_view(1, 0, 0) };
            let (mut scheduler, close) =
                (Scheduler::default(), Action::CloseFunding { batch_id: BatchId(1) });
            let mut times_ms = (0..20_000).step_by(100);
            let closing_ms =
                times_ms.find(|it| poll_at(&mut scheduler, &view, *it).contains(&close));
            assert_eq!(closing_ms, Some(expected_ms));
        }
    }

    #[test]
    fn repeated_terms_do_not_keep_funding_open() {
        let (mut scheduler, view) = (Scheduler::default(), make_view(1, 0, 0));
        let closing_term = (1..100).find(|_| {
            scheduler.start_term();
            [0, 1_000].iter().any(|time_ms| !poll_at(&mut scheduler, &view, *time_ms).is_empty())
        });
        assert_eq!(closing_term, Some(6));
    }

    #[test]
    fn time_as_a_follower_counts_towards_the_limit_of_a_batch() {
        let (mut scheduler, view) = (Scheduler::default(), make_view(1, 0, 0));
        for (time_ms, last_called) in [(0, 1), (2_900, 1), (3_000, 0), (4_000, 1), (7_000, 1)] {
            let view = PipelineView { last_called: BatchId(last_called), ..view };
            scheduler.observe_funding(&view, &FundingAnswers::default(), time_ms);
        }
        scheduler.start_term();
        let counts = [8_000, 8_099, 8_100].map(|time| poll_at(&mut scheduler, &view, time).len());
        assert_eq!(counts, [0, 0, 1]);
    }

    #[test]
    fn repeated_terms_do_not_postpone_a_freeze_after_clocks_were_ahead() {
        let mut view = PipelineView { max_collection_ms: Some(10_000), ..make_view(1, 1, 1) };
        view.pipeline.next_close_ms = Some(2 * START_MS);
        let mut scheduler = Scheduler::default();
        let counts = [0, 5_000, 10_000].map(|time_ms| {
            scheduler.start_term();
            poll_at(&mut scheduler, &view, time_ms).len()
        });
        assert_eq!(counts, [0, 0, 1]);
    }

    #[test]
    fn outage_during_funding_restarts_the_timeout() {
        let (mut scheduler, view) = (Scheduler::default(), make_view(1, 0, 0));
        poll_at(&mut scheduler, &view, 0);
        poll_at(&mut scheduler, &PipelineView { last_called: BatchId(0), ..view }, 1_000);
        let counts = [5_000, 6_999, 7_000].map(|time| poll_at(&mut scheduler, &view, time).len());
        assert_eq!(counts, [0, 0, 1]);
    }

    #[test]
    fn settles_with_a_certificate_and_steps_down_without_one() {
        let mut view = make_view(2, 1, 0);
        let mut scheduler = Scheduler::default();
        assert_eq!(poll_at(&mut scheduler, &view, 0), []);
        assert_eq!(poll_at(&mut scheduler, &view, CERTIFICATE_TIMEOUT_MS), [Action::StepDown]);
        view.last_certified = BatchId(1);
        assert_eq!(
            poll_at(&mut scheduler, &view, 10_001),
            [Action::Settle { batch_id: BatchId(1) }]
        );
    }

    #[test]
    fn estimate_that_is_behind_the_ledger_keeps_the_interval() {
        let (mut scheduler, view) = (Scheduler::default(), make_view(1, 1, 1));
        let mut poll = |monotonic_ms| {
            scheduler
                .poll(
                    &view,
                    &Default::default(),
                    make_now(monotonic_ms, 0, START_MS + monotonic_ms),
                )
                .actions
                .len()
        };
        assert_eq!([poll(0), poll(9_999), poll(10_000)], [0, 0, 1]);
    }

    #[test]
    fn only_the_operator_can_delay_a_freeze_beyond_the_interval() {
        for (max_collection_ms, expected_count) in [(Some(10_000), 1), (None, 0)] {
            let mut view = PipelineView { max_collection_ms, ..make_view(1, 1, 1) };
            view.pipeline.next_close_ms = Some(2 * START_MS);
            let mut scheduler = Scheduler::default();
            let counts = [0, 9_999, 10_000].map(|time| poll_at(&mut scheduler, &view, time).len());
            assert_eq!(counts, [0, 0, expected_count]);
        }
    }

    #[test]
    fn ledger_that_is_ahead_gets_the_majoritys_time() {
        let view = PipelineView { ledger_time_ms: 2 * START_MS, ..make_view(0, 0, 0) };
        let expected = [Action::Freeze { batch_id: BatchId(1), time_ms: START_MS + 10_000 }];
        assert_eq!(poll_at(&mut Scheduler::default(), &view, 10_000), expected);
    }

    #[test]
    fn no_business_date_opens_by_the_leaders_own_clock() {
        let (mut scheduler, time_ms) = (Scheduler::default(), START_MS + 10_000);
        let view = PipelineView { needs_majority_time: true, ..make_view(0, 0, 0) };
        let now = Now { monotonic_ms: 0, own_time_ms: time_ms, majority_time: None };
        assert_eq!(scheduler.poll(&view, &Default::default(), now).actions, []);
        assert_eq!(
            poll_at(&mut scheduler, &view, 10_000),
            [Action::Freeze { batch_id: BatchId(1), time_ms }]
        );
    }

    #[test]
    fn without_a_majoritys_clocks_the_ledger_must_confirm_the_leaders() {
        let freeze_at = |time_ms| vec![Action::Freeze { batch_id: BatchId(1), time_ms }];
        let step_down_and_freeze = [vec![Action::StepDown], freeze_at(START_MS + 10_000)].concat();
        for (start_ms, expected) in [
            (START_MS + 300, freeze_at(START_MS + 10_300)),
            (2 * START_MS, step_down_and_freeze.clone()),
            (0, step_down_and_freeze),
        ] {
            let mut scheduler = Scheduler::default();
            let actions = [0, 10_000].map(|monotonic_ms| {
                let own_time_ms = start_ms + monotonic_ms;
                let now = Now { monotonic_ms, own_time_ms, majority_time: None };
                scheduler.poll(&make_view(0, 0, 0), &Default::default(), now).actions
            });
            assert_eq!(actions, [Vec::new(), expected]);
        }
    }

    #[test]
    fn pause_lets_only_a_closed_batch_settle_and_restarts_the_funding_timeout() {
        let certified =
            PipelineView { is_paused: true, last_certified: BatchId(1), ..make_view(1, 1, 0) };
        let expected = [Action::Settle { batch_id: BatchId(1) }];
        assert_eq!(poll_at(&mut Scheduler::default(), &certified, 30_000), expected);
        let mut scheduler = Scheduler::default();
        poll_at(&mut scheduler, &make_view(1, 0, 0), 0);
        for view in [make_view(0, 0, 0), make_view(1, 0, 0)] {
            let paused = PipelineView { is_paused: true, ..view };
            assert_eq!(poll_at(&mut scheduler, &paused, 30_000), []);
        }
        let close = Action::CloseFunding { batch_id: BatchId(1) };
        let closes = [30_000, 31_999, 32_000]
            .map(|time_ms| poll_at(&mut scheduler, &make_view(1, 0, 0), time_ms).contains(&close));
        assert_eq!(closes, [false, false, true]);
    }
}
