//! The takeover by another node of the member.

use std::sync::Arc;

use axum::{Extension, Json, extract::State, response::Response};
use futures::{StreamExt, stream};
use kairn_member::{BookedTrade, NewRow, NewTrade, NodeRole, RequestStart, TradeIntake};
use kairn_protocol::TradeNumber;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::{
    error::{ApiError, ApiResult, Query},
    freshness::{CATCH_UP_TIMEOUT, wait_while_running},
    names::Names,
    responses::{CHUNK_ITEMS, MAX_CONCURRENT_JOBS, encode_json, stream_json},
    state::{ApiState, NETWORK_TIMEOUT},
    types::{Promotion, QueuedPage, TradeRequest},
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct PromotionParameters {
    /// It has no effect: a queued row never holds a trade that was released after it.
    #[serde(rename = "holds_released_trades")]
    _holds_released_trades: Option<bool>,
}

/// Makes this node the member's active one. No other node can act afterwards.
///
/// Repeating it is safe. With an order token, the active node begins a new node epoch, so that no
/// earlier promotion of another node can apply.
#[utoipa::path(post, path = "/v1/promotion", params(PromotionParameters),
    responses((status = OK, description = "This node is active", body = Promotion)))]
pub(super) async fn promote_node(
    State(state): State<Arc<ApiState>>,
    Query(_): Query<PromotionParameters>,
    Extension(start): Extension<RequestStart>,
) -> ApiResult<Promotion> {
    let node = state.get_node()?;
    let epoch = timeout(NETWORK_TIMEOUT, node.request_promotion(start)).await;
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
    let node = state.get_node().ok();
    if node.as_ref().is_some_and(|node| node.role() != NodeRole::Active) {
        // The stream may show that the active node has had answers for some of the trades. A node that
        // has caught up once lists the others also while it is cut off.
        state.get_ready_node()?;
        drop(state.get_current_node().await);
    }
    let outbox = state.get_intake()?.outbox;
    let rows = outbox.list_rows(limit, |_| true).await;
    let total_count = match rows.len() < limit {
        true => rows.len(),
        false => outbox.get_status().trade_count.max(limit),
    };
    // The node had these names when it took the rows, but a crash can lose the newest ones.
    let TradeIntake { member, directory, .. } = state.get_intake()?;
    let is_named = |NewRow { trade, .. }: &NewRow| {
        directory.get_bic(trade.terms.counterparty).is_some()
            && directory.get_asset_name(trade.terms.instrument).is_some()
    };
    let directory = match rows.iter().all(is_named) {
        true => directory,
        false => {
            let node = state.get_node()?;
            node.context().directory.refresh(node.client()).await?
        }
    };
    let ignoring = (0..).zip(&rows).filter(|(_, row)| row.ignores_conflict);
    let page = QueuedPage {
        trades: Vec::new(),
        bic: Names::new(directory.clone(), member).get_bic(member),
        currency: state.genesis.currency.clone(),
        total_count: total_count as u64,
        no_conflict_hold_indexes: ignoring.map(|(index, _)| index).collect(),
    };
    let jobs = stream::iter(rows).chunks(CHUNK_ITEMS).map(move |rows| {
        let (names, environment) =
            (Names::new(directory.clone(), member), state.environment.clone());
        let encode = move || {
            Ok(encode_json(&Vec::from_iter(rows.iter().map(|it| describe_queued(&names, it)))))
        };
        async move { environment.run_blocking(encode).await }
    });
    Ok(stream_json(&page, jobs.buffered(MAX_CONCURRENT_JOBS)))
}

fn describe_queued(names: &Names, row: &NewRow) -> TradeRequest {
    let NewTrade { trade_date, trade_id, terms } = row.trade;
    let optional_terms = row.optional_terms.as_deref().copied();
    let trade = BookedTrade {
        optional_terms,
        ..BookedTrade::new(TradeNumber(0), (trade_date, trade_id), terms)
    };
    TradeRequest { hold: row.is_held, ..names.describe_trade(&trade).into() }
}
