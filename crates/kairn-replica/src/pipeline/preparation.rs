//! The first step: decodes and verifies entries, in parallel and without changing state.

use std::sync::Arc;

use futures::{
    FutureExt, StreamExt,
    future::{self, BoxFuture},
    stream,
};
use kairn_consensus::{ApplyPoint, Committed, Output, SnapshotPoint};
use kairn_ledger::PreparedEntry;
use kairn_protocol::ReplicaId;
use kairn_storage::PartialLookup;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};
use tokio_stream::wrappers::ReceiverStream;

use super::early_preparation::{EarlyEntry, State};
use crate::{ReplicaError, node::Node, relay::prepare_payloads, split::split_by_size};

/// The least payload that is worth two further changes of thread.
const JOB_BYTES: usize = 32 << 10;

type Job = BoxFuture<'static, Result<Prepared, ReplicaError>>;

/// Entries of consensus itself have no `PreparedEntry`.
type PreparedEntries = Vec<(ApplyPoint, Option<(PreparedEntry, PartialLookup)>)>;

/// What preparation hands to `Admission`, in log order.
pub(super) enum Prepared {
    Entries(PreparedEntries),
    /// Less than `JOB_BYTES`, which the thread of `Admission` prepares itself.
    SmallEntries(Vec<Committed>),
    InstallSnapshot {
        snapshot: SnapshotPoint,
        sender: ReplicaId,
        done: oneshot::Sender<Result<(), String>>,
    },
}

pub(super) async fn prepare_output(
    node: Arc<Node>,
    output: mpsc::Receiver<Output>,
    sender: mpsc::Sender<Prepared>,
) -> Result<(), ReplicaError> {
    let jobs = ReceiverStream::new(output).flat_map(|it| stream::iter(create_jobs(&node, it)));
    let mut jobs = jobs.boxed().buffered(node.core_count.min(8)).boxed();
    while let Some(prepared) = jobs.next().await {
        if sender.send(prepared?).await.is_err() {
            break;
        }
    }
    Ok(())
}

/// Splits a run of entries into jobs of about `JOB_BYTES`, so that a backlog uses every core.
fn create_jobs(node: &Arc<Node>, output: Output) -> Vec<Job> {
    let get_length = |entry: &Committed| entry.payload.as_ref().map_or(0, |payload| payload.len());
    let create_job = |entries: &[Committed]| {
        let (node, entries) = (node.clone(), entries.to_vec());
        let prepare = |node: &Node| prepare_committed(node, entries).map(Prepared::Entries);
        async move { node.run_blocking(prepare).await }.boxed()
    };
    let prepared = match output {
        Output::Entries(entries) if entries.iter().map(get_length).sum::<usize>() >= JOB_BYTES => {
            return split_by_size(&entries, JOB_BYTES, get_length).map(create_job).collect();
        }
        Output::Entries(entries) => Prepared::SmallEntries(entries),
        Output::InstallSnapshot { snapshot, sender, done } => {
            Prepared::InstallSnapshot { snapshot, sender, done }
        }
    };
    vec![future::ok(prepared).boxed()]
}

pub(super) fn prepare_committed(
    node: &Node,
    committed: Vec<Committed>,
) -> Result<PreparedEntries, ReplicaError> {
    let start = Instant::now();
    let payloads = committed.iter().filter_map(|entry| entry.payload.as_ref());
    node.snapshots.add_log_bytes(payloads.clone().map(|payload| payload.len() as u64).sum());
    let payloads =
        committed.iter().filter_map(|it| Some((it.point.get_index(), it.payload.as_ref()?)));
    let take_early =
        |(index, payload)| (index, payload, node.early_preparation.take_entry(index, payload));
    let entries = Vec::from_iter(payloads.map(take_early));
    let late_payloads = entries.iter().filter(|it| it.2.is_none()).map(|it| &it.1[..]);
    let late = prepare_payloads(node, late_payloads).map_err(|error| {
        ReplicaError::Config(format!(
            "the log holds an entry that this version cannot read: {error}"
        ))
    })?;
    let trade_index = node.trade_index.read().clone();
    let mut late = late.into_iter();
    let mut prepared = entries.into_iter().map(|(index, _, early)| {
        let prepared = early.or_else(|| late.next()).expect("each payload is prepared once");
        let entry = prepared.register_origins(node, index, start);
        // After a failure `Admission` does the whole lookup, and reports a failure of its own.
        let lookup = trade_index.start_lookup(entry.lookups()).unwrap_or_default();
        (entry, lookup)
    });
    let entries = committed
        .iter()
        .map(|entry| (entry.point.clone(), entry.payload.as_ref().and_then(|_| prepared.next())));
    Ok(entries.collect())
}

pub(super) async fn prepare_appended_entries(
    node: Arc<Node>,
    mut jobs: mpsc::Receiver<Arc<EarlyEntry>>,
) -> Result<(), ReplicaError> {
    while let Some(entry) = jobs.recv().await {
        let mut state = entry.state.lock();
        // An entry that cannot be decoded is reported if it commits.
        if matches!(*state, State::Waiting)
            && let Ok(mut prepared) = prepare_payloads(&node, [&entry.payload[..]].into_iter())
        {
            *state = State::Prepared(Box::new(prepared.remove(0)));
        }
    }
    Ok(())
}
