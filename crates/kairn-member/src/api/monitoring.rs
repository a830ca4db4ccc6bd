//! Health checks and Prometheus metrics.

use std::sync::Arc;

use axum::{extract::State, response::Response};
use kairn_http::encode_metrics;
use prometheus_client::metrics::gauge::ConstGauge;

use super::{ApiState, error::ApiError, types::NetworkState};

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
    match state.probe_network(&state.get_ready_node()?).await {
        // The route needs no token, so it does not pass on the cause, which names replicas.
        NetworkState::Unreachable => Err(ApiError::unavailable("the cluster does not answer")),
        NetworkState::Running | NetworkState::Paused => Ok("ok\n"),
    }
}

/// Returns the node's metrics in the OpenMetrics text format.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, description = "The metrics", body = String)))]
pub(super) async fn get_metrics(State(state): State<Arc<ApiState>>) -> Result<Response, ApiError> {
    let node = state.get_node()?;
    let mut registry = node.context().metrics.create_registry();
    let books = node.context().books.read().await;
    let gauges = [
        ("ready", "1 once the books have caught up", u64::from(node.is_ready())),
        ("funding_enabled", "1 unless funding is stopped", u64::from(node.is_funding_enabled())),
        ("settled_batch", "The last verified batch", books.settled_batch().0),
        ("pending_trades", "Acknowledged trades that have not settled", books.count_pending()),
        (
            "short_assets",
            "Assets with a shortfall in the last batch",
            books.shortfalls().len() as u64,
        ),
    ];
    drop(books);
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    Ok(encode_metrics(&registry))
}
