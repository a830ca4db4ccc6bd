//! Delivers committed entries and snapshots to the owner, in order and exactly once.
//!
//! The owner installs a snapshot before Raft hears of it, because openraft treats a failed
//! installation as fatal. The owner can therefore be ahead of Raft, and entries that it already has
//! are skipped.

use std::{collections::BTreeSet, io, sync::Arc};

use futures::{Stream, TryStreamExt};
use kairn_coordinator::rejoin::LogId;
use kairn_protocol::{LogIndex, ReplicaId};
use openraft::{
    RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::SnapshotMetaOf,
};
use tokio::sync::{mpsc, oneshot};

use crate::{
    entry::{EntryKind, Membership, get_next_index},
    log::LogStore,
    output::{ApplyPoint, Committed, Output, SnapshotPoint},
    raft_types::*,
};

const MAX_BATCH_BYTES: u64 = 4 << 20;

pub(crate) struct Delivery {
    log: LogStore,
    output: mpsc::Sender<Output>,
    /// The owner's position. The lock is held for the whole of a delivery.
    delivered: tokio::sync::Mutex<Option<ApplyPoint>>,
    /// The log id of `delivered`, for readers that must not wait for a delivery.
    delivered_log_id: parking_lot::Mutex<Option<LogId>>,
    published: parking_lot::Mutex<Option<SnapshotPoint>>,
}

impl Delivery {
    pub fn new(
        log: LogStore,
        output: mpsc::Sender<Output>,
        restored: Option<SnapshotPoint>,
    ) -> Self {
        let delivered = restored.as_ref().map(|snapshot| snapshot.point.clone());
        let delivered_log_id = delivered.as_ref().map(|point| point.log_id).into();
        Self {
            log,
            output,
            delivered: delivered.into(),
            delivered_log_id,
            published: restored.into(),
        }
    }

    pub async fn get_delivered(&self) -> Option<ApplyPoint> {
        self.delivered.lock().await.clone()
    }

    pub fn get_delivered_log_id(&self) -> Option<LogId> {
        *self.delivered_log_id.lock()
    }

    pub fn get_published(&self) -> Option<SnapshotPoint> {
        self.published.lock().clone()
    }

    /// Returns the newest membership of the log or the snapshot, which may not be committed.
    pub fn get_last_membership(&self) -> Option<Arc<Membership>> {
        let membership = self.log.lock_view().get_last_membership().cloned();
        // The log is purged only after a snapshot is published, so that is read second.
        membership.or_else(|| Some(self.published.lock().as_ref()?.point.membership.clone()))
    }

    /// Returns the replicas that the newest membership leaves out of its active set.
    pub fn list_inactive_voters(&self) -> BTreeSet<ReplicaId> {
        self.get_last_membership().map(|it| it.list_inactive_voters()).unwrap_or_default()
    }

    /// Offers `snapshot` from now on, unless a newer one is published.
    pub fn publish_snapshot(&self, snapshot: SnapshotPoint) {
        let mut published = self.published.lock();
        if published.as_ref().map(|old| old.point.get_index()) < Some(snapshot.point.get_index()) {
            *published = Some(snapshot);
        }
    }

    /// Brings the owner to at least `snapshot`. It must not be cancelled, or the owner's answer
    /// would be lost.
    pub async fn install_snapshot(
        &self,
        snapshot: SnapshotPoint,
        sender: ReplicaId,
    ) -> Result<(), String> {
        let mut delivered = self.delivered.lock().await;
        if delivered.as_ref().map(ApplyPoint::get_index) >= Some(snapshot.point.get_index()) {
            return Ok(());
        }
        let (done, result) = oneshot::channel();
        let request = Output::InstallSnapshot { snapshot: snapshot.clone(), sender, done };
        self.output.send(request).await.map_err(|error| error.to_string())?;
        result.await.map_err(|_| "the installation was abandoned".to_owned())??;
        *delivered = Some(snapshot.point.clone());
        *self.delivered_log_id.lock() = Some(snapshot.point.log_id);
        self.publish_snapshot(snapshot);
        Ok(())
    }

    async fn deliver_entries(&self, end_index: LogIndex) -> io::Result<()> {
        let mut delivered = self.delivered.lock().await;
        loop {
            let start_index = get_next_index(delivered.as_ref().map(|point| point.log_id));
            if start_index >= end_index {
                return Ok(());
            }
            let entries = self.log.read_page(start_index..end_index, MAX_BATCH_BYTES).await?;
            if entries.is_empty() {
                return Err(io::Error::other(format!("committed entry {start_index} is missing")));
            }
            let permit = self.output.reserve().await.map_err(io::Error::other)?;
            let batch = entries.into_iter().map(|entry| {
                let point = ApplyPoint::from_entry(delivered.as_ref(), &entry.header);
                *delivered = Some(point.clone());
                let payload = (entry.header.kind == EntryKind::Payload).then_some(entry.payload);
                Committed { point, payload }
            });
            permit.send(Output::Entries(batch.collect()));
            *self.delivered_log_id.lock() = delivered.as_ref().map(|point| point.log_id);
        }
    }
}

/// The state machine that openraft sees.
pub(crate) struct StateMachine {
    delivery: Arc<Delivery>,
    start_point: Option<ApplyPoint>,
    /// Raft's position, which may trail the owner's.
    applied_end_index: LogIndex,
}

impl StateMachine {
    pub fn new(delivery: Arc<Delivery>, start_point: Option<ApplyPoint>) -> Self {
        let applied_end_index = get_next_index(start_point.as_ref().map(|point| point.log_id));
        Self { delivery, start_point, applied_end_index }
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotPoint;
    type SnapshotBuilder = SnapshotBuilder;

    /// openraft calls this only while it starts.
    async fn applied_state(&mut self) -> io::Result<(Option<RaftLogId>, StoredMembership)> {
        let point = self.start_point.as_ref();
        let log_id = point.map(|point| to_raft_log_id(point.log_id));
        Ok((log_id, point.map(to_stored_membership).unwrap_or_default()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut responders = Vec::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied_end_index = entry.log_id.index + 1;
            responders.extend(responder);
        }
        self.delivery.deliver_entries(self.applied_end_index).await?;
        responders.into_iter().for_each(|responder| responder.send(()));
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, _force: bool) -> Option<SnapshotBuilder> {
        let snapshot = self.delivery.get_published()?;
        let is_applied = snapshot.point.get_index() < self.applied_end_index;
        is_applied.then_some(SnapshotBuilder(snapshot))
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        unreachable!("openraft calls try_create_snapshot_builder instead")
    }

    /// The owner has already installed the snapshot.
    async fn install_snapshot(
        &mut self,
        _meta: &SnapshotMetaOf<Types>,
        snapshot: SnapshotPoint,
    ) -> io::Result<()> {
        self.applied_end_index = snapshot.point.get_index() + 1;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        Ok(self.delivery.get_published().map(to_raft_snapshot))
    }
}

/// Hands a published snapshot to openraft.
pub(crate) struct SnapshotBuilder(SnapshotPoint);

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = SnapshotPoint;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        Ok(to_raft_snapshot(self.0.clone()))
    }
}
