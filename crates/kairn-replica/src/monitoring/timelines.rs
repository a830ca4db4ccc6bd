//! The batches' timelines and the schedule's slip, for the page and for the metrics.

use kairn_http::HistogramFamily;
use kairn_ledger::Directory;
use kairn_protocol::{
    AnswerWait, BatchId, CloseStep, CloseTimeline, MemberId, MemberTimes, ScheduleSlip,
};
use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
    },
    registry::Registry,
};
use serde::Serialize;

use crate::timeline::{CloseTotals, MemberTotals};

/// The most members that the page names in one list.
const MAX_NAMED_MEMBERS: usize = 20;

#[derive(Serialize)]
pub(super) struct TimelineView {
    batch_id: BatchId,
    is_settled: bool,
    total_ms: f64,
    steps: Vec<StepView>,
    member_count: u32,
    answers: Option<MemberTimesView>,
    verifications: Option<MemberTimesView>,
    /// The first members that funding waits for, or waited for until its timeout, and the number of all.
    awaited_bics: Vec<String>,
    awaited_count: usize,
    is_timed_out: bool,
}

#[derive(Serialize)]
struct StepView {
    name: String,
    description: &'static str,
    duration_ms: f64,
}

#[derive(Serialize)]
struct MemberTimesView {
    count: u32,
    p50_ms: f64,
    p90_ms: f64,
    last_ms: f64,
    last_bic: String,
    tied_count: u32,
}

fn to_milliseconds(time_us: u64) -> f64 {
    time_us as f64 / 1000.0
}

fn get_bic(directory: &Directory, member: MemberId) -> String {
    directory.get_bic(member).map_or_else(|| member.to_string(), str::to_owned)
}

/// Returns `None` for a batch that the replica replayed.
pub(super) fn describe_timeline(
    timeline: CloseTimeline,
    directory: &Directory,
) -> Option<TimelineView> {
    let is_settled = timeline.has_step(CloseStep::Statements);
    let members = timeline.members.filter(|_| !timeline.steps.is_empty())?;
    let describe_times = |times: MemberTimes| MemberTimesView {
        count: times.count,
        p50_ms: to_milliseconds(times.p50_us),
        p90_ms: to_milliseconds(times.p90_us),
        last_ms: to_milliseconds(times.last_us),
        last_bic: get_bic(directory, times.last_member),
        tied_count: times.tied_count,
    };
    let awaited = members.missing_answers.iter().filter(|it| it.wait != AnswerWait::NotAwaited);
    let named = awaited.clone().take(MAX_NAMED_MEMBERS);
    let steps = timeline.steps.into_iter().map(|step| StepView {
        description: CloseStep::get_description(&step.name),
        duration_ms: to_milliseconds(step.duration_us),
        name: step.name,
    });
    Some(TimelineView {
        batch_id: timeline.batch_id,
        is_settled,
        total_ms: to_milliseconds(timeline.total_us),
        steps: steps.collect(),
        member_count: members.member_count,
        answers: members.answers.map(describe_times),
        verifications: members.verifications.map(describe_times),
        awaited_bics: named.map(|it| get_bic(directory, it.member)).collect(),
        awaited_count: awaited.count(),
        is_timed_out: members.iter_missing(AnswerWait::TimedOut).next().is_some(),
    })
}

pub(super) fn register_timelines(
    registry: &mut Registry,
    totals: &CloseTotals,
    slip: ScheduleSlip,
    directory: &Directory,
) {
    let steps = CloseStep::ALL
        .map(|(step, name, _)| (name, totals.steps.get(&step).copied().unwrap_or_default()));
    let steps = HistogramFamily { label: "step", histograms: steps.into() };
    registry.register("close_step_seconds", "Per batch, each step of its close", steps);
    let mut register_by_member = |name: &str, help: &str, get_value: fn(&MemberTotals) -> f64| {
        let family = Family::<[(&str, String); 1], Counter<f64>>::default();
        for (member, totals) in totals.members.iter().filter(|(_, it)| get_value(it) > 0.0) {
            let labels = [("member", get_bic(directory, *member))];
            family.get_or_create(&labels).inc_by(get_value(totals));
        }
        registry.register(name, help, family);
    };
    register_by_member("last_answers", "Batches in which the member alone answered last", |it| {
        it.last_answer_count as f64
    });
    let help = "By how much the member's last answers trailed every other answer";
    register_by_member("last_answer_delay_seconds", help, |it| it.answer_delay_us as f64 / 1e6);
    let help = "Batches that waited for the member until the funding timeout";
    register_by_member("funding_timeouts", help, |it| it.timeout_count as f64);
    let slip_seconds = ConstCounter::new(slip.slip_ms as f64 / 1000.0);
    registry.register("schedule_slip_seconds", "Time lost to skipped closes", slip_seconds);
    let help = "Scheduled closes that passed while an earlier Freeze was late";
    registry.register("skipped_closes", help, ConstCounter::new(slip.skipped_close_count));
}
