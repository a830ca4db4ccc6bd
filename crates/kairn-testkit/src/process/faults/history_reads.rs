//! Reads settled history from one replica as fast as it answers.

use std::{cell::Cell, convert::Infallible};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use kairn_client::Client;
use kairn_protocol::{BatchId, MemberId};

/// The amounts that have been read.
#[derive(Default)]
pub(super) struct ReadCounts {
    pub byte_count: Cell<usize>,
    pub statement_count: Cell<usize>,
}

/// Returns the settled batches, oldest first.
async fn list_settled_batches(client: &Client) -> Result<impl Iterator<Item = BatchId>> {
    Ok((1..=client.get_identity().await?.settled_batch.0).map(BatchId))
}

/// The auditor downloads every batch, as an audit does. Each of `members` asks for its statements,
/// and reads its stream from the start. All repeat until the future is dropped.
pub(super) async fn read_history(
    auditor: Client,
    members: Vec<(MemberId, Client)>,
    counts: &ReadCounts,
) -> Result<Infallible> {
    let download_batches = async {
        loop {
            for batch_id in list_settled_batches(&auditor).await? {
                let streams = auditor.read_history(batch_id).await?;
                let streams =
                    streams.with_context(|| format!("batch {batch_id} has no history"))?;
                counts
                    .byte_count
                    .update(|count| count + streams.values().map(Vec::len).sum::<usize>());
            }
        }
    };
    let member_reads = members.iter().map(async |(member, client)| -> Result<Infallible> {
        loop {
            for batch_id in list_settled_batches(client).await? {
                let statement = client.get_statement(batch_id, *member).await?;
                statement.with_context(|| format!("batch {batch_id} has no statement"))?;
                counts.statement_count.update(|count| count + 1);
            }
            let end_index = client.get_identity().await?.log_index;
            let mut stream = client.subscribe((*member).into(), 0);
            loop {
                let page = stream.next_page().await?;
                counts.byte_count.update(|count| count + page.frames.len());
                if page.through_index >= end_index {
                    break;
                }
            }
        }
    });
    tokio::select! {
        result = download_batches => result,
        Err(error) = try_join_all(member_reads) => Err(error),
    }
}
