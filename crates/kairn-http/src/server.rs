//! The listener, and the headers of every response.

use std::net::TcpListener;

use anyhow::Context;
use axum::{
    Router,
    http::{HeaderValue, header},
    middleware,
    response::Response,
};
use axum_server::tls_rustls::RustlsConfig;

use crate::ServerConfig;

/// Pages load only their own files. Trusted Types make every assignment of markup an error, so text
/// from a member can never become an element.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

pub struct Server {
    listener: TcpListener,
    tls: Option<RustlsConfig>,
}

impl Server {
    /// Binds the address of `config`, which errors and logs call `table_name`.
    pub async fn bind<const DEFAULT_PORT: u16>(
        config: &ServerConfig<DEFAULT_PORT>,
        table_name: &str,
    ) -> anyhow::Result<Self> {
        config.validate(table_name).map_err(anyhow::Error::msg)?;
        let mut tls = None;
        if let Some(files) = &config.tls {
            let loaded =
                RustlsConfig::from_pem_file(&files.certificate_file, &files.key_file).await;
            tls = Some(loaded.with_context(|| {
                format!(
                    "cannot load {table_name}.tls.certificate_file and {table_name}.tls.key_file"
                )
            })?);
        }
        let address = config.listen_address;
        let listener = TcpListener::bind(address)
            .with_context(|| format!("cannot listen on {address} ({table_name}.listen_address)"))?;
        listener.set_nonblocking(true)?;
        tracing::info!(url = config.format_url(), "the {table_name} listens");
        Ok(Self { listener, tls })
    }

    pub async fn serve(self, router: Router) -> std::io::Result<()> {
        let service = router.layer(middleware::map_response(add_headers)).into_make_service();
        match self.tls {
            Some(tls) => axum_server::from_tcp_rustls(self.listener, tls)?.serve(service).await,
            None => axum_server::from_tcp(self.listener)?.serve(service).await,
        }
    }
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
