//! The gateway's health checks and Prometheus metrics.

use std::sync::Arc;

use axum::{
    Router, extract::State, http::StatusCode, middleware, response::Response, routing::get,
};
use kairn_http::{Token, encode_metrics, require_token};
use prometheus_client::{
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

use super::{service::UNREADY_REASON, state::Gateway};

pub(super) fn create_router(gateway: Arc<Gateway>, token: Token) -> Router {
    Router::new()
        .route("/metrics", get(get_metrics))
        .route_layer(middleware::from_fn_with_state(token, require_token))
        .route("/livez", get(async || "ok\n"))
        .route("/readyz", get(check_readiness))
        .with_state(gateway)
}

async fn check_readiness(State(gateway): State<Arc<Gateway>>) -> (StatusCode, String) {
    match *gateway.is_serving.borrow() {
        true => (StatusCode::OK, "ok\n".to_owned()),
        false => (StatusCode::SERVICE_UNAVAILABLE, format!("{UNREADY_REASON}\n")),
    }
}

async fn get_metrics(State(gateway): State<Arc<Gateway>>) -> Response {
    let (mut registry, status) = (Registry::with_prefix("kairn_gateway"), gateway.get_status());
    let replica_count = gateway.upstream.lock().routing.count_replicas();
    for (name, help, value) in [
        ("serving", "1 while members are served", status.is_serving.into()),
        ("reachable_replicas", "Replicas that are connected and not silent", replica_count as u64),
        ("submit_streams", "Open Submit calls, standby ones included", status.submit_stream_count),
        ("subscriptions", "Open Subscribe calls", status.subscription_count),
        ("waiting_bytes", "Unanswered commands", gateway.intake.get_waiting_bytes() as u64),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let cpu_seconds = ConstCounter::new(status.cpu_time_ms as f64 / 1000.0);
    registry.register("cpu_seconds", "The process's processor time", cpu_seconds);
    registry.register("replies", "Answered commands", ConstCounter::new(status.reply_count));
    let hedged_pages = ConstCounter::new(gateway.feed.lock().hedged_page_count);
    registry.register(
        "hedged_pages",
        "Pages that another replica sent before the source",
        hedged_pages,
    );
    gateway.intake.metrics.lock().register_metrics(&mut registry);
    gateway.intake.get_hop_stats().register_metrics(&mut registry);
    encode_metrics(&registry)
}
