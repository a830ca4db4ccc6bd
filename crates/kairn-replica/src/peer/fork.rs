//! Detects that this replica's settled batches are not those of the other voters.
//!
//! Raft compares logs by the ids of their entries. A replica that has served alone on an old disk
//! can have other entries under the same ids, so the applied states are compared too.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kairn_protocol::{Digest, ReplicaId, ReplicaStatus};
use tokio::time::timeout;

use super::{PeerHealth, PeerRequest};
use crate::{ReplicaError, backup::is_epoch_pending, node::Node, status::get_status};

const COMPARISON_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns false if a voter contradicts this replica's state and no majority confirms it. Fails if a
/// majority contradicts it.
pub(crate) async fn compare_with_voters(node: &Node) -> Result<bool, ReplicaError> {
    let voters = node.consensus.watch_status().borrow().voters.clone();
    let compare = async |id| (id, timeout(COMPARISON_TIMEOUT, has_same_history(node, id)).await);
    let mut results: FuturesUnordered<_> =
        voters.iter().copied().filter(|id| *id != node.id).map(compare).collect();
    let (mut agreeing_count, mut witnesses) = (usize::from(voters.contains(&node.id)), Vec::new());
    while agreeing_count <= voters.len() / 2 {
        match results.next().await {
            Some((_, Ok(Some(true)))) => agreeing_count += 1,
            Some((id, Ok(Some(false)))) => witnesses.push(id.0),
            Some(_) => {}
            None if witnesses.len() > voters.len() / 2 => {
                return Err(ReplicaError::Forked { witnesses });
            }
            None => return Ok(witnesses.is_empty()),
        }
    }
    Ok(true)
}

/// Fails if this replica has settled a batch alone for which `peer` has another result. The
/// installation of that peer's snapshot would hide the fork, and keep its history.
pub(crate) async fn check_settled_digest(node: &Node, peer: ReplicaId) -> Result<(), ReplicaError> {
    let own = *node.progress.admission.borrow();
    let request = PeerRequest::SettledDigest(own.pipeline.last_settled);
    if node.peers.get_voters().iter().eq([&node.id])
        && let Ok(Some(digest)) = node.peers.call::<Option<Digest>>(peer, &request).await
        && digest != own.settled_digest
    {
        return Err(ReplicaError::Forked { witnesses: vec![peer.0] });
    }
    Ok(())
}

/// Returns `None` if `peer` does not answer, or one of the two has missed a history epoch.
async fn has_same_history(node: &Node, peer: ReplicaId) -> Option<bool> {
    let before = get_status(node);
    let health: PeerHealth = node.peers.call(peer, &PeerRequest::Health).await.ok()?;
    node.wait_for_admission(health.status.applied_index).await;
    let (after, epoch) = (get_status(node), node.progress.admission.borrow().history_epoch);
    let is_comparable = !is_epoch_pending(node, epoch) && health.has_rejoined(epoch);
    let is_consistent = |own| can_precede(own, &health.status) || can_precede(&health.status, own);
    is_comparable.then(|| is_consistent(&before) && is_consistent(&after))
}

/// Returns whether one log can have given the state `earlier`, and then `later`.
fn can_precede(earlier: &ReplicaStatus, later: &ReplicaStatus) -> bool {
    let [earlier_batch, later_batch] = [earlier, later].map(|it| it.pipeline.last_settled);
    let has_same_chain =
        (earlier_batch, earlier.settled_digest) == (later_batch, later.settled_digest);
    if earlier.applied_index == later.applied_index {
        return has_same_chain && earlier.accepted_trade_count == later.accepted_trade_count;
    }
    earlier.applied_index < later.applied_index
        && (has_same_chain || earlier_batch < later_batch)
        && earlier.accepted_trade_count <= later.accepted_trade_count
}
