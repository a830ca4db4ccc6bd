//! The connector's health checks and Prometheus metrics.

use std::{sync::Arc, time::Duration};

use axum::{
    Router, extract::State, http::StatusCode, middleware::from_fn_with_state, response::Response,
    routing::get,
};
use kairn_http::{Token, encode_metrics, require_token};
use kairn_member_api::{
    ApiClient,
    types::{NetworkState, NodeRoleView},
};
use kairn_platform::Environment;
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};

use crate::{BusinessDate, channel::ChannelMetrics};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

type Labels = [(&'static str, String); 1];

#[derive(Default)]
pub struct Monitor {
    pub business_date: Arc<Mutex<BusinessDate>>,
    /// The result of the last probe, which is absent until the channels have started.
    node_health: Mutex<Option<Result<(), &'static str>>>,
    channels: Mutex<Vec<(Labels, Arc<ChannelMetrics>)>>,
}

impl Monitor {
    /// Returns the metrics that have the label `channel="name"`.
    pub fn register_channel(&self, name: String) -> Arc<ChannelMetrics> {
        let metrics = Arc::<ChannelMetrics>::default();
        self.channels.lock().push(([("channel", name)], metrics.clone()));
        metrics
    }

    /// Keeps the node's health and `business_date` current. It never returns.
    pub async fn probe_node(&self, client: &ApiClient, environment: &Environment) {
        loop {
            let time_ms = environment.get_time_ms();
            let status = tokio::time::timeout(PROBE_TIMEOUT, client.get_status()).await;
            if let Ok(Ok(status)) = &status {
                *self.business_date.lock() = BusinessDate::from_status(status, time_ms);
            }
            let health = match status {
                Ok(Ok(status)) if status.role != NodeRoleView::Active => {
                    Err("the member node is not the active one")
                }
                Ok(Ok(status)) if status.network_state == NetworkState::Unreachable => {
                    Err("the member node cannot reach the network")
                }
                Ok(Ok(_)) => Ok(()),
                _ => Err("the member node does not answer"),
            };
            *self.node_health.lock() = Some(health);
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    fn check_readiness(&self) -> Result<(), &'static str> {
        self.node_health.lock().unwrap_or(Err("the connector waits for the member node"))?;
        match self.channels.lock().iter().any(|(_, it)| it.failing_requests.get() > 0) {
            true => Err("requests to the member node fail; see the log"),
            false => Ok(()),
        }
    }

    pub fn create_router(self: &Arc<Self>, token: Token) -> Router {
        Router::new()
            .route("/metrics", get(get_metrics))
            .route_layer(from_fn_with_state(token, require_token))
            .route("/livez", get(async || "ok\n"))
            .route("/readyz", get(get_readiness))
            .with_state(self.clone())
    }
}

async fn get_readiness(State(monitor): State<Arc<Monitor>>) -> (StatusCode, String) {
    match monitor.check_readiness() {
        Ok(()) => (StatusCode::OK, "ok\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

async fn get_metrics(State(monitor): State<Arc<Monitor>>) -> Response {
    let mut registry = Registry::with_prefix("kairn_connector");
    let readiness = ConstGauge::new(u64::from(monitor.check_readiness().is_ok()));
    registry.register("ready", "1 while the member node takes trades", readiness);
    let channels = monitor.channels.lock();
    type Column = (&'static str, &'static str, fn(&ChannelMetrics) -> u64);
    let counters: [Column; 4] = [
        ("received_messages", "Inbound instructions", |it| it.received.get()),
        ("accepted_messages", "Instructions that the network has taken", |it| it.accepted.get()),
        ("rejected_messages", "Instructions that changed nothing", |it| it.rejected.get()),
        ("sent_messages", "Outbound statuses", |it| it.sent.get()),
    ];
    for (name, help, get_value) in counters {
        let family = Family::<Labels, Counter>::default();
        for (labels, metrics) in channels.iter() {
            family.get_or_create(labels).inc_by(get_value(metrics));
        }
        registry.register(name, help, family);
    }
    let gauges: [Column; 3] = [
        ("unanswered_messages", "Instructions that await the network", |it| it.unanswered.get()),
        ("connected", "1 while a FIX session is connected", |it| it.connected.get() as u64),
        ("failing_requests", "Requests that the member node has yet to take", |it| {
            it.failing_requests.get() as u64
        }),
    ];
    for (name, help, get_value) in gauges {
        let family = Family::<Labels, Gauge>::default();
        for (labels, metrics) in channels.iter() {
            family.get_or_create(labels).set(get_value(metrics) as i64);
        }
        registry.register(name, help, family);
    }
    encode_metrics(&registry)
}
