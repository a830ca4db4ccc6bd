//! Compares the replays of each batch with each other and with the network's report.

use std::collections::BTreeSet;

use kairn_protocol::*;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{
    replay::{MemberBatch, sum_by_asset},
    *,
};

/// Sixteen rounds and the closing round.
const MAX_EXCLUSION_ROUNDS: u64 = 17;
/// A `Freeze` that is at most this early keeps the schedule.
const MIN_EARLY_TOLERANCE_MS: i64 = 60_000;

impl Checker<'_> {
    pub(super) fn check_batches(&self, verdict: &mut Verdict) {
        let iter_views = |index: usize| self.histories.iter().map(move |it| &it.batches[index]);
        let list_summaries = |index| iter_views(index).map(|view| &view.summary).collect();
        merge::check_reports(self.genesis, &self.reports, list_summaries, verdict);
        verdict.merge_all(self.reports.par_iter().enumerate().map(|(index, report)| {
            let (mut verdict, views) = (Verdict::default(), Vec::from_iter(iter_views(index)));
            verdict.subject = format!("batch {}", index + 1);
            let is_carried_earlier = index > 0
                && views.iter().all(|view| view.has_unsettled_predecessor)
                && iter_views(index - 1).any(|view| view.summary.carried.is_some());
            let omitted = views.iter().position(|view| view.omits_backlog && !is_carried_earlier);
            check!(
                verdict,
                Liveness,
                omitted.is_none(),
                "no batch carries the backlog of member {omitted:?}"
            );
            check_sums(&views, &mut verdict);
            check_counts(report, &views, &mut verdict);
            check_exclusion(report, &views, &mut verdict);
            verdict
        }));
        verdict.add_count("batches", self.reports.len() as u64);
        self.check_schedule(verdict);
    }

    /// A run sets its batch interval before the first batch.
    fn check_schedule(&self, verdict: &mut Verdict) {
        let (mut parameters, mut next_close_ms) = (self.genesis.parameters.clone(), 0);
        let events_by_batch =
            self.network_events.split(|(_, event)| matches!(event, Event::BatchFrozen { .. }));
        let batches = self.iter_freezes().zip(&self.reports).zip(events_by_batch);
        for (((batch_id, time_ms), report), earlier_events) in batches {
            let mut min_time_ms = 0;
            for (_, command) in iter_applied_commands(earlier_events) {
                match command {
                    Command::SetParameters(next) => parameters = next,
                    Command::SetSchedule { first_close_ms } => {
                        (min_time_ms, next_close_ms) = (first_close_ms, first_close_ms as i64)
                    }
                    _ => {}
                }
            }
            let interval_ms = parameters.batch_interval_ms as i64;
            let close_time_ms = report.certificate.result.close_time_ms;
            let delay_ms = time_ms as i64 - next_close_ms;
            let tolerance_ms = interval_ms.max(MIN_EARLY_TOLERANCE_MS);
            // The schedule returns if a majority's time has gone back.
            let has_returned = delay_ms < -tolerance_ms;
            let has_missed_date = time_ms / DAY_MS > next_close_ms as u64 / DAY_MS;
            let expected =
                if has_returned || has_missed_date { time_ms } else { next_close_ms as u64 };
            check!(
                verdict,
                OrderedFinality,
                close_time_ms == expected && time_ms >= min_time_ms,
                "batch {batch_id} closes at {close_time_ms} ms and freezes at {time_ms} ms, \
                 expected {expected} ms and at least {min_time_ms} ms"
            );
            let skipped_count =
                if has_returned { delay_ms } else { delay_ms.max(0) }.div_euclid(interval_ms);
            verdict.add_count("closes_skipped", skipped_count.max(0) as u64);
            next_close_ms += (skipped_count + 1) * interval_ms;
        }
    }

    /// Returns each frozen batch, with the time of its `Freeze`.
    pub(super) fn iter_freezes(&self) -> impl Iterator<Item = (BatchId, u64)> {
        self.network_events.iter().filter_map(|(_, event)| match *event {
            Event::BatchFrozen { batch_id, time_ms } => Some((batch_id, time_ms)),
            _ => None,
        })
    }
}

/// Compares exactly what the summaries compare by their hashes.
fn check_sums(views: &[&MemberBatch], verdict: &mut Verdict) {
    let sums = sum_by_asset(views.iter().flat_map(|it| &it.positions).map(|it| (it.asset, it.net)));
    check!(verdict, FrozenPositions, sums.is_empty(), "the positions sum to {sums:?}");
    let (mut sent, mut received) = (Vec::new(), Vec::new());
    for (member, view) in (0..).map(MemberId).zip(views) {
        for &StatementTransfer { asset, counterparty, amount } in &view.transfers {
            match amount < 0 {
                true => sent.push((member, counterparty, asset, amount.unsigned_abs())),
                false => received.push((counterparty, member, asset, amount.unsigned_abs())),
            }
        }
    }
    sent.sort_unstable();
    received.sort_unstable();
    check!(verdict, Atomicity, sent == received, "a transfer has only one half");
}

fn check_counts(report: &BatchReport, views: &[&MemberBatch], verdict: &mut Verdict) {
    let expected: i64 = views.iter().map(|view| view.backlog_count).sum();
    let count = report.counts.backlog_count as i64;
    check!(verdict, ExactlyOnce, count == expected, "the backlog is {count}, expected {expected}");
    // For each asset: its transfers, its parties, and the last of those.
    let mut counts = FxHashMap::<AssetId, (u64, u64, Option<usize>)>::default();
    for (member, view) in views.iter().enumerate() {
        for transfer in &view.transfers {
            let (transfer_count, party_count, last) = counts.entry(transfer.asset).or_default();
            *transfer_count += u64::from(transfer.amount < 0);
            *party_count += u64::from(last.replace(member) != Some(member));
        }
    }
    for (asset, (count, party_count, _)) in counts {
        check!(verdict, Atomicity, count < party_count, "asset {asset} has {count} transfers");
        verdict.add_count("transfers", count);
    }
}

fn check_exclusion(report: &BatchReport, views: &[&MemberBatch], verdict: &mut Verdict) {
    let count = report.counts.exclusion_rounds;
    check!(verdict, Exclusion, count <= MAX_EXCLUSION_ROUNDS, "exclusion took {count} rounds");
    let excluded = BTreeSet::from_iter(report.exclusions.iter().map(|it| it.member));
    let mut short = BTreeSet::new();
    for (member, view) in (0..).map(MemberId).zip(views) {
        check!(
            verdict,
            Exclusion,
            excluded.contains(&member) || view.uncovered_counterparties.is_subset(&excluded),
            "a trade of member {member} rolled although neither party was excluded"
        );
        short.extend(view.is_short.then_some(member));
    }
    let first_round = report.exclusions.iter().filter(|exclusion| exclusion.round == 1);
    let first_excluded = BTreeSet::from_iter(first_round.map(|exclusion| exclusion.member));
    check!(
        verdict,
        Exclusion,
        first_excluded == short && short.is_empty() == excluded.is_empty(),
        "round 1 excluded {first_excluded:?}, but the short members were {short:?}"
    );
    verdict.add_count("exclusions", excluded.len() as u64);
}
