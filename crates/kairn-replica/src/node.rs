//! The state that a replica's tasks share.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize},
};

use kairn_consensus::Consensus;
use kairn_coordinator::{funding::FundingAnswers, schedule::PipelineView};
use kairn_gateway::{Intake, broadcast::BroadcastStore};
use kairn_ledger::{
    Admission, BusinessClock, Directory, FinalTotals, Proposal, Settlement, SettlementOptions,
};
use kairn_platform::{Environment, UsageHistory};
use kairn_protocol::{
    Digest, HistoryEpochId, LogIndex, NetworkId, PipelineState, ReplicaId, ReplicaKey, Rules,
    SecretKey, TradeDate,
};
use kairn_storage::{HistoryHandle, TradeIndexReader};
use parking_lot::{Mutex, RwLock};
use tokio::{sync::watch, time::Instant};

use crate::{
    Faults, ReplicaConfig,
    batches::RecentBatches,
    durability::Durability,
    gateway_usage::GatewayUsage,
    holder_records::HolderRecords,
    leader::ProposalQueue,
    monitoring::Metrics,
    peer::{Attestations, PeerTable},
    pipeline::EarlyPreparation,
    read_pacer::ReadPacer,
    relay::Relay,
    snapshot::Snapshots,
    timeline::{SlipTracker, Timelines},
    watch::wait_until,
};

pub(crate) struct Node {
    pub id: ReplicaId,
    pub key: SecretKey,
    pub network_id: NetworkId,
    pub config: ReplicaConfig,
    pub environment: Environment,
    pub core_count: usize,
    pub consensus: Consensus,
    pub peers: Arc<PeerTable>,

    /// Each stage is locked while it applies an entry, so other tasks lock it only off the runtime.
    pub admission: Mutex<Admission>,
    pub settlement: Mutex<Settlement>,
    pub directory: RwLock<Arc<Directory>>,
    pub early_preparation: Arc<EarlyPreparation>,
    pub trade_index: RwLock<TradeIndexReader>,
    pub history: HistoryHandle,
    pub holder_records: HolderRecords,
    pub durability: Durability,
    pub read_pacer: ReadPacer,
    pub snapshots: Snapshots,
    pub batches: RecentBatches,
    pub attestations: Attestations,
    /// That of the embedded gateway, for direct callers.
    pub intake: Intake,
    pub proposals: ProposalQueue,
    pub broadcast: Arc<BroadcastStore>,
    pub relay: Relay,
    pub metrics: Metrics,
    pub timelines: Timelines,
    pub slip: Mutex<SlipTracker>,
    pub usage: Arc<Mutex<UsageHistory>>,
    pub gateway_usage: GatewayUsage,

    pub admission_progress: watch::Sender<AdmissionProgress>,
    pub settlement_progress: watch::Sender<SettlementProgress>,
    /// The last closed batch's result and signers. `settlement` stays locked for a while after it has both.
    pub last_result: Mutex<Option<(Arc<Proposal>, Vec<ReplicaKey>)>>,
    /// Those of the last closed batch; see [`Admission::get_late_batch`].
    pub final_totals: watch::Sender<Option<Arc<FinalTotals>>>,
    /// Changes only when a batch changes phase.
    pub pipeline: watch::Sender<PipelineView>,
    /// Those of the last batch that was open for funding.
    pub funding_answers: Mutex<FundingAnswers>,
    /// See [`Admission::list_signer_sets`].
    pub signer_sets: Mutex<[Vec<ReplicaId>; 3]>,
    /// A copy of that of `Admission`, whose lock a large entry can hold for long.
    pub business_clock: Mutex<BusinessClock>,
    /// The index of history's newest funding calls or statements, which subscribers get without delay.
    pub urgent_index: watch::Sender<LogIndex>,
    /// Whether the replica is in contact with a majority and has caught up. It then answers
    /// members, but reports itself serving only if it also has no pending repair.
    pub is_serving: watch::Sender<bool>,
    /// When `is_serving` last changed while batches were scheduled, which a new network's start is not.
    pub serving_change_time: Mutex<Option<Instant>>,
    pub is_disk_low: AtomicBool,
    /// The free memory that the heap should have, until the worker that touches it has read this.
    pub burst_bytes: AtomicUsize,
    pub faults: watch::Sender<Faults>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AdmissionProgress {
    pub index: LogIndex,
    pub accepted_trade_count: u64,
    pub collecting_trade_count: u64,
    pub unsettled_trade_count: u64,
    pub unmatched_trade_count: u64,
    pub max_batches_in_flight: u64,
    pub pipeline: PipelineState,
    /// The digest of the result of `pipeline.last_settled`.
    pub settled_digest: Digest,
    pub history_epoch: HistoryEpochId,
    /// `None` before rules 5, which lack `ReportDate`.
    pub ledger_date: Option<TradeDate>,
    /// The active rules, once the state is loaded.
    pub rules: Option<Rules>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SettlementProgress {
    pub index: LogIndex,
    pub settled_trade_count: u64,
    /// See [`Settlement::find_awaited_date`].
    pub awaited_date: Option<TradeDate>,
}

impl Node {
    pub fn get_directory(&self) -> Arc<Directory> {
        self.directory.read().clone()
    }

    /// Runs `job`, which may lock a stage or read the disk, off the runtime.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let node = self.clone();
        self.environment.run_blocking(move || job(&node)).await
    }

    /// Applies `change` to the pipeline view, and wakes its watchers if that altered it.
    pub fn update_pipeline(&self, change: impl FnOnce(&mut PipelineView)) {
        self.pipeline.send_if_modified(|view| {
            let previous = *view;
            change(view);
            *view != previous
        });
    }

    /// Returns the previous value.
    pub fn set_serving(&self, is_serving: bool) -> bool {
        self.consensus.update_report(|report| report.is_serving = is_serving);
        let was_serving = *self.is_serving.borrow();
        if was_serving != is_serving {
            let is_scheduled = self.pipeline.borrow().pipeline.next_close_ms.is_some();
            *self.serving_change_time.lock() = is_scheduled.then(Instant::now);
            self.peers.set_directory_current(is_serving);
            self.is_serving.send_replace(is_serving);
        }
        was_serving
    }

    pub async fn wait_for_admission(&self, index: LogIndex) {
        wait_until(&self.admission_progress, |progress| progress.index >= index).await;
    }

    pub async fn wait_for_settlement(&self, index: LogIndex) {
        wait_until(&self.settlement_progress, |progress| progress.index >= index).await;
    }

    /// Returns the version of the newest settlement rules that this replica implements.
    pub fn get_supported_rules(&self) -> u32 {
        self.faults.borrow().rules_version.unwrap_or(kairn_protocol::RULES_VERSION)
    }

    pub fn get_settlement_options(&self) -> SettlementOptions {
        SettlementOptions {
            is_parallel: self.core_count > 1,
            has_wrong_result_fault: self.faults.borrow().wrong_result,
            ..SettlementOptions::default()
        }
    }
}
