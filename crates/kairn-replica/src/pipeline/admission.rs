//! The thread that runs `Admission` and the trade-id index, and acknowledges trades.

use std::sync::Arc;

use kairn_consensus::{ApplyPoint, FatalError};
use kairn_gateway::{OLD_TRADE_AGE_BATCHES, REPEATED_TRADE_COST_BYTES};
use kairn_ledger::{Admission, AdmittedEntry, PreparedEntry};
use kairn_protocol::{Capability, HistoryEpochId, LogIndex, MemberId, Principal};
use kairn_storage::{PartialLookup, StorageError, TradeIndex};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::{
    preparation::{Prepared, prepare_committed},
    settlement::Admitted,
};
use crate::{
    ReplicaError,
    node::Node,
    peer::check_settled_digest,
    relay::deliver_replies,
    snapshot::{self, AdmissionSnapshot, LedgerState},
    stored_format::start_format_3,
    watch::wait_until,
};

/// The trades per core that may wait for `Settlement` while it nets a batch.
const BACKLOG_TRADES_PER_CORE: usize = 1 << 20;
/// The memory of one waiting entry's commands, counted in trades.
const ENTRY_COST_TRADES: usize = 128;

/// Returns the trades that may wait for `Settlement`.
pub(crate) fn count_backlog_trades(node: &Node) -> usize {
    BACKLOG_TRADES_PER_CORE * node.core_count.min(8)
}

pub(super) struct AdmissionStage {
    node: Arc<Node>,
    trade_index: TradeIndex,
    settlement: mpsc::Sender<Admitted>,
    backlog: Arc<Semaphore>,
    /// The term of the last applied entry, unless a snapshot covers it.
    applied_term: Option<u64>,
    /// The history epoch of the leader that committed the first entry after the snapshot.
    commit_epoch: Option<HistoryEpochId>,
    is_format_3: bool,
}

impl AdmissionStage {
    pub fn new(
        node: Arc<Node>,
        trade_index: TradeIndex,
        settlement: mpsc::Sender<Admitted>,
        index: LogIndex,
    ) -> Self {
        publish_progress(&node, &node.admission.lock(), index);
        publish_all_streams(&node, &node.admission.lock());
        let backlog = Arc::new(Semaphore::new(count_backlog_trades(&node)));
        Self {
            node,
            trade_index,
            settlement,
            backlog,
            applied_term: None,
            commit_epoch: None,
            is_format_3: false,
        }
    }

    pub async fn run(mut self, mut input: mpsc::Receiver<Prepared>) -> Result<(), ReplicaError> {
        self.update_stored_format()?;
        while let Some(prepared) = input.recv().await {
            match prepared {
                Prepared::Entries(entries) => {
                    for (point, entry) in entries {
                        self.apply_entry(point, entry).await?;
                    }
                }
                Prepared::SmallEntries(entries) => {
                    for (point, entry) in prepare_committed(&self.node, entries)? {
                        self.apply_entry(point, entry).await?;
                    }
                }
                Prepared::InstallSnapshot { snapshot, sender, done } => {
                    check_settled_digest(&self.node, sender).await?;
                    let state = snapshot::download_snapshot(
                        &self.node,
                        &snapshot,
                        sender,
                        self.applied_term,
                        self.commit_epoch,
                    )
                    .await;
                    let result = state.as_ref().map(drop).map_err(|error| format!("{error:#}"));
                    tracing::info!(index = snapshot.point.get_index(), %sender, ?result, "snapshot download ended");
                    match state.map_err(anyhow::Error::downcast::<FatalError>) {
                        Ok(state) => {
                            self.node.peers.set_voters(snapshot.point.get_voters());
                            self.replace_state(state).await;
                            self.update_stored_format()?;
                        }
                        Err(Ok(fatal_error)) => return Err(fatal_error.into()),
                        // After any other error, the sender offers a snapshot again.
                        Err(Err(error)) => find_disk_failure(error).map_or(Ok(()), Err)?,
                    }
                    let _ = done.send(result);
                }
            }
        }
        Ok(())
    }

    async fn apply_entry(
        &mut self,
        point: ApplyPoint,
        entry: Option<(PreparedEntry, PartialLookup)>,
    ) -> Result<(), ReplicaError> {
        let (node, index) = (&self.node, point.get_index());
        // The genesis state has index 0 too, like the log's first entry.
        let last_index = node.progress.admission.borrow().index;
        assert_eq!(index.saturating_sub(1), last_index, "Admission applies each entry once");
        node.early_preparation.drop_entries(index);
        self.applied_term = Some(point.get_term());
        self.commit_epoch.get_or_insert_with(|| node.consensus.get_vote_epoch());
        let Some((entry, lookup)) = entry else {
            node.peers.set_voters(point.get_voters());
            node.progress.admission.send_modify(|progress| progress.index = index);
            let _ = self.settlement.send(Admitted::Blank { index }).await;
            return Ok(());
        };
        apply_late_totals(node, &entry).await;
        let cost_trades = (entry.lookups().len() + ENTRY_COST_TRADES).min(BACKLOG_TRADES_PER_CORE);
        let permit = self
            .backlog
            .clone()
            .acquire_many_owned(cost_trades as u32)
            .await
            .expect("the semaphore is never closed");

        let (entry, snapshot) = self.admit_entry(point, entry, lookup)?;
        self.update_stored_format()?;
        let _ =
            self.settlement.send(Admitted::Entry { index, entry, snapshot, _permit: permit }).await;
        Ok(())
    }

    fn update_stored_format(&mut self) -> Result<(), ReplicaError> {
        let get_rules = || self.node.admission.lock().get_active_rules();
        if !self.is_format_3 && get_rules().has(Capability::StoredFormat3) {
            start_format_3(&self.node)?;
            self.is_format_3 = true;
        }
        Ok(())
    }

    fn admit_entry(
        &mut self,
        point: ApplyPoint,
        entry: PreparedEntry,
        lookup: PartialLookup,
    ) -> Result<(AdmittedEntry, Option<Box<AdmissionSnapshot>>), ReplicaError> {
        let (node, index) = (&self.node, point.get_index());
        let matches = self.trade_index.finish_lookup(entry.lookups(), lookup)?;
        let new_key_count = matches.iter().filter(|record| record.is_none()).count();
        let mut admission = node.admission.lock();
        // Replaying an old duplicate reads the disk again, so it brings the next snapshot closer.
        let collecting_batch = admission.pipeline().collecting_batch();
        let batches = matches.iter().flatten().map(|record| record.number.batch_id());
        let old_count =
            batches.filter(|it| it.0 + OLD_TRADE_AGE_BATCHES <= collecting_batch.0).count();
        node.snapshots.add_log_bytes((old_count * REPEATED_TRADE_COST_BYTES) as u64);
        let output =
            admission.apply(index, entry, &matches, |keys| self.trade_index.lookup(keys))?;
        assert!(
            output.new_records.len() - output.party_record_count <= new_key_count,
            "entry {index} records a key that the trade-id index has already"
        );
        check_rules_supported(node, &admission)?;
        // The directory is published first, so that a member admitted by this entry can connect at once.
        publish_directory(node, &admission);
        if output.admitted.is_freeze() {
            publish_all_streams(node, &admission);
        } else {
            node.proposals.record_applied_sequences(&admission, output.admitted.iter_signers());
        }
        let counterparties = output.admitted.iter_unmatched_counterparties();
        node.proposals.expected_matches.lock().add_trades(counterparties);
        deliver_replies(node, index, output.replies, false);
        self.trade_index.insert(&output.new_records)?;
        self.trade_index.drop_dates_before(admission.index_floor());
        let snapshot = output.admitted.is_snapshot_due().then(|| {
            Box::new(AdmissionSnapshot {
                point,
                admission: admission.clone(),
                trade_index: self.trade_index.checkpoint(),
            })
        });
        publish_progress(node, &admission, index);
        Ok((output.admitted, snapshot))
    }

    async fn replace_state(&mut self, state: LedgerState) {
        let LedgerState { index, admission, settlement, trade_index } = state;
        let (done, replaced) = oneshot::channel();
        let _ = self
            .settlement
            .send(Admitted::Snapshot { index, settlement: Box::new(settlement), done })
            .await;
        // The other stage ends only when the whole replica does.
        let _ = replaced.await;
        *self.node.trade_index.write() = trade_index.get_reader();
        (self.trade_index, self.applied_term, self.commit_epoch) = (trade_index, None, None);
        let mut current = self.node.admission.lock();
        *current = admission;
        publish_directory(&self.node, &current);
        publish_all_streams(&self.node, &current);
        publish_progress(&self.node, &current, index);
    }
}

/// Applies the last settled batch's totals once `Settlement` has them, and waits only if `entry` needs them.
async fn apply_late_totals(node: &Node, entry: &PreparedEntry) {
    let Some(batch_id) = node.admission.lock().get_late_batch() else { return };
    if node.admission.lock().needs_late_totals(entry) {
        wait_until(&node.progress.final_totals, |it| {
            it.as_ref().is_some_and(|it| it.batch_id() == batch_id)
        })
        .await;
    }
    let totals = node.progress.final_totals.borrow().clone();
    totals.inspect(|totals| node.admission.lock().apply_late_totals(totals));
}

/// Streams become ordered at a `Freeze`, for all members at once.
fn publish_all_streams(node: &Node, admission: &Admission) {
    let members = (0..admission.directory().member_count() as u16).map(MemberId);
    node.proposals.record_applied_sequences(admission, members.map(Principal::Member));
}

/// Returns a download's `error` if this replica's disk caused it. Its store then refuses every write.
fn find_disk_failure(error: anyhow::Error) -> Option<ReplicaError> {
    let error =
        error.downcast().map(ReplicaError::Storage).or_else(anyhow::Error::downcast).ok()?;
    matches!(error, ReplicaError::Storage(StorageError::Io(_))).then_some(error)
}

/// Stops a build that would collect a batch under older rules than the log demands.
fn check_rules_supported(node: &Node, admission: &Admission) -> Result<(), ReplicaError> {
    let batch_id = admission.pipeline().collecting_batch();
    let (required, supported) =
        (admission.directory().get_rules(batch_id).version(), node.get_supported_rules());
    if required > supported {
        return Err(ReplicaError::UnsupportedRules { batch_id, required, supported });
    }
    Ok(())
}

fn publish_directory(node: &Node, admission: &Admission) {
    let directory = admission.directory();
    if !Arc::ptr_eq(directory, &node.directory.read()) {
        *node.directory.write() = directory.clone();
        node.peers.update_directory(directory);
        node.relay.update_directory(directory);
    }
}

fn publish_progress(node: &Node, admission: &Admission, index: LogIndex) {
    let (pipeline, parameters) = (admission.pipeline(), admission.directory().parameters());
    let previous_view = *node.progress.pipeline.borrow();
    node.update_pipeline(|view| {
        view.pipeline = pipeline;
        view.history_epoch = admission.history_epoch().id;
        view.is_paused = admission.is_paused();
        view.ledger_time_ms = admission.time_ms();
        view.max_collection_ms = admission.get_max_collection_ms();
        view.batch_interval_ms = parameters.batch_interval_ms;
        view.funding_timeout_ms = parameters.funding_timeout_ms;
        view.needs_majority_time = admission.get_active_rules().has(Capability::BusinessDay);
    });
    let (view, is_serving) = (*node.progress.pipeline.borrow(), *node.health.is_serving.borrow());
    node.telemetry.slip.lock().observe_entry(&previous_view, &view, is_serving);
    *node.progress.signer_sets.lock() = admission.list_signer_sets();
    node.progress.business_clock.lock().clone_from(admission.business_clock());
    node.consensus.update_report(|report| report.applied.admission = index);
    node.progress.admission.send_modify(|progress| {
        progress.index = index;
        progress.collecting_trade_count = admission.collecting_trade_count().into();
        progress.unsettled_trade_count = admission.count_unsettled_trades();
        progress.unmatched_trade_count = admission.count_unmatched_trades();
        progress.accepted_trade_count = admission.accepted_trade_count();
        progress.max_batches_in_flight =
            progress.max_batches_in_flight.max(pipeline.count_batches_in_flight());
        progress.pipeline = pipeline;
        progress.ledger_date =
            admission.get_active_rules().has(Capability::DateReports).then(|| admission.get_date());
        progress.rules = Some(admission.get_active_rules());
        progress.history_epoch = admission.history_epoch().id;
        progress.settled_digest = admission.chain().digest;
    });
}
