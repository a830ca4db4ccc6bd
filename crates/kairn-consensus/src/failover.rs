//! Replaces a leader sooner than the election timeout would: one that has exited or
//! stepped down, or whose disk is slow. Safety never depends on this, since reads do not use the
//! leader's lease.

use std::{collections::BTreeSet, time::Duration};

use kairn_coordinator::rejoin::{Ballot, Report};
use kairn_protocol::ReplicaId;
use openraft::{ServerState, errors::Fatal, raft::TransferLeaderRequest};
use parking_lot::Mutex;
use tokio::{sync::watch, time::sleep};
use tonic::Code;

use crate::{
    ConsensusError, FatalError,
    log::get_next_index,
    node::{Metrics, Node, read_metrics},
    raft_types::{Raft, Types, get_ballot},
    status::{get_committed_index, iter_responsive_followers},
    transport::ControlMethod,
};

/// Lets the other followers notice the exit before the first campaign.
const FIRST_CAMPAIGN_DELAY: Duration = Duration::from_millis(3);
const CAMPAIGN_STAGGER: Duration = Duration::from_millis(20);
const CAMPAIGN_ROUND_COUNT: usize = 4;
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

/// Limits a fast campaign to the term after the lost leader's.
///
/// The trigger can reach Raft just after it has voted for another candidate. Raft would then
/// campaign one term higher, and depose the leader that it has just elected.
#[derive(Default)]
pub(crate) struct CampaignLimit(Mutex<Option<u64>>);

impl CampaignLimit {
    pub fn allows_pre_vote(&self, term: u64) -> bool {
        self.0.lock().is_none_or(|max_term| term <= max_term)
    }
}

/// Campaigns when the leader's append stream closes, and it has exited or been deposed.
pub(crate) async fn elect_after_leader_loss(node: &Node, raft: &Raft) -> Result<(), FatalError> {
    let mut changes = node.closed_streams.subscribe();
    loop {
        drop(changes.wait_for(|callers| !callers.is_empty()).await);
        let callers = node.closed_streams.send_replace(BTreeSet::new());
        let metrics = read_metrics(raft)?;
        let ballot = get_ballot(&metrics.vote);
        let is_suspected = metrics.vote.committed && callers.contains(&ballot.candidate);
        if is_suspected && has_stopped_leading(node, ballot).await {
            tracing::info!(leader = %ballot.candidate, "the leader has exited or stepped down");
            *node.campaign_limit.0.lock() = Some(ballot.term + 1);
            campaign(node, raft, &metrics).await.map_err(FatalError::from_raft)?;
            *node.campaign_limit.0.lock() = None;
        }
    }
}

/// Returns whether the leader of `ballot` has a higher vote now, or its process is gone. Silence
/// and a refusal by a running replica prove nothing.
async fn has_stopped_leading(node: &Node, ballot: Ballot) -> bool {
    use Code::{Aborted, Cancelled, Internal, Unavailable, Unknown};
    // The first failure may come from a connection that broke earlier.
    for _ in 0..2 {
        let poll =
            node.transport.call_control::<Report>(ballot.candidate, ControlMethod::Poll, &());
        match poll.await.map_err(|status| status.code()) {
            Ok(report) => return report.vote > ballot,
            Err(Unavailable | Aborted | Unknown | Internal | Cancelled) => {}
            Err(_) => return false,
        }
    }
    true
}

async fn campaign(node: &Node, raft: &Raft, metrics: &Metrics) -> Result<(), Fatal<Types>> {
    let ballot = get_ballot(&metrics.vote);
    let leader = ballot.candidate.0;
    // A transfer from the leader to itself only ends its lease here, which would otherwise make
    // this replica refuse votes.
    raft.handle_transfer_leader(TransferLeaderRequest::new(metrics.vote, leader, None)).await?.ok();

    // The highest id goes first: its ballot wins a tie, so later campaigns cannot disrupt it.
    let candidates: Vec<_> =
        metrics.membership_config.voter_ids().filter(|&id| id != leader).collect();
    let rank = candidates.iter().filter(|&&id| id > metrics.id).count();
    sleep(FIRST_CAMPAIGN_DELAY).await;
    for turn in 0..CAMPAIGN_ROUND_COUNT * candidates.len() {
        if node.log.get_vote() != ballot {
            break;
        }
        if turn % candidates.len() == rank {
            raft.trigger().elect(true).await?;
            // The limit must outlast the trigger's wait in Raft's queue.
            raft.with_raft_state(|_| ()).await?;
        }
        sleep(CAMPAIGN_STAGGER).await;
    }
    Ok(())
}

/// Hands over when the followers repeatedly commit entries long before this leader has synced them.
/// If every disk is slow, the commit waits too, and the leader stays.
pub(crate) async fn hand_over_if_disk_is_slow(node: &Node, raft: &Raft) -> Result<(), FatalError> {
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

/// Starts a transfer to the responsive voter with the longest log.
pub(crate) async fn transfer_leadership(node: &Node) -> Result<(), ConsensusError> {
    let raft = node.get_rejoined_raft()?;
    let metrics = read_metrics(&raft).map_err(ConsensusError::from_cause)?;
    if metrics.state != ServerState::Leader {
        return Err(ConsensusError::NotLeader { leader: metrics.current_leader.map(ReplicaId) });
    }
    let max_age = Duration::from_millis(node.config.tuning.election_timeout_ms / 2);
    let (target, _) = iter_responsive_followers(&metrics, max_age)
        .filter(|(id, _)| metrics.membership_config.voter_ids().any(|voter| voter == id.0))
        // Ties go to the next id in cyclic order, so that repeated transfers visit every voter.
        .max_by_key(|&(id, matched_index)| (matched_index, metrics.id.wrapping_sub(id.0)))
        .ok_or_else(|| ConsensusError::from_cause("no other voter is responsive"))?;
    raft.trigger().transfer_leader(target.0).await.map_err(ConsensusError::from_cause)
}
