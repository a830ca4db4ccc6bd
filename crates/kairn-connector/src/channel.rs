//! What the process gives each of its channels: the FIX sessions and the ISO 20022 directories.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use kairn_member_api::{ApiClient, ApiClientError};
use kairn_platform::Environment;
use kairn_protocol::TradeDate;
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};

use crate::BusinessDate;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct ChannelMetrics {
    pub received: Counter,
    pub accepted: Counter,
    pub rejected: Counter,
    pub sent: Counter,
    /// Messages that are stored, and await the network's answer.
    pub unanswered: Gauge<u64, AtomicU64>,
    /// Requests to the member node that have failed, and are being repeated.
    pub failing_requests: Gauge,
    /// 1 while a FIX session has a connection.
    pub connected: Gauge,
}

#[derive(Clone)]
pub struct ChannelContext {
    pub client: ApiClient,
    /// The member's BIC, from the node's status.
    pub bic: String,
    pub currency: String,
    /// The configured ids of the member's account.
    pub accounts: Vec<String>,
    pub environment: Environment,
    /// From the node's last status.
    pub business_date: Arc<Mutex<BusinessDate>>,
    /// The channel's own directory. It exists, and no other process uses it.
    pub data_directory: PathBuf,
    pub metrics: Arc<ChannelMetrics>,
}

impl ChannelContext {
    pub fn get_today(&self) -> TradeDate {
        self.business_date.lock().get_today(self.environment.get_time_ms())
    }

    /// Repeats `request`, which must be idempotent, until it succeeds or the node finds it invalid.
    pub async fn retry_request<T, F: Future<Output = Result<T, ApiClientError>>>(
        &self,
        request: impl FnMut() -> F,
    ) -> Result<T, ApiClientError> {
        retry_request(&self.metrics.failing_requests, request).await
    }
}

/// Counts a request in a gauge until it is dropped.
struct FailureGuard<'a>(&'a Gauge);

impl Drop for FailureGuard<'_> {
    fn drop(&mut self) {
        self.0.dec();
    }
}

pub(crate) async fn retry_request<T, F: Future<Output = Result<T, ApiClientError>>>(
    failing_requests: &Gauge,
    mut request: impl FnMut() -> F,
) -> Result<T, ApiClientError> {
    let (mut delay, mut guard) = (MIN_RETRY_DELAY, None);
    loop {
        match request().await {
            Err(error) if is_transient(&error) => guard.get_or_insert_with(|| {
                if failing_requests.inc() == 0 {
                    tracing::warn!(%error, "repeating a request until the member node takes it");
                }
                FailureGuard(failing_requests)
            }),
            result => return result,
        };
        tokio::time::sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

/// Returns whether the request can succeed unchanged, perhaps after an operator's action.
fn is_transient(error: &ApiClientError) -> bool {
    match error {
        ApiClientError::Configuration(_) => false,
        ApiClientError::Transport(_) => true,
        ApiClientError::Response { status, .. } => matches!(status, 401 | 408 | 409 | 429 | 500..),
    }
}
