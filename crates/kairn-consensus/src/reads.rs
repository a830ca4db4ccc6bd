//! Linearizable read indexes. All reads that arrive during one short confirmation share the next one.

use std::{sync::Arc, time::Duration};

use kairn_protocol::LogIndex;
use openraft::LinearizerOption;
use tokio::sync::{mpsc, oneshot};

use crate::{
    error::ConsensusError,
    node::{Node, PendingRead},
    raft::Raft,
    status::Status,
    transport::ControlMethod,
};

/// A leader that proposed an entry this recently is expected to propose another as soon.
const BUSY_INTERVAL: Duration = Duration::from_millis(8);
/// A read waits at most this long for the previous confirmation, so that long round trips do not add up.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadScope {
    AnyReplica,
    /// For a forwarded read, which must not be forwarded again.
    LeaderOnly,
}

impl Node {
    pub async fn get_read_index(&self, scope: ReadScope) -> Result<LogIndex, ConsensusError> {
        let leader = self.status.borrow().leader;
        if scope == ReadScope::LeaderOnly && leader != Some(self.config.replica_id) {
            return Err(ConsensusError::NotLeader { leader });
        }
        let (sender, receiver) = oneshot::channel();
        if let Err(error @ mpsc::error::TrySendError::Full(_)) = self.reads.try_send(sender) {
            return Err(ConsensusError::from_cause(error));
        }
        let result = tokio::time::timeout(self.transport.get_read_timeout(), receiver).await;
        result.map_err(ConsensusError::from_cause)?.unwrap_or(Err(ConsensusError::Stopped))
    }
}

pub(crate) async fn answer_reads(node: Arc<Node>, mut queue: mpsc::Receiver<PendingRead>) {
    let mut reads = Vec::new();
    while queue.recv_many(&mut reads, usize::MAX).await > 0 {
        let answers = node.spawn(answer_together(node.clone(), std::mem::take(&mut reads)));
        tokio::time::timeout(MAX_QUEUE_TIME, answers).await.ok();
    }
}

async fn answer_together(node: Arc<Node>, reads: Vec<PendingRead>) {
    let mut statuses = node.status.subscribe();
    let result = loop {
        statuses.mark_unchanged();
        // A call to a silent leader is abandoned as soon as another one is known.
        tokio::select! {
            biased;
            result = confirm_read_index(&node) => break result,
            _ = statuses.changed() => {}
        }
    };
    reads.into_iter().for_each(|read| _ = read.send(result.clone()));
}

async fn confirm_read_index(node: &Node) -> Result<LogIndex, ConsensusError> {
    let raft = node.get_rejoined_raft()?;
    let Status { leader, term, .. } = *node.status.borrow();
    match leader.ok_or_else(|| ConsensusError::from_cause("no leader is known"))? {
        leader if leader == node.config.replica_id => {
            let timeout = node.transport.get_read_timeout();
            let result = tokio::time::timeout(timeout, confirm_leadership(node, &raft));
            result.await.map_err(ConsensusError::from_cause)?
        }
        leader => {
            let result =
                node.transport.call_control(leader, ControlMethod::GetReadIndex, &()).await;
            let index = result.map_err(|status| ConsensusError::from_cause(status.message()))?;
            // A read index is in the leader's term. A replica that has applied it in an earlier term
            // holds an abandoned history, and will stop at the leader's next append.
            let applied = node.delivery.get_delivered_log_id();
            if applied.is_some_and(|applied| applied.index >= index && applied.ballot.term < term) {
                return Err(ConsensusError::from_cause("the log differs from the leader's"));
            }
            Ok(index)
        }
    }
}

/// Returns the read index once a majority has answered a message that was sent after this call.
async fn confirm_leadership(node: &Node, raft: &Raft) -> Result<LogIndex, ConsensusError> {
    let confirm = async |option: LinearizerOption| {
        let linearizer = raft.get_read_linearizer(option).await;
        linearizer.map(|it| it.read_log_id().index()).map_err(ConsensusError::from_cause)
    };
    // Under load the next entry confirms the read, which saves four packets per follower.
    let is_busy = node.last_proposal_time.lock().is_some_and(|time| time.elapsed() < BUSY_INTERVAL);
    let passive = LinearizerOption::new(Some(Duration::ZERO), false);
    if is_busy && let Ok(index) = confirm(passive.with_wait_timeout(2 * BUSY_INTERVAL)).await {
        return Ok(index);
    }
    let active = LinearizerOption::new(Some(Duration::ZERO), true);
    confirm(active.with_wait_timeout(node.transport.get_read_timeout())).await
}
