//! Serves the requests of one connection, and bounds the time and memory that it can take.

use std::{
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{Router, http::Request};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use kairn_api::Slot;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::timeout,
};
use tokio_io_timeout::TimeoutStream;
use tower::{BoxError, ServiceExt};

/// The longest wait for a TLS handshake, a request's headers, the next bytes of its body, or space
/// for the next bytes of the response.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest time from a request's headers to the end of its response. It ends a transfer that is
/// slow but never idle.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a closing connection discards input. Closing with unread input sends a TCP reset, and a
/// client that is still uploading would get that instead of the refusal of its request.
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
/// The size of the read buffer, which is also the limit on a request's headers.
pub(crate) const MAX_BUFFER_BYTES: usize = 64 << 10;

/// The extension through which a request reaches its connection.
#[derive(Clone)]
pub(crate) struct ConnectionHandle(Arc<ConnectionState>);

struct ConnectionState {
    slot: Slot<()>,
    /// One permit for each authenticated connection of the server.
    permits: Arc<Semaphore>,
    permit: OnceLock<OwnedSemaphorePermit>,
}

impl ConnectionHandle {
    pub fn new(slot: Slot<()>, permits: Arc<Semaphore>) -> Self {
        Self(Arc::new(ConnectionState { slot, permits, permit: OnceLock::new() }))
    }

    /// Protects the connection from eviction. If it returns false, the server has too many authenticated
    /// connections, and the caller must refuse the request.
    pub fn mark_authenticated(&self) -> bool {
        let ConnectionState { slot, permits, permit } = &*self.0;
        if permit.get().is_none() {
            let Ok(acquired) = permits.clone().try_acquire_owned() else { return false };
            permit.get_or_init(|| acquired);
            slot.set_key(());
        }
        !slot.is_evicted()
    }
}

pub(crate) async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite,
    router: Router,
    handle: Option<ConnectionHandle>,
) -> Result<(), BoxError> {
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(IDLE_TIMEOUT));
    let mut stream = pin!(stream);
    let request_started = Notify::new();
    let service = service_fn(|mut request: Request<_>| {
        request_started.notify_one();
        if let Some(handle) = &handle {
            request.extensions_mut().insert(handle.clone());
        }
        router.clone().oneshot(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        // Without this, hyper may copy a whole response into its own buffer.
        .writev(true)
        .serve_connection(TokioIo::new(stream.as_mut()), service);
    let wait_for_request_timeout =
        async { while timeout(REQUEST_TIMEOUT, request_started.notified()).await.is_ok() {} };
    tokio::select! {
        result = connection => result?,
        () = wait_for_request_timeout => return Err("the request exceeded REQUEST_TIMEOUT".into()),
    }
    timeout(LINGER_TIMEOUT, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await??;
    Ok(())
}

#[cfg(test)]
mod tests {
    use axum::{body::Bytes, extract::rejection::BytesRejection, routing::get};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt, DuplexStream},
        task::JoinHandle,
        time::{Instant, sleep},
    };

    use super::*;
    use crate::{is_body_timeout, server::add_middleware};

    /// Sends `request`. The task returns how long the connection lasted.
    async fn connect(request: &str) -> (DuplexStream, JoinHandle<Duration>) {
        let read_body = async |body: Result<Bytes, BytesRejection>| {
            format!("is_timeout={}", body.is_err_and(|error| is_body_timeout(&error)))
        };
        let router = Router::new()
            .route("/", get(async || vec![0u8; 1 << 20]).post(read_body))
            .route("/slow", get(async || sleep(REQUEST_TIMEOUT * 3 / 4).await));
        let (mut client, server) = tokio::io::duplex(1024);
        let task = tokio::spawn(async {
            let start = Instant::now();
            drop(serve_requests(server, add_middleware(router), None).await);
            start.elapsed()
        });
        client.write_all(request.as_bytes()).await.unwrap();
        (client, task)
    }

    #[tokio::test(start_paused = true)]
    async fn closes_a_connection_that_stops_sending_headers_or_reading() {
        for request in ["", "GET / HTTP/1.1\r\nHo", "GET / HTTP/1.1\r\n\r\n"] {
            let (_client, task) = connect(request).await;
            assert_eq!(task.await.unwrap(), IDLE_TIMEOUT, "{request:?}");
        }
    }

    #[tokio::test]
    async fn refuses_excessive_headers_that_arrive_in_one_read() {
        for (size, expected_status) in [(MAX_BUFFER_BYTES - 100, 200), (MAX_BUFFER_BYTES, 431)] {
            let request = Request::get("/").header("padding", "x".repeat(size)).body(String::new());
            let router = add_middleware(Router::new().route("/", get(async || ())));
            assert_eq!(router.oneshot(request.unwrap()).await.unwrap().status(), expected_status);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_body_is_a_timeout_for_the_handler() {
        let (mut client, _) = connect("POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n1").await;
        let mut response = String::new();
        client.read_to_string(&mut response).await.unwrap();
        assert!(response.ends_with("is_timeout=true"), "{response}");
    }

    #[tokio::test(start_paused = true)]
    async fn closes_a_slow_reader_at_the_request_timeout() {
        let (mut client, task) = connect("GET / HTTP/1.1\r\n\r\n").await;
        while client.read_u8().await.is_ok() {
            sleep(IDLE_TIMEOUT / 2).await;
        }
        assert_eq!(task.await.unwrap(), REQUEST_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn each_request_of_a_connection_has_its_own_timeout() {
        let (mut client, _) = connect(&"GET /slow HTTP/1.1\r\n\r\n".repeat(2)).await;
        let mut responses = String::new();
        client.read_to_string(&mut responses).await.unwrap();
        assert_eq!(responses.matches("200 OK").count(), 2);
    }
}
