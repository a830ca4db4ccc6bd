//! Reads settled history from one replica as fast as it answers.

use std::{cell::Cell, convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use kairn_client::Client;
use kairn_protocol::{BatchId, MemberId};

use super::{Fault, context::format_replicas, schedule::HISTORY_READ_BATCHES};

/// The first members, of which one is a workload's dealer, read beside the auditor.
const READER_COUNT: usize = 4;

pub async fn read_old_history(fault: &Fault<'_>) -> Result<String> {
    let (mut replicas, counts) = (fault.shuffle_replicas(true).await?, ReadCounts::default());
    replicas.truncate(2);
    fault.record_start(&replicas);
    fault.group.wait_for_batch(BatchId::FIRST).await?;
    let reads = replicas.iter().map(|replica| {
        let members = fault.group.members.iter().take(READER_COUNT);
        let members = members.map(|it| (it.id, it.endpoint.create_client().with_replica(*replica)));
        let auditor = fault.monitor.endpoint.create_client().with_replica(*replica);
        read_history(auditor, members.collect(), &counts)
    });
    let duration = Duration::from_millis(HISTORY_READ_BATCHES * fault.get_batch_interval_ms());
    tokio::time::timeout(duration, try_join_all(reads)).await.ok().transpose()?;
    let (megabytes, count) = (counts.byte_count.get() / 1_000_000, counts.statement_count.get());
    let replicas = format_replicas(&replicas);
    Ok(format!("{replicas} served {megabytes} MB of events and {count} statements in {duration:?}"))
}

/// The amounts that have been read.
#[derive(Default)]
struct ReadCounts {
    byte_count: Cell<usize>,
    statement_count: Cell<usize>,
}

/// Returns the settled batches, oldest first.
async fn list_settled_batches(client: &Client) -> Result<impl Iterator<Item = BatchId>> {
    Ok((1..=client.get_identity().await?.settled_batch.0).map(BatchId))
}

/// The auditor downloads every batch, as an audit does. Each of `members` asks for its statements,
/// and reads its stream from the start. All repeat until the future is dropped.
async fn read_history(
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
