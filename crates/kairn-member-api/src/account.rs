//! Reads the member's status, balances, funding calls and agreements.

use std::sync::Arc;

use axum::{Json, extract::State};
use kairn_member::{CallState, NodeRole};
use kairn_protocol::{BatchId, Holding};

use super::{
    carried_positions::list_full_calls,
    cursor::Cursor,
    error::ApiResult,
    freshness::is_node_ready,
    names::{Names, resolve_names},
    problems::list_problems,
    state::ApiState,
    types::{
        Balances, FundingCallView, HoldingView, NetworkState, NodeRoleView, NodeStatus, U64, U128,
    },
};

/// Returns the member's identity, and how far its books have come.
#[utoipa::path(get, path = "/v1/status",
    responses((status = OK, description = "The node's status", body = NodeStatus)))]
pub(super) async fn get_status(State(state): State<Arc<ApiState>>) -> ApiResult<NodeStatus> {
    let node = state.get_node()?;
    let bic = resolve_names(&node, |names| names.get_bic(names.member)).await?;
    let network = state.probe_network(&node).await;
    let is_ready = is_node_ready(&node, network.identity).await;
    let problems = list_problems(&state, &node, &network).await;
    let books = node.context().books.read().await;
    let cursor = Cursor::from_books(&node, &books);
    Ok(Json(NodeStatus {
        bic,
        member_id: node.member_id().0,
        currency: state.genesis.currency.clone(),
        network_id: node.client().network_id().to_string(),
        is_ready,
        is_suspended: books.is_suspended(),
        is_funding_enabled: state.is_funding_enabled(&node),
        settled_batch: books.settled_batch().0,
        pending_count: books.count_pending(),
        cursor: cursor.into(),
        role: match node.role() {
            NodeRole::Active => NodeRoleView::Active,
            NodeRole::Standby => NodeRoleView::Standby,
            NodeRole::Superseded => NodeRoleView::Superseded,
        },
        node_epoch: node.node_epoch().0,
        history_epoch: U64(cursor.epoch.0),
        network_state: match network.state {
            NetworkState::Running if books.is_network_closed() => NetworkState::Closed,
            state => state,
        },
        business_date: state.get_business_date(&books).to_string(),
        problems: problems.into_iter().map(Into::into).collect(),
    }))
}

/// Returns the balances and standing caps in the member's own books.
#[utoipa::path(get, path = "/v1/balances",
    responses((status = OK, description = "The holdings", body = Balances)))]
pub(super) async fn get_balances(State(state): State<Arc<ApiState>>) -> ApiResult<Balances> {
    fn describe(names: &Names, (settled_batch, holdings): &(BatchId, Vec<Holding>)) -> Balances {
        let holdings = holdings.iter().map(|holding| HoldingView {
            asset: names.get_asset_name(holding.asset),
            balance: U64(holding.balance),
            standing_cap: U64(holding.standing_cap),
        });
        Balances { settled_batch: settled_batch.0, holdings: holdings.collect() }
    }
    let node = state.get_ready_node()?;
    let holdings = node.read_books(|books| (books.settled_batch(), books.compute_holdings())).await;
    Ok(Json(state.convert(&node, holdings, describe).await?))
}

/// Lists the funding calls of the unsettled batches. Each equals the net of the member's own
/// trades.
#[utoipa::path(get, path = "/v1/funding-calls",
    responses((status = OK, description = "The calls, oldest first", body = Vec<FundingCallView>)))]
pub(super) async fn list_funding_calls(
    State(state): State<Arc<ApiState>>,
) -> ApiResult<Vec<FundingCallView>> {
    let node = state.get_ready_node()?;
    let calls = list_full_calls(&node).await;
    let views = state.convert(&node, calls, |names, calls: &Vec<CallState>| {
        let views = calls.iter().map(|state| FundingCallView {
            batch_id: state.call.batch_id.0,
            close_time_ms: state.call.close_time_ms,
            positions: names.describe_positions(&state.call.positions),
            worst_case_cash: U128(state.call.worst_case_cash),
            cash_headroom: U64(state.call.cash_headroom),
            authorised_cash: state.authorised_cash.map(U64),
            is_open: state.is_open,
        });
        views.collect()
    });
    Ok(Json(views.await?))
}
