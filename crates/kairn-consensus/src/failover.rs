//! Replaces a leader that is silent, has exited or stepped down, or has a slow disk. Safety never
//! depends on this, since reads do not use the leader's lease.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use kairn_coordinator::rejoin::Ballot;
use kairn_protocol::{LogIndex, ReplicaId};
use openraft::{ServerState, errors::Fatal, raft::TransferLeaderRequest};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use tonic::Code;

use crate::{
    entry::get_next_index,
    error::{ConsensusError, FatalError},
    node::Node,
    poll::poll_replica,
    raft::{Metrics, Raft, get_committed_index, iter_responsive_followers, read_metrics},
    raft_types::{Types, Vote, from_raft_membership, get_ballot},
};

/// Lets the other followers notice the exit before the first campaign.
const FIRST_CAMPAIGN_DELAY: Duration = Duration::from_millis(3);
const CAMPAIGN_STAGGER: Duration = Duration::from_millis(20);
const CAMPAIGN_ROUND_COUNT: usize = 4;
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(25);
const SLOW_DISK_SAMPLE_COUNT: u32 = 3;

/// Reports the end of a caller's append stream when dropped.
pub(crate) struct StreamWatch {
    closed_streams: watch::Sender<BTreeSet<ReplicaId>>,
    caller: ReplicaId,
}

impl StreamWatch {
    pub fn new(node: &Node, caller: ReplicaId) -> Self {
        Self { closed_streams: node.closed_streams.clone(), caller }
    }
}

impl Drop for StreamWatch {
    fn drop(&mut self) {
        self.closed_streams.send_modify(|callers| _ = callers.insert(self.caller));
    }
}

/// Campaigns when the leader is silent, or its append stream closes and it has stopped leading.
pub(crate) async fn elect_after_leader_loss(node: &Node, raft: &Raft) -> Result<(), FatalError> {
    // A replica that has heard no leader yet waits only for a first heartbeat.
    let mut earliest_campaign = Instant::now() + node.detector.get_election_timeout() / 2;
    loop {
        let (metrics, cause) = tokio::select! {
            biased;
            metrics = wait_for_leader_exit(node, raft) => (metrics?, "has exited or stepped down"),
            metrics = wait_for_silence(node, raft, earliest_campaign) => (metrics?, "is silent"),
        };
        let ballot = get_ballot(&metrics.vote);
        if node.status.borrow().has_majority {
            let timeout = node.detector.get_election_timeout();
            tracing::info!(leader = %ballot.candidate, ?timeout, "the leader {cause}; campaigning");
        }
        node.campaign_limit.set_max_term(Some(ballot.term + 1));
        campaign(node, raft, &metrics).await.map_err(FatalError::from_raft)?;
        node.campaign_limit.set_max_term(None);
        earliest_campaign = Instant::now();
        if node.log.get_vote() != ballot {
            earliest_campaign += node.detector.get_election_timeout();
        }
    }
}

/// Returns Raft's state once no leader has been heard, and no vote cast, for an election timeout.
async fn wait_for_silence(
    node: &Node,
    raft: &Raft,
    mut earliest_campaign: Instant,
) -> Result<Metrics, FatalError> {
    let mut last_ballot = node.log.get_vote();
    loop {
        sleep(SILENCE_CHECK_INTERVAL).await;
        let (metrics, timeout) = (read_metrics(raft)?, node.detector.get_election_timeout());
        let ballot = get_ballot(&metrics.vote);
        if std::mem::replace(&mut last_ballot, ballot) != ballot {
            earliest_campaign = Instant::now() + timeout;
        }
        let is_due = node.detector.get_silence() >= timeout && Instant::now() >= earliest_campaign;
        if is_due && metrics.state != ServerState::Leader {
            return Ok(metrics);
        }
        // openraft 0.10.2 can leave ready work until its next event (upstream cce681fdb).
        raft.trigger().tick().await.map_err(FatalError::from_raft)?;
    }
}

async fn wait_for_leader_exit(node: &Node, raft: &Raft) -> Result<Metrics, FatalError> {
    let mut changes = node.closed_streams.subscribe();
    loop {
        drop(changes.wait_for(|callers| !callers.is_empty()).await);
        let callers = node.closed_streams.send_replace(BTreeSet::new());
        let metrics = read_metrics(raft)?;
        let ballot = get_ballot(&metrics.vote);
        let is_suspected = metrics.vote.committed && callers.contains(&ballot.candidate);
        if is_suspected && has_stopped_leading(node, ballot).await {
            return Ok(metrics);
        }
    }
}

/// Returns whether the leader of `ballot` has a higher vote now, or its process is gone. Silence
/// and a refusal by a running replica prove nothing.
async fn has_stopped_leading(node: &Node, ballot: Ballot) -> bool {
    use Code::{Aborted, Cancelled, Internal, Unavailable, Unknown};
    // The first failure may come from a connection that broke earlier.
    for _ in 0..2 {
        match poll_replica(node, ballot.candidate).await.map_err(|status| status.code()) {
            Ok(report) => return report.vote > ballot,
            Err(Unavailable | Aborted | Unknown | Internal | Cancelled) => {}
            Err(_) => return false,
        }
    }
    true
}

/// Ends the lease of the leader of `vote` on this replica, which would otherwise refuse votes.
pub(crate) async fn end_lease(node: &Node, raft: &Raft, vote: Vote) -> Result<(), Fatal<Types>> {
    // A transfer from the leader to itself has no other effect, except on that leader.
    let leader = get_ballot(&vote).candidate.0;
    if vote.committed && leader != *raft.node_id() {
        node.detector.record_lease_end(get_ballot(&vote));
        raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None)).await?.ok();
    }
    Ok(())
}

async fn campaign(node: &Node, raft: &Raft, metrics: &Metrics) -> Result<(), Fatal<Types>> {
    let ballot = get_ballot(&metrics.vote);
    end_lease(node, raft, metrics.vote).await?;

    // The highest id goes first: its ballot wins a tie, so later campaigns cannot disrupt it.
    let lost_leader = metrics.vote.committed.then_some(ballot.candidate.0);
    let is_candidate = |&id: &u64| Some(id) != lost_leader || id == metrics.id;
    let mut candidates: Vec<_> = iter_active_voters(metrics).filter(is_candidate).collect();
    candidates.sort_by_key(|&id| (is_lagging(node, ReplicaId(id)), Reverse(id)));
    sleep(FIRST_CAMPAIGN_DELAY).await;
    for &candidate in candidates.iter().cycle().take(CAMPAIGN_ROUND_COUNT * candidates.len()) {
        if node.log.get_vote() != ballot {
            break;
        }
        if candidate == metrics.id && !node.granted_pre_vote.is_candidate_expected(ballot.term + 1)
        {
            // A leader without a majority still renews its lease with each message.
            if node.detector.is_leader_suspected() {
                end_lease(node, raft, metrics.vote).await?;
            }
            raft.trigger().elect(true).await?;
            // The limit must outlast the trigger's wait in Raft's queue.
            raft.with_raft_state(|_| ()).await?;
        }
        sleep(CAMPAIGN_STAGGER).await;
    }
    Ok(())
}

fn iter_active_voters(metrics: &Metrics) -> impl Iterator<Item = u64> {
    let membership = from_raft_membership(metrics.membership_config.membership());
    (&membership.collect_voters() - &membership.list_inactive_voters()).into_iter().map(|id| id.0)
}

pub(crate) fn is_lagging(node: &Node, replica: ReplicaId) -> bool {
    node.lagging_replicas.lock().contains(&replica)
}

/// Hands over when the followers repeatedly commit entries long before this leader has synced them.
/// If every disk is slow, the commit waits too, and the leader stays.
pub(crate) async fn transfer_leadership_if_disk_is_slow(
    node: &Node,
    raft: &Raft,
) -> Result<(), FatalError> {
    let mut slow_sample_count = 0;
    loop {
        let committed_index = get_committed_index(&read_metrics(raft)?);
        sleep(Duration::from_millis(node.config.tuning.slow_disk_timeout_ms.max(1))).await;
        let is_slow = committed_index >= Some(get_next_index(node.log.get_durable_log_id()));
        let is_leader = read_metrics(raft)?.state == ServerState::Leader;
        slow_sample_count = if is_slow && is_leader { slow_sample_count + 1 } else { 0 };
        if slow_sample_count == SLOW_DISK_SAMPLE_COUNT {
            slow_sample_count = 0;
            let result = transfer_leadership(node).await;
            tracing::warn!(?result, "handing over leadership because the disk is slow");
        }
    }
}

/// Returns the responsive followers that may lead, each with the last index that it has stored.
pub(crate) fn iter_successors(
    node: &Node,
    metrics: &Metrics,
) -> impl Iterator<Item = (ReplicaId, Option<LogIndex>)> {
    let max_age = Duration::from_millis(node.config.tuning.election_timeout_ms / 2);
    iter_responsive_followers(metrics, max_age)
        .filter(|(id, _)| iter_active_voters(metrics).any(|voter| voter == id.0))
}

/// Starts a transfer to the responsive voter with the longest log, preferring one that does not lag.
pub(crate) async fn transfer_leadership(node: &Node) -> Result<(), ConsensusError> {
    let raft = node.get_rejoined_raft()?;
    let metrics = read_metrics(&raft).map_err(ConsensusError::from_cause)?;
    if metrics.state != ServerState::Leader {
        return Err(ConsensusError::NotLeader { leader: metrics.current_leader.map(ReplicaId) });
    }
    let (target, _) = iter_successors(node, &metrics)
        // Ties go to the next id in cyclic order, so that repeated transfers visit every voter.
        .max_by_key(|&(id, matched_index)| {
            (!is_lagging(node, id), matched_index, metrics.id.wrapping_sub(id.0))
        })
        .ok_or_else(|| ConsensusError::from_cause("no other voter is responsive"))?;
    raft.trigger().transfer_leader(target.0).await.map_err(ConsensusError::from_cause)
}
