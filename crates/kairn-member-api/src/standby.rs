//! The takeover by another node of the member.

use std::sync::Arc;

use axum::{Extension, Json, extract::State, response::Response};
use kairn_member::{NewTrade, NodeRole, outbox::RowId, request_order::RequestStart};
use kairn_protocol::TradeNumber;
use rustc_hash::FxHashSet;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::{
    error::{ApiError, ApiResult, Query},
    freshness::{CATCH_UP_TIMEOUT, wait_while_running},
    names::Names,
    responses::stream_named_items,
    state::{ApiState, NETWORK_TIMEOUT},
    types::{Promotion, QueuedPage, TradeRequest, U64},
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct PromotionParameters {
    /// Whether this node's queued conflicting trades may hold trades that were released since. Without
    /// it, such a promotion gets 409 `conflicts_with_release`.
    holds_released_trades: Option<bool>,
}

/// Makes this node the member's active one. No other node can act afterwards.
///
/// Repeating it is safe. With an order token, the active node begins a new node epoch, so that no
/// earlier promotion of another node can apply.
#[utoipa::path(post, path = "/v1/promotion", params(PromotionParameters),
    responses((status = OK, description = "This node is active", body = Promotion)))]
pub(super) async fn promote_node(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<PromotionParameters>,
    Extension(start): Extension<RequestStart>,
) -> ApiResult<Promotion> {
    let node = state.get_node()?;
    let promotion = node.request_promotion(start, parameters.holds_released_trades == Some(true));
    let epoch = timeout(NETWORK_TIMEOUT, promotion).await;
    let epoch =
        epoch.map_err(|_| ApiError::outcome_unknown("no answer yet; repeat the request"))??;
    // Reads get 503 until the books reach the claim.
    wait_while_running(&node, CATCH_UP_TIMEOUT, node.context().wait_until_acting()).await;
    Ok(Json(Promotion { node_epoch: epoch.0 }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct QueuedParameters {
    /// The most trades to list. The default is all.
    limit: Option<usize>,
}

/// Lists the trades in this node's outbox that the network has not answered.
///
/// After a takeover, submit the former node's to the active one.
#[utoipa::path(get, path = "/v1/queued", params(QueuedParameters),
    responses((status = OK, description = "The trades", body = QueuedPage)))]
pub(super) async fn list_queued(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<QueuedParameters>,
) -> Result<Response, ApiError> {
    let limit = parameters.limit.unwrap_or(usize::MAX);
    state.queued_responses.run_handler(stream_queued(state.clone(), limit)).await
}

async fn stream_queued(state: Arc<ApiState>, limit: usize) -> Result<Response, ApiError> {
    let node = state.get_node()?;
    if node.role() != NodeRole::Active {
        // The stream may show that the active node has had answers for some of the trades. A node that
        // has caught up once lists the others also while it is cut off.
        state.get_ready_node()?;
        drop(state.get_current_node().await);
    }
    let outbox = node.context().outbox.clone();
    let list_trades = move || {
        // A back office that repeats an unanswered request queues its trades again.
        let mut seen = FxHashSet::default();
        let mut distinct =
            outbox.iter_trades().filter(|(trade, flag)| seen.insert(RowId::new(trade, *flag)));
        let trades: Vec<_> = distinct.by_ref().take(limit).collect();
        (trades.len() + distinct.count(), trades)
    };
    let (total_count, trades) = node.context().disk.environment.run_blocking(list_trades).await;
    let no_conflict_hold_indexes =
        (0..).zip(&trades).filter(|(_, (_, flag))| !flag).map(|(index, _)| index).collect();
    let page = QueuedPage {
        trades: Vec::new(),
        total_count: total_count as u64,
        no_conflict_hold_indexes,
    };
    stream_named_items(state, node, page, trades, describe_queued).await
}

fn describe_queued(names: &Names, (queued, _): &(NewTrade, bool)) -> TradeRequest {
    let trade = queued.terms.to_trade(names.member, TradeNumber(0));
    TradeRequest {
        trade_id: queued.trade_id.to_string(),
        trade_date: queued.trade_date.to_string(),
        buyer: names.get_bic(trade.buyer),
        seller: names.get_bic(trade.seller),
        isin: names.get_asset_name(trade.instrument),
        quantity: U64(trade.quantity),
        amount: U64(trade.amount),
    }
}
