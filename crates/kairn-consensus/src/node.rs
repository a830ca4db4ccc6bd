//! The state that the tasks of one replica share, and their start and stop.

use std::{collections::BTreeSet, sync::Arc};

use kairn_api::Connector;
use kairn_coordinator::rejoin::{Ballot, Floors, Rejoin, RejoinConfig};
use kairn_platform::Environment;
use kairn_protocol::ReplicaId;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    ConsensusConfig, ConsensusError, FatalError, Output, Peers, SnapshotPoint, Status,
    delivery::{Delivery, StateMachine},
    detector::{self, FailureDetector},
    failover::{self, CampaignLimit, GrantedPreVote},
    log::LogStore,
    maintenance,
    network::Network,
    proposals::{self, PendingProposal},
    raft_types::{Raft, Types},
    reads::{self, PendingRead},
    rejoin, status,
    transport::Transport,
};

/// Stops all tasks of a replica together, and keeps the first fatal error.
#[derive(Clone, Default)]
pub(crate) struct Lifecycle {
    pub stop_token: CancellationToken,
    tasks: TaskTracker,
    fatal_error: watch::Sender<Option<FatalError>>,
}

impl Lifecycle {
    pub fn is_stopped(&self) -> bool {
        self.stop_token.is_cancelled()
    }

    pub fn wait_until_stopped(&self) -> impl Future<Output = ()> + use<> {
        self.stop_token.clone().cancelled_owned()
    }

    /// Runs `future`, or returns `None` once the replica stops.
    pub async fn run<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.stop_token.cancelled() => None,
            output = future => Some(output),
        }
    }

    /// Makes [`Self::shutdown`] wait for `future`.
    pub fn track<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        self.tasks.track_future(future)
    }

    pub fn fail(&self, error: FatalError) {
        // Errors that follow a stop are its consequences.
        if !self.is_stopped() {
            tracing::error!(%error, "consensus is stopping");
            self.fatal_error.send_modify(|first| _ = first.get_or_insert(error));
            self.stop_token.cancel();
        }
    }

    pub async fn wait_for_fatal_error(&self) -> FatalError {
        let mut receiver = self.fatal_error.subscribe();
        let error = receiver.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        error.expect("self holds the sender")
    }

    pub async fn shutdown(&self) {
        self.stop_token.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }
}

pub(crate) struct Node {
    pub config: ConsensusConfig,
    pub incarnation: u64,
    pub lifecycle: Lifecycle,
    pub log: LogStore,
    pub delivery: Arc<Delivery>,
    pub transport: Arc<Transport>,
    pub detector: Arc<FailureDetector>,
    pub campaign_limit: Arc<CampaignLimit>,
    pub granted_pre_vote: GrantedPreVote,
    pub rejoin: Mutex<Rejoin>,
    pub status: watch::Sender<Status>,
    /// The replicas whose append stream has closed since the last check.
    pub closed_streams: watch::Sender<BTreeSet<ReplicaId>>,
    /// The replicas that should lead only if no other can.
    pub lagging_replicas: Mutex<BTreeSet<ReplicaId>>,
    pub last_proposal_time: Mutex<Option<Instant>>,
    pub proposals: mpsc::UnboundedSender<PendingProposal>,
    pub reads: mpsc::UnboundedSender<PendingRead>,
    raft_config: Arc<openraft::Config>,
    /// `None` until the vote floor is durable, and while the log is being copied.
    raft: Mutex<Option<Raft>>,
}

impl Node {
    pub async fn start(
        config: ConsensusConfig,
        environment: Environment,
        connector: Arc<dyn Connector>,
        peers: Arc<dyn Peers>,
        restored: Option<SnapshotPoint>,
        output: mpsc::Sender<Output>,
        lifecycle: Lifecycle,
    ) -> Result<Arc<Self>, FatalError> {
        let raft_config = Arc::new(config.build_raft_config()?);
        let restored_log_id = restored.as_ref().map(|snapshot| snapshot.point.log_id);
        let (log, is_disk_current) =
            LogStore::open(&environment, &config, restored_log_id, &lifecycle).await?;
        if let Some(log_id) = restored_log_id {
            log.reconcile_with_snapshot(log_id).await?;
        }
        if config.allow_lost_majority {
            tracing::warn!("allow_lost_majority is set; unset it once the cluster serves");
            if log.has_lost_disk() {
                // The new history must have higher terms than the abandoned one, so that a disk of
                // that one can neither win an election nor share a log id with a new entry.
                let term = environment.get_time_ms() / 1000;
                log.raise_vote(Ballot { term, ..Ballot::default() }).await?;
            }
        }
        let mut rejoin = Rejoin::new(RejoinConfig {
            replica_id: config.replica_id,
            genesis_voters: config.genesis_voters.clone(),
            lost_replicas: config.lost_replicas.clone(),
            allow_lost_majority: config.allow_lost_majority,
        });
        if let Some(log_id) = log.get_durable_log_id().filter(|_| is_disk_current) {
            rejoin.handle_floors(Floors { vote: log.get_vote(), log: log_id });
        }
        let (proposals, proposal_queue) = mpsc::unbounded_channel();
        let (reads, read_queue) = mpsc::unbounded_channel();
        let node = Arc::new(Self {
            incarnation: environment.generate_u64(),
            lifecycle,
            delivery: Arc::new(Delivery::new(log.clone(), output, restored)),
            log,
            transport: Arc::new(Transport::new(connector, peers, config.lost_replicas.clone())),
            detector: Arc::new(FailureDetector::new(&config.tuning)),
            campaign_limit: Arc::default(),
            granted_pre_vote: GrantedPreVote::default(),
            rejoin: Mutex::new(rejoin),
            status: watch::Sender::default(),
            closed_streams: watch::Sender::default(),
            lagging_replicas: Mutex::default(),
            last_proposal_time: Mutex::default(),
            proposals,
            reads,
            raft_config,
            raft: Mutex::new(None),
            config,
        });
        tokio::spawn(node.lifecycle.track(node.clone().run()));
        node.spawn(proposals::submit_proposals(node.clone(), proposal_queue));
        node.spawn(reads::answer_reads(node.clone(), read_queue));
        Ok(node)
    }

    async fn run(self: Arc<Self>) {
        if let Some(Err(error)) = self.lifecycle.run(self.rejoin_and_serve()).await {
            self.lifecycle.fail(error);
        }
        self.status.send_replace(Status::default());
        self.stop_raft().await;
    }

    async fn rejoin_and_serve(&self) -> Result<(), FatalError> {
        let raft = rejoin::rejoin_cluster(self).await?;
        raft.runtime_config().elect(true);
        tokio::try_join!(
            biased;
            status::publish_status(self, &raft),
            failover::elect_after_leader_loss(self, &raft),
            detector::poll_voters_during_silence(self, &raft),
            failover::hand_over_if_disk_is_slow(self, &raft),
            maintenance::compact_log(self, &raft),
        )?;
        Ok(())
    }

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
            campaign_limit: self.campaign_limit.clone(),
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

pub(crate) type Metrics = openraft::RaftMetrics<Types>;

/// Returns Raft's current metrics, or the error that has stopped it.
pub(crate) fn read_metrics(raft: &Raft) -> Result<Metrics, FatalError> {
    let metrics = raft.metrics().borrow_watched().clone();
    metrics.running_state.clone().map_err(FatalError::from_raft)?;
    Ok(metrics)
}

/// Returns the error that stops Raft.
pub(crate) async fn wait_for_raft_error(raft: &Raft) -> FatalError {
    let mut changes = raft.server_metrics();
    while changes.changed().await.is_ok() {}
    read_metrics(raft).err().unwrap_or_else(|| FatalError::from_raft("the core task has ended"))
}
