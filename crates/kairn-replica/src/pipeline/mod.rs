//! Applies committed entries in three steps, each on its own threads, so that netting never delays
//! an acknowledgement: preparation (in parallel; it changes no state), `Admission` and `Settlement`.

mod admission;
mod settlement;

use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use kairn_consensus::{ApplyPoint, Committed, Output, SnapshotPoint};
use kairn_ledger::PreparedEntry;
use kairn_protocol::{LogIndex, ReplicaId};
use kairn_storage::{History, PartialLookup, TradeIndex};
use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::ReceiverStream;

use self::{admission::AdmissionStage, settlement::SettlementStage};
use crate::{
    ReplicaError, node::Node, relay::prepare_payloads, split::split_by_size, startup::Supervisor,
};

/// The entries that may wait for `Settlement`. `AdmissionStage` also bounds their trades.
const MAX_ADMITTED_ENTRIES: usize = 8192;

/// What preparation hands to `Admission`, in log order.
enum Prepared {
    /// Entries of consensus itself have no `PreparedEntry`.
    Entries(Vec<(ApplyPoint, Option<(PreparedEntry, PartialLookup)>)>),
    InstallSnapshot {
        snapshot: SnapshotPoint,
        sender: ReplicaId,
        done: oneshot::Sender<Result<(), String>>,
    },
}

/// Starts the stages on the state in `node`, which has applied the log through `index`.
pub(crate) fn start_stages(
    node: &Arc<Node>,
    supervisor: &Supervisor,
    output: mpsc::Receiver<Output>,
    trade_index: TradeIndex,
    history: History,
    index: LogIndex,
) {
    let (prepared_sender, prepared) = mpsc::channel(2);
    let (admitted_sender, admitted) = mpsc::channel(MAX_ADMITTED_ENTRIES);
    let admission = AdmissionStage::new(node.clone(), trade_index, admitted_sender, index);
    let settlement = SettlementStage::new(node.clone(), history, index);
    let (preparation, admission) =
        (prepare_output(node.clone(), output, prepared_sender), admission.run(prepared));
    // On one core, a further thread for preparation only adds context switches.
    if node.core_count == 1 {
        let stages = async { tokio::try_join!(biased; preparation, admission).map(drop) };
        node.environment.spawn_worker("admission", supervisor.supervise(stages));
    } else {
        supervisor.spawn(preparation);
        node.environment.spawn_worker("admission", supervisor.supervise(admission));
    }
    node.environment.spawn_worker("settlement", supervisor.supervise(settlement.run(admitted)));
}

async fn prepare_output(
    node: Arc<Node>,
    output: mpsc::Receiver<Output>,
    sender: mpsc::Sender<Prepared>,
) -> Result<(), ReplicaError> {
    let jobs = ReceiverStream::new(output).flat_map(split_output).map(|output| async {
        match output {
            Output::Entries(entries) if node.core_count == 1 => prepare_committed(&node, entries),
            Output::Entries(entries) => {
                node.run_blocking(|node| prepare_committed(node, entries)).await
            }
            Output::InstallSnapshot { snapshot, sender, done } => {
                Ok(Prepared::InstallSnapshot { snapshot, sender, done })
            }
        }
    });
    let mut jobs = jobs.buffered(node.core_count.min(8));
    while let Some(prepared) = jobs.next().await {
        if sender.send(prepared?).await.is_err() {
            break;
        }
    }
    Ok(())
}

/// Splits a run of entries into jobs of about `JOB_BYTES`, so that a backlog uses every core.
fn split_output(output: Output) -> impl Stream<Item = Output> {
    const JOB_BYTES: usize = 32 << 10;
    let Output::Entries(entries) = output else { return stream::iter(vec![output]) };
    let get_length = |entry: &Committed| entry.payload.as_ref().map_or(0, |payload| payload.len());
    let jobs =
        split_by_size(&entries, JOB_BYTES, get_length).map(|job| Output::Entries(job.to_vec()));
    stream::iter(jobs.collect::<Vec<_>>())
}

fn prepare_committed(node: &Node, committed: Vec<Committed>) -> Result<Prepared, ReplicaError> {
    let payloads = committed.iter().filter_map(|entry| entry.payload.as_ref());
    node.snapshots.add_log_bytes(payloads.clone().map(|payload| payload.len() as u64).sum());
    let payloads =
        committed.iter().filter_map(|it| Some((it.point.get_index(), it.payload.as_deref()?)));
    let prepared = prepare_payloads(node, payloads).map_err(|error| {
        ReplicaError::Config(format!(
            "the log holds an entry that this version cannot read: {error}"
        ))
    })?;
    let trade_index = node.trade_index.read().clone();
    let mut prepared = prepared.into_iter().map(|entry| {
        // After a failure `Admission` does the whole lookup, and reports a failure of its own.
        let lookup = trade_index.start_lookup(entry.lookups()).unwrap_or_default();
        (entry, lookup)
    });
    let entries = committed
        .into_iter()
        .map(|entry| (entry.point, entry.payload.and_then(|_| prepared.next())));
    Ok(Prepared::Entries(entries.collect()))
}
