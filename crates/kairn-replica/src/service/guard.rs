//! Bounds what a caller can make the replica receive.
//!
//! tonic buffers a whole request message before the service sees who sent it. The replicas' own
//! services take messages of over 100 MiB, so the caller is checked before the first byte is read.

use std::{sync::Arc, time::Duration};

use axum::{
    body::to_bytes,
    extract::{Request, State},
    middleware::{self, Next},
    response::Response,
};
use kairn_api::Caller;
use kairn_consensus::Peers;
use tokio::sync::Semaphore;
use tonic::{Status, service::Routes};

use super::errors::{to_invalid_argument, to_unavailable};
use crate::peer::PeerTable;

const CLIENT_PATH_PREFIXES: [&str; 5] = [
    "/kairn.v1.Settlement/",
    "/kairn.v1.Checkpoints/",
    RELAY_PATH_PREFIX,
    "/kairn.peer.v1.Backup/",
    // Also `ReportGrowthStatement`.
    "/kairn.peer.v1.Peer/ReportGrowth",
];
/// These calls read their streams of messages only after they have authenticated the caller.
const STREAM_PATHS: [&str; 2] = ["/kairn.v1.Settlement/Submit", "/kairn.v1.Checkpoints/Store"];
const RELAY_PATH_PREFIX: &str = "/kairn.relay.v1.Relay/";
/// The limits of the one message of any other call of a client.
const MAX_READ_REQUEST_BYTES: usize = 16 << 10;
const READ_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The calls of keys that this replica does not know, which wait for it to apply the log.
const MAX_UNREGISTERED_CALLS: usize = 64;

struct Guard {
    peers: Arc<PeerTable>,
    unregistered_calls: Semaphore,
}

pub(crate) fn guard_routes(routes: Routes, peers: Arc<PeerTable>) -> Routes {
    let guard =
        Arc::new(Guard { peers, unregistered_calls: Semaphore::new(MAX_UNREGISTERED_CALLS) });
    let handle_call = async |State(guard): State<Arc<Guard>>, request: Request, next: Next| {
        guard.run_call(request, next).await.unwrap_or_else(Status::into_http)
    };
    routes.into_axum_router().layer(middleware::from_fn_with_state(guard, handle_call)).into()
}

impl Guard {
    async fn run_call(&self, request: Request, next: Next) -> Result<Response, Status> {
        let Caller(key) = *request.extensions().get().expect("the server sets each call's caller");
        if self.peers.authorize_caller(&key).is_some() {
            return Ok(next.run(request).await);
        }
        let path = request.uri().path();
        if !CLIENT_PATH_PREFIXES.iter().any(|prefix| path.starts_with(prefix)) {
            return Err(Status::permission_denied(format!("key {key} is not a replica's")));
        }
        let permit =
            (!self.peers.is_registered(&key)).then(|| self.unregistered_calls.try_acquire());
        let _permit = permit.transpose().map_err(|_| {
            to_unavailable(format!("{MAX_UNREGISTERED_CALLS} calls of unregistered keys are open"))
        })?;
        let is_stream = STREAM_PATHS.contains(&path) || path.starts_with(RELAY_PATH_PREFIX);
        let request = if is_stream { request } else { buffer_body(request).await? };
        Ok(next.run(request).await)
    }
}

async fn buffer_body(request: Request) -> Result<Request, Status> {
    let (parts, body) = request.into_parts();
    let read = to_bytes(body, MAX_READ_REQUEST_BYTES);
    match tokio::time::timeout(READ_REQUEST_TIMEOUT, read).await {
        Ok(Ok(bytes)) => Ok(Request::from_parts(parts, bytes.into())),
        Ok(Err(error)) => Err(match error.into_inner() {
            error if error.is::<http_body_util::LengthLimitError>() => {
                to_invalid_argument(format!("the request exceeds {MAX_READ_REQUEST_BYTES} bytes"))
            }
            error => to_unavailable(error),
        }),
        Err(_) => Err(to_unavailable(format!(
            "the request did not arrive within {READ_REQUEST_TIMEOUT:?}"
        ))),
    }
}
