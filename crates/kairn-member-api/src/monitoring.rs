//! Health checks and Prometheus metrics.

use std::sync::Arc;

use axum::{extract::State, response::Response};
use kairn_http::encode_metrics;
use prometheus_client::metrics::{
    family::Family,
    gauge::{ConstGauge, Gauge},
};

use super::{
    error::ApiError,
    freshness::{is_node_ready, wait_for_network},
    problems::list_problems,
    state::ApiState,
    types::NetworkState,
};

/// Succeeds while the process runs.
#[utoipa::path(get, path = "/livez", security(()),
    responses((status = OK, description = "The process runs", body = String)))]
pub(super) async fn check_liveness() -> &'static str {
    "ok\n"
}

/// Succeeds if the books have caught up, and a majority of replicas answers.
#[utoipa::path(get, path = "/readyz", security(()),
    responses((status = OK, description = "The node is ready", body = String)))]
pub(super) async fn check_readiness(
    State(state): State<Arc<ApiState>>,
) -> Result<&'static str, ApiError> {
    let node = state.get_ready_node()?;
    let probe = state.probe_network(&node).await;
    match probe.identity.filter(|_| probe.state != NetworkState::Unreachable) {
        // The route needs no token, so it does not pass on the cause, which names replicas.
        None => Err(ApiError::unavailable("the cluster does not answer")),
        Some(identity) if wait_for_network(&node, &identity).await => Ok("ok\n"),
        Some(_) => Err(ApiError::unavailable("the member node is behind the network")),
    }
}

/// Returns the node's metrics in the OpenMetrics text format.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, description = "The metrics", body = String)))]
pub(super) async fn get_metrics(State(state): State<Arc<ApiState>>) -> Result<Response, ApiError> {
    let node = state.get_node()?;
    let mut registry = node.context().metrics.create_registry();
    node.get_hop_stats().register_metrics(&mut registry);
    let start_times = Family::<[(&str, String); 1], Gauge>::default();
    let probe = state.probe_network(&node).await;
    let is_ready = is_node_ready(&node, probe.identity).await;
    let problems = list_problems(&state, &node, &probe).await;
    for outage in problems.into_iter().filter(|problem| problem.is_outage) {
        let start_seconds = outage.since_ms.map_or(1, |since_ms| since_ms / 1000);
        start_times.get_or_create(&[("reason", outage.code)]).set(start_seconds as i64);
    }
    registry.register("outage_start_time_seconds", "When each current outage began", start_times);
    let shortfalls = state.recent_shortfalls.read_recent(&node).await;
    let books = node.context().books.read().await;
    let gauges = [
        ("ready", "1 while the books are current", u64::from(is_ready)),
        (
            "funding_enabled",
            "1 while the policy answers funding calls",
            state.is_funding_enabled(&node).into(),
        ),
        ("settled_batch", "The last verified batch", books.settled_batch().0),
        ("pending_trades", "Acknowledged trades that have not settled", books.count_pending()),
        (
            "short_assets",
            "Assets with a shortfall in the last batch",
            shortfalls.amounts.len() as u64,
        ),
    ];
    drop(books);
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    Ok(encode_metrics(&registry))
}
