//! Decides whether settlement has stopped or trades are refused, and why. The console, the metrics,
//! `kairn status` and the member nodes all show this list.

use std::sync::atomic::Ordering;

use kairn_coordinator::schedule::PipelineView;
use kairn_protocol::{BatchCounts, BusinessDay, DAY_MS, Problem, ReplicaId, TradeDate};

use super::{
    calendar_problems::find_calendar_problem,
    health::find_unready_reason,
    reports::{MAX_REPORT_COUNT, select_reports},
};
use crate::node::Node;

/// The codes of the outages that concern the whole network.
pub(super) const NETWORK_OUTAGE_CODES: [&str; 11] = [
    "paused",
    "not_scheduled",
    "schedule_ahead",
    "no_signer_majority",
    "stalled",
    "nothing_settles",
    "clock_ahead",
    "time_unconfirmed",
    "calendar_ended",
    "disk_full",
    "trades_refused",
];
/// How far a close may be from its expected time. It exceeds an election and a large batch.
const MAX_SCHEDULE_ERROR_MS: u64 = 30_000;
/// This many batches that settle none of their trades are a problem.
const MAX_UNSETTLED_BATCHES: usize = 3;
const MAX_LISTED_MEMBERS: usize = 10;

/// Returns the current problems. The replica calls it periodically, which dates them.
pub(crate) fn update_problems(node: &Node) -> Vec<Problem> {
    let skew_ms = node.consensus.get_clock_skew_ms().unwrap_or(0);
    let time_ms = node.environment.get_time_ms().saturating_add_signed(-skew_ms);
    let mut problems = find_replica_problems(node);
    // Any other replica's view of the batches may be out of date.
    if *node.health.is_serving.borrow() {
        let view = *node.progress.pipeline.borrow();
        let has_trades = node.progress.admission.borrow().accepted_trade_count > 0;
        let batches = select_reports(node, MAX_REPORT_COUNT, |report, _| {
            let result = &report.certificate.result;
            // Nothing is expected to settle while the network is closed, so such a batch counts as one without a backlog.
            let is_open = result.business_day.is_none_or(BusinessDay::stays_open);
            (result.close_time_ms, if is_open { report.counts } else { BatchCounts::default() })
        });
        let retention_days = node.get_directory().parameters().retention_days;
        let (calendar, progress) =
            (node.progress.business_clock.lock().to_view(), *node.progress.settlement.borrow());
        problems.extend(find_calendar_problem(&calendar, progress.awaited_date));
        problems.extend(find_signer_problem(node));
        problems.extend(find_rules_problem(node, &view));
        problems.extend(
            find_schedule_problem(&view, has_trades, time_ms)
                .or_else(|| find_funding_problem(&batches)),
        );
        if problems.iter().any(|problem| problem.code == "stalled") {
            problems.extend(build_funding_warning(&list_awaited_bics(node, &view)));
        }
        problems.extend(node.telemetry.slip.lock().find_problem(view.batch_interval_ms));
        problems.extend(find_clock_problem(view.ledger_time_ms, retention_days, time_ms));
        problems.extend(node.intake.metrics.lock().find_lasting_refusal().map(|refusal| {
            Problem::new_outage(
                "trades_refused",
                format!("Replica {} refuses trades: {refusal}.", node.id),
            )
        }));
    }
    let mut known = node.telemetry.metrics.problems.lock();
    keep_start_of_default(&known, &mut problems);
    Problem::update_list(&mut known, problems, time_ms);
    known.clone()
}

/// A default can outlast the batches that [`find_funding_problem`] gets.
fn keep_start_of_default(known: &[Problem], current: &mut [Problem]) {
    let is_default = |it: &Problem| matches!(&*it.code, "nothing_settles" | "backlog_unfunded");
    let known_since_ms = known.iter().find(|it| is_default(it)).and_then(|it| it.since_ms);
    if let Some(problem) = current.iter_mut().find(|it| is_default(it)) {
        problem.since_ms = problem.since_ms.into_iter().chain(known_since_ms).min();
    }
}

fn find_replica_problems(node: &Node) -> Vec<Problem> {
    let (id, peers, reports) = (node.id, node.peers.list_peers(), node.peers.list_health());
    let (replica_count, mut problems) = (peers.len() + 1, Vec::new());
    if let Some(reason) = find_unready_reason(node) {
        let is_taking_trades = *node.health.is_serving.borrow();
        problems.push(if is_taking_trades {
            Problem::new_warning("repairing", format!("Replica {id} is not ready: {reason}."))
        } else if reports.iter().any(|report| report.status.is_serving) {
            Problem::new_outage("not_serving", format!("Replica {id} refuses trades, and its figures are out of date: {reason}. Another replica serves."))
        } else {
            // A replica lists no voters while it rejoins.
            let rejoining_count = reports.iter().filter(|it| it.status.voters.is_empty()).count();
            let detail = match rejoining_count {
                0 => String::new(),
                count => format!(", but {count} of its peers cannot vote before rejoining"),
            };
            Problem::new_outage("no_majority", format!("No majority: replica {id} reaches {} of {replica_count} replicas{detail} ({reason}). It refuses \
                 trades, and nothing settles unless a majority runs without it.", reports.len() + 1))
        });
    }
    let is_disk_low = node.health.is_disk_low.load(Ordering::Relaxed);
    let low_count = reports.iter().filter(|it| it.is_disk_low).count() + usize::from(is_disk_low);
    let cause = format!(
        "{low_count} of {replica_count} replicas have less free disk space than min_free_disk_bytes."
    );
    if crate::peer::lacks_majority_with_space(is_disk_low, &reports, peers.len()) {
        problems.push(Problem::new_outage("disk_full", format!("Every trade is refused: {cause}")));
    } else if low_count > 0 {
        problems.push(Problem::new_warning("disk_low", cause));
    }
    let silent_peers = peers.iter().filter(|id| reports.iter().all(|it| it.status.replica != **id));
    let silent_ids: Vec<_> = silent_peers.map(ToString::to_string).collect();
    if !silent_ids.is_empty() {
        let message =
            format!("Replica {id} gets no answer from replica {}.", silent_ids.join(", "));
        problems.push(Problem::new_warning("replica_unreachable", message));
    }
    problems.extend(find_active_set_problem(node));
    let failed_gateways = node.relay.list_gateways().into_iter().filter(|gateway| {
        !gateway.info.is_draining && gateway.status.as_ref().is_none_or(|it| !it.is_serving)
    });
    let failed_ids: Vec<_> = failed_gateways.map(|it| it.info.id.to_string()).collect();
    if !failed_ids.is_empty() {
        let message = format!(
            "Not serving, or not connected to replica {id}: gateway {}.",
            failed_ids.join(", ")
        );
        problems.push(Problem::new_warning("gateway_unreachable", message));
    }
    problems
}

fn find_active_set_problem(node: &Node) -> Option<Problem> {
    let status = node.consensus.watch_status().borrow().clone();
    let [inactive, active] =
        [status.inactive_voters.clone(), &status.voters - &status.inactive_voters];
    (!inactive.is_empty()).then(|| {
        let message = format!(
            "The active set is reduced: replica {} does not vote until it has answered a leader again. \
             Each commit and election needs three of replicas {}.",
            format_ids(&Vec::from_iter(inactive)),
            format_ids(&Vec::from_iter(active))
        );
        Problem::new_warning("active_set_reduced", message)
    })
}

/// The signers follow the replicas only as batches settle, so a majority of the voters may be none of
/// the signers.
fn find_signer_problem(node: &Node) -> Option<Problem> {
    let (voters, signer_sets) = (node.peers.get_voters(), node.progress.signer_sets.lock().clone());
    let mut running: Vec<_> = node.peers.list_health().iter().map(|it| it.status.replica).collect();
    running.push(node.id);
    let count_running = |set: &[ReplicaId]| set.iter().filter(|id| running.contains(id)).count();
    // A replica that serves is in contact with a majority of the voters.
    let mut other_sets = signer_sets.iter().filter(|set| !set.iter().eq(&voters));
    if let Some(signers) = other_sets.find(|set| count_running(set) <= set.len() / 2) {
        let message = format!(
            "Nothing settles: an unsettled batch needs the signatures of a majority of replicas {}, \
             and only {} of them can sign. Start the others that have not been removed.",
            format_ids(signers),
            count_running(signers)
        );
        return Some(Problem::new_outage("no_signer_majority", message));
    }
    let signers = signer_sets.iter().find(|set| **set != signer_sets[2])?;
    let message = format!(
        "The change of replicas is incomplete: until up to two more batches have settled, a majority \
         of replicas {} must sign, and {} of them can. Stop none of them.",
        format_ids(signers),
        count_running(signers)
    );
    Some(Problem::new_warning("signers_changing", message))
}

/// The ledger checks the replicas' reports only when it accepts an activation.
fn find_rules_problem(node: &Node, view: &PipelineView) -> Option<Problem> {
    let directory = node.get_directory();
    let (first_batch, version) = directory.list_activations().pop()?;
    let mut ids = Vec::from_iter(directory.list_replica_keys().iter().map(|replica| replica.id));
    ids.retain(|id| directory.get_reported_rules(*id).is_some_and(|it| (1..version).contains(&it)));
    (first_batch > view.pipeline.last_frozen && !ids.is_empty()).then(|| {
        let message = format!(
            "Rules {version} apply from batch {first_batch}, at which each replica that lacks them stops: \
             {}. Upgrade those, or cancel with `kairn operator activate-rules {} --first-batch {first_batch}`.",
            format_ids(&ids),
            directory.get_rules(view.pipeline.last_frozen)
        );
        Problem::new_warning("rules_unsupported", message)
    })
}

pub(super) fn format_minute(time_ms: u64) -> String {
    let (date, minutes) = (TradeDate::from_time_ms(time_ms), time_ms % DAY_MS / 60_000);
    format!("{date} at {:02}:{:02} UTC", minutes / 60, minutes % 60)
}

fn format_ids(ids: &[ReplicaId]) -> String {
    Vec::from_iter(ids.iter().map(ToString::to_string)).join(", ")
}

/// Returns the members whose answers the oldest unsettled batch awaits.
fn list_awaited_bics(node: &Node, view: &PipelineView) -> Vec<String> {
    let (directory, answers) = (node.get_directory(), node.progress.funding_answers.lock());
    let is_open = answers.batch_id > view.pipeline.last_closed.max(view.last_funded);
    let members = answers.awaited.iter().filter(|_| is_open);
    members.filter_map(|member| Some(directory.get_bic(*member)?.to_owned())).collect()
}

/// Every participant can read an outage, so only a warning may name a member.
fn build_funding_warning(awaited_bics: &[String]) -> Option<Problem> {
    let (listed, omitted) = awaited_bics.split_at(awaited_bics.len().min(MAX_LISTED_MEMBERS));
    let names = match (listed.join(", "), omitted.len()) {
        (bics, _) if bics.is_empty() => return None,
        (bics, 0) => bics,
        (bics, count) => format!("{bics} and {count} more"),
    };
    Some(Problem::new_warning("funding_awaited", format!("The overdue batch awaits {names}.")))
}

fn find_schedule_problem(view: &PipelineView, has_trades: bool, time_ms: u64) -> Option<Problem> {
    let (pipeline, interval_ms) = (view.pipeline, view.batch_interval_ms);
    // The ledger's clock is that of the last `Freeze`.
    let since_ms =
        Some(view.ledger_time_ms).filter(|it| pipeline.last_frozen.0 > 0 && *it <= time_ms);
    let report = |code, cause: &str| {
        Some(Problem {
            since_ms,
            ..Problem::new_outage(code, format!("Nothing settles: {cause}."))
        })
    };
    if view.is_paused {
        return report(
            "paused",
            "settlement is paused until the operator runs `kairn operator resume`",
        );
    }
    let Some(close_ms) = pipeline.next_close_ms else {
        let problem = report(
            "not_scheduled",
            "no batch closes until the operator runs `kairn operator schedule`",
        );
        return problem.map(|problem| Problem { is_outage: has_trades, ..problem });
    };
    let due_ms = match pipeline.last_frozen > pipeline.last_settled {
        true => close_ms.saturating_sub(interval_ms).saturating_add(2 * view.funding_timeout_ms),
        false => close_ms,
    };
    if close_ms.saturating_sub(time_ms) > interval_ms + MAX_SCHEDULE_ERROR_MS {
        let close_time = format_minute(close_ms);
        report(
            "schedule_ahead",
            &format!(
                "the next batch closes only on {close_time}, unless the operator \
             runs `kairn operator schedule`"
            ),
        )
    } else if time_ms.saturating_sub(due_ms) > MAX_SCHEDULE_ERROR_MS {
        report(
            "stalled",
            &format!(
                "batch {} is overdue although a majority serves; see the leader's log",
                pipeline.last_settled.next()
            ),
        )
    } else {
        None
    }
}

/// `batches` has the close time and the counts of each, oldest first.
///
/// Trades that only wait are no outage, but once new trades have rolled too, a pause in the
/// submissions does not end it while a member is excluded.
fn find_funding_problem(batches: &[(u64, BatchCounts)]) -> Option<Problem> {
    let has_new_trades = |(_, it): &&(u64, BatchCounts)| it.trade_count > it.retried_count;
    let end_index =
        batches.iter().rposition(|(_, it)| it.settled_count > 0 || it.backlog_count == 0);
    let blocked = &batches[end_index.map_or(0, |index| index + 1)..];
    let (batch_count, backlog_count) = (blocked.len(), blocked.last()?.1.backlog_count);
    // One batch may lack the rolled trades, because it froze before the previous one settled.
    let recent = blocked.last_chunk::<MAX_UNSETTLED_BATCHES>()?;
    let has_exclusion = recent.iter().any(|(_, counts)| counts.excluded_count > 0);
    let is_outage = blocked.iter().filter(has_new_trades).count() >= MAX_UNSETTLED_BATCHES
        && (has_exclusion || recent.iter().any(|batch| has_new_trades(&batch)));
    let detail = format!(
        "the last {batch_count} batches settled no trade, and the backlog is {backlog_count}"
    );
    let problem = match is_outage {
        true => Problem::new_outage(
            "nothing_settles",
            format!("Nothing settles: {detail}. The trades are unfunded, held or unmatched."),
        ),
        false => Problem::new_warning(
            "backlog_unfunded",
            format!("A member does not fund: {detail}. `kairn batch` names the excluded members."),
        ),
    };
    (is_outage || has_exclusion).then_some(Problem { since_ms: Some(blocked[0].0), ..problem })
}

fn find_clock_problem(ledger_time_ms: u64, retention_days: u16, time_ms: u64) -> Option<Problem> {
    let [ledger_date, date] = [ledger_time_ms, time_ms].map(TradeDate::from_time_ms);
    (ledger_date.0.saturating_sub(retention_days) > date.0).then(|| {
        Problem::new_outage("clock_ahead", format!("Today's trades are rejected: the ledger's date is {ledger_date}, until the operator runs \
             `kairn operator rewind-clock`."))
    })
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{BatchId, PipelineState};

    use super::*;

    #[test]
    fn schedule_is_an_outage_only_if_a_close_is_far_from_its_time() {
        const TIME_MS: u64 = 1_000_000;
        for (close_ms, frozen_count, expected) in [
            (TIME_MS + 10_000, 1, None),
            (TIME_MS - 25_000, 0, None),
            (TIME_MS - 25_000, 1, Some("stalled")),
            (TIME_MS - 31_000, 0, Some("stalled")),
            (TIME_MS + 41_000, 0, Some("schedule_ahead")),
            (u64::MAX, 1, Some("schedule_ahead")),
        ] {
            let pipeline = PipelineState {
                last_frozen: BatchId(frozen_count),
                next_close_ms: Some(close_ms),
                ..Default::default()
            };
            let view = PipelineView {
                pipeline,
                batch_interval_ms: 10_000,
                funding_timeout_ms: 2000,
                ..Default::default()
            };
            let code = find_schedule_problem(&view, true, TIME_MS).map(|problem| problem.code);
            assert_eq!(code.as_deref(), expected, "{close_ms}");
        }
    }

    #[test]
    fn awaited_members_are_named_in_a_warning() {
        let problem = build_funding_warning(&vec!["BANKDEFF".to_owned(); 12]).unwrap();
        assert!(!problem.is_outage && problem.message.ends_with("BANKDEFF and 2 more."));
        assert_eq!(build_funding_warning(&[]), None);
    }

    #[test]
    fn outage_needs_new_trades_and_lasts_while_a_member_is_excluded() {
        let rolled = BatchCounts {
            trade_count: 5,
            retried_count: 4,
            backlog_count: 5,
            ..Default::default()
        };
        let idle = BatchCounts { retried_count: 5, ..rolled };
        let unfunded = BatchCounts { excluded_count: 1, ..idle };
        let settled = BatchCounts { settled_count: 1, ..rolled };
        let cases: [(&[BatchCounts], _); _] = [
            (&[rolled; 3], Some((true, 0))),
            (&[settled, rolled, unfunded, rolled, rolled, unfunded], Some((true, 1))),
            (&[rolled, idle, rolled, rolled], Some((true, 0))),
            (&[settled, rolled, idle, unfunded], Some((false, 1))),
            (&[rolled, rolled, rolled, idle, idle, idle], None),
            (&[rolled, rolled, rolled, BatchCounts { backlog_count: 0, ..idle }], None),
            (&[rolled, idle, rolled], None),
            (&[rolled, settled, rolled], None),
            (&[rolled, rolled, rolled, settled], None),
            (&[idle; 3], None),
        ];
        for (counts, expected) in cases {
            let batches: Vec<_> = (0..).zip(counts.iter().copied()).collect();
            let actual =
                find_funding_problem(&batches).map(|it| (it.is_outage, it.since_ms.unwrap()));
            assert_eq!(actual, expected, "{counts:?}");
        }
    }

    #[test]
    fn clock_is_an_outage_once_today_is_before_the_retention_window() {
        assert_eq!(find_clock_problem(15 * DAY_MS, 5, 10 * DAY_MS), None);
        assert!(find_clock_problem(16 * DAY_MS, 5, 10 * DAY_MS).is_some());
    }
}
