//! Opens the log, and starts the tasks of one replica.

use std::sync::Arc;

use kairn_api::Connector;
use kairn_coordinator::{
    generations::Generations,
    rejoin::{Rejoin, RejoinConfig},
};
use kairn_platform::Environment;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use crate::{
    active_set,
    campaign_guards::GrantedPreVote,
    clock::Clock,
    config::ConsensusConfig,
    delivery::Delivery,
    detector::FailureDetector,
    error::FatalError,
    failover,
    fence::Fence,
    handle::Consensus,
    incarnation::Incarnation,
    lifecycle::Lifecycle,
    log::{LogStore, read_generations},
    maintenance,
    node::Node,
    output::{Output, SnapshotPoint},
    placement, poll, proposals,
    raft::Raft,
    reads, rejoin,
    reports::Reports,
    stale_log,
    status::Status,
    status_publisher,
    transport::{Peers, Transport},
    watchdog,
};

/// More proposals than the leader's windows hold, and more reads than its callers have open.
const MAX_QUEUED_REQUESTS: usize = 1 << 16;

impl Consensus {
    /// Opens the log and starts Rejoin in the background. The committed entries after `restored`,
    /// the owner's last published or installed snapshot, arrive on `output`.
    ///
    /// If the log is corrupt or starts after `restored`, the replica rejoins as after a lost disk.
    pub async fn start(
        mut config: ConsensusConfig,
        environment: Environment,
        connector: Arc<dyn Connector>,
        peers: Arc<dyn Peers>,
        restored: Option<SnapshotPoint>,
        output: mpsc::Sender<Output>,
    ) -> Result<Self, FatalError> {
        let lifecycle = Lifecycle::default();
        let stop_guard = Arc::new(lifecycle.stop_token.clone().drop_guard());
        let raft_config = Arc::new(config.build_raft_config()?);
        let restored_log_id = restored.as_ref().map(|snapshot| snapshot.point.log_id);
        let log = LogStore::open(&environment, &config, restored_log_id, &lifecycle).await?;
        if let Some(log_id) = restored_log_id {
            log.reconcile_with_snapshot(log_id).await?;
        }
        // A learner may have become a voter since this log was current.
        let membership = log.lock_view().get_last_membership().cloned();
        let membership = membership.or(restored.as_ref().map(|it| it.point.membership.clone()));
        let learners = membership.iter().flat_map(|membership| &membership.learners);
        config.seed_replicas.extend(learners.filter(|id| peers.get_endpoint(**id).is_some()));
        let rejoin = Rejoin::new(RejoinConfig {
            replica_id: config.replica_id,
            genesis_voters: config.genesis_voters.clone(),
            added_replicas: &config.seed_replicas - &config.genesis_voters,
            lost_replicas: config.lost_replicas.clone(),
            restored_replicas: config.restored_replicas.clone(),
        });
        let arguments = (environment.clone(), config.directory.clone());
        let read_stored = move || read_generations(&arguments.0, &arguments.1);
        let stored = environment.run_blocking(read_stored).await?;
        let (incarnation, time_ms) = (environment.generate_u64(), environment.get_time_ms());
        let generations = Generations::new(config.replica_id, stored, time_ms, incarnation);
        let fence = Fence::new(generations, log.clone(), lifecycle.clone());
        let (proposals, proposal_queue) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (reads, read_queue) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let status = watch::Sender::new(Status { term: log.get_vote().term, ..Status::default() });
        let transport =
            Arc::new(Transport::new(connector, peers, config.lost_replicas.clone(), fence));
        let detector =
            Arc::new(FailureDetector::new(&config.tuning, transport.round_trips.clone()));
        let reports =
            Reports::new(config.replica_id, &config.tuning, detector.clone(), status.subscribe());
        let node = Arc::new(Node {
            incarnation: Incarnation::new(incarnation),
            clock: Clock::new(config.replica_id, environment.wall_clock.clone()),
            lifecycle,
            delivery: Arc::new(Delivery::new(log.clone(), output, restored)),
            log,
            transport,
            detector,
            campaign_limit: Arc::default(),
            granted_pre_vote: GrantedPreVote::default(),
            presence: Default::default(),
            distances: Default::default(),
            membership_lock: Default::default(),
            rejoin: Mutex::new(rejoin),
            added_signer: Mutex::default(),
            reports: Arc::new(reports),
            status,
            closed_streams: watch::Sender::default(),
            lagging_replicas: Mutex::default(),
            pending_verifications: Mutex::default(),
            poll_failure_times: Mutex::default(),
            last_proposal_time: Mutex::default(),
            proposals,
            reads,
            raft_config,
            raft: Mutex::new(None),
            config,
        });
        node.spawn(poll::poll_clocks(node.clone()));
        tokio::spawn(node.lifecycle.track(node.clone().run()));
        node.spawn(proposals::submit_proposals(node.clone(), proposal_queue));
        node.spawn(reads::answer_reads(node.clone(), read_queue));
        Ok(Self { node, _stop_guard: stop_guard })
    }
}

impl Node {
    async fn run(self: Arc<Self>) {
        if let Some(Err(error)) = self.lifecycle.run(self.rejoin_and_serve()).await {
            self.lifecycle.fail(error);
        }
        self.status.send_replace(Status::default());
        self.stop_raft().await;
    }

    async fn rejoin_and_serve(&self) -> Result<(), FatalError> {
        if self.is_sole_voter() {
            tokio::time::sleep(self.config.sole_voter_delay).await;
        }
        let mut raft = rejoin::rejoin_cluster(self).await?;
        loop {
            let better_log = tokio::select! {
                biased;
                result = self.serve(&raft) => return result,
                better_log = stale_log::wait_for_better_log(self) => better_log,
            };
            self.campaign_limit.set_max_term(None);
            self.status.send_modify(|status| status.has_majority = false);
            self.stop_raft().await;
            stale_log::copy_better_log(self, better_log).await?;
            raft = self.start_raft().await?;
        }
    }

    async fn serve(&self, raft: &Raft) -> Result<(), FatalError> {
        raft.runtime_config().elect(true);
        tokio::try_join!(
            biased;
            status_publisher::publish_status(self, raft),
            failover::elect_after_leader_loss(self, raft),
            poll::poll_voters_during_silence(self, raft),
            failover::transfer_leadership_if_disk_is_slow(self, raft),
            watchdog::transfer_leadership_if_stalled(self),
            placement::transfer_leadership_if_distant(self, raft),
            active_set::measure_silence(self),
            active_set::adapt_active_set(self, raft),
            maintenance::compact_log(self, raft),
        )?;
        Ok(())
    }
}
