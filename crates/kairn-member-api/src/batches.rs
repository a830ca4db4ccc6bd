//! The member's most recent batches and final trades.

use std::{sync::Arc, time::Duration};

use axum::{Json, extract::State};
use kairn_protocol::{AssetId, BatchId, BatchResult, Statement};

use super::{
    error::ApiResult,
    names::Names,
    state::ApiState,
    statements::{read_archive, wait_for_archive},
    types::{BatchSummary, FinalTradeLine, I128},
};

const LISTED_BATCH_COUNT: usize = 10;
const LISTED_TRADE_COUNT: usize = 50;
const SEARCHED_BATCH_COUNT: u64 = 360;
/// After this, a read takes the archive as it is. It can lag for long while a gap is filled.
pub(super) const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(2);

/// Lists the last 10 verified batches, newest first.
#[utoipa::path(get, path = "/v1/batches",
    responses((status = OK, description = "The batches", body = Vec<BatchSummary>)))]
pub(super) async fn list_batches(
    State(state): State<Arc<ApiState>>,
) -> ApiResult<Vec<BatchSummary>> {
    let node = state.get_ready_node()?;
    let last_batch = node.read_books(|books| books.settled_batch()).await;
    wait_for_archive(&node, ARCHIVE_TIMEOUT).await;
    let summaries = read_archive(&node, move |mut reader| {
        let mut summaries = Vec::new();
        for batch_id in (1..=last_batch.0).rev().take(LISTED_BATCH_COUNT) {
            let batch = reader.read_batch(BatchId(batch_id))?;
            summaries
                .extend(batch.map(|(record, it)| {
                    summarise_batch(&record.certified.certificate.result, &it)
                }));
        }
        Ok(summaries)
    });
    Ok(Json(summaries.await?))
}

/// Lists the last 50 trades that the last 360 batches settled or cancelled, newest first.
#[utoipa::path(get, path = "/v1/final-trades",
    responses((status = OK, description = "The trades", body = Vec<FinalTradeLine>)))]
pub(super) async fn list_final_trades(
    State(state): State<Arc<ApiState>>,
) -> ApiResult<Vec<FinalTradeLine>> {
    let node = state.get_ready_node()?;
    let BatchId(last_batch) = node.read_books(|books| books.settled_batch()).await;
    let batches = last_batch.saturating_sub(SEARCHED_BATCH_COUNT) + 1..=last_batch;
    wait_for_archive(&node, ARCHIVE_TIMEOUT).await;
    let trades =
        read_archive(&node, |mut reader| reader.list_newest_trades(batches, LISTED_TRADE_COUNT))
            .await?;
    let describe = |names: &Names, trades: &Vec<(_, _, BatchId)>| {
        let lines = trades.iter().map(|(trade, status, batch_id)| FinalTradeLine {
            trade: names.describe_trade(trade),
            status: *status,
            final_batch: batch_id.0,
        });
        lines.collect()
    };
    Ok(Json(state.convert(&node, trades, describe).await?))
}

fn summarise_batch(result: &BatchResult, statement: &Statement) -> BatchSummary {
    let cash_transfers = statement.transfers.iter().filter(|it| it.asset == AssetId::CASH);
    BatchSummary {
        batch_id: result.batch_id.0,
        close_time_ms: result.close_time_ms,
        settlement_digest: result.compute_digest().to_string(),
        transfer_count: statement.transfers.len() as u64,
        rolled_count: statement.rolled.iter().map(|(_, numbers)| numbers.len() as u64).sum(),
        net_cash: I128(cash_transfers.map(|transfer| i128::from(transfer.amount)).sum()),
    }
}
