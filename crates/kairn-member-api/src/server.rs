//! The routes, and which of them need the token.

use std::sync::Arc;

use anyhow::Context;
use axum::{
    Router, body::Bytes, extract::DefaultBodyLimit, http::header::CONTENT_TYPE, middleware,
    routing::get,
};
use kairn_http::{Server, Token, create_page_routes, require_token};
use kairn_member::ApiConfig;
use kairn_platform::Environment;
use tokio_util::task::AbortOnDropHandle;
use utoipa::{
    OpenApi,
    openapi::{
        self, ContentBuilder, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    account, agreements, batches, commands,
    error::ApiError,
    events, holders, instructions, monitoring,
    order_token::{self, record_request_start},
    problems::track_problems,
    projection,
    responses::{ResponseLimit, encode_json, limit_responses},
    standby,
    state::ApiState,
    statements, submission, trades,
    types::ErrorBody,
    unknown_input::refuse_unknown_input,
};

const MAX_CONNECTIONS: usize = 8192;

#[derive(OpenApi)]
#[openapi(
    info(title = "Kairn member API", description = "The back-office API of one member's node."),
    components(schemas(ErrorBody)),
    security(("token" = []))
)]
struct Specification;

/// The handlers that no limit covers here choose their own.
fn create_protected_routes(
    read_responses: ResponseLimit,
    projection_responses: ResponseLimit,
) -> OpenApiRouter<Arc<ApiState>> {
    let projection_routes = OpenApiRouter::new()
        .routes(routes!(projection::get_projection))
        .route_layer(middleware::from_fn_with_state(projection_responses, limit_responses));
    OpenApiRouter::new()
        .routes(routes!(instructions::instruct_trades))
        .route_layer(DefaultBodyLimit::max(instructions::MAX_BODY_BYTES))
        .routes(routes!(account::get_balances))
        .routes(routes!(account::list_funding_calls))
        .routes(routes!(agreements::list_agreements))
        .routes(routes!(agreements::get_default_agreement))
        .routes(routes!(batches::list_batches))
        .routes(routes!(batches::list_final_trades))
        .routes(routes!(holders::list_holders))
        .routes(routes!(holders::list_members))
        .route_layer(middleware::from_fn_with_state(read_responses, limit_responses))
        .merge(projection_routes)
        .routes(routes!(account::get_status))
        .routes(routes!(order_token::get_order_token))
        .routes(routes!(submission::submit_trades))
        .routes(routes!(trades::get_trade))
        .routes(routes!(trades::list_pending))
        .routes(routes!(trades::list_fails))
        .routes(routes!(commands::execute_command))
        .routes(routes!(commands::set_funding))
        .routes(routes!(commands::rotate_key))
        .routes(routes!(standby::promote_node))
        .routes(routes!(standby::list_queued))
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
    let protected_routes = create_protected_routes(ResponseLimit::new(0), ResponseLimit::new(0));
    let mut document = create_public_routes().merge(protected_routes).into_openapi();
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

fn create_router(state: Arc<ApiState>, token: Token) -> Router {
    let authentication = middleware::from_fn_with_state(token, require_token);
    let specification = Arc::new(build_openapi());
    let protected_routes =
        create_protected_routes(state.read_responses.clone(), state.projection_responses.clone())
            .route_layer(middleware::from_fn_with_state(
                specification.clone(),
                refuse_unknown_input,
            ))
            .route_layer(middleware::from_fn_with_state(state.clone(), record_request_start));
    let routes = create_public_routes().merge(protected_routes.route_layer(authentication));
    let document = Bytes::from(encode_json(&*specification));
    Router::from(routes.with_state(state))
        .route("/openapi.json", get(([(CONTENT_TYPE, "application/json")], document)))
        .merge(create_page_routes(
            "Kairn member",
            include_str!("assets/sections.html"),
            include_str!("assets/main.js"),
        ))
        .fallback(async || ApiError::not_found("no such route; /openapi.json lists them"))
}

/// Starts to listen, and returns the future that serves the requests.
pub(crate) async fn bind_api(
    config: &ApiConfig,
    state: Arc<ApiState>,
    environment: &Environment,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>> + use<>> {
    let token = Token::load_or_create(&config.token_file, environment)?;
    let server = Server::bind(config, "api").await?.with_max_connections(MAX_CONNECTIONS);
    Ok(async move {
        let _tracker = AbortOnDropHandle::new(tokio::spawn(track_problems(state.clone())));
        server.serve(create_router(state, token)).await.context("the API failed")
    })
}
