//! The client side of a connection, independent of the transport.

use std::{
    fmt,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use http_body_util::BodyExt;
use kairn_protocol::{NetworkId, PublicKey};
use tokio::sync::Notify;
use tonic::{Status, body::Body};

use crate::{HttpRequest, HttpResponse, metadata::NetworkMetadata};

/// Opens connections as one principal of one network.
pub trait Connector: Send + Sync {
    /// Returns a channel with its own connection to `address` (`host:port`), whose server must hold
    /// `server_key`. It connects at the first call, and again at the first call after a failure.
    ///
    /// It must be called inside a tokio runtime.
    fn create_channel(&self, address: &str, server_key: PublicKey) -> Channel;
}

type ResponseFuture = BoxFuture<'static, Result<HttpResponse, Status>>;

/// A connection for any tonic client. Clones share the connection, which closes once they and all
/// their responses are dropped.
///
/// A call fails with `UNAVAILABLE` if the server cannot be reached, and with `FAILED_PRECONDITION`
/// if the server has another key, network id or wire version.
#[derive(Clone)]
pub struct Channel(Arc<dyn Fn(HttpRequest) -> ResponseFuture + Send + Sync>);

impl Channel {
    pub(crate) fn new(
        network_id: NetworkId,
        send_request: impl Fn(HttpRequest) -> ResponseFuture + Send + Sync + 'static,
    ) -> Self {
        let metadata = NetworkMetadata::new(network_id);
        Self(Arc::new(move |mut request| {
            metadata.insert_headers(request.headers_mut());
            send_request(request)
        }))
    }

    /// Runs `call` on this connection, or returns `None` once no response data has arrived for
    /// `idle_timeout`. A large response on a slow link may therefore take any time.
    pub async fn call_with_idle_timeout<F: Future>(
        &self,
        idle_timeout: Duration,
        call: impl FnOnce(Self) -> F,
    ) -> Option<F::Output> {
        let progress = Arc::new(Notify::new());
        let (send_request, notifier) = (self.0.clone(), progress.clone());
        let channel = Self(Arc::new(move |request| {
            let notifier = notifier.clone();
            let observe_body = move |body: Body| {
                Body::new(body.map_frame(move |frame| {
                    notifier.notify_one();
                    frame
                }))
            };
            send_request(request).map_ok(|response| response.map(observe_body)).boxed()
        }));
        let wait_until_idle = async {
            while tokio::time::timeout(idle_timeout, progress.notified()).await.is_ok() {}
        };
        tokio::select! {
            biased;
            output = call(channel) => Some(output),
            () = wait_until_idle => None,
        }
    }
}

impl tower::Service<HttpRequest> for Channel {
    type Response = HttpResponse;
    type Error = Status;
    type Future = ResponseFuture;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: HttpRequest) -> ResponseFuture {
        (self.0)(request)
    }
}

impl fmt::Debug for Channel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Channel")
    }
}

/// The server is not the one that the caller named.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the server has key {actual}, expected {expected}")]
pub(crate) struct WrongServerKey {
    pub expected: PublicKey,
    pub actual: PublicKey,
}

impl From<WrongServerKey> for Status {
    fn from(error: WrongServerKey) -> Self {
        Self::failed_precondition(error.to_string())
    }
}
