//! The state that the tasks of one replica share.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use kairn_coordinator::rejoin::{LogId, Rejoin};
use kairn_protocol::{LogIndex, ReplicaId};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::Instant,
};

use crate::{
    campaign_guards::{CampaignLimit, GrantedPreVote},
    clock::Clock,
    config::ConsensusConfig,
    delivery::{Delivery, StateMachine},
    detector::FailureDetector,
    distances::Distances,
    error::{ConsensusError, FatalError},
    incarnation::Incarnation,
    learner_check::LearnerCheck,
    lifecycle::Lifecycle,
    log::LogStore,
    network::Network,
    output::SnapshotPoint,
    presence::Presence,
    raft::Raft,
    reports::Reports,
    status::Status,
    transport::Transport,
};

/// Resolves to the entry's index once it is committed and delivered. It may be dropped.
pub type Proposal = BoxFuture<'static, Result<LogIndex, ConsensusError>>;

pub(crate) struct PendingProposal {
    pub payload: Bytes,
    pub term: u64,
    pub accepted: oneshot::Sender<Result<Shared<Proposal>, ConsensusError>>,
}

pub(crate) type PendingRead = oneshot::Sender<Result<LogIndex, ConsensusError>>;

pub(crate) struct Node {
    pub config: ConsensusConfig,
    pub incarnation: Incarnation,
    pub clock: Clock,
    pub lifecycle: Lifecycle,
    pub log: LogStore,
    pub delivery: Arc<Delivery>,
    pub transport: Arc<Transport>,
    pub detector: Arc<FailureDetector>,
    pub campaign_limit: Arc<CampaignLimit>,
    pub granted_pre_vote: GrantedPreVote,
    pub presence: Presence,
    pub distances: Distances,
    /// Held while a change of the membership is planned and committed.
    pub membership_lock: tokio::sync::Mutex<()>,
    pub reports: Arc<Reports>,
    pub rejoin: Mutex<Rejoin>,
    /// A replica that has joined the cluster although the own log named no other voter.
    pub added_signer: Mutex<Option<ReplicaId>>,
    pub status: watch::Sender<Status>,
    /// The replicas whose append stream has closed since the last check.
    pub closed_streams: watch::Sender<BTreeSet<ReplicaId>>,
    /// The replicas that should lead only if no other can.
    pub lagging_replicas: Mutex<BTreeSet<ReplicaId>>,
    /// The callers that are being polled at their address.
    pub pending_verifications: Mutex<BTreeSet<ReplicaId>>,
    /// Since when Rejoin's polls of each peer have given no report that counts.
    pub poll_failure_times: Mutex<BTreeMap<ReplicaId, Instant>>,
    pub last_proposal_time: Mutex<Option<Instant>>,
    pub proposals: mpsc::Sender<PendingProposal>,
    pub reads: mpsc::Sender<PendingRead>,
    pub raft_config: Arc<openraft::Config>,
    /// `None` until the vote floor is durable, and while the log is being copied.
    pub raft: Mutex<Option<Raft>>,
}

impl Node {
    /// Runs `task` until it ends or the replica stops.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<Option<T>> {
        let lifecycle = self.lifecycle.clone();
        tokio::spawn(self.lifecycle.track(async move { lifecycle.run(task).await }))
    }

    /// Starts Raft, with elections disabled.
    pub async fn start_raft(&self) -> Result<Raft, FatalError> {
        let start_point = self.delivery.get_delivered().await;
        if let Some(point) = &start_point {
            self.log.reconcile_with_snapshot(point.log_id).await?;
        }
        let network = Network {
            payload_codec: self.config.payload_codec.clone(),
            transport: self.transport.clone(),
            detector: self.detector.clone(),
            reports: self.reports.clone(),
            log: self.log.clone(),
            delivery: self.delivery.clone(),
            campaign_limit: self.campaign_limit.clone(),
            learner_check: self.create_learner_check(),
        };
        let state_machine = StateMachine::new(self.delivery.clone(), start_point);
        let (id, config) = (self.config.replica_id.0, self.raft_config.clone());
        let raft = Raft::new(id, config, network, self.log.clone(), state_machine).await;
        Ok(self.raft.lock().insert(raft.map_err(FatalError::from_raft)?).clone())
    }

    pub async fn stop_raft(&self) {
        let raft = self.raft.lock().take();
        if let Some(raft) = raft
            && let Err(error) = raft.shutdown().await
        {
            self.lifecycle.fail(FatalError::from_raft(error));
        }
    }

    pub fn create_learner_check(&self) -> LearnerCheck {
        LearnerCheck {
            own_id: self.config.replica_id,
            transport: self.transport.clone(),
            delivery: self.delivery.clone(),
            log: self.log.clone(),
            lifecycle: self.lifecycle.clone(),
        }
    }

    pub fn is_member(&self, replica: ReplicaId) -> bool {
        self.delivery.get_last_membership().is_some_and(|membership| {
            membership.learners.contains(&replica) || membership.collect_voters().contains(&replica)
        })
    }

    pub fn is_sole_voter(&self) -> bool {
        let voters =
            self.delivery.get_last_membership().map(|membership| membership.collect_voters());
        voters.as_ref().unwrap_or(&self.config.genesis_voters).iter().eq([&self.config.replica_id])
    }

    /// Fails if the cluster has grown, and no peer will bring that membership into the log: Rejoin waits
    /// for none, or the log reaches its floor without it.
    pub fn check_growth(&self) -> Result<(), FatalError> {
        let Some(replica) = *self.added_signer.lock() else { return Ok(()) };
        // The log may grow meanwhile, so its end is read before its membership.
        let last_log_id = self.log.lock_view().get_last().unwrap_or(LogId::GENESIS);
        let is_log_final = self.config.seed_replicas.is_subset(&self.config.lost_replicas)
            || self.rejoin.lock().reaches_log_floor(Some(last_log_id));
        if is_log_final && self.is_sole_voter() {
            return Err(FatalError::OutdatedImage { replica });
        }
        Ok(())
    }

    pub fn get_raft(&self) -> Result<Raft, ConsensusError> {
        if self.lifecycle.is_stopped() {
            return Err(ConsensusError::Stopped);
        }
        self.raft.lock().clone().ok_or_else(create_rejoining_error)
    }

    pub fn get_rejoined_raft(&self) -> Result<Raft, ConsensusError> {
        let raft = self.get_raft()?;
        self.rejoin.lock().is_rejoined().then_some(raft).ok_or_else(create_rejoining_error)
    }

    /// Has the owner install `snapshot`. The installation continues if the caller is cancelled.
    pub async fn install_snapshot(
        &self,
        snapshot: SnapshotPoint,
        sender: ReplicaId,
    ) -> Result<(), ConsensusError> {
        let delivery = self.delivery.clone();
        let task = self.spawn(async move { delivery.install_snapshot(snapshot, sender).await });
        task.await
            .ok()
            .flatten()
            .ok_or(ConsensusError::Stopped)?
            .map_err(ConsensusError::Unavailable)
    }
}

fn create_rejoining_error() -> ConsensusError {
    ConsensusError::from_cause("the replica is rejoining")
}
