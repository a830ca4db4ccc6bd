//! The console's server: health checks, Prometheus metrics and a read-only page.
//!
//! It has its own thread and runtime, so no request takes a worker of the replica's runtime. Only
//! `/v1/backlog` takes a stage's lock.

mod calendar_problems;
mod defaults;
mod health;
mod metrics;
mod overview;
mod problems;
mod recorded;
mod reports;
mod samples;
mod server;
mod timelines;

use std::sync::{Arc, OnceLock};

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;

use self::samples::Samples;
pub(crate) use self::{problems::update_problems, recorded::Metrics};
use crate::node::Node;

const STARTING_REASON: &str = "loading the snapshot and the log";

pub(crate) struct Console {
    /// Empty while the replica opens its disk.
    node: OnceLock<Arc<Node>>,
    start_time_ms: u64,
    /// How many times in a row the process has restarted itself to rebuild its state.
    repair_count: u32,
    samples: Mutex<Samples>,
    runtime: tokio::runtime::Handle,
}

struct ConsoleError(StatusCode, &'static str, String);

impl IntoResponse for ConsoleError {
    fn into_response(self) -> Response {
        let Self(status, code, message) = self;
        (status, Json(serde_json::json!({ "code": code, "message": message }))).into_response()
    }
}

impl Console {
    fn get_node(&self) -> Result<&Node, ConsoleError> {
        self.node.get().map(Arc::as_ref).ok_or_else(|| {
            ConsoleError(StatusCode::SERVICE_UNAVAILABLE, "unavailable", STARTING_REASON.to_owned())
        })
    }
}
