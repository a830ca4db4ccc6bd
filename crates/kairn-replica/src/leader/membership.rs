//! Makes Raft's voters equal to the ledger's replicas.

use std::{collections::BTreeSet, time::Duration};

use kairn_protocol::ReplicaId;
use tokio::time::sleep;

use super::{transfer_leadership, update_leader_preference};
use crate::node::Node;

const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(200);

fn list_replicas(node: &Node) -> BTreeSet<ReplicaId> {
    node.get_directory().list_replica_keys().iter().map(|replica| replica.id).collect()
}

/// Returns whether this leader is not in `replicas`, and a voter that is can lead instead. A new
/// replica does not know a removed leader, and refuses its entries.
fn must_transfer_leadership(node: &Node, replicas: &BTreeSet<ReplicaId>) -> bool {
    let successors = replicas & &node.consensus.watch_status().borrow().voters;
    let epoch = node.consensus.get_vote_epoch();
    !replicas.contains(&node.id)
        && (node.peers.list_health().iter())
            .any(|peer| successors.contains(&peer.status.replica) && peer.has_rejoined(epoch))
}

pub(super) async fn reconcile_membership(node: &Node) {
    loop {
        sleep(MEMBERSHIP_POLL_INTERVAL).await;
        // A new leader's directory may lag the log, and must not undo a newer change.
        let status = node.consensus.watch_status().borrow().clone();
        if status.voters == list_replicas(node) && !status.is_joint && status.learners.is_empty() {
            continue;
        }
        let Ok(read_index) = node.consensus.get_read_index().await else { continue };
        node.wait_for_admission(read_index).await;
        let replicas = list_replicas(node);
        if must_transfer_leadership(node, &replicas) {
            update_leader_preference(node);
            transfer_leadership(node).await;
            continue;
        }
        let superseded = async {
            while list_replicas(node) == replicas && !must_transfer_leadership(node, &replicas) {
                sleep(MEMBERSHIP_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            result = node.consensus.set_membership(replicas.clone()) => {
                tracing::info!(?replicas, ?result, "membership change ended")
            }
            () = superseded => {}
        }
    }
}
