//! The order token, with which a client tells when a request began.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use utoipa::{IntoParams, ToSchema};

use super::{error::Query, state::ApiState};

pub(super) const ORDER_TOKEN_HEADER: &str = "Order-Token";

/// How long the request for a promotion's token waits for a node that is starting.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const START_POLL_INTERVAL: Duration = Duration::from_millis(20);
const EPOCH_QUERY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct OrderTokenParameters {
    /// Set it for `POST /v1/promotion`. The node then asks the network for takeovers that it has not seen.
    is_for_promotion: Option<bool>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(super) struct OrderTokenResponse {
    pub order_token: String,
}

/// Gives the handler the request's [`kairn_member::RequestStart`].
pub(super) async fn record_request_start(
    State(state): State<Arc<ApiState>>,
    mut request: Request,
    next: Next,
) -> Response {
    let token = request.headers().get(ORDER_TOKEN_HEADER).map(|it| it.to_str().unwrap_or_default());
    let start = state.host.order.start_request(token);
    request.extensions_mut().insert(start);
    next.run(request).await
}

/// Returns a new order token.
///
/// Send it in the `Order-Token` header of a request that changes something. If that request is
/// delayed, it then overrides no later one.
#[utoipa::path(get, path = "/v1/order-token", params(OrderTokenParameters),
    responses((status = OK, description = "The token", body = OrderTokenResponse)))]
pub(super) async fn get_order_token(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<OrderTokenParameters>,
) -> Json<OrderTokenResponse> {
    let is_for_promotion = parameters.is_for_promotion == Some(true);
    let deadline = Instant::now() + START_TIMEOUT;
    // A standby's first role makes every earlier token stale.
    while is_for_promotion && state.get_node().is_err() && Instant::now() < deadline {
        sleep(START_POLL_INTERVAL).await;
    }
    let node = state.get_node().ok();
    let mut epoch = node.as_ref().map(|node| node.node_epoch()).unwrap_or_default();
    if let Some(node) = node.filter(|_| is_for_promotion)
        && let Ok(view) =
            node.client().with_timeout(EPOCH_QUERY_TIMEOUT).get_node(node.member_id()).await
    {
        epoch = view.epoch;
    }
    Json(OrderTokenResponse { order_token: state.host.order.issue_token(epoch).to_string() })
}
