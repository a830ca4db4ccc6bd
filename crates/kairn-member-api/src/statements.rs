//! Serves the daily statement.

use std::{
    io::{self, BufWriter, Write},
    sync::Arc,
};

use axum::{
    body::Body,
    extract::{Path, State},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use futures::stream;
use kairn_member::{
    Books, MemberNode,
    statement::{ArchiveReader, Day, ReadError},
};
use kairn_protocol::{TradeDate, parse_trade_date};
use serde::Deserialize;
use tokio::sync::mpsc;
use utoipa::{IntoParams, ToSchema};

use super::{
    error::{ApiError, Query},
    freshness::wait_while_running,
    state::{ApiState, NETWORK_TIMEOUT},
    types::DailyStatement,
};

const CHUNK_BYTES: usize = 256 << 10;
const MAX_UNSENT_CHUNKS: usize = 4;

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
    /// Selects a part of the date.
    first_batch: Option<u64>,
    last_batch: Option<u64>,
}

/// Streams the balances, movements, settled, cancelled and pending trades of one business date.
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
    let today = TradeDate::from_time_ms(node.context().disk.environment.get_time_ms());
    // A node that was cut off before midnight lacks the last batches, and cannot tell.
    let has_date_ended = move |books: &Books| {
        let checkpoint = books.checkpoint();
        let is_day_end = checkpoint.get_business_day().is_some_and(|day| day.is_last);
        (checkpoint.date, is_day_end) > (date, false)
    };
    if date < today && parameters.last_batch.is_none() && !node.read_books(has_date_ended).await {
        state.get_current_node().await?;
    }
    let checkpoint = node.read_books(|books| books.checkpoint().clone()).await;
    if !wait_for_archive(&node, NETWORK_TIMEOUT).await {
        return Err(ApiError::unavailable("the node has not stored all its statements yet"));
    }
    let directory = state.probe_network(&node).await.directory;
    if directory.member_count() == 0 {
        return Err(ApiError::unavailable("the node cannot read the directory"));
    }
    let batches = parameters.first_batch.unwrap_or(0)..=parameters.last_batch.unwrap_or(u64::MAX);
    let open = move |reader| {
        Day::open(reader, (&state.genesis, &directory), checkpoint, [date, today], batches)
    };
    let (day, format) = (read_archive(&node, open).await?, parameters.format.unwrap_or_default());
    let (sender, mut receiver) = mpsc::channel(MAX_UNSENT_CHUNKS);
    tokio::task::spawn_blocking(move || {
        let mut output = BufWriter::with_capacity(CHUNK_BYTES, BodyWriter(&sender));
        let result = match format {
            StatementFormat::Json => day.write_json(&mut output),
            StatementFormat::Csv => day.write_csv(&mut output),
        };
        // An error ends the connection before the last chunk, so that the client notices it.
        if let Err(error) = result.and_then(|()| Ok(output.flush()?)) {
            tracing::warn!(%error, "a statement was cut short");
            drop(sender.blocking_send(Err(error)));
        }
    });
    let content_type = match format {
        StatementFormat::Json => "application/json",
        StatementFormat::Csv => "text/csv; charset=utf-8",
    };
    let body = Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)));
    Ok(([(CONTENT_TYPE, content_type)], body).into_response())
}

struct BodyWriter<'a>(&'a mpsc::Sender<Result<Vec<u8>, ReadError>>);

impl Write for BodyWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        self.0.blocking_send(Ok(chunk.to_vec())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns whether, within `timeout`, the archive has every batch that the books have now.
pub(super) async fn wait_for_archive(node: &MemberNode, timeout: std::time::Duration) -> bool {
    let settled_batch = node.context().books.read().await.settled_batch();
    let mut archived_batch = node.context().archived_batch.subscribe();
    let is_archived = archived_batch.wait_for(|batch_id| *batch_id >= settled_batch);
    wait_while_running(node, timeout, is_archived).await.is_some()
}

/// Runs `read` on another thread, on the batches that are on disk now.
pub(super) async fn read_archive<T: Send + 'static>(
    node: &MemberNode,
    read: impl FnOnce(ArchiveReader) -> Result<T, ReadError> + Send + 'static,
) -> Result<T, ApiError> {
    let (disk, member) = (node.context().disk.clone(), node.member_id());
    let job = move || read(ArchiveReader::new(disk, member)?);
    node.context().disk.environment.run_blocking(job).await.map_err(|error| match error {
        ReadError::NoBatches(_) => ApiError::not_found(error),
        _ => ApiError::internal(error),
    })
}
