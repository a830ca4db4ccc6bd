//! Lets a voter with a stale log win an election, if no replica with a better log reaches a majority.
//!
//! The voter copies the best log that it reaches, with Raft stopped, and then campaigns as usual. That log has every
//! committed entry of its own, by the argument that lets it vote for that log's owner. It acknowledges nothing meanwhile.

use std::{collections::BTreeSet, time::Duration};

use futures::future;
use kairn_coordinator::rejoin::{Ballot, LogId, Report, compute_epoch};
use kairn_protocol::ReplicaId;
use tokio::time::sleep;

use crate::{
    error::FatalError,
    log_copy::copy_log,
    node::Node,
    poll::{build_report, poll_replica},
};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An ordinary election has ended after this many election timeouts.
const MIN_SILENT_TIMEOUT_COUNT: u32 = 5;

#[derive(PartialEq, Eq)]
pub(crate) struct BetterLog {
    source: ReplicaId,
    last_log_id: LogId,
    /// The highest vote of the replicas that answered. It changes while an election makes progress.
    vote: Ballot,
}

/// Returns once two polls in a row have shown the same better log, and no leader or election.
pub(crate) async fn wait_for_better_log(node: &Node) -> BetterLog {
    let mut previous = None;
    loop {
        // On slow disks, a vote takes this long to show.
        sleep(CHECK_INTERVAL + 2 * node.log.get_write_duration()).await;
        let is_leaderless = || {
            node.detector.get_silence()
                >= node.detector.get_election_timeout() * MIN_SILENT_TIMEOUT_COUNT
        };
        let current = if is_leaderless() { find_better_log(node).await } else { None };
        match current {
            Some(log) if previous.as_ref() == Some(&log) && is_leaderless() => return log,
            current => previous = current,
        }
    }
}

async fn find_better_log(node: &Node) -> Option<BetterLog> {
    let (own_id, membership) = (node.config.replica_id, node.delivery.get_last_membership()?);
    let mut peers = &membership.collect_voters() - &membership.list_inactive_voters();
    peers.remove(&own_id).then_some(())?;
    let poll_peer = |peer| async move { Some((peer, poll_replica(node, peer).await.ok()?)) };
    let reports = future::join_all(peers.into_iter().map(poll_peer)).await;
    let (reports, own_report) = (Vec::from_iter(reports.into_iter().flatten()), build_report(node));
    let reached = BTreeSet::from_iter(reports.iter().map(|(id, _)| *id).chain([own_id]));
    let is_majority = |voters: &BTreeSet<_>| 2 * (voters & &reached).len() > voters.len();
    let (source, best) = reports.iter().max_by_key(|(_, report)| report.last_log_id)?;
    // Logs of different histories have no order, and a sole voter's log may be a fork.
    let get_epochs = |report: &Report| {
        let log_term = report.last_log_id.unwrap_or_default().ballot.term;
        [compute_epoch(report.vote.term), compute_epoch(log_term)]
    };
    let is_comparable = get_epochs(best) == get_epochs(&own_report)
        && best.voter_sets.last().is_some_and(|voters| voters.contains(&own_id));
    let is_needed = membership.voter_sets.iter().all(is_majority)
        && best.last_log_id > own_report.last_log_id
        && !reports.iter().any(|(_, report)| report.is_active_leader);
    let vote = reports.iter().map(|(_, report)| report.vote).fold(own_report.vote, Ballot::max);
    (is_comparable && is_needed).then_some(BetterLog {
        source: *source,
        last_log_id: best.last_log_id?,
        vote,
    })
}

/// Raft must be stopped.
pub(crate) async fn copy_better_log(node: &Node, log: BetterLog) -> Result<(), FatalError> {
    let BetterLog { source, last_log_id, .. } = log;
    tracing::warn!(%source, "no leader is elected, so this replica copies a better log to campaign");
    node.log.flush().await?;
    node.log.raise_vote(last_log_id.ballot).await?;
    copy_log(node, source, |log_id| log_id >= Some(last_log_id)).await
}
