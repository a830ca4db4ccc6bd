//! Linearizable read indexes. All reads that arrive during one confirmation share the next one.

use std::sync::Arc;

use kairn_protocol::LogIndex;
use openraft::ReadPolicy;
use tokio::sync::{mpsc, oneshot};

use crate::{
    ConsensusError, Status,
    node::Node,
    transport::{CALL_TIMEOUT, ControlMethod},
};

pub(crate) type PendingRead = oneshot::Sender<Result<LogIndex, ConsensusError>>;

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
        self.reads.send(sender).ok();
        let result = tokio::time::timeout(CALL_TIMEOUT, receiver).await;
        result.map_err(ConsensusError::from_cause)?.unwrap_or(Err(ConsensusError::Stopped))
    }
}

pub(crate) async fn answer_reads(node: Arc<Node>, mut queue: mpsc::UnboundedReceiver<PendingRead>) {
    let mut reads = Vec::new();
    while queue.recv_many(&mut reads, usize::MAX).await > 0 {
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
        reads.drain(..).for_each(|read| _ = read.send(result.clone()));
    }
}

async fn confirm_read_index(node: &Node) -> Result<LogIndex, ConsensusError> {
    let raft = node.get_rejoined_raft()?;
    let Status { leader, term, .. } = *node.status.borrow();
    match leader.ok_or_else(|| ConsensusError::from_cause("no leader is known"))? {
        leader if leader == node.config.replica_id => {
            let result =
                tokio::time::timeout(CALL_TIMEOUT, raft.get_read_log_id(ReadPolicy::ReadIndex));
            let result = result.await.map_err(ConsensusError::from_cause)?;
            result.map(|(log_id, _)| log_id.index()).map_err(ConsensusError::from_cause)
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
