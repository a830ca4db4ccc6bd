//! Serves the daily statement.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use kairn_protocol::{BatchId, TradeDate, parse_trade_date};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::{
    ApiState,
    error::{ApiError, Query},
    state::NETWORK_TIMEOUT,
    types::DailyStatement,
};
use crate::statement::{ReadError, build_statement, format_csv, read_day};

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum StatementFormat {
    #[default]
    Json,
    Csv,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct StatementParameters {
    /// Only `json`, the default, carries the proof.
    #[param(inline)]
    format: Option<StatementFormat>,
    /// Narrows a date that is too large for one response.
    first_batch: Option<u64>,
    last_batch: Option<u64>,
}

/// Returns the opening balances, movements, closing balances and pending trades of one UTC date.
#[utoipa::path(get, path = "/v1/statements/{date}",
    params(("date" = String, Path, description = "YYYY-MM-DD"), StatementParameters),
    responses((status = OK, description = "The statement",
        content((DailyStatement = "application/json"), (String = "text/csv")))))]
pub(super) async fn get_statement(
    State(state): State<Arc<ApiState>>,
    Path(date): Path<String>,
    Query(parameters): Query<StatementParameters>,
) -> Result<Response, ApiError> {
    let date = parse_trade_date(&date).map_err(ApiError::invalid)?;
    state.bulk_responses.run_handler(build_response(state.clone(), date, parameters)).await
}

async fn build_response(
    state: Arc<ApiState>,
    date: TradeDate,
    parameters: StatementParameters,
) -> Result<Response, ApiError> {
    let node = state.get_ready_node()?;
    let checkpoint = node.read_books(|books| books.checkpoint().clone()).await;
    let mut archived_batch = node.context().archived_batch.subscribe();
    let is_archived = archived_batch.wait_for(|batch_id| *batch_id >= checkpoint.settled_batch);
    if tokio::time::timeout(NETWORK_TIMEOUT, is_archived).await.is_err() {
        return Err(ApiError::unavailable("the latest statement is not yet on disk"));
    }
    let batches = BatchId(parameters.first_batch.unwrap_or(0))
        ..=BatchId(parameters.last_batch.unwrap_or(u64::MAX));
    let genesis = state.genesis.clone();
    let day = node
        .context()
        .disk
        .run(move |disk| Ok(read_day(disk, &genesis, checkpoint, date, batches)));
    let day = day.await?.map_err(|error| match error {
        ReadError::NoBatches(_) => ApiError::not_found(error),
        ReadError::TooLarge { .. } => ApiError::too_large(error),
        _ => ApiError::internal(error),
    })?;
    let statement = state.convert(&node, day, build_statement).await?;
    let format = move || match parameters.format.unwrap_or_default() {
        StatementFormat::Json => Json(statement).into_response(),
        StatementFormat::Csv => {
            ([(CONTENT_TYPE, "text/csv; charset=utf-8")], format_csv(&statement)).into_response()
        }
    };
    Ok(node.context().disk.environment.run_blocking(format).await)
}
