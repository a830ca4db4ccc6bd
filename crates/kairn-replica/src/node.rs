//! The state that a replica's tasks share.

mod health;
mod progress;
mod telemetry;

use std::sync::{Arc, atomic::AtomicUsize};

use kairn_consensus::Consensus;
use kairn_coordinator::schedule::PipelineView;
use kairn_gateway::{Intake, broadcast::BroadcastStore};
use kairn_ledger::{Admission, Directory, Settlement, SettlementOptions};
use kairn_platform::Environment;
use kairn_protocol::{LogIndex, NetworkId, ReplicaId, SecretKey};
use kairn_storage::{HistoryHandle, TradeIndexReader};
use parking_lot::{Mutex, RwLock};
use tokio::{sync::watch, time::Instant};

pub(crate) use self::{
    health::Health,
    progress::{Progress, SettlementProgress},
    telemetry::Telemetry,
};
use crate::{
    Faults, ReplicaConfig,
    batches::RecentBatches,
    durability::Durability,
    holder_records::HolderRecords,
    leader::ProposalQueue,
    peer::{Attestations, PeerTable},
    pipeline::EarlyPreparation,
    read_pacer::ReadPacer,
    relay::Relay,
    snapshot::Snapshots,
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

    /// The free memory that the heap should have, until the worker that touches it has read this.
    pub burst_bytes: AtomicUsize,
    pub telemetry: Telemetry,
    pub progress: Progress,
    pub health: Health,
    pub faults: watch::Sender<Faults>,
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
        self.progress.pipeline.send_if_modified(|view| {
            let previous = *view;
            change(view);
            *view != previous
        });
    }

    /// Returns the previous value.
    pub fn set_serving(&self, is_serving: bool) -> bool {
        self.consensus.update_report(|report| report.is_serving = is_serving);
        let was_serving = *self.health.is_serving.borrow();
        if was_serving != is_serving {
            let is_scheduled = self.progress.pipeline.borrow().pipeline.next_close_ms.is_some();
            *self.health.serving_change_time.lock() = is_scheduled.then(Instant::now);
            self.peers.set_directory_current(is_serving);
            self.health.is_serving.send_replace(is_serving);
        }
        was_serving
    }

    pub async fn wait_for_admission(&self, index: LogIndex) {
        wait_until(&self.progress.admission, |progress| progress.index >= index).await;
    }

    pub async fn wait_for_settlement(&self, index: LogIndex) {
        wait_until(&self.progress.settlement, |progress| progress.index >= index).await;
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
