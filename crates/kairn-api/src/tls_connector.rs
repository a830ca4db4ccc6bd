//! The production [`Connector`]: HTTP/2 over mutual TLS over TCP.

use std::{error::Error, io, sync::Arc, time::Duration};

use futures::FutureExt;
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use kairn_protocol::{NetworkId, PublicKey, SecretKey};
use rustls::ClientConfig;
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_util::sync::CancellationToken;
use tonic::{Status, body::Body, transport::Endpoint};
use tower::ServiceExt;

use crate::{
    Channel, Connector, resolve_address,
    server::{KEEP_ALIVE_INTERVAL, KEEP_ALIVE_TIMEOUT, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES},
    socket::connect_stream,
    tls::{Credentials, find_wrong_server_key},
};

/// Covers name resolution, the TCP handshake and the TLS handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Connects with mutual TLS. There is no connector without it.
pub struct TlsConnector {
    network_id: NetworkId,
    credentials: Credentials,
}

impl TlsConnector {
    pub fn new(network_id: NetworkId, key: &SecretKey) -> Self {
        Self { network_id, credentials: Credentials::new(key) }
    }
}

impl Connector for TlsConnector {
    fn create_channel(&self, address: &str, server_key: PublicKey) -> Channel {
        let config = self.credentials.create_client_config(server_key);
        let address = address.to_owned();
        let stop_token = CancellationToken::new();
        // The URI only fills the `:authority` header; `connect_tls` chooses the peer and encrypts.
        let channel = Endpoint::from_static("http://kairn")
            .executor(CancellableExecutor(stop_token.clone()))
            .connect_timeout(CONNECT_TIMEOUT)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(2 * STREAM_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
            .connect_with_connector_lazy(tower::service_fn(move |_| {
                connect_tls(address.clone(), config.clone())
            }));
        // The channel, each pending call and each response body share this guard.
        let guard = Arc::new(stop_token.drop_guard());
        Channel::new(self.network_id, move |request| {
            let guard = guard.clone();
            let attach_guard =
                |body: Body| Body::new(body.map_frame(move |frame| (&guard, frame).1));
            let response = channel.clone().oneshot(request);
            response.map(|result| Ok(result.map_err(convert_error)?.map(attach_guard))).boxed()
        })
    }
}

/// Runs the tasks of one channel until its token is cancelled, which closes the connection.
///
/// hyper does not reset a call whose response is dropped. It keeps the connection until it has sent
/// the whole request, which a server that grants no window can prevent for ever.
struct CancellableExecutor(CancellationToken);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for CancellableExecutor {
    fn execute(&self, task: F) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(task));
    }
}

async fn connect_tls(
    address: String,
    config: Arc<ClientConfig>,
) -> io::Result<TokioIo<TlsStream<TcpStream>>> {
    let stream = connect_stream(&resolve_address(&address).await?).await?;
    let server_name = stream.peer_addr()?.ip().into();
    Ok(TokioIo::new(tokio_rustls::TlsConnector::from(config).connect(server_name, stream).await?))
}

fn convert_error(error: tonic::transport::Error) -> Status {
    let mut cause: &(dyn Error + 'static) = &error;
    loop {
        if let Some(wrong_key) = cause.downcast_ref().and_then(find_wrong_server_key) {
            return wrong_key.into();
        }
        match cause.source() {
            Some(source) => cause = source,
            None => return Status::unavailable(cause.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn name_lookup_needs_no_thread_of_the_blocking_pool() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
            let (_sender, receiver) = mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || receiver.recv());
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = format!("localhost:{}", listener.local_addr().unwrap().port());
            let key = SecretKey::from_seed([1; 32]);
            let config = Credentials::new(&key).create_client_config(key.public_key());
            tokio::spawn(connect_tls(address, config));
            let connection = tokio::time::timeout(Duration::from_secs(60), listener.accept()).await;
            connection.expect("the lookup waited for the blocking pool").unwrap();
        });
    }
}
