//! The state of every replica, as `kairn status` reports it.

use kairn_protocol::{
    BatchId, BusinessStatus, GatewayView, HistoryCopies, HistoryEpoch, NetworkId, NetworkView,
    Problem, ReplicaId, ReplicaRole, ReplicaStatus, ScheduleSlip, StorageStatus,
};
use serde::Serialize;

#[derive(Serialize)]
pub struct NetworkStatus {
    pub(super) network_id: NetworkId,
    /// Whether a majority of the replicas takes commands.
    pub(super) is_available: bool,
    /// This and the next three are `None` if no replica has reported them.
    pub(super) rules_version: Option<u32>,
    pub(super) is_paused: Option<bool>,
    pub(super) history_epoch: Option<HistoryEpoch>,
    pub(super) history_copies: Option<HistoryCopies>,
    /// `None` without a calendar.
    pub(super) business_day: Option<BusinessStatus>,
    /// An accepted activation whose first batch has not frozen.
    pub(super) pending_rules: Option<PendingRules>,
    /// The most that any replica has seen since it started.
    pub(super) schedule_slip: Option<ScheduleSlip>,
    /// Outages first.
    pub problems: Vec<Problem>,
    pub replicas: Vec<ReplicaEntry>,
    pub(super) gateways: Vec<GatewayView>,
}

#[derive(Serialize)]
pub(super) struct PendingRules {
    pub version: u32,
    pub first_batch: BatchId,
}

#[derive(Default, Serialize)]
pub struct ReplicaEntry {
    pub id: ReplicaId,
    pub address: String,
    pub status: Option<ReplicaStatus>,
    pub storage: Option<StorageStatus>,
    #[serde(skip)]
    pub(super) network: Option<NetworkView>,
    #[serde(skip)]
    pub(super) business_day: Option<BusinessStatus>,
    #[serde(skip)]
    pub(super) problems: Vec<Problem>,
    #[serde(skip)]
    pub(super) slip: Option<ScheduleSlip>,
    pub(super) error: Option<String>,
    /// Whether it has refused the network or the key.
    #[serde(skip)]
    pub(super) is_refusing: bool,
}

impl NetworkStatus {
    /// Returns whether a replica answers, but does not say which history it has.
    pub(super) fn has_uncounted_replica(&self) -> bool {
        self.replicas.iter().any(|replica| replica.status.is_some() && replica.storage.is_none())
    }
}

impl ReplicaEntry {
    /// Returns whether the replica takes commands, which it does before its history is complete.
    pub fn is_caught_up(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.is_serving)
            || self.storage.as_ref().is_some_and(|storage| storage.is_caught_up)
    }
}

/// The newest state ranks highest. A replica that missed a restore can have the highest index, and
/// after a wrong clock the highest term, but then does not rejoin.
pub(super) fn rank_status(status: &ReplicaStatus) -> impl Ord + use<> {
    (status.role != ReplicaRole::Rejoining, status.term, status.applied_index)
}
