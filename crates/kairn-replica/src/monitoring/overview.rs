//! The JSON that the page shows. It is not a stable interface.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
    http::StatusCode,
};
use kairn_protocol::{
    BatchId, BatchReport, BatchTimings, BusinessStatus, Exclusion, GatewayView, HistoryCopies,
    MemberId, Problem, ReplicaId,
};
use serde::Serialize;

use super::{
    Console, ConsoleError,
    health::{ReplicaHealth, count_history_copies, list_replica_health},
    problems::update_problems,
    reports::{get_report, select_reports},
    samples::Sample,
    timelines::{TimelineView, describe_timeline},
};
use crate::node::Node;

const LISTED_BATCH_COUNT: usize = 60;

#[derive(Serialize)]
pub(super) struct Overview {
    replica_id: ReplicaId,
    network_id: String,
    currency: String,
    member_count: usize,
    suspended_members: Vec<MemberId>,
    defaulted_members: Vec<MemberId>,
    time_ms: u64,
    is_serving: bool,
    problems: Vec<Problem>,
    business_day: Option<BusinessStatus>,
    batch_interval_ms: u64,
    funding_timeout_ms: u64,
    replicas: Vec<ReplicaHealth>,
    gateways: Vec<GatewayView>,
    history_copies: Option<HistoryCopies>,
    samples: Vec<Sample>,
    /// The settled batches, oldest first.
    batches: Vec<BatchSummary>,
    /// The frozen and settled batches that this process has timed, oldest first.
    timelines: Vec<TimelineView>,
}

#[derive(Serialize)]
struct BatchSummary {
    batch_id: BatchId,
    /// `None` for a batch that closed before this process started, and was replayed from the log.
    finality_ms: Option<u64>,
    close_time_ms: u64,
    rolled_value: String,
    trade_count: u64,
    settled_count: u64,
    transfer_count: u64,
    excluded_count: u64,
    backlog_count: u64,
    /// `None` if the batch has no trades.
    settled_value_share: Option<f64>,
}

/// Amounts are strings, since a JSON number loses precision above 2^53.
#[derive(Serialize)]
pub(super) struct ExclusionView {
    round: u32,
    bic: Option<String>,
    asset: Option<String>,
    shortfall: String,
    /// Whether the member answered its funding call, if this process still knows.
    has_answered: Option<bool>,
}

fn summarise_batch(
    report: &BatchReport,
    timings: Option<BatchTimings>,
    start_time_ms: u64,
) -> BatchSummary {
    let counts = &report.counts;
    let is_replayed = report.certificate.result.close_time_ms < start_time_ms;
    BatchSummary {
        batch_id: report.certificate.result.batch_id,
        finality_ms: timings.filter(|_| !is_replayed).map(|timings| timings.finality_ms),
        close_time_ms: report.certificate.result.close_time_ms,
        rolled_value: counts.value.saturating_sub(counts.settled_value).to_string(),
        trade_count: counts.trade_count,
        settled_count: counts.settled_count,
        transfer_count: counts.transfer_count,
        excluded_count: counts.excluded_count,
        backlog_count: counts.backlog_count,
        settled_value_share: (counts.value > 0)
            .then(|| counts.settled_value as f64 / counts.value as f64),
    }
}

fn list_timelines(node: &Node) -> Vec<TimelineView> {
    let (directory, last_batch) =
        (node.get_directory(), node.progress.pipeline.borrow().last_called.0);
    let batch_ids = last_batch.saturating_sub(LISTED_BATCH_COUNT as u64) + 1..=last_batch;
    let timelines =
        batch_ids.filter_map(|id| node.telemetry.timelines.get_timeline(BatchId(id), node.id));
    timelines.filter_map(|timeline| describe_timeline(timeline, &directory)).collect()
}

pub(super) async fn get_overview(
    State(console): State<Arc<Console>>,
) -> Result<Json<Overview>, ConsoleError> {
    let node = console.get_node()?;
    let directory = node.get_directory();
    let replicas = list_replica_health(node);
    let is_serving = *node.health.is_serving.borrow();
    let business_day = node.progress.business_clock.lock().to_view().to_status();
    Ok(Json(Overview {
        replica_id: node.id,
        network_id: node.network_id.to_string(),
        currency: directory.currency().to_owned(),
        member_count: directory.member_count(),
        suspended_members: (0..directory.member_count() as u16)
            .map(MemberId)
            .filter(|member| directory.is_suspended(*member))
            .collect(),
        defaulted_members: directory.standings().defaulted.iter().copied().collect(),
        time_ms: node.environment.get_time_ms(),
        is_serving,
        problems: update_problems(node),
        business_day,
        batch_interval_ms: directory.parameters().batch_interval_ms,
        funding_timeout_ms: directory.parameters().funding_timeout_ms,
        history_copies: count_history_copies(&replicas),
        replicas,
        gateways: node.relay.list_gateways(),
        samples: console.samples.lock().recent.iter().copied().collect(),
        timelines: list_timelines(node),
        batches: select_reports(node, LISTED_BATCH_COUNT, |report, timings| {
            summarise_batch(report, timings, console.start_time_ms)
        }),
    }))
}

fn describe_exclusions(
    node: &Node,
    batch_id: BatchId,
    exclusions: &[Exclusion],
) -> Vec<ExclusionView> {
    let members =
        node.telemetry.timelines.get_timeline(batch_id, node.id).and_then(|it| it.members);
    let directory = node.get_directory();
    let describe = |exclusion: &Exclusion| ExclusionView {
        round: exclusion.round,
        bic: directory.get_bic(exclusion.member).map(str::to_owned),
        asset: directory.get_asset_name(exclusion.asset).map(str::to_owned),
        shortfall: exclusion.shortfall.to_string(),
        has_answered: members.as_ref().map(|it| !it.is_answer_missing(exclusion.member)),
    };
    exclusions.iter().map(describe).collect()
}

pub(super) async fn list_exclusions(
    State(console): State<Arc<Console>>,
    Path(batch_id): Path<u64>,
) -> Result<Json<Vec<ExclusionView>>, ConsoleError> {
    let node = console.get_node()?;
    let report = get_report(node, BatchId(batch_id));
    let report = report.ok_or_else(|| {
        let message = format!("batch {batch_id} is not one of the recent settled batches");
        ConsoleError(StatusCode::NOT_FOUND, "not_found", message)
    })?;
    Ok(Json(describe_exclusions(node, BatchId(batch_id), &report.exclusions)))
}

#[derive(Serialize)]
pub(super) struct BacklogView {
    member_id: MemberId,
    bic: Option<String>,
    trade_count: u64,
    value: String,
}

pub(super) async fn list_backlogs(
    State(console): State<Arc<Console>>,
) -> Result<Json<Vec<BacklogView>>, ConsoleError> {
    let read_backlogs = move || {
        let node = console.get_node()?;
        let backlogs = node.settlement.lock().list_member_backlogs();
        let directory = node.get_directory();
        let views = backlogs.iter().map(|backlog| BacklogView {
            member_id: backlog.member,
            bic: directory.get_bic(backlog.member).map(str::to_owned),
            trade_count: backlog.trade_count,
            value: backlog.value.to_string(),
        });
        Ok(Json(views.collect()))
    };
    tokio::task::spawn_blocking(read_backlogs).await.expect("the read does not panic")
}
