//! Health checks and Prometheus metrics.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{extract::State, response::Response};
use kairn_http::encode_metrics;
use prometheus_client::metrics::gauge::ConstGauge;

use super::{ApiState, error::ApiError};

const READINESS_TIMEOUT: Duration = Duration::from_secs(2);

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
    let (node, arrival_time) = (state.get_ready_node()?, Instant::now());
    // The route needs no token. So concurrent requests share one query, and the error omits the
    // cause, which names replicas.
    let mut last_probe = state.last_probe.lock().await;
    if last_probe.is_none_or(|(end_time, _)| end_time < arrival_time) {
        let identity = node.client().with_timeout(READINESS_TIMEOUT).get_identity().await;
        *last_probe = Some((Instant::now(), identity.is_ok()));
    }
    match *last_probe {
        Some((_, true)) => Ok("ok\n"),
        _ => Err(ApiError::unavailable("the cluster does not answer")),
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
