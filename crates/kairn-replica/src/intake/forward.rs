//! Sends waiting commands to the current leader.

use std::{sync::Arc, time::Duration};

use kairn_consensus::{Peers, Status};
use kairn_protocol::{ReplicaId, encode};
use tokio::{sync::mpsc, time::sleep};
use tokio_stream::wrappers::ReceiverStream;

use super::{get_cost_bytes, interval::get_forward_interval};
use crate::{ReplicaError, node::Node, split::split_by_size, spread::BundleSender};

/// The stream to the leader is reliable, so a command is lost only if the leader's queue overflows
/// or this replica skips its entry by installing a snapshot.
const RESEND_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);
const MESSAGE_BYTES: usize = 1 << 20;

/// While this stays the same, everything that the leader proposes commits.
fn get_leadership(status: &Status) -> (u64, Option<ReplicaId>, bool) {
    (status.term, status.leader, status.has_majority)
}

pub(crate) async fn forward_commands(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut status = node.consensus.watch_status();
    loop {
        let leadership = get_leadership(&status.borrow_and_update());
        let (_, leader, _) = leadership;
        node.intake.resend_commands(Duration::ZERO);
        let forward = async {
            match leader {
                Some(leader) if leader == node.id => loop {
                    let commands = node.intake.take_unsent().await.into_iter();
                    node.proposals.push_commands(commands.map(|command| (command, None)));
                },
                Some(leader) => stream_to_leader(&node, leader).await,
                None => {}
            }
            sleep(RECONNECT_INTERVAL).await;
        };
        tokio::select! {
            biased;
            result = status.wait_for(|status| get_leadership(status) != leadership) => {
                if result.is_err() {
                    return Ok(());
                }
            }
            () = forward => {}
            () = resend_periodically(&node) => {}
        }
    }
}

async fn resend_periodically(node: &Node) {
    loop {
        let committed_index = node.consensus.get_progress().committed_index.unwrap_or(0);
        sleep(RESEND_TIMEOUT / 3).await;
        // A lagging replica's commands are probably in the log, and copies would add to its lag.
        let is_lagging = node.admission_progress.borrow().index < committed_index;
        node.intake.resend_commands(if is_lagging { Duration::MAX } else { RESEND_TIMEOUT });
    }
}

/// Returns when the stream breaks or stalls.
async fn stream_to_leader(node: &Node, leader: ReplicaId) {
    let Ok(mut client) = node.peers.get_client(leader, false) else { return };
    let (sender, receiver) = mpsc::channel(4);
    let mut bundles = BundleSender::new(node, leader);
    let send = async {
        while node.peers.get_endpoint(leader).is_some() {
            let unsent = node.intake.take_unsent().await;
            for commands in split_by_size(&unsent, MESSAGE_BYTES, get_cost_bytes) {
                let bundle = bundles.spread_commands(encode(commands).into());
                if sender.send_timeout(bundle, RESEND_TIMEOUT).await.is_err() {
                    return;
                }
            }
            sleep(get_forward_interval(node)).await;
        }
    };
    tokio::select! {
        biased;
        result = client.forward(ReceiverStream::new(receiver)) => tracing::debug!(%leader, ?result, "the stream to the leader ended"),
        () = send => {}
    }
}
