//! What a paying agent reads: the members, and the holders of an instrument.

use std::sync::Arc;

use axum::{Json, extract::State, http::StatusCode};
use kairn_client::ClientError;
use kairn_protocol::{BatchId, MemberId, RecordPoint, parse_trade_date};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    error::{ApiError, ApiResult, Query},
    names::resolve_names,
    state::ApiState,
    types::Holders,
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct HolderParameters {
    isin: String,
    /// A day's last batch, or one for which the issuer requested a record. The default is the last settled batch.
    batch: Option<u64>,
    /// `YYYY-MM-DD`: in place of `batch`, the last batch of this business date.
    date: Option<String>,
}

/// Lists the holders of an instrument whose paying agent this member is.
#[utoipa::path(get, path = "/v1/holders", params(HolderParameters),
    responses((status = OK, description = "The holders", body = Holders)))]
pub(super) async fn list_holders(
    State(state): State<Arc<ApiState>>,
    Query(HolderParameters { isin, batch, date }): Query<HolderParameters>,
) -> ApiResult<Holders> {
    let batch = match (batch, date) {
        (None, None) => RecordPoint::Latest,
        (Some(batch_id), None) => RecordPoint::Id(BatchId(batch_id)),
        (None, Some(date)) => RecordPoint::LastOfDate(
            parse_trade_date(&date).map_err(|error| ApiError::invalid(format!("date {error}")))?,
        ),
        (Some(_), Some(_)) => return Err(ApiError::invalid("pass batch or date, not both")),
    };
    let node = state.get_ready_node()?;
    let asset = resolve_names(&node, |names| names.find_instrument(&isin)).await?;
    let asset = asset
        .ok_or_else(|| ApiError::invalid(format!("isin {isin:?} is not a listed instrument")))?;
    let record = node.client().read_holders(asset, batch).await.map_err(|error| match error {
        ClientError::PermissionDenied(cause) => {
            ApiError::new(StatusCode::FORBIDDEN, "not_paying_agent", cause)
        }
        ClientError::InvalidRequest(cause) => ApiError::not_found(cause),
        error => error.into(),
    })?;
    let directory = node.context().directory.refresh(node.client()).await?;
    let holders = Holders::from_record(&directory, &record);
    holders.map(Json).ok_or_else(|| ApiError::unavailable("the record names an unknown member"))
}

/// Lists the BIC of every member that was ever admitted, in order of admission.
#[utoipa::path(get, path = "/v1/members",
    responses((status = OK, description = "The BICs", body = Vec<String>)))]
pub(super) async fn list_members(State(state): State<Arc<ApiState>>) -> ApiResult<Vec<String>> {
    let node = state.get_ready_node()?;
    let directory = node.context().directory.refresh(node.client()).await?;
    let bics = (0..).map_while(|index| directory.get_bic(MemberId(index)));
    Ok(Json(bics.map(str::to_owned).collect()))
}
