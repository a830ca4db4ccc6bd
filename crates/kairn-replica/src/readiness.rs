//! When a replica serves members, and what it reports about itself.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use kairn_consensus::Status;
use kairn_protocol::{Command, Principal, SignedCommand};
use tokio::time::timeout;

use crate::{
    ReplicaError, backup::is_epoch_pending, durability, node::Node, peer::compare_with_voters,
    watch::wait_until,
};

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const LAG_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How far each stage may be behind a majority's. `Settlement` differs more, at the close of a batch.
const MAX_ADMISSION_LAG: Duration = Duration::from_millis(500);
const MAX_SETTLEMENT_LAG: Duration = Duration::from_millis(1_500);
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
const RULES_REPORT_INTERVAL: Duration = Duration::from_secs(1);

fn is_in_majority(status: &Status) -> bool {
    status.is_rejoined && status.has_majority
}

/// Serves while in contact with a majority, from the moment that both stages have caught up.
pub(crate) async fn track_readiness(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut status = node.consensus.watch_status();
    while status.wait_for(is_in_majority).await.is_ok() {
        tokio::select! {
            biased;
            _ = status.wait_for(|status| !is_in_majority(status)) => {}
            result = serve_once_caught_up(&node) => result?,
        }
        if node.set_serving(false) {
            tracing::warn!("not in contact with a majority; refusing commands and reads");
        }
    }
    Ok(())
}

async fn serve_once_caught_up(node: &Arc<Node>) -> Result<(), ReplicaError> {
    wait_until(&node.progress.admission, |it| !is_epoch_pending(node, it.history_epoch)).await;
    // The second pass covers what was committed during the first.
    for _ in 0..2 {
        let read_index = loop {
            match node.consensus.get_read_index().await {
                Ok(index) => break index,
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        };
        node.wait_for_settlement(read_index).await;
    }
    while !compare_with_voters(node).await? {
        tracing::warn!("another voter has another history; waiting for a majority to decide");
        tokio::time::sleep(COMPARISON_INTERVAL).await;
    }
    node.durability.replayed_batch.store(node.history.get_sealed_batch().0, Ordering::Relaxed);
    node.set_serving(true);
    match durability::find_pending_repair(node) {
        None => tracing::info!("serving"),
        Some(pending_repair) => tracing::info!(pending_repair, "caught up with the log"),
    }
    let report_periodically = async {
        loop {
            report_rules(node).await;
            tokio::time::sleep(RULES_REPORT_INTERVAL).await;
        }
    };
    let compare_periodically = async {
        loop {
            tokio::time::sleep(COMPARISON_INTERVAL).await;
            compare_with_voters(node).await?;
        }
    };
    tokio::select! {
        biased;
        () = report_periodically => Ok(()),
        () = refuse_while_lagging(node) => Ok(()),
        result = compare_periodically => result,
    }
}

/// The leader waits for the replicas that serve. So one that cannot keep up sends its members away.
async fn refuse_while_lagging(node: &Node) {
    loop {
        tokio::time::sleep(LAG_CHECK_INTERVAL).await;
        let was_serving = *node.health.is_serving.borrow();
        let divisor = if was_serving { 1 } else { 4 };
        let majority = node.consensus.get_majority_indexes();
        let result = tokio::try_join!(
            biased;
            timeout(MAX_ADMISSION_LAG / divisor, node.wait_for_admission(majority.admission)),
            timeout(MAX_SETTLEMENT_LAG / divisor, node.wait_for_settlement(majority.settlement)),
        );
        node.set_serving(result.is_ok());
        match (was_serving, result.is_ok()) {
            (true, false) => tracing::warn!("far behind a majority; refusing commands and reads"),
            (false, true) => tracing::info!("caught up with a majority"),
            _ => {}
        }
    }
}

/// Tells the ledger which rules this build implements, unless it knows.
async fn report_rules(node: &Arc<Node>) {
    let version = node.get_supported_rules();
    if node.get_directory().get_reported_rules(node.id).is_some_and(|reported| reported != version)
    {
        let signer = Principal::Replica(node.id);
        let sequence =
            node.run_blocking(move |node| node.admission.lock().get_next_sequence(signer)).await;
        let command = Command::ReportRules { version };
        node.intake.send_unanswered(SignedCommand::sign(
            node.network_id,
            signer,
            sequence,
            &command,
            &node.key,
        ));
    }
}
