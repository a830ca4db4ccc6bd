//! Reads settled history from one replica as fast as it answers.

use std::{cell::Cell, convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use kairn_client::{Client, ClientError};
use kairn_protocol::{BatchId, MemberId, ReplicaStatus};

use super::{Fault, context::format_replicas, schedule::HISTORY_READ_BATCHES};
use crate::clock::Poller;

/// The first members, of which one is a workload's dealer, read beside the auditor.
const READER_COUNT: usize = 4;
/// How much longer than planned the reads may go on without any statement.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// The time after a failed read within which a replica must report a later term.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn read_old_history(fault: &Fault<'_>) -> Result<String> {
    let (mut replicas, counts) = (fault.shuffle_replicas(true).await?, ReadCounts::default());
    replicas.truncate(2);
    fault.record_start(&replicas);
    fault.group.wait_for_batch(BatchId::FIRST).await?;
    let reads = replicas.iter().map(|replica| {
        let members = fault.group.members.iter().take(READER_COUNT);
        let members = members.map(|it| (it.id, it.endpoint.create_client().with_replica(*replica)));
        let auditor = fault.monitor.endpoint.create_client().with_replica(*replica);
        read_history_with_retries(fault, auditor, members.collect(), &counts)
    });
    let duration = Duration::from_millis(HISTORY_READ_BATCHES * fault.get_batch_interval_ms());
    let start = tokio::time::Instant::now();
    let wait_for_end = async {
        tokio::time::sleep(duration).await;
        let poller = Poller::new("a statement has been read", READ_TIMEOUT);
        while counts.statement_count.get() == 0 {
            poller.wait_for_retry().await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        biased;
        Err(error) = try_join_all(reads) => return Err(error),
        result = wait_for_end => result?,
    }
    let (duration, retry_count) = (start.elapsed(), counts.retry_count.get());
    let (megabytes, count) = (counts.byte_count.get() / 1_000_000, counts.statement_count.get());
    let replicas = format_replicas(&replicas);
    Ok(format!(
        "{replicas} served {megabytes} MB of events and {count} statements in {duration:.1?}, \
         with {retry_count} retries"
    ))
}

/// The amounts that have been read.
#[derive(Default)]
struct ReadCounts {
    byte_count: Cell<usize>,
    statement_count: Cell<usize>,
    retry_count: Cell<usize>,
}

/// A client of one replica makes one attempt, which fails during any election. So each retry needs a
/// further term, and any other failure ends the run.
async fn read_history_with_retries(
    fault: &Fault<'_>,
    auditor: Client,
    members: Vec<(MemberId, Client)>,
    counts: &ReadCounts,
) -> Result<Infallible> {
    loop {
        let term = fault.monitor.wait_for_leader().await?.term;
        fault.monitor.wait_until_healthy().await?;
        let Err(error) = read_history(&auditor, &members, counts).await;
        if !matches!(error.downcast_ref(), Some(ClientError::Unavailable { .. })) {
            return Err(error);
        }
        let has_later_term = |status: &ReplicaStatus| status.term > term;
        let election =
            fault.monitor.wait_for_any("a term begins", ELECTION_TIMEOUT, has_later_term);
        if election.await.is_err() {
            return Err(error.context(format!("a read failed in term {term}, without an election")));
        }
        counts.retry_count.update(|count| count + 1);
    }
}

/// Returns the settled batches, oldest first.
async fn list_settled_batches(client: &Client) -> Result<impl Iterator<Item = BatchId>> {
    Ok((1..=client.get_identity().await?.settled_batch.0).map(BatchId))
}

/// The auditor downloads every batch, as an audit does. Each of `members` asks for its statements,
/// and reads its stream from the start. All repeat until the future is dropped.
async fn read_history(
    auditor: &Client,
    members: &[(MemberId, Client)],
    counts: &ReadCounts,
) -> Result<Infallible> {
    let download_batches = async {
        loop {
            for batch_id in list_settled_batches(auditor).await? {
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
