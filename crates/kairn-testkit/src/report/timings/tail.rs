//! Which machines were last, and how they differed from the median one.

use std::collections::BTreeMap;

use kairn_protocol::{AnswerWait, BatchId, CloseStep, CloseTimeline, MemberId, Usage};

use super::{
    MemberRow, RunTimings,
    machines::Shares,
    phases::{compute_end_ms, compute_member_spread},
    table::{
        ABSENT, Spread, compute_median, format_ms, format_share, format_table, to_milliseconds,
    },
};

const MAX_ROWS_PER_PHASE: usize = 4;
/// A machine has more work from this multiple of the median's.
const MORE_WORK_FACTOR: f64 = 2.0;
/// A machine is slower if its stolen share, or its share in fdatasync, exceeds the median's by this. It is
/// saturated if it was idle for less.
const SLOWER_SHARE: f64 = 0.05;
/// A lag behind the 90% of less than this share of the phase's time is no tail.
const MIN_TAIL_SHARE: f64 = 0.1;

/// What can explain that a machine was last.
#[derive(Clone, Copy, Debug, Default)]
struct Condition {
    /// Trades for a member, and its own processor time for a replica.
    work: f64,
    shares: Option<Shares>,
}

impl Condition {
    fn from_medians(conditions: &[Self]) -> Self {
        let median = |get: fn(&Shares) -> f64| {
            compute_median(conditions.iter().filter_map(|it| it.shares.as_ref().map(get)))
        };
        let shares = median(|it| it.stolen).zip(median(|it| it.sync));
        Self {
            work: compute_median(conditions.iter().map(|it| it.work)).unwrap_or(0.0),
            shares: shares.map(|(stolen, sync)| Shares { stolen, sync, ..Shares::default() }),
        }
    }

    fn find_causes(&self, median: &Self) -> Vec<&'static str> {
        let exceeds = |get: fn(&Shares) -> f64| {
            self.shares
                .zip(median.shares)
                .is_some_and(|(own, it)| get(&own) - get(&it) >= SLOWER_SHARE)
        };
        let has_more_work = self.work > 0.0 && self.work >= MORE_WORK_FACTOR * median.work;
        let causes = [
            (has_more_work, "more work"),
            (exceeds(|it| it.stolen), "slower machine: stolen time"),
            (self.shares.is_some_and(|it| it.idle + it.io_wait < SLOWER_SHARE), "no idle core"),
            (!has_more_work && exceeds(|it| it.sync), "slower machine: disk"),
        ];
        causes.into_iter().filter_map(|(applies, cause)| applies.then_some(cause)).collect()
    }
}

/// The machine that ended a phase of one batch.
struct Last {
    name: String,
    condition: Condition,
    spread: Spread,
}

fn get_member_condition(timings: &RunTimings, member: &MemberRow) -> Condition {
    let usage = member.process.and_then(|process| timings.member_processes.get(&process));
    Condition { work: member.trade_count as f64, shares: usage.and_then(Shares::from_usage) }
}

fn get_replica_condition(usage: &Usage) -> Condition {
    let work = (usage.counters.process_user_us + usage.counters.process_kernel_us) as f64;
    Condition { work: work / usage.duration_ms as f64, shares: Shares::from_usage(usage) }
}

/// Returns one row for each of the machines that added the most to the tail of a phase.
fn create_rows(phase: &str, lasts: Vec<Last>, median: &Condition) -> Vec<Vec<String>> {
    let (batch_count, mut machines) = (lasts.len(), BTreeMap::<String, Vec<Last>>::new());
    lasts.into_iter().for_each(|last| machines.entry(last.name.clone()).or_default().push(last));
    // With fewer than ten machines, 90% of them are all.
    let get_lag = |Last { spread, .. }: &Last| {
        spread.max - if spread.max > spread.p90 { spread.p90 } else { spread.p50 }
    };
    let sum_lags = |lasts: &[Last]| lasts.iter().map(get_lag).sum::<f64>();
    let mut machines = Vec::from_iter(machines.into_values());
    machines.sort_by(|left, right| sum_lags(right).total_cmp(&sum_lags(left)));
    let has_tail =
        |lasts: &[Last]| lasts.iter().any(|it| get_lag(it) >= MIN_TAIL_SHARE * it.spread.max);
    let create_row = |lasts: &Vec<Last>| {
        let Last { name, condition, .. } = &lasts[0];
        let cause = match (has_tail(lasts), condition.find_causes(median)) {
            (false, _) => "no tail: it waited for the same steps as the others".to_owned(),
            (true, causes) if causes.is_empty() => {
                "none in its counters: it waited for others, or stalled briefly".to_owned()
            }
            (true, causes) => causes.join("; "),
        };
        let work = Some(condition.work / median.work).filter(|it| it.is_finite());
        vec![
            phase.to_owned(),
            name.clone(),
            format!("{} of {batch_count}", lasts.len()),
            format_ms(lasts.iter().map(get_lag).reduce(f64::max)),
            work.map_or(ABSENT.to_owned(), |work| format!("{work:.1}")),
            format_share(condition.shares.map(|it| it.stolen)),
            format_share(condition.shares.map(|it| it.sync)),
            format_share(condition.shares.map(|it| it.idle)),
            cause,
        ]
    };
    // The first machine stands for a phase without a tail.
    let shown = machines.iter().enumerate().filter(|(index, lasts)| *index == 0 || has_tail(lasts));
    shown.take(MAX_ROWS_PER_PHASE).map(|(_, lasts)| create_row(lasts)).collect()
}

fn describe_timeouts(timings: &RunTimings) -> String {
    let mut counts = BTreeMap::<MemberId, usize>::new();
    let timelines = timings.batch_ids.iter().filter_map(|id| timings.get_best_timeline(*id));
    for member in
        timelines.flat_map(|it| &it.members).flat_map(|it| it.iter_missing(AnswerWait::TimedOut))
    {
        *counts.entry(member).or_default() += 1;
    }
    let members = timings
        .members
        .iter()
        .filter_map(|it| Some(format!("{} ({})", it.bic, counts.get(&it.id)?)));
    match counts.len() {
        0 => "No close waited for a member until the funding timeout.".to_owned(),
        count => format!(
            "Faults: funding waited for {count} members until its timeout, such as these, in that many batches: {}.",
            Vec::from_iter(members.take(10)).join(", ")
        ),
    }
}

pub(super) fn format_tail(timings: &RunTimings) -> String {
    let members = &timings.members;
    let from_member = |member: &MemberRow, spread| Last {
        name: member.bic.clone(),
        condition: get_member_condition(timings, member),
        spread,
    };
    let find_last_answer = |id: &BatchId| {
        let times = timings
            .get_best_timeline(*id)?
            .members
            .as_ref()?
            .answers
            .filter(|it| it.tied_count == 0)?;
        let [p50, p90, max] = [times.p50_us, times.p90_us, times.last_us].map(to_milliseconds);
        Some(from_member(
            members.iter().find(|it| it.id == times.last_member)?,
            Spread { p50, p90, max },
        ))
    };
    let find_last_statement = |id: &BatchId| {
        let spread = compute_member_spread(timings, *id, |it| &it.finality_us)?;
        Some(from_member(members.iter().max_by_key(|it| it.finality_us.get(id))?, spread))
    };
    let replicas = BTreeMap::from_iter(timings.list_replica_usage());
    let find_last_signature = |id: &BatchId| {
        let get_end =
            |it: &CloseTimeline| Some((compute_end_ms(it, CloseStep::Close)?, it.replica));
        let ends = Vec::from_iter(timings.iter_timelines(*id).filter_map(get_end));
        let (_, replica) = ends.iter().max_by(|left, right| left.0.total_cmp(&right.0))?;
        Some(Last {
            name: format!("replica {replica}"),
            condition: replicas.get(replica).map(get_replica_condition).unwrap_or_default(),
            spread: Spread::from_values(ends.iter().map(|it| it.0))?,
        })
    };
    let get_ack_p99 = |member: &MemberRow| member.ack_ms.map_or(0.0, |it| it.p99);
    let last_ack =
        (members.iter().max_by(|left, right| get_ack_p99(left).total_cmp(&get_ack_p99(right))))
            .zip(Spread::from_values(members.iter().map(get_ack_p99)))
            .map(|(member, spread)| from_member(member, spread));
    let member_median = Condition::from_medians(&Vec::from_iter(
        members.iter().map(|it| get_member_condition(timings, it)),
    ));
    let replica_median =
        Condition::from_medians(&Vec::from_iter(replicas.values().map(get_replica_condition)));
    let batch_ids = || timings.batch_ids.iter();
    let rows = [
        create_rows("answer", batch_ids().filter_map(find_last_answer).collect(), &member_median),
        create_rows(
            "signature",
            batch_ids().filter_map(find_last_signature).collect(),
            &replica_median,
        ),
        create_rows(
            "verified statement",
            batch_ids().filter_map(find_last_statement).collect(),
            &member_median,
        ),
        create_rows("acknowledgements' p99", Vec::from_iter(last_ack), &member_median),
    ];
    let headers = [
        "Phase",
        "Last machine",
        ">Times last",
        ">Greatest lag, ms",
        ">Work, times the median's",
        ">Stolen",
        ">In fdatasync",
        ">Idle",
        "Likely cause",
    ];
    format!(
        "## Why the last ones were last\n\nThe lag is behind the 90%, or behind the half where those are all. \
         Work is a member's trades or a replica's processor time. The cause is inferred from these columns, \
         which cover the whole load. Answers that were last together, in one entry, are left out.\n\n{}\n{}\n",
        format_table(&headers, rows.concat()),
        describe_timeouts(timings)
    )
}

#[test]
fn cause_of_a_tail_is_how_the_machine_differs_from_the_median() {
    let create_condition = |work, stolen| Condition {
        work,
        shares: Some(Shares { stolen, idle: 0.5, ..Shares::default() }),
    };
    let cases = [
        (create_condition(50.0, 0.01), 200.0, "more work"),
        (create_condition(10.0, 0.3), 200.0, "slower machine: stolen time"),
        (create_condition(10.0, 0.01), 200.0, "none in its counters"),
        (create_condition(50.0, 0.3), 101.0, "no tail"),
    ];
    for (condition, max, expected) in cases {
        let last =
            Last { name: "A".to_owned(), condition, spread: Spread { p50: 90.0, p90: 100.0, max } };
        let rows = create_rows("answer", vec![last], &create_condition(10.0, 0.01));
        assert!(rows[0].last().unwrap().starts_with(expected), "{rows:?}");
    }
}
