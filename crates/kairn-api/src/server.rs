//! The server side: accepts connections, identifies callers, and routes their calls.

use std::{convert::Infallible, io, net::SocketAddr, sync::Arc, time::Duration};

use futures::FutureExt;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use kairn_protocol::{NetworkId, PublicKey, SecretKey};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{body::Body, service::Routes};

use crate::{
    MemoryListener,
    connections::{ConnectionTable, KeyRegistry, Slot, get_descriptor_limit, serve_connections},
    handler::{Caller, Handler},
    memory::MemoryNetwork,
    metadata::NetworkMetadata,
    priority::{Prioritization, move_socket},
    tls::{Credentials, extract_public_key},
};

/// The HTTP/2 flow-control window of a stream: 130 MB/s at a round trip of 30 ms. A connection's
/// window is twice this, so that one unread stream does not stall the others.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 4 << 20;
pub(crate) const MAX_FRAME_BYTES: u32 = 256 << 10;
/// Keep-alive only frees the connections of lost peers. Failover uses the services' own heartbeats.
pub(crate) const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
pub(crate) const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Holds the simultaneous reconnection of every member after a failover.
const LISTEN_BACKLOG: u32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_STREAMS_PER_CONNECTION: u32 = 256;

/// Listens on `address`, even if connections of a previous process linger there.
pub fn bind_tcp_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// The source of a server's connections.
pub enum Listener {
    Tcp(TcpListener),
    Prioritized(TcpListener, Prioritization),
    Memory(MemoryListener),
}

impl Listener {
    /// Listens on `address` (`host:port`).
    pub async fn bind(address: &str) -> io::Result<Self> {
        let bind_socket = async {
            let resolved = tokio::net::lookup_host(address).await?.min_by_key(|ip| ip.is_ipv6());
            bind_tcp_listener(resolved.ok_or(io::ErrorKind::AddrNotAvailable)?)
        };
        bind_socket.await.map(Self::Tcp).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })
    }

    /// Divides the connections of a TCP listener between two runtimes.
    pub fn prioritize(self, prioritization: Prioritization) -> Self {
        match self {
            Self::Tcp(listener) => Self::Prioritized(listener, prioritization),
            other => other,
        }
    }
}

/// Serves `routes` as the holder of `key` until `shutdown`. Each request has a [`Caller`]. At
/// the limit of connections, those whose key `is_registered` displace the others. A
/// connection closes once its key is no longer registered.
///
/// When this future returns or is dropped, every open call is reset: streams never end by
/// themselves, and clients handle a reset as they handle a crash.
pub async fn serve(
    listener: Listener,
    network_id: NetworkId,
    key: SecretKey,
    routes: Routes,
    is_registered: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
    shutdown: CancellationToken,
) {
    serve_with_reserve(listener, network_id, key, routes, is_registered, None, shutdown).await
}

/// Like [`serve`], but other keys leave some connections to those that `may_use_reserve`.
pub async fn serve_with_reserve(
    listener: Listener,
    network_id: NetworkId,
    key: SecretKey,
    routes: Routes,
    is_registered: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
    may_use_reserve: Option<KeyRegistry<PublicKey>>,
    shutdown: CancellationToken,
) {
    let handler = Handler { metadata: NetworkMetadata::new(network_id), routes: routes.prepare() };
    let table = ConnectionTable::with_reserve(
        compute_max_connections(),
        Arc::new(is_registered),
        may_use_reserve,
    );
    match listener {
        Listener::Tcp(listener) => {
            let accept = accept_connections(listener, &key, handler, table, None);
            shutdown.run_until_cancelled(accept).await;
        }
        Listener::Prioritized(listener, prioritization) => {
            let runtime = prioritization.client_runtime.clone();
            let accept = async move {
                accept_connections(listener, &key, handler, table, Some(prioritization)).await
            };
            shutdown.run_until_cancelled(AbortOnDropHandle::new(runtime.spawn(accept))).await;
        }
        Listener::Memory(listener) => {
            let _registration = listener.register_server(key.public_key(), handler);
            shutdown.cancelled().await;
        }
    }
}

/// Anyone can open a connection, and a replica stops if it cannot open a file. A quarter of the
/// process's file descriptors therefore stays free for files, outgoing connections and the console.
fn compute_max_connections() -> usize {
    get_descriptor_limit() / 4 * 3
}

async fn accept_connections(
    listener: TcpListener,
    key: &SecretKey,
    handler: Handler,
    table: Arc<ConnectionTable<PublicKey>>,
    prioritization: Option<Prioritization>,
) {
    let acceptor = TlsAcceptor::from(Credentials::new(key).create_server_config());
    let serve = |stream, slot| {
        serve_connection(stream, slot, acceptor.clone(), handler.clone(), prioritization.clone())
    };
    tokio::join!(
        serve_connections(listener, table.clone(), serve),
        table.close_revoked_connections()
    );
}

async fn serve_connection(
    stream: TcpStream,
    slot: Slot<PublicKey>,
    acceptor: TlsAcceptor,
    handler: Handler,
    prioritization: Option<Prioritization>,
) -> Result<(), tower::BoxError> {
    crate::socket::configure_stream(&stream)?;
    let mut stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let caller = Caller(extract_public_key(certificate.ok_or("no client certificate")?)?);
    slot.set_key(caller.0);
    match prioritization.filter(|it| (it.has_priority)(&caller.0)) {
        Some(Prioritization { priority_runtime, .. }) => {
            move_socket(stream.get_mut().0, &priority_runtime)?;
            AbortOnDropHandle::new(priority_runtime.spawn(serve_calls(stream, caller, handler)))
                .await?
        }
        None => serve_calls(stream, caller, handler).await,
    }
}

async fn serve_calls(
    stream: TlsStream<TcpStream>,
    caller: Caller,
    handler: Handler,
) -> Result<(), tower::BoxError> {
    let service = hyper::service::service_fn(move |request: http::Request<_>| {
        handler.clone().handle_request(caller, request.map(Body::new)).map(Ok::<_, Infallible>)
    });
    hyper::server::conn::http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(2 * STREAM_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        // A follower cancels its reads of late bundles together. The default of 20 ends the connection.
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service)
        .await?;
    Ok(())
}

impl MemoryNetwork {
    /// Returns a listener for [`crate::serve`]. Calls are refused while no server runs on it.
    pub fn listen(&self, address: &str) -> Listener {
        Listener::Memory(MemoryListener { network: self.clone(), address: address.to_owned() })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use parking_lot::Mutex;
    use tokio::{io::AsyncReadExt, time::timeout};
    use tokio_rustls::client::TlsStream;

    use super::*;

    fn derive_key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    async fn start_server(table: Arc<ConnectionTable<PublicKey>>) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let metadata = NetworkMetadata::new(NetworkId([0; 32]));
        let handler = Handler { metadata, routes: Routes::default() };
        tokio::spawn(async move {
            accept_connections(listener, &derive_key(1), handler, table, None).await
        });
        address
    }

    async fn open_connection(address: SocketAddr, key: &SecretKey) -> TlsStream<TcpStream> {
        let config = Credentials::new(key).create_client_config(derive_key(1).public_key());
        let socket = TcpStream::connect(address).await.unwrap();
        let handshake =
            tokio_rustls::TlsConnector::from(config).connect(address.ip().into(), socket);
        let mut stream = timeout(HANDSHAKE_TIMEOUT, handshake).await.unwrap().unwrap();
        // The server's first HTTP/2 frame shows that it has finished the handshake too.
        stream.read_u8().await.unwrap();
        stream
    }

    #[tokio::test]
    async fn idle_connection_closes_once_its_key_is_revoked() {
        let keys = [2, 3].map(derive_key);
        let registry =
            Arc::new(Mutex::new(BTreeSet::from(keys.each_ref().map(SecretKey::public_key))));
        let registered = registry.clone();
        let table = ConnectionTable::new(8, Arc::new(move |key| registered.lock().contains(key)));
        let address = start_server(table).await;
        let mut revoked = open_connection(address, &keys[0]).await;
        let mut current = open_connection(address, &keys[1]).await;
        registry.lock().remove(&keys[0].public_key());
        let mut received = Vec::new();
        drop(timeout(KEEP_ALIVE_TIMEOUT, revoked.read_to_end(&mut received)).await.unwrap());
        let closed = timeout(Duration::from_millis(200), current.read_to_end(&mut received));
        assert!(closed.await.is_err());
    }

    #[tokio::test]
    async fn registered_key_connects_and_stays_while_others_fill_the_limit() {
        let [member_key, unknown_key] = [2, 3].map(derive_key);
        let member = member_key.public_key();
        let address =
            start_server(ConnectionTable::new(2, Arc::new(move |key| *key == member))).await;
        let connect = |key| open_connection(address, key);
        let mut strangers = vec![connect(&unknown_key).await, connect(&unknown_key).await];
        let mut registered = connect(&member_key).await;
        strangers.extend([connect(&unknown_key).await, connect(&unknown_key).await]);
        for stranger in &mut strangers[..3] {
            drop(timeout(HANDSHAKE_TIMEOUT, stranger.read_to_end(&mut Vec::new())).await.unwrap());
        }
        let mut received = Vec::new();
        let closed = timeout(Duration::from_millis(200), registered.read_to_end(&mut received));
        assert!(closed.await.is_err());
    }
}
