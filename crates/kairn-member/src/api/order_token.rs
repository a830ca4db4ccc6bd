//! The order token, with which a client tells when a request began.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::ApiState;

pub(super) const ORDER_TOKEN_HEADER: &str = "Order-Token";
/// The error code of a request that must be repeated with a new token.
pub(super) const STALE_TOKEN_CODE: &str = "stale_order_token";

#[derive(Serialize, Deserialize, ToSchema)]
pub(super) struct OrderTokenResponse {
    pub order_token: String,
}

/// Gives the handler the request's [`crate::request_order::RequestStart`].
pub(super) async fn record_request_start(
    State(state): State<Arc<ApiState>>,
    mut request: Request,
    next: Next,
) -> Response {
    let token = request.headers().get(ORDER_TOKEN_HEADER).map(|it| it.to_str().unwrap_or_default());
    let start = state.order.start_request(token);
    request.extensions_mut().insert(start);
    next.run(request).await
}

/// Returns a new order token.
///
/// Send it in the `Order-Token` header of a request that changes something. If that request is
/// delayed, it then overrides no later one.
#[utoipa::path(get, path = "/v1/order-token",
    responses((status = OK, description = "The token", body = OrderTokenResponse)))]
pub(super) async fn get_order_token(
    State(state): State<Arc<ApiState>>,
) -> Json<OrderTokenResponse> {
    let epoch = state.get_node().map(|node| node.node_epoch()).unwrap_or_default();
    Json(OrderTokenResponse { order_token: state.order.issue_token(epoch).to_string() })
}
