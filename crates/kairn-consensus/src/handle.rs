//! The public handle.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use kairn_coordinator::{
    clock::MajorityTime,
    flow::{NetworkProgress, ProgressReport, StageIndexes},
};
use kairn_protocol::{LogIndex, ReplicaId};
use tokio::sync::{oneshot, watch};
use tokio_util::sync::DropGuard;
use tonic::service::Routes;

use crate::{
    error::{ConsensusError, FatalError},
    failover, membership,
    node::{Node, Proposal},
    output::SnapshotPoint,
    proposals,
    reads::ReadScope,
    service::Service,
    status::{Progress, Status},
    status_publisher,
    wire::{MAX_MESSAGE_BYTES, proto::raft_server::RaftServer},
};

/// One replica's part in the replicated log. It stops when the last clone is dropped.
#[derive(Clone)]
pub struct Consensus {
    pub(crate) node: Arc<Node>,
    pub(crate) _stop_guard: Arc<DropGuard>,
}

impl Consensus {
    /// Adds the gRPC service that the other replicas call. It must be served during Rejoin too.
    pub fn add_service(&self, routes: Routes) -> Routes {
        let server = RaftServer::new(Service(Arc::downgrade(&self.node)));
        routes.add_service(server.max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.node.status.subscribe()
    }

    pub fn get_progress(&self) -> Progress {
        status_publisher::read_progress(&self.node)
    }

    /// Changes what this replica tells the leader with its next reply.
    pub fn update_report(&self, change: impl FnOnce(&mut ProgressReport)) {
        change(&mut self.node.reports.own.lock());
    }

    /// On the leader, combines the voters' latest reports.
    pub fn compute_network_progress(&self) -> NetworkProgress {
        self.node.reports.compute_network_progress()
    }

    /// On the leader, has the followers report soon, by the round of messages that confirms a read.
    pub fn request_reports(&self) {
        self.node.reads.try_send(oneshot::channel().0).ok();
    }

    /// Returns what a majority had applied, by the last append that this replica received.
    pub fn get_majority_indexes(&self) -> StageIndexes {
        *self.node.reports.majority.lock()
    }

    /// Returns the time by a majority's clocks, or `None` until a majority has reported them.
    pub fn get_majority_time(&self) -> Option<MajorityTime> {
        self.node.clock.get_majority_time()
    }

    /// Returns the Unix time by this replica's clock alone.
    pub fn get_own_time_ms(&self) -> u64 {
        self.node.clock.get_own_time_ms()
    }

    /// Returns how far this replica's clock is ahead of the majority's time.
    pub fn get_clock_skew_ms(&self) -> Option<i64> {
        self.get_own_time_ms().checked_signed_diff(self.get_majority_time()?.time_ms)
    }

    /// Sets this replica's clock `offset_ms` ahead, to rehearse a wrong clock.
    pub fn set_clock_offset(&self, offset_ms: u64) {
        self.node.clock.inject_offset(offset_ms);
    }

    /// Returns whether the replica started with the permission to lose a majority. That permission
    /// is pending until the replica has rejoined.
    pub fn was_lost_majority_allowed(&self) -> bool {
        self.node.log.is_lost_majority_allowed
    }

    /// Queues `payload` on the leader. The caller bounds how much is in flight.
    ///
    /// While the status keeps its role, term and majority, every proposal commits, in call order.
    pub fn propose(&self, payload: Bytes) -> Proposal {
        proposals::propose(&self.node, payload)
    }

    /// Proposes `payload`, and returns once it is in this leader's log. Every log that has a later proposal
    /// of this term then has `payload` too.
    pub async fn append_payload(&self, payload: Bytes) -> Result<Proposal, ConsensusError> {
        proposals::append_payload(&self.node, payload).await
    }

    /// Returns the index and the payload of the log's last proposal before `end_index`, which may not
    /// be committed. Returns `None` if a snapshot has replaced it.
    pub async fn read_last_payload(
        &self,
        end_index: LogIndex,
    ) -> std::io::Result<Option<(LogIndex, Bytes)>> {
        let Some(index) = self.node.log.lock_view().find_last_payload(end_index) else {
            return Ok(None);
        };
        let entry = self.node.log.read_page(index..index + 1, 0).await?.pop();
        Ok(entry.map(|entry| (index, entry.payload)))
    }

    /// Returns an index at or above every entry that was committed before this call. A read is
    /// linearizable once the state machine has applied that index. It fails within a second, or within
    /// several round trips to a quorum if that is longer.
    pub async fn get_read_index(&self) -> Result<LogIndex, ConsensusError> {
        self.node.get_read_index(ReadScope::AnyReplica).await
    }

    /// Returns the measured round trip to `peer`, or zero if it has never answered.
    pub fn get_round_trip(&self, peer: ReplicaId) -> Duration {
        self.node.transport.round_trips.get_round_trip(peer)
    }

    /// Returns whether `replica` is a voter or a learner in the log's newest membership.
    pub fn is_member(&self, replica: ReplicaId) -> bool {
        self.node.is_member(replica)
    }

    /// Returns whether this replica is rejoining, and has had no report that counts from `peer` for `duration`.
    /// A process that answers gives none while it cannot verify this one at its address.
    pub fn is_waiting_for_report(&self, peer: ReplicaId, duration: Duration) -> bool {
        let start = self.node.poll_failure_times.lock().get(&peer).copied();
        start.is_some_and(|start| start.elapsed() >= duration)
            && !self.node.rejoin.lock().is_rejoined()
    }

    /// Returns whether this replica is the only voter of the log's newest membership, or of the genesis.
    pub fn is_sole_voter(&self) -> bool {
        self.node.is_sole_voter()
    }

    /// Takes the proof that the cluster has grown by `replica`. Consensus stops as soon as this replica
    /// would nevertheless lead alone.
    pub fn record_added_signer(&self, replica: ReplicaId) {
        *self.node.added_signer.lock() = Some(replica);
        if let Err(error) = self.node.check_growth() {
            self.node.lifecycle.fail(error);
        }
    }

    /// On the leader, makes `voters` the committed membership. Each new voter first catches up as a
    /// learner, without a timeout. The old ones leave as soon as a majority of `voters` votes and
    /// responds. The call is idempotent and may be cancelled.
    pub async fn set_membership(&self, voters: BTreeSet<ReplicaId>) -> Result<(), ConsensusError> {
        membership::set_membership(&self.node, &voters).await
    }

    /// On the leader, starts a transfer to the most up-to-date other voter.
    pub async fn transfer_leadership(&self) -> Result<(), ConsensusError> {
        failover::transfer_leadership(&self.node).await
    }

    /// Names the replicas, possibly this one, whose state machine is far behind their log. They
    /// campaign last, and receive a transfer only if no other voter is responsive.
    pub fn set_lagging_replicas(&self, replicas: BTreeSet<ReplicaId>) {
        *self.node.lagging_replicas.lock() = replicas;
    }

    /// Sets the share of this machine's demand for processor time that its hypervisor withholds. A leader
    /// hands over to a replica with a clearly lower one.
    pub fn set_stolen_percent(&self, percent: u32) {
        self.node.distances.set_stolen_percent(percent);
    }

    /// See [`kairn_storage::Log::enable_format_3`].
    pub fn enable_log_format_3(&self) {
        self.node.log.enable_format_3();
    }

    /// Adds `delay` to each sync of the log, to rehearse a slow disk.
    pub fn set_sync_delay(&self, delay: Duration) {
        self.node.log.sync_delay.send_replace(delay);
    }

    /// Offers `snapshot` to other replicas, and allows the log before it to be purged. A restart
    /// must from now on restore this snapshot or a newer one. An older snapshot is ignored.
    pub fn publish_snapshot(&self, snapshot: SnapshotPoint) {
        self.node.delivery.publish_snapshot(snapshot);
    }

    /// Returns when consensus has stopped because of an error. The process should then exit.
    pub async fn wait_for_fatal_error(&self) -> FatalError {
        self.node.lifecycle.wait_for_fatal_error().await
    }

    /// Stops consensus, and returns when it no longer writes to its files.
    pub async fn shutdown(&self) {
        self.node.lifecycle.shutdown().await;
    }
}
