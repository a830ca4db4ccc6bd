//! How much of a surviving log had been committed before a loss of data.
//!
//! The rest may be a deposed leader's entries, at indexes where the lost majority committed others.
//! Each replica therefore stores the last entry that it has applied, and a new history epoch forks
//! after the latest of those.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use kairn_coordinator::rejoin::{Ballot, LogId};
use kairn_platform::Environment;
use kairn_protocol::{BatchId, HistoryEpochId, ReplicaId};
use kairn_storage::Format;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{ReplicaConfig, ReplicaError, node::Node, peer::PeerRequest, watch::wait_until};

const FORMAT: Format = Format { magic: *b"KAIRNCMT", version: 1 };
/// The stored point trails the applied index by at most this and one write.
const WRITE_INTERVAL: Duration = Duration::from_millis(50);
/// Every voter has just answered Rejoin's polls, so this expires only if one has failed since.
const PEER_TIMEOUT: Duration = Duration::from_secs(5);
const PEER_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// An entry that was committed in a history epoch which the log had begun by that entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CommitPoint {
    pub log_id: LogId,
    pub last_settled: BatchId,
}

impl CommitPoint {
    fn encode(self) -> Vec<u8> {
        let LogId { ballot, index } = self.log_id;
        FORMAT.encode_header([ballot.term, ballot.candidate.0, index, self.last_settled.0])
    }

    fn decode(path: &Path, bytes: &[u8]) -> Option<Self> {
        let [term, candidate, index, batch_id] = FORMAT.decode_header(path, bytes).ok()?;
        let ballot = Ballot { term, candidate: ReplicaId(candidate) };
        Some(Self { log_id: LogId { ballot, index }, last_settled: BatchId(batch_id) })
    }
}

fn get_path(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join("commit-point")
}

pub(super) fn write_commit_point(
    environment: &Environment,
    config: &ReplicaConfig,
    point: CommitPoint,
) -> std::io::Result<()> {
    environment.file_system.replace_file(&get_path(config), &point.encode())
}

/// A missing or torn file gives the genesis. An earlier point only makes clients read events again.
fn read_stored_point(node: &Node) -> std::io::Result<CommitPoint> {
    let path = get_path(&node.config);
    let bytes = node.environment.file_system.read_file(&path)?;
    Ok(bytes.and_then(|bytes| CommitPoint::decode(&path, &bytes)).unwrap_or_default())
}

/// Returns the stored point, or that of the loaded snapshot if it is later. It blocks.
pub(crate) fn read_commit_point(node: &Node) -> std::io::Result<CommitPoint> {
    let (index, last_settled) = node.snapshots.get_restored_point();
    let log_id = node.consensus.find_durable_log_id(index);
    let snapshot_point = log_id.map(|log_id| CommitPoint { log_id, last_settled });
    Ok(read_stored_point(node)?.max(snapshot_point.unwrap_or_default()))
}

/// Returns whether a ledger state in `epoch` precedes the `BeginEpoch` of a loss of data. Such a state
/// may include entries that only the new epoch has committed, and does not say so yet. It must not be
/// served, or stored in a snapshot or as the commit point.
pub(crate) fn is_epoch_pending(node: &Node, epoch: HistoryEpochId) -> bool {
    epoch < node.consensus.get_vote_epoch()
}

/// Keeps the stored point at the applied index. It blocks between its awaits.
pub(crate) async fn record_commit_points(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut stored = read_stored_point(&node)?;
    write_commit_point(&node.environment, &node.config, stored)?;
    let file = node.environment.file_system.open_file(&get_path(&node.config))?;
    loop {
        let progress = *node.progress.admission.borrow();
        let log_id = node.consensus.find_durable_log_id(progress.index);
        if let Some(log_id) = log_id.filter(|log_id| *log_id > stored.log_id)
            && !is_epoch_pending(&node, progress.history_epoch)
        {
            let point = CommitPoint { log_id, last_settled: progress.pipeline.last_settled };
            file.write_all_at(&point.encode(), 0)?;
            if point.last_settled != stored.last_settled {
                file.sync_data()?;
            }
            stored = point;
        }
        sleep(WRITE_INTERVAL).await;
        if log_id.is_some() {
            wait_until(&node.progress.admission, |current| current.index != progress.index).await;
        }
    }
}

/// Returns the latest point of any voter that is in this leader's log. A replica that missed an
/// earlier restore may have a point that is not.
pub(crate) async fn find_fork_point(node: &Arc<Node>) -> Result<CommitPoint, ReplicaError> {
    let mut peers = node.consensus.watch_status().borrow().voters.clone();
    peers.retain(|id| *id != node.id && !node.config.lost_replicas.contains(&id.0));
    let request_point = async |id| loop {
        match node.peers.call::<CommitPoint>(id, &PeerRequest::CommitPoint).await {
            Ok(point) => return point,
            Err(_) => sleep(PEER_RETRY_INTERVAL).await,
        }
    };
    let requests = peers.into_iter().map(|id| timeout(PEER_TIMEOUT, request_point(id)));
    let peer_points = futures::future::join_all(requests).await.into_iter().flatten();
    let points = peer_points.chain([node.run_blocking(read_commit_point).await?]);
    Ok(points.filter(|point| node.consensus.has_entry(point.log_id)).max().unwrap_or_default())
}
