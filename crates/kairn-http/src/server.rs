//! The listener, its limit on connections, and the middleware of every request.

use std::{error::Error, sync::Arc};

use anyhow::Context;
use axum::{
    Router,
    extract::{DefaultBodyLimit, Request},
    http::{HeaderValue, StatusCode, header},
    middleware,
    response::Response,
};
use kairn_api::{
    ConnectionTable, bind_tcp_listener, check_secret_mode, get_descriptor_limit, serve_connections,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use tower_http::timeout::{RequestBodyTimeoutLayer, TimeoutError};

use crate::{
    ServerConfig, TlsConfig,
    connection::{ConnectionHandle, IDLE_TIMEOUT, MAX_BUFFER_BYTES, serve_requests},
};

/// Pages load only their own files. Trusted Types make every assignment of markup an error, so text
/// from a member can never become an element.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";
const DEFAULT_MAX_CONNECTIONS: usize = 512;
/// The largest body that an extractor buffers. A handler that streams its body sets its own limit.
const MAX_BUFFERED_BODY_BYTES: usize = 512 << 10;

pub struct Server {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    max_connections: usize,
}

impl Server {
    /// Binds the address of `config`, which errors and logs call `table_name`.
    pub async fn bind<const DEFAULT_PORT: u16>(
        config: &ServerConfig<DEFAULT_PORT>,
        table_name: &str,
    ) -> anyhow::Result<Self> {
        config.validate(table_name).map_err(anyhow::Error::msg)?;
        let tls = config.tls.as_ref().map(load_tls_acceptor).transpose().with_context(|| {
            format!("cannot load {table_name}.tls.certificate_file and {table_name}.tls.key_file")
        })?;
        let address = config.listen_address;
        let listener = bind_tcp_listener(address)
            .with_context(|| format!("cannot listen on {address} ({table_name}.listen_address)"))?;
        tracing::info!(url = config.format_url(), "the {table_name} listens");
        // A replica's gRPC server may take three quarters of the descriptors, and a node stops if it
        // cannot open a file.
        let max_connections = (get_descriptor_limit() / 16).min(DEFAULT_MAX_CONNECTIONS);
        Ok(Self { listener, tls, max_connections })
    }

    /// Sets the limit on authenticated connections, for a process that has no other server. It is at most
    /// half of the limit on open files.
    pub fn with_max_connections(self, max_connections: usize) -> Self {
        Self { max_connections: max_connections.min(get_descriptor_limit() / 2), ..self }
    }

    /// Serves HTTP/1.1 until the future is dropped. A connection that has passed [`crate::require_token`]
    /// is never evicted. The others have a quarter as many slots again, in which a new one evicts the oldest.
    pub async fn serve(self, router: Router) -> std::io::Result<()> {
        let router = add_middleware(router);
        let permits = Arc::new(Semaphore::new(self.max_connections));
        let slot_count = self.max_connections + self.max_connections / 4 + 1;
        let table = ConnectionTable::new(slot_count, Arc::new(|()| true));
        let serve = |stream: TcpStream, slot| {
            let (router, tls) = (router.clone(), self.tls.clone());
            let handle = Some(ConnectionHandle::new(slot, permits.clone()));
            async move {
                stream.set_nodelay(true)?;
                let Some(tls) = tls else { return serve_requests(stream, router, handle).await };
                let stream = timeout(IDLE_TIMEOUT, tls.accept(stream)).await??;
                serve_requests(stream, router, handle).await
            }
        };
        serve_connections(self.listener, table, serve).await;
        Ok(())
    }
}

/// Refuses a key file that all users can read. A client may offer no ALPN protocol, or HTTP/1.1.
pub fn load_tls_acceptor(files: &TlsConfig) -> anyhow::Result<TlsAcceptor> {
    let chain =
        CertificateDer::pem_file_iter(&files.certificate_file)?.collect::<Result<_, _>>()?;
    check_secret_mode(&files.key_file)?;
    let key = PrivateKeyDer::from_pem_file(&files.key_file)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

pub(crate) fn add_middleware(router: Router) -> Router {
    router
        .layer(DefaultBodyLimit::max(MAX_BUFFERED_BODY_BYTES))
        .layer(RequestBodyTimeoutLayer::new(IDLE_TIMEOUT))
        .layer(middleware::map_request(check_header_size))
        .layer(middleware::map_response(add_headers))
}

/// Hyper checks its own limit only after a read that leaves the headers incomplete.
async fn check_header_size(request: Request) -> Result<Request, StatusCode> {
    let target_bytes = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    let field_sizes =
        request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    match target_bytes + field_sizes.sum::<usize>() <= MAX_BUFFER_BYTES {
        true => Ok(request),
        false => Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE),
    }
}

/// Returns whether `error`, from reading a request's body, means that the client stopped sending.
pub fn is_body_timeout(error: &(dyn Error + 'static)) -> bool {
    std::iter::successors(Some(error), |&error| error.source()).any(|it| it.is::<TimeoutError>())
}

async fn add_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

#[cfg(test)]
mod tests {
    use std::{fs, net::SocketAddr, os::unix::fs::PermissionsExt};

    use axum::routing::post;
    use kairn_platform::Environment;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::{Token, require_token};

    /// Returns a connection on which a request is in progress, or the response that refused it.
    async fn start_request(address: SocketAddr, token: &str) -> Result<TcpStream, String> {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let head = format!(
            "POST / HTTP/1.1\r\nAuthorization: Bearer {token}\r\nExpect: 100-continue\r\n\
             Connection: close\r\nContent-Length: 2\r\n\r\n"
        );
        stream.write_all(head.as_bytes()).await.unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).await.unwrap();
        match &status == b"HTTP/1.1 100" {
            true => Ok(stream),
            false => Err(String::from_utf8_lossy(&status).into_owned()),
        }
    }

    #[tokio::test]
    async fn connection_beyond_the_limit_is_refused_and_interrupts_no_request() {
        const MAX_CONNECTIONS: usize = 40;
        let directory = tempfile::tempdir().unwrap();
        let token_file = directory.path().join("token");
        let token = Token::load_or_create(&token_file, &Environment::from_system()).unwrap();
        let router = Router::new()
            .route("/", post(async |body: String| body))
            .route_layer(middleware::from_fn_with_state(token, require_token));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let server = Server { listener, tls: None, max_connections: MAX_CONNECTIONS };
        tokio::spawn(server.serve(router));

        let token = kairn_api::load_secret(&token_file).unwrap();
        let (mut requests, mut idle_streams) = (Vec::new(), Vec::new());
        for _ in 0..MAX_CONNECTIONS {
            requests.push(start_request(address, &token).await.unwrap());
        }
        for _ in 0..MAX_CONNECTIONS {
            idle_streams.push(TcpStream::connect(address).await.unwrap());
            assert_eq!(start_request(address, &token).await.unwrap_err(), "HTTP/1.1 503");
        }
        for mut stream in requests {
            stream.write_all(b"ok").await.unwrap();
            let mut response = String::new();
            stream.read_to_string(&mut response).await.unwrap();
            assert!(response.ends_with("\r\n\r\nok"), "{response}");
        }
        let reconnect = async { while start_request(address, &token).await.is_err() {} };
        timeout(IDLE_TIMEOUT, reconnect).await.expect("a closed connection keeps its permit");
    }

    #[test]
    fn tls_key_that_all_users_can_read_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let [certificate_file, key_file] =
            ["api.crt", "api.key"].map(|name| directory.path().join(name));
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        fs::write(&certificate_file, certified.cert.pem()).unwrap();
        // An export from PKCS#12 can precede the key with text that is not UTF-8.
        let key = certified.signing_key.serialize_pem();
        fs::write(&key_file, [b"friendlyName: M\xfcller\n", key.as_bytes()].concat()).unwrap();
        let files = TlsConfig { certificate_file, key_file };
        let find_error = |mode| {
            fs::set_permissions(&files.key_file, fs::Permissions::from_mode(mode)).unwrap();
            load_tls_acceptor(&files).err().map(|error| error.to_string())
        };
        assert_eq!(find_error(0o640), None);
        assert!(find_error(0o644).is_some_and(|error| error.contains("mode 644 gives all users")));
    }
}
