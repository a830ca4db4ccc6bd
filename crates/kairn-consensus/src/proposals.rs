//! Passes proposals to Raft in order.
//!
//! openraft rejects writes while a leader lacks a recent acknowledgement from a majority, which
//! includes the start of its term, and accepts them again afterwards. Rejected proposals are retried
//! before any later one, so that a leader that keeps its majority leaves no gap.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, TryFutureExt,
    future::{self, BoxFuture, Shared},
};
use kairn_coordinator::rejoin::Ballot;
use kairn_protocol::{LogIndex, ReplicaId};
use openraft::{errors::ClientWriteError, impls::ProgressResponder, raft::ClientWriteResult};
use tokio::sync::{mpsc, oneshot};

use crate::{
    entry::MAX_PAYLOAD_BYTES,
    error::ConsensusError,
    node::{Node, PendingProposal, Proposal},
    raft_types::{Payload, Types, to_raft_vote},
    status::{Role, Status},
};

const MAX_GROUP_SIZE: usize = 256;
const RETRY_INTERVAL: Duration = Duration::from_millis(2);

fn check_leadership(status: &Status, term: u64) -> Result<(), ConsensusError> {
    if (status.role, status.term) != (Role::Leader, term) {
        Err(ConsensusError::NotLeader { leader: status.leader })
    } else if !status.has_majority {
        Err(ConsensusError::from_cause("the leader has no majority"))
    } else {
        Ok(())
    }
}

/// Returns the error that ends this replica's leadership in `term`, once there is one.
pub(crate) fn wait_for_leadership_loss(
    node: &Node,
    term: u64,
) -> impl Future<Output = ConsensusError> + use<> {
    let mut statuses = node.status.subscribe();
    async move {
        loop {
            if let Err(error) = check_leadership(&statuses.borrow_and_update(), term) {
                return error;
            }
            if statuses.changed().await.is_err() {
                return ConsensusError::Stopped;
            }
        }
    }
}

pub(crate) fn propose(node: &Node, payload: Bytes) -> Proposal {
    append_payload(node, payload).try_flatten().boxed()
}

/// Queues `payload` at once. The future resolves when the entry is in this leader's log.
pub(crate) fn append_payload(
    node: &Node,
    payload: Bytes,
) -> BoxFuture<'static, Result<Proposal, ConsensusError>> {
    if payload.len() > MAX_PAYLOAD_BYTES {
        return future::err(ConsensusError::PayloadTooLarge { byte_count: payload.len() }).boxed();
    }
    let term = node.status.borrow().term;
    if let Err(error) = check_leadership(&node.status.borrow(), term) {
        return future::err(error).boxed();
    }
    let (accepted, commit) = oneshot::channel();
    if let Err(error @ mpsc::error::TrySendError::Full(_)) =
        node.proposals.try_send(PendingProposal { payload, term, accepted })
    {
        return future::err(ConsensusError::from_cause(error)).boxed();
    }
    let mut leadership_loss = wait_for_leadership_loss(node, term).boxed();
    async move {
        let commit = tokio::select! {
            biased;
            result = commit => result.map_err(|_| ConsensusError::Stopped)??,
            error = &mut leadership_loss => return Err(error),
        };
        let proposal = async move {
            tokio::select! {
                biased;
                result = commit => result,
                error = leadership_loss => Err(error),
            }
        };
        Ok(proposal.boxed())
    }
    .boxed()
}

pub(crate) async fn submit_proposals(node: Arc<Node>, mut queue: mpsc::Receiver<PendingProposal>) {
    let mut proposals = Vec::new();
    while queue.recv_many(&mut proposals, MAX_GROUP_SIZE).await > 0 {
        while let Some(term) = proposals.first().map(|proposal| proposal.term) {
            let count = proposals.iter().take_while(|proposal| proposal.term == term).count();
            let result = submit_group(&node, term, &proposals[..count]).await;
            for (index, proposal) in proposals.drain(..count).enumerate() {
                let commit = result.as_ref().map(|commits| commits[index].clone());
                proposal.accepted.send(commit.map_err(Clone::clone)).ok();
            }
        }
    }
}

/// Returns one future per proposal, once Raft has appended all of them in `term`.
async fn submit_group(
    node: &Node,
    term: u64,
    proposals: &[PendingProposal],
) -> Result<Vec<Shared<Proposal>>, ConsensusError> {
    let raft = node.get_rejoined_raft()?;
    *node.last_proposal_time.lock() = Some(tokio::time::Instant::now());
    let leader_id =
        to_raft_vote(Ballot { term, candidate: node.config.replica_id }, true).leader_id;
    loop {
        check_leadership(&node.status.borrow(), term)?;
        let (writes, commits): (Vec<_>, Vec<_>) = proposals
            .iter()
            .map(|proposal| {
                let (responder, result) = ProgressResponder::<Types, _>::complete_only();
                let commit = result.map(|result| convert_result(result.ok())).boxed().shared();
                ((Payload(Some(proposal.payload.clone())), Some(responder)), commit)
            })
            .unzip();
        raft.write_many(writes)
            .with_leader(leader_id)
            .await
            .map_err(|_| ConsensusError::Stopped)?;
        // Raft handles its messages in order, and accepts or rejects the group as a whole.
        raft.with_raft_state(|_| ()).await.map_err(|_| ConsensusError::Stopped)?;
        if !matches!(tokio::task::unconstrained(commits[0].clone()).now_or_never(), Some(Err(_))) {
            return Ok(commits);
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

fn convert_result(result: Option<ClientWriteResult<Types>>) -> Result<LogIndex, ConsensusError> {
    match result.ok_or(ConsensusError::Stopped)? {
        Ok(response) => Ok(response.log_id.index),
        Err(
            ClientWriteError::ForwardToLeader(hint) | ClientWriteError::LogEntryDiscarded(hint),
        ) => Err(ConsensusError::NotLeader { leader: hint.leader_id.map(ReplicaId) }),
        Err(error) => Err(ConsensusError::from_cause(error)),
    }
}
