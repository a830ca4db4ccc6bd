//! The phases and steps of a close, and the hops of an acknowledgement.

use std::collections::BTreeMap;

use kairn_protocol::{BatchId, CloseStep, CloseTimeline};

use super::{
    MemberRow, Percentiles, Report, RunTimings,
    table::{Spread, compute_median, format_ms, format_share, format_table, to_milliseconds},
};

/// Returns the time from the scheduled close to the end of `step`.
pub(super) fn compute_end_ms(timeline: &CloseTimeline, step: CloseStep) -> Option<f64> {
    let index = timeline.steps.iter().position(|it| it.name == step.get_name())?;
    Some(to_milliseconds(timeline.steps[..=index].iter().map(|it| it.duration_us).sum()))
}

pub(super) fn compute_member_spread(
    timings: &RunTimings,
    batch_id: BatchId,
    get_times: fn(&MemberRow) -> &BTreeMap<BatchId, u64>,
) -> Option<Spread> {
    let times = timings.members.iter().filter_map(|member| get_times(member).get(&batch_id));
    Spread::from_values(times.copied().map(to_milliseconds))
}

/// Returns the batches in which the last member's finality was the median and the highest.
fn select_batches(timings: &RunTimings) -> Option<[BatchId; 2]> {
    let get_finality =
        |id: &BatchId| Some((compute_member_spread(timings, *id, |it| &it.finality_us)?.max, *id));
    // A replica forgets its oldest timelines.
    let has_timelines = timings.batch_ids.iter().any(|id| timings.get_best_timeline(*id).is_some());
    let batch_ids = timings
        .batch_ids
        .iter()
        .filter(|id| !has_timelines || timings.get_best_timeline(**id).is_some());
    let mut batches = Vec::from_iter(batch_ids.filter_map(get_finality));
    batches.sort_by(|left, right| left.0.total_cmp(&right.0));
    let slowest = batches.last()?.1;
    Some([batches[(batches.len() - 1) / 2].1, slowest])
}

pub(super) fn format_phases(timings: &RunTimings) -> String {
    let Some(batch_ids) = select_batches(timings) else { return String::new() };
    let on_replicas = |step| {
        batch_ids.map(|id| {
            Spread::from_values(
                timings.iter_timelines(id).filter_map(|it| compute_end_ms(it, step)),
            )
        })
    };
    let on_members = |get_times| batch_ids.map(|id| compute_member_spread(timings, id, get_times));
    let answers = batch_ids.map(|id| {
        let times = timings.get_best_timeline(id)?.members.as_ref()?.answers?;
        let [p50, p90, max] = [times.p50_us, times.p90_us, times.last_us].map(to_milliseconds);
        Some(Spread { p50, p90, max })
    });
    let phases = [
        ("replicas have published the calls", on_replicas(CloseStep::Freeze)),
        ("members have verified their calls", on_members(|it| &it.call_us)),
        ("members' answers are applied", answers),
        ("replicas have signed the result", on_replicas(CloseStep::Close)),
        ("replicas have published the statements", on_replicas(CloseStep::Statements)),
        ("members have verified their statements", on_members(|it| &it.finality_us)),
    ];
    let rows = phases.map(|(name, spreads)| {
        let cells = spreads.into_iter().flat_map(|spread| {
            let times = spread.map(|it| [it.p50, it.p90, it.max, it.max - it.p90]);
            [0, 1, 2, 3].map(|index| format_ms(times.map(|times| times[index])))
        });
        [name.to_owned()].into_iter().chain(cells).collect()
    });
    let [median, slowest] = batch_ids;
    let (first, second) =
        (format!(">Median batch ({median}): half"), format!(">Slowest ({slowest}): half"));
    let headers = ["Phase", &first, ">90%", ">last", ">tail", &second, ">90%", ">last", ">tail"];
    format!(
        "## The phases of a close\n\nMilliseconds from the scheduled close until that share of the machines \
         had finished. A member's times are by its own clock.\n\n{}",
        format_table(&headers, rows)
    )
}

/// Returns the steps of `batch_id`. The last one is from the members' own records, which are complete.
fn list_steps(timings: &RunTimings, batch_id: BatchId) -> Option<Vec<(String, f64)>> {
    let (timeline, last_name) =
        (timings.get_best_timeline(batch_id)?, CloseStep::Verification.get_name());
    let finality_ms = compute_member_spread(timings, batch_id, |it| &it.finality_us)?.max;
    let last_ms = (finality_ms - compute_end_ms(timeline, CloseStep::Statements)?).max(0.0);
    let steps = timeline.steps.iter().filter(|it| it.name != last_name);
    let steps = steps.map(|it| (it.name.clone(), to_milliseconds(it.duration_us)));
    Some(steps.chain([(last_name.to_owned(), last_ms)]).collect())
}

pub(super) fn format_steps(timings: &RunTimings) -> String {
    let Some(batch_ids) = select_batches(timings) else { return String::new() };
    let selected = batch_ids.map(|id| list_steps(timings, id).unwrap_or_default());
    let all = Vec::from_iter(timings.batch_ids.iter().filter_map(|id| list_steps(timings, *id)));
    let create_row = |name: &str, description: &str, is_included: &dyn Fn(&str) -> bool| {
        let sum_steps = |steps: &Vec<(String, f64)>| {
            steps.iter().filter(|it| is_included(&it.0)).map(|it| it.1).reduce(|sum, it| sum + it)
        };
        let total_ms: f64 = all.iter().flatten().map(|it| it.1).sum();
        let share =
            all.iter().filter_map(sum_steps).reduce(|sum, it| sum + it).map(|it| it / total_ms);
        let [median, slowest] = selected.each_ref().map(|steps| format_ms(sum_steps(steps)));
        vec![name.to_owned(), median, slowest, format_share(share), description.to_owned()]
    };
    let rows = CloseStep::ALL.map(|(_, name, description)| {
        create_row(&format!("`{name}`"), description, &|it| it == name)
    });
    let total = create_row("total", "until the last member has verified", &|_| true);
    let headers = ["Step", ">Median batch, ms", ">Slowest, ms", ">Share of all closes", ""];
    format!("On the leader:\n\n{}", format_table(&headers, rows.into_iter().chain([total])))
}

pub(super) fn format_acks(timings: &RunTimings, report: &Report) -> String {
    let classes = [
        ("all members", Some(report.ack_ms)),
        ("the dealer", report.dealer_ack_ms),
        ("members that use HTTP", report.http_ack_ms),
    ];
    let rows = classes.into_iter().filter_map(|(name, percentiles)| {
        let Percentiles { p50, p99, max } = percentiles?;
        Some(vec![name.to_owned(), format_ms(p50), format_ms(p99), format_ms(max)])
    });
    let table =
        format_table(&["Trades of", ">Typical (p50), ms", ">Slowest 1% (p99)", ">Max"], rows);
    let spread = Spread::from_values(timings.members.iter().filter_map(|it| Some(it.ack_ms?.p99)));
    let [p50, p90, max] =
        [spread.map(|it| it.p50), spread.map(|it| it.p90), spread.map(|it| it.max)].map(format_ms);
    let waiting_share =
        format_share(compute_median(timings.members.iter().map(|it| it.waiting_share)));
    format!(
        "## Acknowledgements\n\n{table}\nA member's own p99 was at most {p50} ms for half of the members, \
         {p90} ms for 90%, and {max} ms for the last. The median member waited for an acknowledgement \
         during {waiting_share} of the load.\n\n{}",
        format_hops(timings)
    )
}

fn format_hops(timings: &RunTimings) -> String {
    let rows = timings.hop_stats.0.iter().map(|(hop, totals)| {
        let times = [
            totals.compute_mean_ms(),
            totals.estimate_quantile_ms(0.5),
            totals.estimate_quantile_ms(0.99),
        ];
        let counts = [totals.count_commands(), totals.message_count].map(|it| it.to_string());
        [format!("`{}`", hop.get_label())]
            .into_iter()
            .chain(times.map(format_ms))
            .chain(counts)
            .collect()
    });
    format!(
        "The hops of a command, over all nodes since each started. A round trip contains the hops that \
         follow it, and the rest of it is the network's.\n\n{}",
        format_table(&["Hop", ">Mean, ms", ">p50", ">p99", ">Commands", ">Messages"], rows)
    )
}
