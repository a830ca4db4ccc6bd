//! Applies committed entries in three steps, each on its own threads, so that netting never delays
//! an acknowledgement: preparation (in parallel; it changes no state), `Admission` and `Settlement`.

mod admission;
mod early_preparation;
mod expected_matches;
mod preparation;
mod settlement;

use std::sync::Arc;

use kairn_consensus::Output;
use kairn_protocol::LogIndex;
use kairn_storage::{History, TradeIndex};
use tokio::sync::mpsc;

use self::{
    admission::AdmissionStage,
    early_preparation::EarlyEntry,
    preparation::{prepare_appended_entries, prepare_output},
    settlement::SettlementStage,
};
pub(crate) use self::{admission::count_backlog_trades, early_preparation::EarlyPreparation};
use crate::{node::Node, supervisor::Supervisor};

/// The jobs that may wait for `Admission`. Each takes it about a millisecond, and on a busy machine the task that
/// passes them on can wait for a core much longer.
const MAX_PREPARED_JOBS: usize = 32;
/// The entries that may wait for `Settlement`. `AdmissionStage` also bounds their trades.
const MAX_ADMITTED_ENTRIES: usize = 8192;

/// Starts the stages on the state in `node`, which has applied the log through `index`.
pub(crate) fn start_stages(
    node: &Arc<Node>,
    supervisor: &Supervisor,
    (appended_entries, output): (mpsc::Receiver<Arc<EarlyEntry>>, mpsc::Receiver<Output>),
    trade_index: TradeIndex,
    history: History,
    index: LogIndex,
) {
    let (prepared_sender, prepared) = mpsc::channel(MAX_PREPARED_JOBS);
    let (admitted_sender, admitted) = mpsc::channel(MAX_ADMITTED_ENTRIES);
    let admission = AdmissionStage::new(node.clone(), trade_index, admitted_sender, index);
    let settlement = SettlementStage::new(node.clone(), history, index);
    supervisor.spawn(prepare_output(node.clone(), output, prepared_sender));
    let early_preparation = prepare_appended_entries(node.clone(), appended_entries);
    node.environment.spawn_worker("preparation", supervisor.supervise(early_preparation));
    node.environment.spawn_worker("admission", supervisor.supervise(admission.run(prepared)));
    node.environment.spawn_worker("settlement", supervisor.supervise(settlement.run(admitted)));
    let retention = supervisor.supervise(expected_matches::retain_expected_records(node.clone()));
    node.environment.spawn_worker("index-retention", retention);
}
