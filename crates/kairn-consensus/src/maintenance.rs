//! Tells Raft of published snapshots, and purges the log by size.

use std::time::Duration;

use kairn_protocol::LogIndex;

use crate::{
    error::FatalError,
    node::Node,
    raft::{Metrics, Raft, iter_responsive_followers, read_metrics},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A follower that is silent for longer no longer holds back the purge.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn compact_log(node: &Node, raft: &Raft) -> Result<(), FatalError> {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let metrics = read_metrics(raft)?;
        let known_index = metrics.snapshot.map(|log_id| log_id.index);
        if node.delivery.get_published().map(|snapshot| snapshot.point.get_index()) > known_index {
            raft.trigger().snapshot().await.map_err(FatalError::from_raft)?;
        }
        if let Some(index) = known_index.and_then(|index| choose_purge_index(node, &metrics, index))
        {
            raft.trigger().purge_log(index).await.map_err(FatalError::from_raft)?;
        }
    }
}

/// Returns the last index to purge, if there is one.
fn choose_purge_index(
    node: &Node,
    metrics: &Metrics,
    snapshot_index: LogIndex,
) -> Option<LogIndex> {
    let tuning = &node.config.tuning;
    let view = node.log.lock_view();
    let normal_start = view.find_suffix_start(snapshot_index + 1, tuning.retained_log_bytes);
    let lowest_start = view.find_suffix_start(snapshot_index + 1, tuning.max_retained_log_bytes);
    // A follower that installs a snapshot still shows its old index, and so holds the whole log.
    let needed_starts = iter_responsive_followers(metrics, FOLLOWER_TIMEOUT)
        .map(|(_, matched_index)| matched_index.map_or(0, |index| index + 1));
    let start = needed_starts.fold(normal_start, LogIndex::min).max(lowest_start);
    (start > view.get_range().start).then(|| start - 1)
}
