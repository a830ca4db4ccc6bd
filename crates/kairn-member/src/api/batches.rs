//! Summarises the member's most recent statements.

use std::sync::Arc;

use axum::{Json, extract::State};
use kairn_protocol::{AssetId, BatchId, BatchResult, Statement};

use super::{
    ApiState,
    error::{ApiError, ApiResult},
    types::{BatchSummary, I128},
};
use crate::{MemberError, books::StatementRecord, disk::Disk};

const LISTED_BATCH_COUNT: usize = 10;

/// Lists the last 10 verified batches, newest first.
#[utoipa::path(get, path = "/v1/batches",
    responses((status = OK, description = "The batches", body = Vec<BatchSummary>)))]
pub(super) async fn list_batches(
    State(state): State<Arc<ApiState>>,
) -> ApiResult<Vec<BatchSummary>> {
    let node = state.get_ready_node()?;
    let (member, last_batch) = (node.member_id(), node.read_books(|it| it.settled_batch()).await);
    let summaries = node.context().disk.run(move |disk| {
        let records = read_newest_statements(disk, last_batch)?;
        let summaries = records.iter().map(|StatementRecord { certified, .. }| {
            let statement = certified.open_statement(member).map_err(ApiError::internal)?;
            Ok(summarise_batch(&certified.certificate.result, &statement))
        });
        Ok(summaries.collect::<Result<_, ApiError>>())
    });
    Ok(Json(summaries.await??))
}

fn read_newest_statements(
    disk: &Disk,
    last_batch: BatchId,
) -> Result<Vec<StatementRecord>, MemberError> {
    let mut records = Vec::new();
    for date in disk.list_dates()?.into_iter().rev() {
        for batch_id in disk.list_batches(date)?.into_iter().rev().filter(|id| *id <= last_batch) {
            records.extend(disk.read_statement(date, batch_id)?);
            if records.len() == LISTED_BATCH_COUNT {
                return Ok(records);
            }
        }
    }
    Ok(records)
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
