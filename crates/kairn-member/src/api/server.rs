//! The routes, their authentication, and the listener.

use std::{net::TcpListener, path::Path, sync::Arc};

use anyhow::{Context, ensure};
use axum::{
    Json, Router,
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::get,
};
use axum_server::tls_rustls::RustlsConfig;
use kairn_api::{load_secret, save_secret};
use kairn_platform::Environment;
use kairn_protocol::Digest;
use subtle::ConstantTimeEq;
use utoipa::{
    OpenApi,
    openapi::{
        self, ContentBuilder, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    ApiState, account, commands, error::ApiError, events, monitoring, statements, trades,
    types::ErrorBody,
};
use crate::ApiConfig;

const MIN_TOKEN_CHARACTERS: usize = 32;

#[derive(OpenApi)]
#[openapi(
    info(title = "Kairn member API", description = "The back-office API of one member's node."),
    components(schemas(ErrorBody)),
    security(("token" = []))
)]
struct Specification;

fn create_protected_routes() -> OpenApiRouter<Arc<ApiState>> {
    OpenApiRouter::new()
        .routes(routes!(account::get_status))
        .routes(routes!(account::get_balances))
        .routes(routes!(account::list_funding_calls))
        .routes(routes!(account::list_agreements))
        .routes(routes!(trades::submit_trades))
        .routes(routes!(trades::get_trade))
        .routes(routes!(trades::list_pending))
        .routes(routes!(commands::execute_command))
        .routes(routes!(commands::set_funding))
        .routes(routes!(commands::rotate_key))
        .routes(routes!(events::list_events))
        .routes(routes!(statements::get_statement))
        .routes(routes!(monitoring::get_metrics))
}

fn create_public_routes() -> OpenApiRouter<Arc<ApiState>> {
    OpenApiRouter::with_openapi(Specification::openapi())
        .routes(routes!(monitoring::check_liveness))
        .routes(routes!(monitoring::check_readiness))
}

/// Returns the document that `/openapi.json` serves.
pub fn build_openapi() -> openapi::OpenApi {
    let mut document = create_public_routes().merge(create_protected_routes()).into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("ErrorBody"))).build();
    let error =
        ResponseBuilder::new().description("An error").content("application/json", content).build();
    for path in document.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.put].into_iter().flatten() {
            operation.responses.responses.insert("default".to_owned(), error.clone().into());
        }
    }
    document
}

fn create_router(state: Arc<ApiState>, token: &str) -> Router {
    let authentication = middleware::from_fn_with_state(hash_token(token.as_bytes()), authenticate);
    let routes =
        create_public_routes().merge(create_protected_routes().route_layer(authentication));
    Router::from(routes.with_state(state))
        .route("/openapi.json", get(async || Json(build_openapi())))
        .fallback(async || ApiError::not_found("no such route; /openapi.json lists them"))
}

/// Digests have one length, so comparing them does not reveal the token's.
fn hash_token(token: &[u8]) -> Digest {
    Digest::hash_parts("kairn api token", &[token])
}

async fn authenticate(State(expected): State<Digest>, request: Request, next: Next) -> Response {
    let value = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = value
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"));
    if token.is_some_and(|(_, token)| hash_token(token.as_bytes()).0.ct_eq(&expected.0).into()) {
        return next.run(request).await;
    }
    let message = "send the contents of api.token_file as `Authorization: Bearer TOKEN`";
    let error = ApiError::new(StatusCode::UNAUTHORIZED, "unauthenticated", message);
    ([(header::WWW_AUTHENTICATE, "Bearer")], error).into_response()
}

fn load_or_create_token(path: &Path, environment: &Environment) -> anyhow::Result<String> {
    if !path.exists() {
        save_secret(path, &hex::encode(environment.generate_seed()))?;
    }
    let token = load_secret(path)?.trim().to_owned();
    ensure!(
        token.len() >= MIN_TOKEN_CHARACTERS && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{}: the token must have at least {MIN_TOKEN_CHARACTERS} printable ASCII characters",
        path.display()
    );
    Ok(token)
}

pub(crate) struct ApiServer {
    listener: TcpListener,
    tls: Option<RustlsConfig>,
    router: Router,
}

impl ApiServer {
    pub async fn bind(
        config: &ApiConfig,
        state: Arc<ApiState>,
        environment: &Environment,
    ) -> anyhow::Result<Self> {
        let router = create_router(state, &load_or_create_token(&config.token_file, environment)?);
        let mut tls = None;
        if let Some(files) = &config.tls {
            let loaded =
                RustlsConfig::from_pem_file(&files.certificate_file, &files.key_file).await;
            tls =
                Some(loaded.context("cannot load api.tls.certificate_file and api.tls.key_file")?);
        }
        let address = config.listen_address;
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        tracing::info!(%address, has_tls = tls.is_some(), "the back-office API listens");
        Ok(Self { listener, tls, router })
    }

    pub async fn serve(self) -> std::io::Result<()> {
        let service = self.router.into_make_service();
        match self.tls {
            Some(tls) => axum_server::from_tcp_rustls(self.listener, tls)?.serve(service).await,
            None => axum_server::from_tcp(self.listener)?.serve(service).await,
        }
    }
}
